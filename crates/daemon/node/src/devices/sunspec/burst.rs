//! Several Modbus requests in one TCP segment. The client of `tokio_modbus` waits for each answer before it sends the next.

use feederwide_model::DeviceTiming;
use feederwide_sunspec::{Call, CallError, Table};
use std::io;
use std::os::fd::{BorrowedFd, RawFd};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

/// No connection lives long enough for its client's own numbers to come this far.
const FIRST_TRANSACTION: u16 = 0xf000;

/// Returns an answer for each of the `calls`. `socket` must stay open meanwhile, and nothing else may use it.
pub(super) async fn exchange(socket: RawFd, unit: u8, calls: &[Call]) -> Vec<Result<(), CallError>> {
    let mut answers = Vec::new();
    let ending = match converse(socket, unit, calls, &mut answers).await {
        Err(error) if error.kind() == io::ErrorKind::TimedOut => CallError::Timeout,
        _ => CallError::Broken("the connection has ended, or its answers are out of order".into()),
    };
    answers.resize(calls.len(), Err(ending));
    answers
}

async fn converse(
    socket: RawFd,
    unit: u8,
    calls: &[Call],
    answers: &mut Vec<Result<(), CallError>>,
) -> io::Result<()> {
    #[expect(unsafe_code, reason = "the client that owns the socket does not lend it")]
    // SAFETY: the caller keeps it open.
    let mut stream =
        TcpStream::from_std(unsafe { BorrowedFd::borrow_raw(socket) }.try_clone_to_owned()?.into())?;
    let frames = (FIRST_TRANSACTION..).zip(calls).map(|(number, call)| frame(number, unit, call));
    let frames = frames.collect::<Option<Vec<_>>>().ok_or(io::ErrorKind::Unsupported)?;
    stream.write_all(&frames.concat()).await?;
    for sent in frames {
        let answer = timeout(DeviceTiming::ANSWER_TIME, read_frame(&mut stream)).await??;
        answers.push(match answer[7..] {
            _ if answer[..4] != sent[..4] => return Err(io::ErrorKind::InvalidData.into()),
            [function, _, ..] if function == sent[7] => Ok(()),
            [function, code] if function == sent[7] | 0x80 => Err(CallError::Exception(code)),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        });
    }
    Ok(())
}

/// Nothing for a call that no burst has.
fn frame(number: u16, unit: u8, call: &Call) -> Option<Vec<u8>> {
    let (function, fields, values) = match *call {
        Call::Read { table: Table::Holding, address, count } => (3, [address, count], Vec::new()),
        Call::WriteOne { address, word } => (6, [address, word], Vec::new()),
        Call::WriteMany { address, ref words } => {
            let bytes = words.iter().flat_map(|word| word.to_be_bytes());
            (16, [address, words.len() as u16], [2 * words.len() as u8].into_iter().chain(bytes).collect())
        }
        Call::Read { .. } | Call::WriteCoil { .. } => return None,
    };
    let head = [number, 0, 6 + values.len() as u16].into_iter().flat_map(u16::to_be_bytes);
    Some(
        head.chain([unit, function])
            .chain(fields.into_iter().flat_map(u16::to_be_bytes))
            .chain(values)
            .collect(),
    )
}

async fn read_frame(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; 7];
    stream.read_exact(&mut frame).await?;
    frame.resize(6 + usize::from(u16::from_be_bytes([frame[4], frame[5]])).max(1), 0);
    stream.read_exact(&mut frame[7..]).await?;
    Ok(frame)
}
