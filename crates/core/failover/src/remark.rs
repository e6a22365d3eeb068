//! What a host tells another only now and then. No promise depends on one arriving.

use feederwide_model::{DeviceId, Epoch, HostId, SessionId};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Remark {
    /// The sender has just handed this shard over.
    Legacy(HostId, Legacy),
    /// The sender holds this shard, and has failed to claim some of its devices.
    Unclaimed { shard: HostId, count: u64, committed_ms: u64 },
    /// This is one of them.
    UnclaimedDevice(HostId, DeviceId),
    /// This is one whose setpoint must end.
    ToRelease(HostId, DeviceId),
    /// The sender has records of this shard's devices, which a receiver that has just started may lack.
    Records(HostId),
    /// The sender hears this holder of this shard, and the receiver seems not to.
    Holder(HostId, HostId),
    /// The sender tells of a failed disk only because it is drained.
    Drained,
}

/// What a holder leaves to the next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Legacy {
    /// That of its lease.
    pub epoch: Epoch,
    /// That of the shard in its bundle.
    pub revision: u64,
    /// No controller of the shard has ever taken a decision on a later session than this.
    pub session: SessionId,
}
