//! The connections to one regulator or capacitor.

use super::gateway::Route;
use super::modbus::Connection;
use super::{Answers, Extension};
use crate::{StepperUnit, clock};
use feederwide_host::Now;
use feederwide_sunspec::{Fault, StepperPoints};
use feederwide_supervisor::{Failure, Reading, Request, Writes};
use tokio::sync::mpsc;

pub(super) async fn serve(
    stepper: StepperUnit,
    mut route: Route,
    mut requests: mpsc::Receiver<(Request, Extension)>,
    answers: Answers,
) {
    let (mut visited_at, mut open) = (clock::read(), None);
    while let Some((request, extension)) = route.next(&mut requests, &mut open, |open| open).await {
        open = None;
        if request == Request::Read {
            visited_at = clock::read();
        }
        let mut writes = Writes::None;
        let outcome = carry_out(&stepper, &mut route, request, &extension, visited_at, &mut writes).await;
        let outcome = outcome.map(|(reading, connection)| {
            open = Some(connection);
            Reading { drops_idle: route.drops_idle(), connected_at: route.own_connection_since(), ..reading }
        });
        answers.send(stepper.device, outcome.map_err(|fault| Failure { cause: fault.cause(), writes }));
    }
}

async fn carry_out(
    stepper: &StepperUnit,
    route: &mut Route,
    request: Request,
    extension: &Extension,
    visited_at: Now,
    writes: &mut Writes,
) -> Result<(Reading, Connection), Fault> {
    let &StepperUnit { position, remote, raise, lower, .. } = stepper;
    let points = StepperPoints { position, remote, raise, lower };
    let first = |connection: Connection| async move { Ok((points.read(&connection).await?, connection)) };
    let (found, connection) = route.open(first).await?;
    if request == Request::Read {
        return Ok((found, connection));
    }
    let since = route.unpaused_since(visited_at.instant);
    let reading =
        points.carry_out(&connection, request, &extension.permission, visited_at, since, writes).await?;
    Ok((reading, connection))
}
