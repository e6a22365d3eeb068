//! Regulators and capacitors. SunSpec has no model for them, so the bundle names their registers.

use super::gateway::Route;
use super::modbus::Connection;
use super::{Answers, Extension, Fault};
use crate::{Point, StepperUnit, clock};
use feederwide_host::Now;
use feederwide_model::DeviceTiming;
use feederwide_supervisor::{Contents, Failure, Reading, Request, Writes};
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
            Reading { drops_idle: route.drops_idle(), ..reading }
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
    let first = |connection| async move { Ok((read(stepper, &connection).await?, connection)) };
    let (found, connection) = route.open(first).await?;
    let Request::Step { from, to, until, .. } = request else { return Ok((found, connection)) };
    let since = route.unpaused_since(visited_at.instant);
    while !extension.await_confirmation(since, until).await.ok_or(Fault::Outdated)? {
        read(stepper, &connection).await?;
    }
    let asked = clock::now();
    let found = read(stepper, &connection).await?;
    // Nothing may be waited for from here to the write.
    let fuse = connection.light_fuse().await?;
    let (now, until) = (clock::read(), extension.or(until));
    let is_in_time =
        now.instant < until.min(asked + 2 * DeviceTiming::ANSWER_TIME) && !now.shows_pause_since(visited_at);
    if found.is_local || found.contents.position != from || !is_in_time {
        return Err(Fault::Outdated);
    }
    let (name, command) = if to > from { ("raise", stepper.raise) } else { ("lower", stepper.lower) };
    connection.write_point(name, command, writes).await?;
    drop(fuse);
    Ok((read(stepper, &connection).await?, connection))
}

async fn read(stepper: &StepperUnit, connection: &Connection) -> Result<Reading, Fault> {
    let beyond = async |name, point: Point| {
        connection.read_point(name, point).await.map(|found| found.wrapping_sub(point.value))
    };
    let is_local = beyond("remote", stepper.remote).await? != 0;
    let contents = Contents { position: beyond("position", stepper.position).await?, ..Contents::default() };
    Ok(Reading { contents, is_local, ..Reading::default() })
}
