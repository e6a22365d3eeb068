//! What devices inject in a network that nothing controls, where that is not simply what they prefer.

use super::Conditions;
use super::read::expect_blank;
use crate::Network;
use crate::table::{Cell, InputError};
use feederwide_model::{DeviceId, Forecast, KW_PER_MW};

/// One device's. Both parts are shares, so that they grow with the device.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct OwnPower {
    /// Its real power over that which it prefers. Its range does not bound that.
    pub p_per_preferred: Option<f64>,
    /// Its reactive power over its rating.
    pub q_per_rating: Option<f64>,
}

/// Reads these cells of a row of a forecast whose other cells have been read.
pub(super) fn read(
    [device, share, q_kvar]: [Cell; 3],
    network: &Network,
    conditions: &mut Conditions,
) -> Result<(), InputError> {
    let id = device.optional(Cell::integer)?.map(DeviceId);
    let Some((_, device)) = id.and_then(|id| network.device_index(id)).map(|at| &network.devices()[at])
    else {
        return expect_blank(&[share], "a fixed load");
    };
    let most_kvar = Forecast::LARGEST * KW_PER_MW;
    let kvar = q_kvar.optional(|cell| cell.within(-most_kvar..=most_kvar))?.filter(|&kvar| kvar != 0.0);
    let own = OwnPower {
        p_per_preferred: share.optional(Cell::number)?,
        q_per_rating: kvar.map(|kvar| kvar / KW_PER_MW / device.s_max_mva),
    };
    conditions.own_powers.extend((own != OwnPower::default()).then_some((device.id, own)));
    Ok(())
}
