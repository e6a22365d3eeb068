//! One Modbus TCP connection to one unit: the [`Line`] that the daemon gives the driver.

use super::burst;
use super::fuse::Fuse;
use super::gateway::Place;
use crate::clock;
use feederwide_host::Now;
use feederwide_model::DeviceTiming;
use feederwide_sunspec::{Call, CallError, Fault, Line, Pending, Table};
use rustix::net::sockopt::{set_socket_linger, set_tcp_user_timeout};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_modbus::client::{Client, Context, tcp};
use tokio_modbus::slave::SlaveContext;
use tokio_modbus::{Request, Response, Slave};

const ANSWER_TIME: Duration = DeviceTiming::ANSWER_TIME;

/// It is open for as long as any of its clones lives.
#[derive(Clone)]
pub(super) struct Connection {
    socket: RawFd,
    takes_bursts: bool,
    state: Arc<Mutex<State>>,
}

struct State {
    context: Context,
    unit: u8,
    /// After the socket, so that this is given up last.
    place: Place,
    /// The time that its requests have taken.
    busy: Duration,
    is_cut: bool,
    has_answered: bool,
    /// A request that is known to be answered, and that changes nothing.
    last_read: Option<Call>,
}

/// A read that a unit has answered.
#[derive(Clone)]
pub(super) struct Witness {
    pub unit: u8,
    read: Call,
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
        let takes_bursts = place.takes_bursts();
        let state = State {
            context,
            unit,
            place,
            busy: Duration::ZERO,
            is_cut: false,
            has_answered: false,
            last_read: None,
        };
        Ok(Self { socket, takes_bursts, state: Arc::new(Mutex::new(state)) })
    }

    /// Whether the connection has ended, which says nothing of the unit.
    pub async fn is_cut(&self) -> bool {
        self.state.lock().await.is_cut
    }

    /// Whether it is open, and nothing has come over it.
    pub async fn is_unanswered(&self) -> bool {
        let state = self.state.lock().await;
        !state.is_cut && !state.has_answered
    }

    /// Repeats another unit's read, only to see whether the gateway serves this connection.
    pub async fn ask(&self, Witness { unit, read }: Witness) {
        let state = &mut *self.state.lock().await;
        state.context.set_slave(Slave(unit));
        state.has_answered = timeout(ANSWER_TIME, state.context.call(request_of(&read))).await.is_ok();
        state.context.set_slave(Slave(state.unit));
    }

    /// Whether the other end has closed it.
    pub async fn has_been_closed(&self) -> bool {
        let last_read = self.state.lock().await.last_read.clone();
        if let Some(read) = last_read {
            drop(self.call(read).await);
        }
        self.is_cut().await
    }

    /// Sees whether its gateway answers as many reads at once as a renewal has writes.
    pub async fn try_burst(&self) {
        let last_read = self.state.lock().await.last_read.clone();
        if let Some(read) = last_read {
            self.call_together(vec![read; 4]).await;
        }
    }

    pub async fn busy(&self) -> Duration {
        self.state.lock().await.busy
    }

    async fn exchange(&self, call: Call) -> Result<Vec<u16>, CallError> {
        let (state, asked) = (&mut *self.state.lock().await, clock::now());
        let answer = timeout(ANSWER_TIME, state.context.call(request_of(&call))).await;
        let took = clock::now() - asked;
        state.busy += took.min(ANSWER_TIME);
        match answer.map_err(|_| CallError::Timeout)? {
            Ok(answer) => {
                state.has_answered = true;
                if answer.is_ok() && matches!(call, Call::Read { .. }) {
                    state.last_read = Some(call);
                }
                state
                    .place
                    .note_answer(state.last_read.clone().map(|read| Witness { unit: state.unit, read }));
                answer.map(words_of).map_err(|code| CallError::Exception(code.into()))
            }
            Err(tokio_modbus::Error::Transport(error)) if error.kind() != io::ErrorKind::InvalidData => {
                // The kernel gives up on a request that is not acknowledged just when we do.
                state.is_cut = took.abs_diff(ANSWER_TIME) > ANSWER_TIME / 4;
                Err(if state.is_cut {
                    CallError::Broken("the connection has ended".into())
                } else {
                    CallError::Timeout
                })
            }
            Err(error) => Err(CallError::Broken(error.to_string())),
        }
    }
}

impl Line for Connection {
    fn now(&self) -> Now {
        clock::read()
    }

    fn sleep(&self, length: Duration) -> Pending<'_, ()> {
        Box::pin(tokio::time::sleep(length))
    }

    fn call(&self, call: Call) -> Pending<'_, Result<Vec<u16>, CallError>> {
        Box::pin(self.exchange(call))
    }

    fn takes_bursts(&self) -> bool {
        self.takes_bursts
    }

    fn call_together(&self, calls: Vec<Call>) -> Pending<'_, Vec<Result<(), CallError>>> {
        Box::pin(async move {
            let state = &mut *self.state.lock().await;
            // If this is given up halfway, answers are left over.
            let was_cut = std::mem::replace(&mut state.is_cut, true);
            let answers = burst::exchange(self.socket, state.unit, &calls).await;
            let is_whole = answers.iter().all(Result::is_ok);
            state.is_cut = was_cut || !is_whole;
            state.place.note_burst(is_whole);
            answers
        })
    }

    fn light_fuse(&self) -> Result<Box<dyn Send + '_>, Fault> {
        Ok(Box::new(Fuse::light(self, self.socket, ANSWER_TIME)?))
    }
}

fn request_of(call: &Call) -> Request<'_> {
    match *call {
        Call::Read { table: Table::Coil, address, count } => Request::ReadCoils(address, count),
        Call::Read { table: Table::Discrete, address, count } => Request::ReadDiscreteInputs(address, count),
        Call::Read { table: Table::Input, address, count } => Request::ReadInputRegisters(address, count),
        Call::Read { table: Table::Holding, address, count } => Request::ReadHoldingRegisters(address, count),
        Call::WriteCoil { address, is_on } => Request::WriteSingleCoil(address, is_on),
        Call::WriteOne { address, word } => Request::WriteSingleRegister(address, word),
        Call::WriteMany { address, ref words } => Request::WriteMultipleRegisters(address, words.into()),
    }
}

/// The client has checked that the response is of the request's function.
fn words_of(response: Response) -> Vec<u16> {
    match response {
        Response::ReadCoils(bits) | Response::ReadDiscreteInputs(bits) => {
            bits.into_iter().map(u16::from).collect()
        }
        Response::ReadInputRegisters(words) | Response::ReadHoldingRegisters(words) => words,
        _ => Vec::new(),
    }
}
