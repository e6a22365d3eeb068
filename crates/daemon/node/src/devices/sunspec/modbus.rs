//! One Modbus TCP connection to one unit. Every write goes through a [`Writer`], which checks that it is permitted.
//!
//! A serial line takes tens of milliseconds for each request. So a model is read whole, and remembered until the next write.

use super::Fault;
use super::fuse::Fuse;
use super::gateway::Place;
use crate::devices::Extension;
use crate::{PointTable, clock};
use feederwide_host::Now;
use feederwide_model::{DeviceTiming, Instant};
use feederwide_supervisor::Writes;
use rustix::net::sockopt::{set_socket_linger, set_tcp_user_timeout};
use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;
use sunspec::client::{AsyncModbusClient, ModbusError};
use sunspec::{Group, Model, ModelAddr, Point, Value};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_modbus::client::{Client, Context, tcp};
use tokio_modbus::slave::SlaveContext;
use tokio_modbus::{ExceptionCode, Request, Response, Slave};

const ANSWER_TIME: Duration = DeviceTiming::ANSWER_TIME;

/// The most registers that one request can read.
const MOST_WORDS: u16 = 125;

/// Where a device keeps one point of one or two registers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Register {
    pub name: &'static str,
    /// The address and the length of its model.
    model: (u16, u16),
    address: u16,
    is_wide: bool,
}

impl Register {
    /// The model must have been read whole, which shows that the point lies inside it.
    pub fn of<M: Model, T: Value>(name: &'static str, model: ModelAddr<M>, point: Point<M, T>) -> Self {
        Self::within(name, model, 0, point)
    }

    /// A point of a repeating group, which begins this far into the model.
    pub fn within<M: Model, G: Group, T: Value>(
        name: &'static str,
        model: ModelAddr<M>,
        start: u16,
        point: Point<G, T>,
    ) -> Self {
        let address = model.addr + start + point.offset;
        Self { name, model: (model.addr, model.len), address, is_wide: point.length == 2 }
    }

    fn end(self) -> u16 {
        self.address + 1 + u16::from(self.is_wide)
    }

    fn encode(self, value: i32) -> impl Iterator<Item = u16> {
        [(value >> 16) as u16, value as u16].into_iter().skip(usize::from(!self.is_wide))
    }

    /// Every point is taken as signed. No value that we write to an unsigned one reaches its top bit.
    fn decode(self, words: &[u16]) -> i32 {
        let high = i32::from(words[0].cast_signed());
        if self.is_wide { high << 16 | i32::from(words[1]) } else { high }
    }
}

/// Some registers, and what they hold.
pub(super) type Snapshot = Vec<(Register, i32)>;

#[derive(Clone)]
pub(super) struct Connection(Arc<Mutex<Line>>);

struct Line {
    context: Context,
    socket: RawFd,
    unit: u8,
    /// After the socket, so that this is given up last.
    place: Place,
    /// What has been read since the last write, and when the first of it was asked for.
    words: HashMap<u16, u16>,
    asked: Option<Instant>,
    /// The time that its requests have taken.
    busy: Duration,
    is_cut: bool,
    has_answered: bool,
    /// A request that is known to be answered, and that changes nothing.
    last_read: Option<Request<'static>>,
}

/// A read that a unit has answered.
#[derive(Clone)]
pub(super) struct Witness {
    pub unit: u8,
    read: Request<'static>,
}

/// Makes the writes of one request.
pub(super) struct Writer<'a> {
    pub device: &'a Connection,
    /// The register of the revert timer, and what it must hold.
    pub mark: (Register, i32),
    /// What the controls held at the last reading, with our own writes since.
    pub expected: &'a mut Snapshot,
    /// The clocks before the visit's first reading. After a pause, only a new visit may write.
    pub visited_at: Now,
    pub until: Instant,
    pub extension: &'a Extension,
    /// See [`Route::unpaused_since`](super::gateway::Route::unpaused_since).
    pub unpaused_since: Instant,
    pub writes: &'a mut Writes,
    /// Whether the device has taken a write that spans points which it may not let be written, once that has been tried.
    pub takes_spans: &'a mut Option<bool>,
}

impl Connection {
    pub async fn open(address: SocketAddr, unit: u8, place: Place) -> Result<Self, Fault> {
        let stream = timeout(ANSWER_TIME, TcpStream::connect(address)).await.map_err(|_| Fault::Silent)??;
        // Otherwise the kernel would go on repeating a write that we have given up on, and might land it after a release.
        set_socket_linger(&stream, Some(Duration::ZERO)).map_err(io::Error::from)?;
        // The same for a frozen node, which cannot give up.
        set_tcp_user_timeout(&stream, ANSWER_TIME.as_millis() as u32).map_err(io::Error::from)?;
        stream.set_nodelay(true)?;
        let (socket, context) = (stream.as_raw_fd(), tcp::attach_slave(stream, Slave(unit)));
        let line = Line {
            context,
            socket,
            unit,
            place,
            words: HashMap::new(),
            asked: None,
            busy: Duration::ZERO,
            is_cut: false,
            has_answered: false,
            last_read: None,
        };
        Ok(Self(Arc::new(Mutex::new(line))))
    }

    /// Whether the connection has ended, which says nothing of the unit.
    pub async fn is_cut(&self) -> bool {
        self.0.lock().await.is_cut
    }

    /// Whether it is open, and nothing has come over it.
    pub async fn is_unanswered(&self) -> bool {
        let line = self.0.lock().await;
        !line.is_cut && !line.has_answered
    }

    /// Repeats another unit's read, only to see whether the gateway serves this connection.
    pub async fn ask(&self, Witness { unit, read }: Witness) {
        let line = &mut *self.0.lock().await;
        line.context.set_slave(Slave(unit));
        line.has_answered = timeout(ANSWER_TIME, line.context.call(read)).await.is_ok();
        line.context.set_slave(Slave(line.unit));
    }

    /// To be called before the last look at the clocks, and dropped once the write has been answered.
    pub async fn light_fuse(&self) -> Result<Fuse<'_>, Fault> {
        Ok(Fuse::light(self, self.0.lock().await.socket, ANSWER_TIME)?)
    }

    /// Whether the other end has closed it.
    pub async fn has_been_closed(&self) -> bool {
        let last_read = self.0.lock().await.last_read.clone();
        if let Some(request) = last_read {
            drop(self.call(request).await);
        }
        self.is_cut().await
    }

    pub async fn busy(&self) -> Duration {
        self.0.lock().await.busy
    }

    /// Has every register read afresh. Returns when the oldest reading was asked for.
    pub async fn forget(&self) -> Option<Instant> {
        let mut line = self.0.lock().await;
        line.words.clear();
        line.asked.take()
    }

    pub async fn read(&self, register: Register) -> Result<i32, Fault> {
        Ok(self.snapshot(&[register]).await?[0].1)
    }

    pub async fn holds(&self, expected: &[(Register, i32)]) -> Result<bool, Fault> {
        let registers: Vec<_> = expected.iter().map(|&(register, _)| register).collect();
        Ok(self.snapshot(&registers).await? == expected)
    }

    /// Reads the models of those that are not remembered, in the same parts as discovery does.
    pub async fn snapshot(&self, registers: &[Register]) -> Result<Snapshot, Fault> {
        self.recall(registers, |Register { model: (start, length), .. }, address| {
            let part = (address - start) / MOST_WORDS * MOST_WORDS;
            (start + part, MOST_WORDS.min(length.saturating_sub(part)))
        })
        .await
    }

    /// The same, but reads no more of a model than spans them.
    pub async fn excerpt(&self, registers: &[Register]) -> Result<Snapshot, Fault> {
        self.recall(registers, |register, _| {
            let beside = || registers.iter().filter(|other| other.model == register.model);
            let start = beside().fold(u16::MAX, |start, other| start.min(other.address));
            (start, beside().fold(0, |end, other| other.end().max(end)) - start)
        })
        .await
    }

    /// `span` gives the start and the length of what to read, if a register's word at some address is not remembered.
    async fn recall(
        &self,
        registers: &[Register],
        span: impl Fn(Register, u16) -> (u16, u16),
    ) -> Result<Snapshot, Fault> {
        let mut snapshot = Snapshot::new();
        for &register in registers {
            let mut words = Vec::new();
            for address in register.address..register.end() {
                if !self.0.lock().await.words.contains_key(&address) {
                    let (start, count) = span(register, address);
                    let failed = |error| Fault::Modbus { verb: "read", point: register.name, error };
                    self.read_words(start, count).await.map_err(failed)?;
                }
                words.push(*self.0.lock().await.words.get(&address).ok_or(Fault::Lacks(register.name))?);
            }
            snapshot.push((register, register.decode(&words)));
        }
        Ok(snapshot)
    }

    /// Reads one bit, or one register as a signed number.
    pub async fn read_point(&self, name: &'static str, point: crate::Point) -> Result<i16, Fault> {
        let request = match point.table {
            PointTable::Coil => Request::ReadCoils(point.address, 1),
            PointTable::Discrete => Request::ReadDiscreteInputs(point.address, 1),
            PointTable::Input => Request::ReadInputRegisters(point.address, 1),
            PointTable::Holding => Request::ReadHoldingRegisters(point.address, 1),
        };
        let failed = |error| Fault::Modbus { verb: "read", point: name, error };
        let answer = self.call(request).await.map_err(failed)?;
        let found = match answer.map_err(exception).map_err(failed)? {
            Response::ReadCoils(bits) | Response::ReadDiscreteInputs(bits) => {
                bits.first().map(|&bit| bit.into())
            }
            Response::ReadInputRegisters(words) | Response::ReadHoldingRegisters(words) => {
                words.first().map(|word| word.cast_signed())
            }
            _ => None,
        };
        found.ok_or_else(|| failed(protocol("the answer does not fit the request")))
    }

    /// Gives a coil or a holding register the point's value. Only a refusal settles the `writes`.
    pub async fn write_point(
        &self,
        name: &'static str,
        point: crate::Point,
        writes: &mut Writes,
    ) -> Result<(), Fault> {
        let request = match point.table {
            PointTable::Coil => Request::WriteSingleCoil(point.address, point.value != 0),
            _ => Request::WriteSingleRegister(point.address, point.value.cast_unsigned()),
        };
        *writes = Writes::InDoubt;
        let answer = self.call(request).await;
        if matches!(answer, Ok(Err(code)) if is_refusal(code)) {
            *writes = Writes::Settled;
        }
        let answer = answer.and_then(|answer| answer.map_err(exception));
        answer.map(drop).map_err(|error| Fault::Modbus { verb: "write", point: name, error })
    }

    async fn call(&self, request: Request<'_>) -> Result<Result<Response, ExceptionCode>, ModbusError> {
        let (line, asked) = (&mut *self.0.lock().await, clock::now());
        let is_read = matches!(request.function_code().value(), 1..=4);
        let read = is_read.then(|| request.clone().into_owned());
        let answer = timeout(ANSWER_TIME, line.context.call(request)).await;
        let took = clock::now() - asked;
        line.busy += took.min(ANSWER_TIME);
        match answer.map_err(|_| ModbusError::Timeout)? {
            Ok(answer) => {
                line.has_answered = true;
                line.last_read = read.filter(|_| answer.is_ok()).or(line.last_read.take());
                line.place.note_answer(line.last_read.clone().map(|read| Witness { unit: line.unit, read }));
                Ok(answer)
            }
            Err(tokio_modbus::Error::Transport(error)) if error.kind() != io::ErrorKind::InvalidData => {
                // The kernel gives up on a request that is not acknowledged just when we do.
                line.is_cut = took.abs_diff(ANSWER_TIME) > ANSWER_TIME / 4;
                Err(if line.is_cut { protocol("the connection has ended") } else { ModbusError::Timeout })
            }
            Err(error) => Err(protocol(error)),
        }
    }

    async fn read_words(&self, address: u16, count: u16) -> Result<Vec<u16>, ModbusError> {
        let asked = clock::now();
        match self.call(Request::ReadHoldingRegisters(address, count)).await?.map_err(exception)? {
            Response::ReadHoldingRegisters(words) if words.len() == usize::from(count) => {
                let mut line = self.0.lock().await;
                line.words.extend((address..=u16::MAX).zip(words.iter().copied()));
                line.asked.get_or_insert(asked);
                Ok(words)
            }
            _ => Err(protocol("the answer does not fit the request")),
        }
    }
}

impl Writer<'_> {
    /// To be awaited before a setpoint is put in force. Finding the device unchanged is not enough for that, since a
    /// successor that cannot reach it waits out its timer, and goes on without it.
    pub async fn confirm_lease(&mut self) -> Result<(), Fault> {
        while !self
            .extension
            .await_confirmation(self.unpaused_since, self.until)
            .await
            .ok_or(Fault::Outdated)?
        {
            self.device.forget().await;
            self.device.read(self.mark.0).await?;
        }
        self.device.forget().await;
        Ok(())
    }

    /// Writes a value, unless the register has it already.
    pub async fn ensure(&mut self, register: Register, value: i32) -> Result<(), Fault> {
        if self.device.read(register).await? == value { Ok(()) } else { self.set(register, value).await }
    }

    /// Writes a value, and reads it back.
    pub async fn set(&mut self, register: Register, value: i32) -> Result<(), Fault> {
        self.set_adjacent(&[(register, value)]).await
    }

    /// The same in one write, for registers that follow each other.
    pub async fn set_adjacent(&mut self, values: &[(Register, i32)]) -> Result<(), Fault> {
        let before = self.send(values).await?;
        let registers: Vec<_> = values.iter().map(|&(register, _)| register).collect();
        for (&(register, written), (_, read)) in values.iter().zip(self.device.snapshot(&registers).await?) {
            if read != written {
                return Err(Fault::ReadBack { point: register.name, written, read });
            }
        }
        self.settle(values, before);
        Ok(())
    }

    /// Gives two registers of one model a value in one write, with all between them as it was. Returns whether the device took it.
    pub async fn try_span(&mut self, ends @ [first, last]: [Register; 2], value: i32) -> Result<bool, Fault> {
        if *self.takes_spans == Some(false) {
            return Ok(false);
        }
        let word = |address| Register { address, is_wide: false, ..first };
        let mut span = self.device.snapshot(&Vec::from_iter((first.address..last.end()).map(word))).await?;
        span.iter_mut()
            .filter(|(word, _)| ends.iter().any(|end| end.address == word.address))
            .for_each(|end| end.1 = value);
        // Only the write itself is to be judged, and not the check before it.
        self.device.holds(self.expected).await?;
        let sent = self.send(&span).await;
        if let Err(Fault::Outdated) = sent {
            return Err(Fault::Outdated);
        }
        *self.takes_spans = Some(false);
        let (before, is_accepted) = match sent {
            Err(fault) if *self.writes == Writes::InDoubt => return Err(fault),
            Err(_) => (*self.writes, false),
            Ok(before) => (before, true),
        };
        // It may have carried out a part.
        let found = self.device.snapshot(&ends).await?;
        self.settle(&Vec::from_iter(found.iter().copied().filter(|&(_, found)| found == value)), before);
        *self.takes_spans = Some(is_accepted && found.iter().all(|&(_, found)| found == value));
        Ok(*self.takes_spans == Some(true))
    }

    /// Makes a write, which is in doubt until it is [settled](Self::settle). Returns how the earlier ones stood.
    pub async fn send(&mut self, values: &[(Register, i32)]) -> Result<Writes, Fault> {
        let register = values[0].0;
        let words = values.iter().flat_map(|&(register, value)| register.encode(value));
        let request = Request::WriteMultipleRegisters(register.address, words.collect());
        let failed = |error| Fault::Modbus { verb: "write", point: register.name, error };
        // Whatever a successor has changed stops a request that was paused halfway, even if the marks have come round.
        // Nothing may be waited for from here to the write.
        let is_ours = self.expected.contains(&self.mark) && self.device.holds(self.expected).await?;
        let asked = self.device.forget().await.unwrap_or_default();
        let _fuse = self.device.light_fuse().await?;
        let (now, until) = (clock::read(), self.extension.or(self.until));
        if !is_ours || now.instant >= until.min(asked + ANSWER_TIME) || now.shows_pause_since(self.visited_at)
        {
            return Err(Fault::Outdated);
        }
        let settled = Writes::Settled.max(std::mem::replace(self.writes, Writes::InDoubt));
        if let Err(code) = self.device.call(request).await.map_err(failed)? {
            if is_refusal(code) {
                *self.writes = settled;
            }
            return Err(failed(exception(code)));
        }
        Ok(settled)
    }

    /// Notes that the last write has been seen to give these registers these values.
    pub fn settle(&mut self, values: &[(Register, i32)], before: Writes) {
        for &(register, value) in values {
            if let Some((_, expected)) = self.expected.iter_mut().find(|(watched, _)| *watched == register) {
                *expected = value;
            }
        }
        *self.writes = before;
    }
}

/// The `sunspec` crate has an adapter of its own, but through it an answer of the wrong length is a panic.
impl AsyncModbusClient for Connection {
    async fn read_registers(&self, _unit: u8, address: u16, count: u16) -> Result<Vec<u16>, ModbusError> {
        // After a timeout discovery would try its other base addresses, and wait as long for each.
        self.read_words(address, count).await.map_err(|error| match error {
            ModbusError::Timeout => protocol(Fault::Silent),
            other => other,
        })
    }

    async fn write_registers(&self, _unit: u8, _address: u16, _words: &[u16]) -> Result<(), ModbusError> {
        Err(protocol("discovery only reads"))
    }
}

fn protocol(error: impl ToString) -> ModbusError {
    ModbusError::Protocol(error.to_string().into())
}

/// Whether a write with this answer will not be carried out later.
fn is_refusal(code: ExceptionCode) -> bool {
    !matches!(code, ExceptionCode::Acknowledge | ExceptionCode::GatewayTargetDevice)
}

/// Discovery must be able to tell an address that does not exist from other refusals.
fn exception(code: ExceptionCode) -> ModbusError {
    match code {
        ExceptionCode::IllegalDataAddress => ModbusError::IllegalDataAddress,
        other => protocol(format!("refused: {other}")),
    }
}
