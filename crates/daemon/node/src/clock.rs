//! The node's monotonic clock, and a timer that is finer than the runtime's millisecond.

use crate::BusStatus;
use feederwide_host::Now;
use feederwide_model::{Instant, UnixTime};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The time since the machine booted. It counts time spent suspended, as a deadline must.
pub(crate) fn now() -> Instant {
    let time = clock_gettime(ClockId::Boottime);
    Instant::from_micros(time.tv_sec.cast_unsigned() * 1_000_000 + time.tv_nsec.cast_unsigned() / 1_000)
}

/// Both clocks. The wall clock may be wrong, so controllers compare it with those of other hosts.
pub(crate) fn read() -> Now {
    Now { instant: now(), wall: UnixTime::from_micros(unix_micros().cast_signed()) }
}

/// The wall clock in microseconds since 1970.
pub fn unix_micros() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64)
}

/// A reading of the node's `own` wall clock, as most of these `buses` correct it by their trees' other clocks.
pub(crate) fn agreed(own: UnixTime, buses: &[BusStatus]) -> UnixTime {
    let own_s = own.as_micros() as f64 / 1e6;
    // Of two clocks a tree goes by the later, so a fresh forecast is needed to show that the other is the right one.
    let is_borne_out =
        |bus: &BusStatus, error_s| bus.has_fresh_forecast(own_s) && !bus.has_fresh_forecast(own_s - error_s);
    let error_s = |bus: &BusStatus| {
        bus.clock_error_s.map(|error_s| if is_borne_out(bus, error_s) { 0.0 } else { error_s })
    };
    let mut errors_s = Vec::from_iter(buses.iter().filter_map(error_s));
    errors_s.sort_by(f64::total_cmp);
    let error_s = errors_s.get(errors_s.len() / 2).unwrap_or(&0.0);
    UnixTime::from_micros(own.as_micros().saturating_sub((error_s * 1e6) as i64))
}

/// Has the runtime watch a descriptor for input only. Its own sockets also wake it after every send.
#[expect(deprecated, reason = "unsound only for a type whose descriptor can change, and ours own theirs")]
pub(crate) fn watch<T: AsRawFd + Into<OwnedFd>>(source: T) -> io::Result<AsyncFd<T>> {
    AsyncFd::with_interest(source, Interest::READABLE)
}

pub(crate) struct Timer {
    timer: AsyncFd<OwnedFd>,
    set_for: Option<Instant>,
}

impl Timer {
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        Ok(Self { timer: watch(timer)?, set_for: None })
    }

    /// Returns at `time`, or earlier. Setting a timer is dear in a virtual machine, so an earlier setting stands.
    pub async fn ring_by(&mut self, time: Instant) -> io::Result<()> {
        if time <= now() {
            tokio::task::yield_now().await;
            return Ok(());
        }
        if self.set_for.is_none_or(|set_for| time < set_for) {
            let micros = time.as_micros().min(i64::MAX as u64).cast_signed();
            let it_value = Timespec { tv_sec: micros / 1_000_000, tv_nsec: micros % 1_000_000 * 1_000 };
            let setting = Itimerspec { it_value, it_interval: Timespec { tv_sec: 0, tv_nsec: 0 } };
            timerfd_settime(self.timer.get_ref(), TimerfdTimerFlags::ABSTIME, &setting)?;
            self.set_for = Some(time);
        }
        // Each expiry is a new edge and setting the timer resets it, so it need not be read.
        self.timer.readable().await?.clear_ready();
        self.set_for = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn the_time_is_the_trees_unless_the_forecast_bears_out_the_nodes_own() {
        let (site, issued) =
            (feederwide_model::Site::new(Default::default()), UnixTime::from_secs_f64(1.8e9));
        let session = feederwide_model::SessionId::new(issued, feederwide_model::Session(1));
        let agreed_at = |own, clock_error_s| {
            let status = feederwide_controller::Status::without_controller(&site, session);
            agreed(
                own,
                &[BusStatus::new(
                    &site,
                    feederwide_controller::Status { clock_error_s, ..status },
                    Vec::new(),
                )],
            )
        };
        assert_eq!(agreed_at(UnixTime::from_secs_f64(1.8e9 + 3600.0), Some(3600.0)), issued);
        assert_eq!([Some(-3600.0), None].map(|error_s| agreed_at(issued, error_s)), [issued; 2]);
    }

    #[tokio::test]
    async fn the_alarm_rings_every_time_and_not_before() {
        let mut timer = Timer::new().unwrap();
        for micros in [300, 0, 2_000, 50] {
            let time = now() + Duration::from_micros(micros);
            tokio::time::timeout(Duration::from_secs(30), timer.ring_by(time)).await.unwrap().unwrap();
            assert!(now() >= time);
        }
    }
}
