//! How other tasks talk to the event loop.

use super::{Engine, Refusals};
use crate::clock;
use feederwide_controller::ForecastRecord;
use feederwide_model::BusId;
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};

/// Further callers wait.
const QUEUED_REQUESTS_MAX: usize = 16;

pub(super) type Request = Box<dyn FnOnce(&mut Engine) + Send>;

#[derive(Clone)]
pub(crate) struct Handle(mpsc::Sender<Request>);

impl Handle {
    pub(super) fn new() -> (Self, mpsc::Receiver<Request>) {
        let (sender, requests) = mpsc::channel(QUEUED_REQUESTS_MAX);
        (Self(sender), requests)
    }

    /// Of the buses that have taken these shares of a forecast, those that cannot confirm them now.
    pub async fn unconfirmed(&self, records: Arc<[(BusId, ForecastRecord)]>) -> Refusals {
        let ask = move |engine: &mut Engine| {
            let now = clock::read();
            records
                .iter()
                .filter_map(|(bus, own)| Some((*bus, engine.host.confirm(now, *bus, own).err()?)))
                .collect()
        };
        self.ask(ask).await
    }

    /// Has the event loop call `act` between two of its turns, and returns the result.
    pub async fn ask<T: Send + 'static>(&self, act: impl FnOnce(&mut Engine) -> T + Send + 'static) -> T {
        let (answer, answered) = oneshot::channel();
        // A client that has hung up needs no answer.
        let _ = self.0.send(Box::new(|engine| _ = answer.send(act(engine)))).await;
        answered.await.expect("no task runs after the event loop has ended, since they share one thread")
    }
}
