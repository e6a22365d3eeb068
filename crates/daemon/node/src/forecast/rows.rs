//! The rows of a forecast, and how those of one bus are checked and put together.

use super::Submission;
use anyhow::{Context, Result, anyhow, bail, ensure};
use feederwide_controller::ForecastKind;
use feederwide_model::{
    BusId, Charge, Connection, DeviceId, DeviceRange, FlowLimit, Forecast, KW_PER_MW, Offer, Peaks,
    PhaseLoad, Phases, Power, Site,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A row of `forecast.csv`: a bus's fixed load or, with `device`, a device's range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Row {
    /// The bus.
    pub bus: BusId,
    /// The device, unless this is the bus's fixed load.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub device: Option<DeviceId>,
    /// The load's consumption, or the device's preferred injection.
    pub p_kw: f64,
    /// The load's reactive consumption.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub q_kvar: Option<f64>,
    /// The device's least injection.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub p_min_kw: Option<f64>,
    /// The device's greatest injection.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub p_max_kw: Option<f64>,
    /// Where `p_kw` is a plan for less, what the device may do by itself, such as under a clear sky. It is proved for that while it is silent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unattended_kw: Option<f64>,
    /// The device's `cost_p` in this session, in place of its case's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cost_p: Option<f64>,
    /// Likewise its `cost_pp`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cost_pp: Option<f64>,
    /// A battery's usable energy from empty to full. With `soc`, it narrows the range to what the battery can keep up.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub capacity_kwh: Option<f64>,
    /// That battery's state of charge when the forecast was issued, from 0 to 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub soc: Option<f64>,
    /// Where the load is, at an unbalanced bus. Such a bus may have any number of load rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub connection: Option<Connection>,
    /// The switched capacitors that are in service on that connection.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub capacitor_kvar: Option<f64>,
    /// The position of the regulator that feeds that phase, as a factor on its ratio.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tap_pu: Option<f64>,
    /// The power of the voltage that the real load on that connection is proportional to. By default 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub p_exponent: Option<f64>,
    /// The same for the reactive load.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub q_exponent: Option<f64>,
}

/// All that decides which rows one bus takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RowsWanted {
    /// The bus.
    pub bus: BusId,
    /// Each of these needs a row.
    pub devices: Vec<DeviceId>,
    /// The phases that its loads may be connected to, unless it is balanced.
    pub phases: Option<Phases>,
    /// A source has no regulator.
    pub is_source: bool,
    /// In a case from OpenDSS, the loads that it was imported for, if they can jump.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peaks: Option<Peaks>,
}

impl RowsWanted {
    /// Those of a site.
    pub fn of(site: &Site) -> Self {
        Self {
            bus: site.bus,
            devices: site.devices.iter().map(|device| device.id).collect(),
            phases: site.wiring.as_ref().map(|wiring| wiring.phases.clone()),
            is_source: site.line.is_none(),
            peaks: site.peaks().cloned(),
        }
    }
}

impl Row {
    /// Whether it is a load row, and not one with 0.
    pub fn has_load(&self) -> bool {
        self.device.is_none() && (self.p_kw != 0.0 || self.q_kvar.is_some_and(|kvar| kvar != 0.0))
    }

    fn offer(&self) -> Result<Offer> {
        let checked =
            |name, cost: Option<f64>| cost.map(|_| within(name, cost, Forecast::LARGEST)).transpose();
        ensure!(self.cost_pp.is_none_or(|cost| cost >= 0.0), "cost_pp must be at least 0");
        Ok(Offer { cost_p: checked("cost_p", self.cost_p)?, cost_pp: checked("cost_pp", self.cost_pp)? })
    }

    /// The rows that give `site` this forecast.
    pub fn all_of<'a>(site: &'a Site, forecast: &'a Forecast) -> impl Iterator<Item = Self> + 'a {
        let kw = |mw: f64| mw * KW_PER_MW;
        let bus = site.bus;
        let ranges = site.devices.iter().zip(forecast.ranges.iter().enumerate()).map(
            move |(device, (place, range))| Self {
                cost_p: forecast.costs.get(&place).and_then(|offer| offer.cost_p),
                cost_pp: forecast.costs.get(&place).and_then(|offer| offer.cost_pp),
                bus,
                device: Some(device.id),
                p_kw: kw(range.p_ref),
                p_min_kw: Some(kw(range.p_min)),
                p_max_kw: Some(kw(range.p_max)),
                ..Self::default()
            },
        );
        let of_load =
            move |load: Power| Self { bus, p_kw: kw(load.p), q_kvar: Some(kw(load.q)), ..Self::default() };
        let unless_zero = |number: f64| Some(number).filter(|number| *number != 0.0);
        let parts = forecast.phase_loads.iter().map(move |part| Self {
            connection: Some(part.connection),
            capacitor_kvar: unless_zero(kw(part.capacitor_mvar)),
            tap_pu: part.tap_pu,
            p_exponent: unless_zero(part.p_exponent),
            q_exponent: unless_zero(part.q_exponent),
            ..of_load(part.load)
        });
        site.wiring.is_none().then(|| of_load(forecast.load)).into_iter().chain(parts).chain(ranges)
    }

    /// Adds a battery's reading.
    pub fn set_charge(&mut self, charge: Charge) {
        (self.capacity_kwh, self.soc) = (Some(charge.capacity_mwh * KW_PER_MW), Some(charge.soc));
    }

    fn charge(&self) -> Result<Option<Charge>> {
        let (kwh, soc) = match (self.capacity_kwh, self.soc) {
            (None, None) => return Ok(None),
            (Some(kwh), Some(soc)) => (finite("capacity_kwh", Some(kwh))?, soc),
            _ => bail!("capacity_kwh and soc must be given together"),
        };
        ensure!(kwh > 0.0, "capacity_kwh is {kwh}, not above 0");
        ensure!((0.0..=1.0).contains(&soc), "soc is {soc}, not from 0 to 1");
        Ok(Some(Charge { capacity_mwh: kwh / KW_PER_MW, soc }))
    }

    /// As in [`Forecast::unattended_mw`].
    fn unattended_mw(&self) -> Result<Option<f64>> {
        let own_mw = self.unattended_kw.map(|kw| megawatts("unattended_kw", Some(kw))).transpose()?;
        let p = self.p_kw / KW_PER_MW;
        ensure!(own_mw.is_none_or(|mw| mw * p >= 0.0), "unattended_kw must have the sign of p_kw");
        let stopped_mw = self.charge()?.filter(|charge| charge.soon_stops(p)).map(|_| 0.0);
        Ok(own_mw.filter(|mw| mw.abs() > p.abs()).or(stopped_mw))
    }

    fn load(&self) -> Result<Power> {
        Ok(Power { p: megawatts("p_kw", Some(self.p_kw))?, q: megawatts("q_kvar", self.q_kvar)? })
    }

    pub(super) fn range(&self, kind: ForecastKind) -> Result<DeviceRange> {
        let bounds = self.p_min_kw.zip(self.p_max_kw);
        if let Some((least, greatest)) = bounds.filter(|(least, greatest)| least > greatest) {
            bail!("p_min_kw {least} is above p_max_kw {greatest}");
        }
        let range = DeviceRange {
            p_ref: megawatts("p_kw", Some(self.p_kw))?,
            p_min: megawatts("p_min_kw", self.p_min_kw)?,
            p_max: megawatts("p_max_kw", self.p_max_kw)?,
        };
        let charge =
            self.charge()?.map(|charge| if kind == ForecastKind::Real { charge } else { charge.ahead() });
        Ok(charge.map_or(range, |charge| charge.narrow(range)))
    }
}

/// What the rows have said of one bus so far.
pub(super) struct Draft<'a> {
    wanted: &'a RowsWanted,
    load: Option<Power>,
    phase_loads: Vec<PhaseLoad>,
    ranges: Vec<Option<DeviceRange>>,
    costs: BTreeMap<usize, Offer>,
    unattended_mw: BTreeMap<usize, f64>,
    pub(super) flow_limit: Option<FlowLimit>,
}

impl<'a> Draft<'a> {
    pub(super) fn new(wanted: &'a RowsWanted) -> Self {
        Self {
            wanted,
            load: None,
            phase_loads: Vec::new(),
            ranges: vec![None; wanted.devices.len()],
            costs: BTreeMap::new(),
            unattended_mw: BTreeMap::new(),
            flow_limit: None,
        }
    }

    pub(super) fn add(&mut self, row: &Row, kind: ForecastKind) -> Result<()> {
        let (bus, phases) = (row.bus, self.wanted.phases.as_ref());
        let offer = row.offer()?.if_any();
        ensure!(
            offer.is_none() || row.device.is_some(),
            "cost_p and cost_pp are only for the row of a device"
        );
        if let Some(phases) = phases.filter(|_| row.device.is_none()) {
            return self.add_phase_load(phases, row);
        }
        let of_phase_load = row.capacitor_kvar.or(row.tap_pu).or(row.p_exponent).or(row.q_exponent);
        ensure!(
            of_phase_load.is_none() && (row.connection.is_none() || phases.is_some()),
            "connection, capacitor_kvar, tap_pu and exponents are only for the load rows of a bus with phases"
        );
        if let Some(device) = row.device {
            let index = self.wanted.devices.iter().position(|&own| own == device);
            let index = index.with_context(|| format!("device {device} is not at bus {bus}"))?;
            ensure!(
                self.ranges[index].replace(row.range(kind)?).is_none(),
                "device {device} has a row already"
            );
            self.costs.extend(offer.map(|offer| (index, offer)));
            self.unattended_mw.extend(row.unattended_mw()?.map(|mw| (index, mw)));
        } else {
            ensure!(self.load.replace(row.load()?).is_none(), "bus {bus} has a load row already");
        }
        Ok(())
    }

    fn add_phase_load(&mut self, phases: &Phases, row: &Row) -> Result<()> {
        let Row { bus, connection, .. } = *row;
        let part = PhaseLoad {
            connection: connection
                .with_context(|| format!("connection is missing, and bus {bus} has phases"))?,
            load: row.load()?,
            p_exponent: row.p_exponent.unwrap_or(0.0),
            q_exponent: row.q_exponent.unwrap_or(0.0),
            capacitor_mvar: megawatts("capacitor_kvar", row.capacitor_kvar.or(Some(0.0)))?,
            tap_pu: row.tap_pu,
        };
        part.check(phases, self.wanted.is_source, &self.phase_loads)
            .map_err(|why| anyhow!("bus {bus} {why}"))?;
        self.phase_loads.push(part);
        Ok(())
    }

    pub(super) fn finish(self, submission: &Submission) -> Result<Forecast> {
        let ranges = self.wanted.devices.iter().zip(self.ranges).map(|(device, range)| {
            range.with_context(|| format!("device {device} at bus {} has no row", self.wanted.bus))
        });
        let load = self.load.unwrap_or_else(|| PhaseLoad::total(&self.phase_loads));
        let total = Some(load.p.abs().max(load.q.abs()));
        within("its load in MW", total, Forecast::LARGEST)
            .with_context(|| format!("bus {}", self.wanted.bus))?;
        Ok(Forecast {
            session: submission.session,
            energy_price: submission.energy_price.unwrap_or_default(),
            loss_price: submission.loss_price_used().unwrap_or_default(),
            load,
            ranges: ranges.collect::<Result<_>>()?,
            costs: self.costs,
            unattended_mw: self.unattended_mw,
            flow_limit: self.flow_limit,
            phase_loads: self.phase_loads,
            jump_factor: submission.jump_factor,
        })
    }
}

fn megawatts(column: &str, kw: Option<f64>) -> Result<f64> {
    Ok(within(column, kw, Forecast::LARGEST * KW_PER_MW)? / KW_PER_MW)
}

/// A controller refuses greater values too, but by then the node's other buses have taken their shares.
pub(super) fn within(name: &str, value: Option<f64>, most: f64) -> Result<f64> {
    let value = finite(name, value)?;
    ensure!(value.abs() <= most, "{name} is {value:e}, not within ±{most:e}");
    Ok(value)
}

fn finite(name: &str, value: Option<f64>) -> Result<f64> {
    let value = value.with_context(|| format!("{name} is missing"))?;
    ensure!(value.is_finite(), "{name} is {value}, not a finite number");
    Ok(value)
}
