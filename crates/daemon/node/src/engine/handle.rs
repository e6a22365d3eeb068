//! How other tasks talk to the event loop.

use crate::{BusStatus, NodeStatus};
use feederwide_controller::{ForecastError, ForecastRecord};
use feederwide_model::BusId;
use tokio::sync::{mpsc, oneshot};

/// Further callers wait.
const QUEUED_REQUESTS_MAX: usize = 16;

/// The buses that did not take a forecast, and why.
pub(crate) type Refusals = Vec<(BusId, ForecastError)>;

pub(super) enum Request {
    Forecast(Vec<(BusId, ForecastRecord)>, oneshot::Sender<Refusals>),
    Status(oneshot::Sender<NodeStatus>),
    Buses(Option<BusId>, oneshot::Sender<Vec<BusStatus>>),
    BrokerProblem(Option<String>),
}

/// Every method gives `None` once the event loop has ended.
#[derive(Clone)]
pub(crate) struct Handle(mpsc::Sender<Request>);

impl Handle {
    pub(super) fn new() -> (Self, mpsc::Receiver<Request>) {
        let (sender, requests) = mpsc::channel(QUEUED_REQUESTS_MAX);
        (Self(sender), requests)
    }

    /// Hands forecasts to buses of this node, and returns once those that took them have them on disk.
    pub async fn forecast(&self, records: Vec<(BusId, ForecastRecord)>) -> Option<Refusals> {
        self.ask(|answer| Request::Forecast(records, answer)).await
    }

    pub async fn status(&self) -> Option<NodeStatus> {
        self.ask(Request::Status).await
    }

    /// The status of one bus, if it is here, or of all.
    pub async fn buses(&self, only: Option<BusId>) -> Option<Vec<BusStatus>> {
        self.ask(|answer| Request::Buses(only, answer)).await
    }

    /// Says why no forecast can come from the broker, or that one can.
    pub async fn set_broker_problem(&self, problem: Option<String>) -> Option<()> {
        self.0.send(Request::BrokerProblem(problem)).await.ok()
    }

    async fn ask<T>(&self, request: impl FnOnce(oneshot::Sender<T>) -> Request) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        self.0.send(request(answer)).await.ok()?;
        answered.await.ok()
    }
}
