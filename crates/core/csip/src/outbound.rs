//! The XML that a client gets. It has one program, with one default control and one list of controls.
//!
//! Paths and identifiers follow from the client's own, so that they are the same at a standby.

use crate::inbound::{Mrid, UsagePoint, namespace};
use crate::nameplate::Scale;
use crate::refusal::Refusal;
use crate::subscriptions::{self, Topic};
use crate::{LONGEST_POLL, Lfdi, Offer};
use feederwide_model::{CURVE_RESPONSE_S, DeviceKind, Envelope};
use sep2_common::packages::dcap::DeviceCapability;
use sep2_common::packages::der::{
    ActivePower, CurveData, DER, DERControl, DERControlBase, DERControlList, DERCurve, DERCurveList,
    DERCurveType, DERList, DERProgram, DERProgramList, DERUnitRefType, DefaultDERControl, FixedVar,
    ReactivePower,
};
use sep2_common::packages::edev::{EndDevice, EndDeviceList, Registration};
use sep2_common::packages::fsa::{FunctionSetAssignments, FunctionSetAssignmentsList};
use sep2_common::packages::identification::{Link, ListLink, ResponseRequired};
use sep2_common::packages::objects::{Error, ErrorReason, EventStatus, EventStatusType};
use sep2_common::packages::primitives::{HexBinary160, Int16, Int32, Int64, String16, Uint16, Uint32};
use sep2_common::packages::pubsub::{Notification, Subscription, SubscriptionList};
use sep2_common::packages::time::{Time, TimeQuality};
use sep2_common::packages::types::{
    DateTimeInterval, MRIDType, PINType, Percent, PowerOfTenMultiplierType as Multiplier, PrimacyType,
    SFDIType, SignedPercent, SubscribableType,
};
use sep2_common::traits::{SEResource, SEType};
use serde::Serialize;

/// For the lists that never change.
const RARE_POLL: Option<Uint32> = Some(Uint32(300));

/// CSIP-AUS clients are commonly set up to expect this. It is no secret, since the certificate says who a client is.
const PIN: u32 = 111_115;

/// A control is to be reached in a second. Without this, CSIP-AUS allows for its client's own rate.
const RAMP_TIME: Option<Uint16> = Some(Uint16(100));

const SUBSCRIBABLE: Option<SubscribableType> = Some(SubscribableType::NonConditionalSubscriptions);

/// The first 32 bits of an identifier. The last 32 are for an enterprise number, which this project lacks.
#[derive(Clone, Copy)]
enum Family {
    Assignment = 0x1000_0001,
    Program,
    DefaultControl,
    Control,
    Curve,
}

fn mrid(family: Family, number: u64) -> MRIDType {
    MRIDType((family as u128) << 96 | u128::from(number) << 32)
}

/// The [`Offer::id`] of a control of any node.
pub(crate) fn control_id(Mrid(subject): Mrid) -> Option<u64> {
    Some((subject >> 32) as u64).filter(|&id| mrid(Family::Control, id).0 == subject)
}

pub(crate) fn xml(resource: &impl SEType) -> String {
    sep2_common::serialize(resource).expect("our own resources can be written")
}

/// The standard's error has no text, so that is a comment.
pub(crate) fn error_xml(reason_code: ErrorReason, why: &str) -> String {
    format!("{}\n<!-- {why} -->\n", xml(&Error { reason_code, max_retry_duration: None }))
}

impl UsagePoint {
    pub fn xml(&self) -> String {
        quick_xml::se::to_string(self).expect("a mirror can be written")
    }
}

/// The part of a list that is asked for.
#[derive(Clone, Copy)]
pub(crate) struct Page {
    start: usize,
    limit: usize,
}

impl Page {
    pub fn first(limit: u32) -> Self {
        Self { start: 0, limit: limit as usize }
    }

    /// Without a limit, the standard gives one entry.
    pub fn of(query: Option<&str>) -> Result<Self, Refusal> {
        let number = |key: &str, default| {
            let value = query.and_then(|query| query.split('&').find_map(|pair| pair.strip_prefix(key)));
            value
                .map_or(Ok(default), str::parse)
                .map_err(|_| Refusal::invalid("s and l must be whole numbers"))
        };
        Ok(Self { start: number("s=", 0)?, limit: number("l=", 1)? })
    }

    pub fn contains(self, place: usize) -> bool {
        place.checked_sub(self.start).is_some_and(|nth| nth < self.limit)
    }

    pub fn cut<T>(self, all: impl IntoIterator<Item = T>) -> Vec<T> {
        all.into_iter().skip(self.start).take(self.limit).collect()
    }
}

fn multiplier(exponent: i8) -> Multiplier {
    use Multiplier::{Deca, Five, Four, Hecto, Kilo, Mega, None};
    [None, Deca, Hecto, Kilo, Four, Five].into_iter().find(|&it| it as i8 == exponent).unwrap_or(Mega)
}

fn count(length: usize) -> Uint32 {
    Uint32(length as u32)
}

/// All that one client's resources are made from, at one moment.
pub(crate) struct Resources {
    pub lfdi: Lfdi,
    pub kind: DeviceKind,
    /// Of a power in watts.
    pub exponent: i8,
    pub real: Scale,
    pub is_mode_unknown: bool,
    pub reactive: Option<Scale>,
    /// Whether its case gives the device curves, and whether its client takes them.
    pub may_have_curves: bool,
    pub has_curves: bool,
    /// Only a connection has these.
    pub default_limits: Option<Envelope>,
    pub gradient: Option<u16>,
    pub poll_s: u32,
    pub opened_s: i64,
    pub now_s: i64,
    pub offers: Vec<Offer>,
    pub mirrors: usize,
    pub subscriptions: usize,
}

impl Resources {
    pub fn path(&self, rest: &str) -> String {
        format!("/edev/{}{rest}", self.lfdi.sfdi())
    }

    fn href(&self, rest: &str) -> Option<String> {
        Some(self.path(rest))
    }

    fn link(&self, rest: &str) -> Option<Link> {
        Some(Link { href: self.path(rest) })
    }

    fn list_link(&self, rest: &str, length: usize) -> Option<ListLink> {
        Some(ListLink { href: self.path(rest), all: Some(count(length)) })
    }

    fn poll_rate(&self) -> Option<Uint32> {
        Some(Uint32(self.poll_s))
    }

    /// A client may tell by its namespaces whether the server has the extensions of CSIP-AUS.
    pub fn capability_xml(&self) -> String {
        xml(&self.capability()).replacen(" xmlns=", r#" xmlns:csipaus="https://csipaus.org/ns" xmlns="#, 1)
    }

    fn capability(&self) -> DeviceCapability {
        DeviceCapability {
            href: Some("/dcap".into()),
            poll_rate: RARE_POLL,
            time_link: Some(Link { href: "/tm".into() }),
            end_device_list_link: Some(ListLink {
                href: self.topic_path(Topic::EndDevices),
                all: Some(count(1)),
            }),
            mirror_usage_point_list_link: self.list_link("/mup", self.mirrors),
            ..Default::default()
        }
    }

    pub fn time(&self) -> Time {
        Time {
            href: Some("/tm".into()),
            poll_rate: Some(Uint32(LONGEST_POLL.as_secs() as u32)),
            current_time: Int64(self.now_s),
            quality: TimeQuality::LevelThree,
            ..Default::default()
        }
    }

    pub fn end_devices(&self, page: Page) -> EndDeviceList {
        let end_device = page.cut([self.end_device()]);
        let (href, results) = (Some(self.topic_path(Topic::EndDevices)), count(end_device.len()));
        EndDeviceList {
            href,
            all: count(1),
            results,
            poll_rate: RARE_POLL,
            subscribable: SUBSCRIBABLE,
            end_device,
        }
    }

    pub fn end_device(&self) -> EndDevice {
        EndDevice {
            href: self.href(""),
            lfdi: Some(HexBinary160(self.lfdi.0)),
            sfdi: SFDIType::new(self.lfdi.sfdi()).expect("it has under 40 bits"),
            changed_time: Int64(self.opened_s),
            enabled: Some(true),
            post_rate: self.poll_rate(),
            der_list_link: self.list_link("/der", 1),
            function_set_assignments_list_link: self.list_link("/fsa", 1),
            registration_link: self.link("/rg"),
            subscription_list_link: self.list_link("/sub", self.subscriptions),
            connection_point_link: self.link("/cp"),
            ..Default::default()
        }
    }

    pub fn registration(&self) -> Registration {
        let pin = PINType::new(PIN).expect("it has six digits");
        Registration {
            href: self.href("/rg"),
            date_time_registered: Int64(self.opened_s),
            pin,
            poll_rate: None,
        }
    }

    pub fn ders(&self, page: Page) -> DERList {
        let der = page.cut([self.der()]);
        DERList {
            href: self.href("/der"),
            all: count(1),
            results: count(der.len()),
            poll_rate: RARE_POLL,
            der,
        }
    }

    pub fn der(&self) -> DER {
        DER {
            href: self.href("/der/1"),
            der_availability_link: self.link("/der/1/dera"),
            der_capability_link: self.link("/der/1/dercap"),
            der_settings_link: self.link("/der/1/derg"),
            der_status_link: self.link("/der/1/ders"),
            ..Default::default()
        }
    }

    pub fn assignments(&self, page: Page) -> FunctionSetAssignmentsList {
        let listed = page.cut([self.assignment()]);
        FunctionSetAssignmentsList {
            href: Some(self.topic_path(Topic::Assignments)),
            all: count(1),
            results: count(listed.len()),
            poll_rate: RARE_POLL,
            subscribable: SUBSCRIBABLE,
            function_set_assignments: listed,
        }
    }

    pub fn assignment(&self) -> FunctionSetAssignments {
        FunctionSetAssignments {
            href: self.href("/fsa/1"),
            mrid: mrid(Family::Assignment, self.lfdi.sfdi()),
            der_program_list_link: self.list_link("/derp", 1),
            time_link: Some(Link { href: "/tm".into() }),
            ..Default::default()
        }
    }

    pub fn programs(&self, page: Page) -> DERProgramList {
        let listed = page.cut([self.program()]);
        DERProgramList {
            href: Some(self.topic_path(Topic::Programs)),
            all: count(1),
            results: count(listed.len()),
            poll_rate: self.poll_rate(),
            subscribable: SUBSCRIBABLE,
            der_program: listed,
        }
    }

    pub fn program(&self) -> DERProgram {
        DERProgram {
            href: self.href("/derp/1"),
            mrid: mrid(Family::Program, self.lfdi.sfdi()),
            active_der_control_list_link: self.list_link("/derp/1/actderc", self.active().count()),
            default_der_control_link: self.link("/derp/1/dderc"),
            der_control_list_link: self.list_link("/derp/1/derc", self.offers.len()),
            der_curve_list_link: self
                .list_link("/derp/1/dc", self.curved().len())
                .filter(|_| self.may_have_curves),
            primacy: PrimacyType::ContractedPremisesServiceProvider,
            ..Default::default()
        }
    }

    /// Its identifier changes with its limit and its gradient, since a client may look no further.
    pub fn default_control(&self, cap_mw: Option<f64>) -> DefaultDERControl {
        let steps = match cap_mw {
            Some(cap_mw) if self.kind == DeviceKind::Solar => self.real.count(cap_mw).cast_unsigned(),
            parking => parking.is_some().into(),
        };
        let is_share = matches!(self.real, Scale::ShareOf(_));
        let control = DefaultDERControl {
            href: Some(self.topic_path(Topic::DefaultControl)),
            mrid: mrid(
                Family::DefaultControl,
                u64::from(self.gradient.map_or(0, |it| 1 + it % 127)) << 57
                    | self.lfdi.sfdi() << 17
                    | u64::from(is_share) << 16
                    | u64::from(steps),
            ),
            subscribable: SUBSCRIBABLE,
            der_control_base: cap_mw.map(|cap_mw| self.real_power(cap_mw)).unwrap_or_default(),
            set_grad_w: self.gradient.map(Uint16),
            ..Default::default()
        };
        let Some(limits) = self.default_limits else { return control };
        let [export, import] = [limits.export_mw, limits.import_mw].map(|mw| self.steps_within(mw) as u64);
        let number = (self.lfdi.sfdi() % (1 << 34)) << 30 | export << 15 | import;
        DefaultDERControl {
            mrid: mrid(Family::DefaultControl, number),
            der_control_base: self.limits(limits),
            ..control
        }
    }

    pub fn active(&self) -> impl Iterator<Item = Offer> {
        self.offers.iter().copied().filter(|offer| offer.cancelled_s.is_none() && self.now_s < offer.end_s)
    }

    pub fn controls(&self, sent: &[Offer]) -> DERControlList {
        DERControlList {
            href: Some(self.topic_path(Topic::Controls)),
            all: count(self.offers.len()),
            results: count(sent.len()),
            subscribable: SUBSCRIBABLE,
            der_control: sent.iter().map(|offer| self.control(offer)).collect(),
        }
    }

    pub fn active_controls(&self, sent: &[Offer]) -> DERControlList {
        let (href, all) = (self.href("/derp/1/actderc"), count(self.active().count()));
        DERControlList { href, all, subscribable: None, ..self.controls(sent) }
    }

    pub fn control(&self, offer: &Offer) -> DERControl {
        let (current_status, since_s) = match offer.cancelled_s {
            Some(cancelled_s) => (EventStatusType::Cancelled, cancelled_s),
            None => (EventStatusType::Active, offer.start_s),
        };
        let duration = Uint32((offer.end_s - offer.start_s).try_into().unwrap_or(0));
        DERControl {
            href: self.href(&format!("/derp/1/derc/{}", offer.id)),
            mrid: mrid(Family::Control, offer.id),
            reply_to: self.href("/rsp"),
            response_required: Some(ResponseRequired::MessageReceived | ResponseRequired::SpecificResponse),
            creation_time: Int64(offer.created_s),
            event_status: EventStatus { current_status, date_time: Int64(since_s), ..Default::default() },
            interval: DateTimeInterval { start: Int64(offer.start_s), duration },
            der_control_base: match offer.limits() {
                Some((_, limits)) => DERControlBase { ramp_tms: RAMP_TIME, ..self.limits(limits) },
                None => self.modes(offer),
            },
            ..Default::default()
        }
    }

    /// No limit is rounded up.
    fn steps_within(&self, mw: f64) -> i16 {
        const ROUNDING: f64 = 1e-6;
        (mw / Scale::Absolute(self.exponent).levels().step + ROUNDING) as i16
    }

    fn limits(&self, limits: Envelope) -> DERControlBase {
        let watts = |mw| {
            Some(ActivePower { multiplier: multiplier(self.exponent), value: Int16(self.steps_within(mw)) })
        };
        DERControlBase {
            op_mod_exp_lim_w: watts(limits.export_mw),
            op_mod_imp_lim_w: watts(limits.import_mw),
            ..Default::default()
        }
    }

    fn real_power(&self, mw: f64) -> DERControlBase {
        let (mut modes, steps) = (DERControlBase::default(), self.real.count(mw));
        let watts = ActivePower {
            multiplier: multiplier(self.exponent),
            value: Int16(Scale::Absolute(self.exponent).count(mw)),
        };
        match (self.kind, self.real) {
            (DeviceKind::Solar, Scale::Absolute(_)) => modes.op_mod_gen_lim_w = Some(watts),
            // A client may obey the limit in watts without saying so, and would keep that of its first default control.
            (DeviceKind::Solar, Scale::ShareOf(_)) => {
                modes.op_mod_gen_lim_w = Some(watts);
                modes.op_mod_max_lim_w = Percent::new(steps.max(0).cast_unsigned());
            }
            (_, Scale::Absolute(_)) => modes.op_mod_target_w = Some(watts),
            (_, Scale::ShareOf(_)) => {
                modes.op_mod_target_w = self.is_mode_unknown.then_some(watts);
                modes.op_mod_fixed_w = SignedPercent::new(steps);
            }
        }
        modes
    }

    /// One control for each curve, with the newest first.
    pub fn curved(&self) -> Vec<Offer> {
        let mut offers = Vec::from_iter(self.offers.iter().copied().filter(|_| self.has_curves));
        offers.sort_by_key(|offer| std::cmp::Reverse(offer.curve_id));
        offers.dedup_by_key(|offer| offer.curve_id);
        offers
    }

    pub fn curves(&self, page: Page) -> DERCurveList {
        let all = self.curved();
        let der_curve = Vec::from_iter(page.cut(&all).into_iter().map(|offer| self.curve(offer)));
        DERCurveList {
            href: self.href("/derp/1/dc"),
            all: count(all.len()),
            results: count(der_curve.len()),
            der_curve,
        }
    }

    /// Both its axes are in hundredths of a per cent.
    pub fn curve(&self, offer: &Offer) -> DERCurve {
        let mut curve_data = Vec::from_iter(offer.curve().0.map(|corner| CurveData {
            excitation: None,
            xvalue: Int32((corner.v_pu * 1e4).round() as i32),
            yvalue: Int32(self.reactive.map_or(0, |scale| scale.count(corner.q).into())),
        }));
        curve_data.dedup();
        DERCurve {
            href: self.href(&format!("/derp/1/dc/{}", offer.curve_id)),
            mrid: mrid(Family::Curve, offer.curve_id),
            autonomous_v_ref_enable: Some(false),
            creation_time: Int64((offer.curve_id / 1_000_000).cast_signed()),
            curve_data,
            curve_type: DERCurveType::OpModVoltVar,
            open_loop_tms: Some(Uint16((100.0 * CURVE_RESPONSE_S) as u16)),
            v_ref: Percent::new(10_000),
            x_multiplier: Multiplier::Centi,
            y_multiplier: Multiplier::Centi,
            y_ref_type: DERUnitRefType::SetMaxVar,
            ..Default::default()
        }
    }

    fn modes(&self, &Offer { power, curve_id, .. }: &Offer) -> DERControlBase {
        let mut modes = DERControlBase { ramp_tms: RAMP_TIME, ..self.real_power(power.p) };
        match self.reactive.map(|scale| (scale, scale.count(power.q))) {
            _ if self.has_curves => modes.op_mod_volt_var = self.link(&format!("/derp/1/dc/{curve_id}")),
            Some((Scale::Absolute(exponent), steps)) => {
                modes.op_mod_target_var =
                    Some(ReactivePower { multiplier: multiplier(exponent), value: Int16(steps) })
            }
            Some((Scale::ShareOf(_), steps)) => {
                let of_setting = |value| FixedVar { ref_type: DERUnitRefType::SetMaxVar, value };
                modes.op_mod_fixed_var = SignedPercent::new(steps).map(of_setting);
            }
            None => {}
        }
        modes
    }

    pub fn mirrors_xml(&self, listed: Vec<&UsagePoint>) -> String {
        #[derive(Serialize)]
        struct MirrorUsagePointList<'a> {
            #[serde(rename = "@xmlns")]
            namespace: &'a str,
            #[serde(rename = "@href")]
            href: String,
            #[serde(rename = "@all")]
            all: usize,
            #[serde(rename = "@results")]
            results: usize,
            #[serde(rename = "MirrorUsagePoint")]
            listed: Vec<&'a UsagePoint>,
        }
        let (href, all, results) = (self.path("/mup"), self.mirrors, listed.len());
        let list = MirrorUsagePointList { namespace: namespace(), href, all, results, listed };
        quick_xml::se::to_string(&list).expect("mirrors can be written")
    }

    fn topic_path(&self, topic: Topic) -> String {
        match topic {
            Topic::EndDevices => "/edev".into(),
            Topic::Assignments => self.path("/fsa"),
            Topic::Programs => self.path("/derp"),
            Topic::DefaultControl => self.path("/derp/1/dderc"),
            Topic::Controls => self.path("/derp/1/derc"),
        }
    }

    pub fn subscription_path(&self, topic: Topic) -> String {
        self.path(&format!("/sub/{}", topic as usize))
    }

    pub fn subscriptions(&self, listed: Vec<(&Topic, &subscriptions::Subscription)>) -> SubscriptionList {
        SubscriptionList {
            href: self.href("/sub"),
            all: count(self.subscriptions),
            results: count(listed.len()),
            // This is how a client that has stopped its other polls finds that a standby lacks its subscriptions.
            poll_rate: self.poll_rate(),
            subscription: listed.into_iter().map(|(&topic, own)| self.subscription(topic, own)).collect(),
        }
    }

    pub fn subscription(&self, topic: Topic, own: &subscriptions::Subscription) -> Subscription {
        Subscription {
            href: Some(self.subscription_path(topic)),
            subscribed_resource: self.topic_path(topic),
            level: String16("+S1".into()),
            limit: Uint32(own.limit),
            notification_uri: own.uri.to_string(),
            ..Default::default()
        }
    }

    pub fn notification<T: SEResource + Default>(&self, topic: Topic, resource: T) -> Notification<T> {
        Notification {
            subscribed_resource: self.topic_path(topic),
            subscription_uri: self.subscription_path(topic),
            resource: Some(resource),
            ..Default::default()
        }
    }
}
