//! What a client is told of a bad request.

use http::StatusCode;
use sep2_common::packages::objects::ErrorReason;
use std::fmt::Display;

/// A refusal may quote the client, and is shown in the status.
const REFUSAL_CHARS_MAX: usize = 160;

/// Why a request is not carried out.
#[derive(Debug)]
pub(crate) struct Refusal {
    pub status: StatusCode,
    pub reason: ErrorReason,
    pub why: String,
}

impl Refusal {
    pub fn new(status: StatusCode, why: impl Display) -> Self {
        Self { status, reason: ErrorReason::InvalidRequestValues, why: why.to_string() }
    }

    pub fn invalid(why: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, why)
    }

    pub fn malformed(why: impl Display) -> Self {
        Self { reason: ErrorReason::InvalidRequestFormat, ..Self::invalid(why) }
    }

    pub fn full(why: impl Display) -> Self {
        Self { reason: ErrorReason::ResourceLimitReached, ..Self::invalid(why) }
    }

    pub fn not_found() -> Self {
        Self::new(StatusCode::NOT_FOUND, "this client has no such resource")
    }

    pub fn too_long(most: usize) -> Self {
        Self { status: StatusCode::PAYLOAD_TOO_LARGE, ..Self::full(format!("the body is over {most} bytes")) }
    }
}

/// What is fit for a log, and for a comment in XML.
pub(crate) fn plain(text: &str) -> String {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || " .,:/'`_".contains(letter);
    text.chars().take(REFUSAL_CHARS_MAX).map(|letter| if is_plain(letter) { letter } else { '?' }).collect()
}
