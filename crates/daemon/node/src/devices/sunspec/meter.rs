//! Reads a line's meter, once a second.

use super::gateway::Route;
use super::modbus::Connection;
use crate::devices::{Answers, News};
use crate::{SunSpecMeter, clock};
use feederwide_model::{BusId, DeviceTiming, METER_INTERVAL};
use feederwide_sunspec::{Fault, Meter, MeterSetup};
use std::convert::Infallible;
use tokio::time::{MissedTickBehavior, interval};

/// Goes on for ever. Its bus notices when the readings stop.
pub(super) async fn watch(meter: SunSpecMeter, mut route: Route, is_balanced: bool, answers: Answers) {
    let setup = MeterSetup { base_v: meter.base_v, is_reversed: meter.is_reversed, is_balanced };
    let mut is_failing = false;
    loop {
        let Err(fault) = follow(meter.bus, setup, &mut route, &answers, &mut is_failing).await;
        if !is_failing {
            tracing::warn!(bus = meter.bus.0, problem = fault.to_string(), "a meter cannot be read");
        }
        is_failing = true;
        answers.tell(News::Unmeasured(meter.bus));
        tokio::time::sleep(DeviceTiming::RETRY_AFTER).await;
    }
}

async fn follow(
    bus: BusId,
    setup: MeterSetup,
    route: &mut Route,
    answers: &Answers,
    is_failing: &mut bool,
) -> Result<Infallible, Fault> {
    let mut meter = route.open(|connection| Meter::discover(Box::new(connection), setup)).await?;
    if meter.is_one_of_several && !*is_failing {
        tracing::warn!(bus = bus.0, "its unit lists several meters, and the first is read");
    }
    let (mut ticks, mut kept) = (interval(METER_INTERVAL), None);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let measure = move |connection: Connection| async move {
            let (asked, mut meter) = (clock::now(), meter);
            Ok((asked, meter.read(Box::new(connection.clone())).await?, meter, connection))
        };
        let (asked, measurement, after, connection) = match kept {
            Some(connection) => measure(connection).await?,
            None => route.open(measure).await?,
        };
        (meter, kept, *is_failing) = (after, Some(connection).filter(|_| !route.is_contested()), false);
        answers.tell(News::Measured(bus, asked, measurement));
    }
}
