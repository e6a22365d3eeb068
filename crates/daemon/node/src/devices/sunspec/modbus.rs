//! One Modbus TCP connection to one unit. Every write goes through [`Connection::set`], which checks the lease.

use super::Fault;
use crate::devices::Lease;
use crate::{SunSpecUnit, clock};
use feederwide_model::{DeviceTiming, Instant};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use sunspec::client::{AsyncModbusClient, ModbusError};
use sunspec::{Model, ModelAddr, Point, Value};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_modbus::client::{Client, Context, tcp};
use tokio_modbus::{ExceptionCode, Request, Response, Slave};

const ANSWER_TIME: Duration = DeviceTiming::ANSWER_TIME;

/// How long a write waits for the lease to be extended. An answer that takes longer is too old to extend it.
pub(super) const LEASE_WAIT: Duration = Duration::from_secs(5);

/// What entitles a write.
#[derive(Clone, Copy)]
pub(super) enum Permit {
    /// It changes what the device does, so it needs a live lease.
    Change,
    /// It only restarts the timer of a setpoint that the device has just been found to hold.
    Renewal {
        /// When the device was asked. A node that has been frozen since must ask again.
        read_at: Instant,
    },
}

/// Where a device keeps one point of one or two registers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Register {
    pub name: &'static str,
    address: u16,
    is_wide: bool,
}

impl Register {
    /// The model must have been read whole, which shows that the point lies inside it.
    pub fn of<M: Model, T: Value>(name: &'static str, model: ModelAddr<M>, point: Point<M, T>) -> Self {
        Self { name, address: model.addr + point.offset, is_wide: point.length == 2 }
    }
}

#[derive(Clone)]
pub(super) struct Connection(Arc<Shared>);

struct Shared {
    context: Mutex<Context>,
    lease: Lease,
    has_written: AtomicBool,
    has_write_in_doubt: AtomicBool,
}

impl Connection {
    pub async fn open(unit: SunSpecUnit, lease: Lease) -> Result<Self, Fault> {
        let stream =
            timeout(ANSWER_TIME, TcpStream::connect(unit.address)).await.map_err(|_| Fault::Silent)??;
        // Otherwise the kernel would go on repeating a write that we have given up on, and might land it after a release.
        rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO))
            .map_err(std::io::Error::from)?;
        // The same for a frozen node, which cannot give up.
        rustix::net::sockopt::set_tcp_user_timeout(&stream, ANSWER_TIME.as_millis() as u32)
            .map_err(std::io::Error::from)?;
        stream.set_nodelay(true)?;
        let context = Mutex::new(tcp::attach_slave(stream, Slave(unit.unit)));
        Ok(Self(Arc::new(Shared {
            context,
            lease,
            has_written: false.into(),
            has_write_in_doubt: false.into(),
        })))
    }

    /// Whether any write has been sent.
    pub fn has_written(&self) -> bool {
        self.0.has_written.load(Relaxed)
    }

    /// Whether some write was neither read back nor refused for good, and so may yet be carried out.
    pub fn has_write_in_doubt(&self) -> bool {
        self.0.has_write_in_doubt.load(Relaxed)
    }

    /// Every point is taken as signed. No value that we write to an unsigned one reaches its top bit.
    pub async fn read(&self, register: Register) -> Result<i32, Fault> {
        let failed = |error| Fault::Modbus { verb: "read", point: register.name, error };
        let words =
            self.read_words(register.address, 1 + u16::from(register.is_wide)).await.map_err(failed)?;
        Ok(words[1..]
            .iter()
            .fold(words[0].cast_signed().into(), |high: i32, &low| high << 16 | i32::from(low)))
    }

    /// Writes a value, and reads it back.
    pub async fn set(&self, register: Register, value: i32, permit: Permit) -> Result<(), Fault> {
        let words = [(value >> 16) as u16, value as u16];
        let request =
            Request::WriteMultipleRegisters(register.address, words[usize::from(!register.is_wide)..].into());
        let failed = |error| Fault::Modbus { verb: "write", point: register.name, error };
        // Nothing may be waited for between this check and the write.
        self.check(permit).await?;
        self.0.has_written.store(true, Relaxed);
        let was_in_doubt = self.0.has_write_in_doubt.swap(true, Relaxed);
        if let Err(code) = self.call(request).await.map_err(failed)? {
            let is_pending = matches!(code, ExceptionCode::Acknowledge | ExceptionCode::GatewayTargetDevice);
            self.0.has_write_in_doubt.store(was_in_doubt || is_pending, Relaxed);
            return Err(failed(exception(code)));
        }
        let read = self.read(register).await?;
        if read != value {
            return Err(Fault::ReadBack { point: register.name, written: value, read });
        }
        self.0.has_write_in_doubt.store(was_in_doubt, Relaxed);
        Ok(())
    }

    async fn check(&self, permit: Permit) -> Result<(), Fault> {
        let is_allowed = match permit {
            Permit::Change => self.0.lease.acquire(LEASE_WAIT).await,
            Permit::Renewal { read_at } if clock::now() - read_at > ANSWER_TIME => return Err(Fault::Silent),
            Permit::Renewal { .. } => clock::now() < self.0.lease.terms().renew_until,
        };
        if is_allowed { Ok(()) } else { Err(Fault::NoLease) }
    }

    async fn call(&self, request: Request<'_>) -> Result<Result<Response, ExceptionCode>, ModbusError> {
        let answer = timeout(ANSWER_TIME, async { self.0.context.lock().await.call(request).await }).await;
        answer.map_err(|_| ModbusError::Timeout)?.map_err(protocol)
    }

    async fn read_words(&self, address: u16, count: u16) -> Result<Vec<u16>, ModbusError> {
        match self.call(Request::ReadHoldingRegisters(address, count)).await?.map_err(exception)? {
            Response::ReadHoldingRegisters(words) if words.len() == usize::from(count) => Ok(words),
            _ => Err(protocol("the answer does not fit the request")),
        }
    }
}

/// The `sunspec` crate has an adapter of its own, but through it an answer of the wrong length is a panic.
impl AsyncModbusClient for Connection {
    async fn read_registers(&self, _unit: u8, address: u16, count: u16) -> Result<Vec<u16>, ModbusError> {
        self.read_words(address, count).await
    }

    async fn write_registers(&self, _unit: u8, _address: u16, _words: &[u16]) -> Result<(), ModbusError> {
        Err(protocol("discovery only reads"))
    }
}

fn protocol(error: impl ToString) -> ModbusError {
    ModbusError::Protocol(error.to_string().into())
}

/// Discovery must be able to tell an address that does not exist from other refusals.
fn exception(code: ExceptionCode) -> ModbusError {
    match code {
        ExceptionCode::IllegalDataAddress => ModbusError::IllegalDataAddress,
        other => protocol(format!("refused: {other}")),
    }
}
