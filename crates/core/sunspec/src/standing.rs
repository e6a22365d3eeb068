//! Keeping an operator's cap beside `WSet`, in a `WMaxLimPct` that has no value to revert to.
//!
//! The limit then *stands*: it is on at the cap with no timer, whatever becomes of the setpoint. That is just how an installer's
//! looks. So a [`receipt`] in the device says that it is the driver's, and what to put back. For a device that takes none there
//! is only the memo. Whoever knows of neither takes it for an installer's and keeps to it, which is safe.

use crate::Fault;
use crate::connection::Connection;
use crate::control::{Control, DISABLED, ENABLED};
use crate::controls::Controls;
use crate::models::Models;
use crate::receipt::{self, LimitReceipt};
use feederwide_model::tolerance;
use serde::{Deserialize, Serialize};

/// A limit that the driver has taken, in counts.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The one of someone else that it has displaced.
    foreign: Option<i32>,
    /// The last two caps that it was to keep. Any other value has been written by someone else.
    caps: [Option<i32>; 2],
}

impl Standing {
    /// Has the `controls` keep their order's cap in `limit`, or give that back. Returns what is `known` of it from now on.
    /// The device `is_ours` if no other host can have written to it since the last visit.
    pub async fn plan(
        (known, is_ours): (Option<Self>, bool),
        unit: &mut Connection,
        models: &Models,
        limit: &Control,
        controls: &mut Controls,
    ) -> Result<Option<Self>, Fault> {
        let found = limit.read(unit).await?;
        let (counts, is_on) = (unit.read(limit.value).await?, unit.read(limit.enable).await? == ENABLED);
        let standing = (is_on && found.timer_s == 0).then_some(counts);
        let receipt = LimitReceipt::find(unit, models).await?;
        let is_own = |known: &Self| standing.is_some() && known.caps.contains(&standing);
        let own = match (known, receipt.foreign) {
            (Some(known), _) if is_own(&known) => Some(known),
            // Someone else has lowered it.
            (Some(Self { caps: [Some(cap), _], .. }), _)
                if standing.is_some_and(|it| it < cap) && is_ours =>
            {
                Some(Self { foreign: standing, caps: [standing, None] })
            }
            (_, foreign) => foreign.map(|foreign| Self { foreign, caps: [standing, None] }),
        };
        let Self { foreign, caps } = own.unwrap_or(Self { foreign: standing, caps: [None; 2] });
        let most = limit.counts_within(f64::MAX);
        let cap = controls.ceiling_mw.map(|mw| limit.counts_within(mw));
        let cap = cap.filter(|&cap| cap < foreign.unwrap_or(most) && controls.real.cap.is_none());
        if own.is_some() {
            controls.is_limit_foreign = false;
            controls.standing_cap = standing.map(|counts| (counts, counts < cap.or(foreign).unwrap_or(most)));
        }
        let Some(cap) = cap else {
            if own.is_some() {
                controls
                    .leftovers
                    .push(foreign.map_or((limit.enable, DISABLED), |counts| (limit.value, counts)));
                controls.leftovers.extend(receipt.held().map(|timer| (timer, 0)));
                controls.limit_to(foreign.map(|counts| f64::from(counts) * limit.levels.step));
            }
            return Ok(own);
        };
        let kept_mw = f64::from(cap) * limit.levels.step;
        controls.limit_to(Some(kept_mw).filter(|&mw| Some(mw + tolerance::DEVICE_MW) < controls.ceiling_mw));
        controls.due_receipt = receipt.due(receipt::for_limit(foreign));
        let timer = limit.timer.map(|timer| (timer, 0));
        controls.leftovers.extend(timer.into_iter().chain([(limit.value, cap), (limit.enable, ENABLED)]));
        controls.restored_switch = (is_on && found.timer_s != 0).then_some(limit.enable);
        let former = if caps[0] == Some(cap) { caps[1] } else { standing.filter(|_| own.is_some()) };
        Ok(Some(Self { foreign, caps: [Some(cap), former] }))
    }
}

impl Controls {
    fn limit_to(&mut self, mw: Option<f64>) {
        self.capability.p_max = mw.into_iter().fold(self.capability.p_max, f64::min);
    }
}
