//! The paths of a client's resources.

use crate::Lfdi;
use crate::inbound::Mrid;
use crate::subscriptions::Topic;

/// What a client can ask for. All but the first three are under its own `/edev/{sfdi}`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Place {
    Capability,
    Time,
    Topic(Topic),
    EndDevice,
    Registration,
    Assignment,
    Program,
    ActiveControls,
    Control(u64),
    Curves,
    Curve(u64),
    Responses,
    Ders,
    Der,
    Kept(Kept),
    Mirrors,
    Mirror(Mrid),
    Subscriptions,
    Subscription(Topic),
}

/// What a client puts, and can read back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kept {
    Capabilities,
    Settings,
    Status,
    Availability,
    ConnectionPoint,
}

impl Place {
    /// Nothing unless the client with this `lfdi` has such a path.
    pub fn at(path: &str, lfdi: Lfdi) -> Option<Self> {
        let own = lfdi.sfdi().to_string();
        let steps = Vec::from_iter(path.strip_prefix('/')?.split('/'));
        let steps = match steps[..] {
            ["dcap"] => return Some(Self::Capability),
            ["tm"] => return Some(Self::Time),
            ["edev"] => return Some(Self::Topic(Topic::EndDevices)),
            _ => steps.strip_prefix(&["edev", &own])?,
        };
        Some(match *steps {
            [] => Self::EndDevice,
            ["rg"] => Self::Registration,
            ["cp"] => Self::Kept(Kept::ConnectionPoint),
            ["fsa"] => Self::Topic(Topic::Assignments),
            ["fsa", "1"] => Self::Assignment,
            ["derp"] => Self::Topic(Topic::Programs),
            ["derp", "1"] => Self::Program,
            ["derp", "1", "dderc"] => Self::Topic(Topic::DefaultControl),
            ["derp", "1", "actderc"] => Self::ActiveControls,
            ["derp", "1", "derc"] => Self::Topic(Topic::Controls),
            ["derp", "1", "derc", id] => Self::Control(id.parse().ok()?),
            ["derp", "1", "dc"] => Self::Curves,
            ["derp", "1", "dc", id] => Self::Curve(id.parse().ok()?),
            ["rsp"] => Self::Responses,
            ["der"] => Self::Ders,
            ["der", "1"] => Self::Der,
            ["der", "1", "dercap"] => Self::Kept(Kept::Capabilities),
            ["der", "1", "derg"] => Self::Kept(Kept::Settings),
            ["der", "1", "ders"] => Self::Kept(Kept::Status),
            ["der", "1", "dera"] => Self::Kept(Kept::Availability),
            ["mup"] => Self::Mirrors,
            ["mup", mrid] => Self::Mirror(mrid.to_owned().try_into().ok()?),
            ["sub"] => Self::Subscriptions,
            ["sub", number] => Self::Subscription(*Topic::ALL.get(number.parse::<usize>().ok()?)?),
            _ => return None,
        })
    }
}
