//! A provisional forecast as a client sends it. It has no prices and no time of issue, since it starts no session.

use super::{BadForecast, Heading, Row, Submission, parse_json};
use feederwide_model::{BusId, Session};
use serde::{Deserialize, Serialize};

/// The JSON body of `POST /v1/provisional-forecasts`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProvisionalSubmission {
    /// The session in which it may stand in.
    pub session: Session,
    /// As in [`Submission`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub buses: Option<Vec<BusId>>,
    /// As in [`Submission`].
    pub rows: Vec<Row>,
}

/// The query string that goes with a CSV body.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ProvisionalHeading {
    session: Session,
    buses: Option<String>,
}

impl ProvisionalSubmission {
    /// Reads a JSON body.
    pub fn from_json(body: &[u8]) -> Result<Self, BadForecast> {
        parse_json(body)
    }
}

/// With prices of 0, which nobody reads.
impl From<ProvisionalSubmission> for Submission {
    fn from(ProvisionalSubmission { session, buses, rows }: ProvisionalSubmission) -> Self {
        Self {
            session,
            energy_price: 0.0,
            loss_price: 0.0,
            issued_unix_s: None,
            trees: Vec::new(),
            buses,
            rows,
        }
    }
}

/// Likewise.
impl From<ProvisionalHeading> for Heading {
    fn from(ProvisionalHeading { session, buses }: ProvisionalHeading) -> Self {
        Self { session, energy_price: 0.0, loss_price: 0.0, issued_unix_s: None, buses }
    }
}
