//! What a client's `DERStatus` says of its device: whether it is in service, and how full it is.
//!
//! A client that bridges to SunSpec may pass that standard's numbers on unchanged, and some of them mean the opposite:
//!
//! | field | number | IEEE 2030.5 | SunSpec |
//! | --- | --- | --- | --- |
//! | `operationalModeStatus` | 1 | off | on |
//! | `inverterStatus` | 1 | off | sleeping |
//! | `inverterStatus` | 7 | fault | standby |

use crate::inbound::Status;
use feederwide_model::DeviceKind;
use feederwide_supervisor::Service;

/// Bits of a connection.
const CONNECTED: u32 = 0x01;
const FAULT: u32 = 0x10;

const OFF: u8 = 1;
const SLEEPING: u8 = 2;
const SHUTTING_DOWN: u8 = 6;
const FAULTY: u8 = 7;

/// A state of charge says nothing of the present once power has flowed this long after it was taken.
const CHARGE_LASTS_S: i64 = 300;

pub(crate) struct Condition {
    /// A client may send its status only when that changes, so a new server knows only of a fault.
    pub service: Service,
    /// Whether that has been [`Service::Out`], so that the next server may be told so.
    pub has_been_out: bool,
    /// Whether it has shown a pair of numbers that makes sense only as SunSpec's.
    is_bridge: bool,
    /// From 0 to 1, and when that was so.
    charge: Option<(f64, i64)>,
    /// When power may last have flowed.
    pub busy_s: i64,
}

impl Condition {
    pub fn new(is_out: bool, now_s: i64) -> Self {
        let service = if is_out { Service::Out } else { Service::Unclear };
        Self { service, has_been_out: is_out, is_bridge: false, charge: None, busy_s: now_s }
    }

    pub fn take(&mut self, status: Status, kind: DeviceKind, now_s: i64) {
        self.charge = (status.state_of_charge_status)
            .map(|soc| (f64::from(soc.value) / 10_000.0, soc.date_time.unwrap_or(now_s).min(now_s)));
        self.service = self.service_by(status, kind);
        self.has_been_out |= self.is_out();
    }

    pub fn is_out(&self) -> bool {
        self.service == Service::Out
    }

    pub fn soc(&self) -> Option<f64> {
        let (soc, dated_s) = self.charge?;
        (soc <= 1.0 && self.busy_s.saturating_sub(dated_s) <= CHARGE_LASTS_S).then_some(soc)
    }

    fn service_by(&mut self, status: Status, kind: DeviceKind) -> Service {
        let is_solar = kind == DeviceKind::Solar;
        let [whole, generator, storage] =
            [status.connect_status, status.gen_connect_status, status.stor_connect_status]
                .map(|part| part.map(|part| part.value.0));
        let (own, other) = if is_solar { (generator, storage) } else { (storage, generator) };
        let is_out = |bits: u32| bits & (CONNECTED | FAULT) != CONNECTED;
        let [inverter, mode] =
            [status.inverter_status, status.operational_mode_status].map(|it| it.map(|it| it.value));
        let may_be_bridge =
            storage.is_none() && whole.or(generator) == Some(CONNECTED) && matches!(mode, Some(0 | OFF));
        self.is_bridge |= may_be_bridge && mode == Some(OFF) && matches!(inverter, Some(3 | 4));
        // SunSpec has the same states in the same order, and counts them from 0.
        let is_shifted = self.is_bridge && may_be_bridge;
        let [inverter, mode] =
            [inverter, mode].map(|it| it.map(|number| number.saturating_add(is_shifted.into())));
        // A hybrid may disconnect its panels for the night.
        let is_night = is_solar
            && own.is_some_and(|bits| bits & (CONNECTED | FAULT) == 0)
            && other.is_some_and(|bits| !is_out(bits));
        let is_off = inverter == Some(OFF) || (mode == Some(OFF) && !is_shifted);
        match inverter {
            _ if whole.is_some_and(is_out) || (own.or(whole).or(other).is_some_and(is_out) && !is_night) => {
                Service::Out
            }
            Some(SHUTTING_DOWN) => Service::Out,
            _ if may_be_bridge && !is_shifted && mode == Some(OFF) => Service::Unclear,
            Some(FAULTY) => Service::Out,
            _ if is_solar && (is_off || is_night || inverter == Some(SLEEPING)) => Service::Asleep,
            _ if is_off => Service::Out,
            _ => Service::Running,
        }
    }
}
