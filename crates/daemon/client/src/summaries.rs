//! Reading a node's stream of summaries, and its other compressed answers.

use crate::Client;
use crate::exchange::{Answer, within};
use anyhow::{Result, ensure};
use feederwide_node::patience::transfer_time;
use feederwide_node::{SUMMARY_HEARTBEAT, SummaryChange};
use flate2::write::GzDecoder;
use hyper::{Method, StatusCode};
use std::io::{Read, Write};
use std::time::{Duration, Instant};

/// For more to come, beyond the time at which a line is due. A long line may take as long as it needs.
const PATIENCE: Duration = Duration::from_secs(5);
/// One host must not be able to fill the memory of a client of all. This is a note for each of 65,000 buses.
const LINE_BYTES_MAX: usize = 16 << 20;
/// So many bytes inflate to a megabyte at most.
const STEP_BYTES: usize = 1024;

/// An open stream.
pub struct Summaries {
    answer: Answer,
    decoder: GzDecoder<Vec<u8>>,
    longest_silence: Duration,
}

impl Client {
    /// Has the node look at itself this often, and tell what changes. Nothing if it is of an earlier release, or wants another token.
    pub async fn summaries(&self, every: Duration) -> Result<Option<Summaries>> {
        if !self.has_token() {
            return Ok(None);
        }
        let path = format!("/v1/summaries?every_s={}", every.as_secs().max(1));
        let answer = self.send(Method::GET, &path, Vec::new(), Duration::ZERO).await?;
        if matches!(answer.status, StatusCode::NOT_FOUND | StatusCode::UNAUTHORIZED) {
            return Ok(None);
        }
        let (decoder, longest_silence) = (GzDecoder::new(Vec::new()), SUMMARY_HEARTBEAT + every + PATIENCE);
        Ok(Some(Summaries { answer: answer.successful()?, decoder, longest_silence }))
    }
}

impl Summaries {
    /// The next line, or nothing if the connection has ended, as at a reload. The first is a change from an empty summary.
    pub async fn next_change(&mut self) -> Result<Option<SummaryChange>> {
        let (began, mut bytes) = (Instant::now(), 0);
        loop {
            if let Some(end) = self.decoder.get_ref().iter().position(|&byte| byte == b'\n') {
                let rest = self.decoder.get_mut().split_off(end + 1);
                return Ok(Some(serde_json::from_slice(&std::mem::replace(self.decoder.get_mut(), rest))?));
            }
            let left = (self.longest_silence + transfer_time(bytes)).saturating_sub(began.elapsed());
            let chunk = async { anyhow::Ok(self.answer.chunk().await.ok().flatten()) };
            let Some(chunk) = within(left.min(self.longest_silence), chunk).await? else { return Ok(None) };
            bytes += chunk.len();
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
