//! Reading a node's stream of summaries, and its other compressed answers.

use crate::Client;
use anyhow::{Context, Result, ensure};
use feederwide_node::{SUMMARY_HEARTBEAT, SummaryChange};
use flate2::write::GzDecoder;
use reqwest::{Method, Response, StatusCode};
use std::io::{Read, Write};
use std::time::Duration;
use tokio::time::timeout;

/// For a line to come, beyond the time at which it is due.
const PATIENCE: Duration = Duration::from_secs(5);
/// A node ends its stream sooner.
const STREAM_TIME: Duration = Duration::from_secs(24 * 3600);
/// One host must not be able to fill the memory of a client of all. This is a note for each of 65,000 buses.
const LINE_BYTES_MAX: usize = 16 << 20;
/// So many bytes inflate to a megabyte at most.
const STEP_BYTES: usize = 1024;

/// An open stream.
pub struct Summaries {
    answer: Response,
    decoder: GzDecoder<Vec<u8>>,
    longest_silence: Duration,
}

impl Client {
    /// Has the node look at itself this often, and tell what changes. Nothing if it is of an earlier release, or wants another token.
    pub async fn summaries(&self, every: Duration) -> Result<Option<Summaries>> {
        if !self.has_token() {
            return Ok(None);
        }
        let request = self.request(Method::GET, &format!("/v1/summaries?every_s={}", every.as_secs().max(1)));
        let answer =
            timeout(PATIENCE, request.timeout(STREAM_TIME).send()).await.ok().context("timed out")??;
        if matches!(answer.status(), StatusCode::NOT_FOUND | StatusCode::UNAUTHORIZED) {
            return Ok(None);
        }
        let (decoder, longest_silence) = (GzDecoder::new(Vec::new()), SUMMARY_HEARTBEAT + every + PATIENCE);
        Ok(Some(Summaries { answer: answer.error_for_status()?, decoder, longest_silence }))
    }
}

impl Summaries {
    /// The next line, or nothing if the connection has ended, as at a reload. The first is a change from an empty summary.
    pub async fn next_change(&mut self) -> Result<Option<SummaryChange>> {
        let longest_silence = self.longest_silence;
        timeout(longest_silence, self.read_line()).await.ok().context("timed out")?
    }

    async fn read_line(&mut self) -> Result<Option<SummaryChange>> {
        loop {
            if let Some(end) = self.decoder.get_ref().iter().position(|&byte| byte == b'\n') {
                let rest = self.decoder.get_mut().split_off(end + 1);
                return Ok(Some(serde_json::from_slice(&std::mem::replace(self.decoder.get_mut(), rest))?));
            }
            let Ok(Some(chunk)) = self.answer.chunk().await else { return Ok(None) };
            for step in chunk.chunks(STEP_BYTES) {
                self.decoder.write_all(step)?;
                self.decoder.flush()?;
                ensure!(self.decoder.get_ref().len() <= LINE_BYTES_MAX, "its answer is too long");
            }
        }
    }
}

pub(crate) fn inflate(compressed: &[u8], bytes_max: usize) -> Result<Vec<u8>> {
    let mut body = Vec::new();
    flate2::read::GzDecoder::new(compressed).take(bytes_max as u64 + 1).read_to_end(&mut body)?;
    ensure!(body.len() <= bytes_max, "its answer is too long");
    Ok(body)
}
