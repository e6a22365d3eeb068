//! The XML that a client sends, with the standard's names. Elements that are of no use here are skipped.
//!
//! The types of `sep2_common` are not used for this, since they refuse codes from the standard's edition of 2023.

use crate::Report;
use crate::refusal::Refusal;
use quick_xml::events::Event;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The name of the outermost element.
pub(crate) fn root_of(xml: &str) -> Result<String, Refusal> {
    let mut reader = quick_xml::Reader::from_str(xml);
    loop {
        match reader.read_event().map_err(Refusal::malformed)? {
            Event::Start(root) | Event::Empty(root) => return Ok(root.local_name().into_inner().into()),
            Event::DocType(_) => return Err(Refusal::malformed("a DOCTYPE is not allowed")),
            Event::Eof => return Err(Refusal::malformed("there is no XML element")),
            _ => {}
        }
    }
}

/// Reads a document whose outermost element is `root`.
pub(crate) fn parse<T: DeserializeOwned>(xml: &str, root: &str) -> Result<T, Refusal> {
    if root_of(xml)? != root {
        return Err(Refusal::malformed(format!("it must be a {root}")));
    }
    quick_xml::de::from_str(xml).map_err(Refusal::malformed)
}

/// The same document, with this `href` on its outermost element.
pub(crate) fn with_href(xml: &str, href: &str) -> Result<String, Refusal> {
    let (mut reader, mut writer) = (quick_xml::Reader::from_str(xml), quick_xml::Writer::new(Vec::new()));
    let mut href = Some(href);
    loop {
        let mut event = reader.read_event().map_err(Refusal::malformed)?;
        match &mut event {
            Event::Start(root) | Event::Empty(root) if href.is_some() => {
                let given = root.clone();
                let others = given.attributes().flatten().filter(|it| it.key.into_inner() != "href");
                root.clear_attributes()
                    .extend_attributes(others)
                    .extend_attributes(href.take().map(|it| ("href", it)));
            }
            Event::Eof => return String::from_utf8(writer.into_inner()).map_err(Refusal::malformed),
            _ => {}
        }
        writer.write_event(event).map_err(Refusal::malformed)?;
    }
}

/// Flags, which are written in hexadecimal.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Bits(pub u32);

impl TryFrom<String> for Bits {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u32::from_str_radix(text.trim(), 16).map(Self)
    }
}

impl From<Bits> for String {
    fn from(bits: Bits) -> Self {
        format!("{:04X}", bits.0)
    }
}

/// The identifier of a resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Mrid(pub u128);

impl TryFrom<String> for Mrid {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u128::from_str_radix(text.trim(), 16).map(Self)
    }
}

impl From<Mrid> for String {
    fn from(mrid: Mrid) -> Self {
        format!("{:032X}", mrid.0)
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Quantity {
    multiplier: Exponent,
    #[serde(alias = "displacement")]
    value: i32,
}

impl Quantity {
    pub fn amount(self) -> f64 {
        f64::from(self.value) * self.multiplier.factor()
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
#[serde(try_from = "i8")]
pub(crate) struct Exponent(i8);

impl TryFrom<i8> for Exponent {
    type Error = &'static str;

    fn try_from(exponent: i8) -> Result<Self, Self::Error> {
        (-9..=9).contains(&exponent).then_some(Self(exponent)).ok_or("a multiplier must be from -9 to 9")
    }
}

impl Exponent {
    pub fn factor(self) -> f64 {
        10f64.powi(self.0.into())
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Capabilities {
    pub modes_supported: Bits,
    pub doe_modes_supported: Option<Bits>,
    pub rtg_max_w: Quantity,
    pub rtg_max_charge_rate_w: Option<Quantity>,
    pub rtg_max_discharge_rate_w: Option<Quantity>,
    pub rtg_max_v_a: Option<Quantity>,
    pub rtg_max_var: Option<Quantity>,
    pub rtg_max_var_neg: Option<Quantity>,
    pub rtg_v_nom: Option<Quantity>,
    pub rtg_max_charge_rate_v_a: Option<Quantity>,
    pub rtg_max_discharge_rate_v_a: Option<Quantity>,
    pub rtg_min_p_f_over_excited: Option<Quantity>,
    pub rtg_min_p_f_under_excited: Option<Quantity>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Settings {
    pub modes_enabled: Option<Bits>,
    pub doe_modes_enabled: Option<Bits>,
    pub set_grad_w: Option<u16>,
    pub set_max_w: Quantity,
    pub set_max_charge_rate_w: Option<Quantity>,
    pub set_max_discharge_rate_w: Option<Quantity>,
    pub set_max_v_a: Option<Quantity>,
    pub set_max_var: Option<Quantity>,
    pub set_max_var_neg: Option<Quantity>,
    pub set_v_nom: Option<Quantity>,
    pub set_v_ref: Option<Quantity>,
    pub set_v_ref_ofs: Option<Quantity>,
    pub set_max_charge_rate_v_a: Option<Quantity>,
    pub set_max_discharge_rate_v_a: Option<Quantity>,
    pub set_min_p_f_over_excited: Option<Quantity>,
    pub set_min_p_f_under_excited: Option<Quantity>,
    #[expect(dead_code, reason = "settings without it must be refused")]
    updated_time: i64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Stamped<T> {
    pub date_time: Option<i64>,
    pub value: T,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Status {
    pub connect_status: Option<Stamped<Bits>>,
    pub gen_connect_status: Option<Stamped<Bits>>,
    pub stor_connect_status: Option<Stamped<Bits>>,
    pub inverter_status: Option<Stamped<u8>>,
    pub operational_mode_status: Option<Stamped<u8>>,
    pub state_of_charge_status: Option<Stamped<u16>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct ControlResponse {
    pub created_date_time: Option<i64>,
    #[serde(rename = "endDeviceLFDI")]
    pub lfdi: String,
    status: Option<u8>,
    pub subject: Mrid,
}

impl ControlResponse {
    pub fn report(&self) -> Result<Report, Refusal> {
        Ok(match self.status {
            None | Some(1 | 5 | 11 | 12 | 15) => Report::Noted,
            Some(2) => Report::Started,
            Some(3 | 6 | 8..=10) => Report::Ended,
            Some(7) => Report::Superseded,
            Some(4) => Report::Refused("its owner has opted out"),
            Some(13 | 14) => Report::Refused("another server or program overrides it"),
            Some(251..=253) => Report::Refused("it finds it unsupported, inapplicable or invalid"),
            Some(254) => Report::Refused("it has already ended by the client's clock"),
            Some(other) => return Err(Refusal::invalid(format!("{other} is no status of a response"))),
        })
    }
}

/// A `MirrorUsagePoint`. It is also written, when the client reads it back.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(rename_all = "camelCase", rename = "MirrorUsagePoint")]
pub(crate) struct UsagePoint {
    #[serde(rename = "@xmlns", skip_deserializing, default = "namespace")]
    namespace: &'static str,
    #[serde(rename = "@href", skip_deserializing)]
    pub href: String,
    #[serde(rename = "mRID")]
    pub mrid: Mrid,
    pub role_flags: Bits,
    service_category_kind: u8,
    status: u8,
    #[serde(rename = "deviceLFDI")]
    pub lfdi: String,
    #[serde(rename = "MirrorMeterReading", default)]
    pub meters: Vec<MeterReading>,
    #[serde(skip_deserializing)]
    pub post_rate: u32,
}

impl UsagePoint {
    /// One with these roles, that no client has described.
    pub fn with_roles(role_flags: Bits) -> Self {
        let (href, service_category_kind, status, lfdi, meters, post_rate) = Default::default();
        Self {
            namespace: namespace(),
            href,
            mrid: Mrid(0),
            role_flags,
            service_category_kind,
            status,
            lfdi,
            meters,
            post_rate,
        }
    }
}

pub(crate) fn namespace() -> &'static str {
    "urn:ieee:std:2030.5:ns"
}

#[derive(Deserialize)]
pub(crate) struct MeterReadings {
    #[serde(rename = "MirrorMeterReading", default)]
    pub meters: Vec<MeterReading>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct MeterReading {
    #[serde(rename = "mRID")]
    pub mrid: Mrid,
    #[serde(rename = "MirrorReadingSet", default, skip_serializing)]
    pub sets: Vec<ReadingSet>,
    #[serde(rename = "Reading", skip_serializing)]
    pub reading: Option<Sample>,
    #[serde(rename = "ReadingType")]
    pub kind: Option<ReadingType>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct ReadingSet {
    pub time_period: Period,
    #[serde(rename = "Reading", default)]
    pub readings: Vec<Sample>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Sample {
    pub quality_flags: Option<Bits>,
    pub time_period: Option<Period>,
    pub value: Option<i64>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Period {
    pub start: i64,
}

/// An element that is left out is 0, which means that it does not apply.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
#[serde(rename_all = "camelCase", default)]
pub(crate) struct ReadingType {
    accumulation_behaviour: u8,
    commodity: u8,
    pub data_qualifier: u8,
    pub flow_direction: u8,
    kind: u8,
    pub phase: u8,
    pub power_of_ten_multiplier: Exponent,
    pub uom: u8,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct SubscriptionRequest {
    pub subscribed_resource: String,
    #[serde(rename = "Condition")]
    pub condition: Option<serde::de::IgnoredAny>,
    pub encoding: u8,
    pub limit: u32,
    #[serde(rename = "notificationURI")]
    pub notification_uri: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct ConnectionPoint {
    #[serde(alias = "id")]
    connection_point_id: String,
}

impl ConnectionPoint {
    /// A national metering identifier has ten characters and perhaps a checksum, and neither `I` nor `O`.
    pub fn check(&self) -> Result<(), Refusal> {
        let id = self.connection_point_id.trim();
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() && !b"IOio".contains(&byte);
        let is_sound = (10..=11).contains(&id.len()) && id.bytes().all(is_allowed);
        is_sound.then_some(()).ok_or_else(|| Refusal::invalid("the connectionPointId is no NMI"))
    }
}
