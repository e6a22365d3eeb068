//! One Modbus TCP connection to one unit.

use super::Fault;
use crate::SunSpecUnit;
use std::sync::Arc;
use std::time::Duration;
use sunspec::client::{AsyncModbusClient, ModbusError};
use sunspec::{Model, ModelAddr, Point, Value};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_modbus::client::{Client, Context, tcp};
use tokio_modbus::{Request, Response, Slave};

/// The time for connecting, and for each request.
pub(super) const ANSWER_TIME: Duration = Duration::from_secs(2);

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
pub(super) struct Connection(Arc<Mutex<Context>>);

impl Connection {
    pub async fn open(unit: SunSpecUnit) -> Result<Self, Fault> {
        let stream =
            timeout(ANSWER_TIME, TcpStream::connect(unit.address)).await.map_err(|_| Fault::Silent)??;
        // Otherwise the kernel would go on repeating a write that we have given up on, and might land it after a release.
        rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO))
            .map_err(std::io::Error::from)?;
        stream.set_nodelay(true)?;
        Ok(Self(Arc::new(Mutex::new(tcp::attach_slave(stream, Slave(unit.unit))))))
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
    pub async fn set(&self, register: Register, value: i32) -> Result<(), Fault> {
        let words = [(value >> 16) as u16, value as u16];
        let written = self.write_words(register.address, &words[usize::from(!register.is_wide)..]).await;
        written.map_err(|error| Fault::Modbus { verb: "write", point: register.name, error })?;
        match self.read(register).await? {
            read if read == value => Ok(()),
            read => Err(Fault::ReadBack { point: register.name, written: value, read }),
        }
    }

    async fn call(&self, request: Request<'_>) -> Result<Response, ModbusError> {
        let answer = timeout(ANSWER_TIME, async { self.0.lock().await.call(request).await }).await;
        answer.map_err(|_| ModbusError::Timeout)?.map_err(protocol)?.map_err(exception)
    }

    async fn read_words(&self, address: u16, count: u16) -> Result<Vec<u16>, ModbusError> {
        match self.call(Request::ReadHoldingRegisters(address, count)).await? {
            Response::ReadHoldingRegisters(words) if words.len() == usize::from(count) => Ok(words),
            _ => Err(protocol("the answer does not fit the request")),
        }
    }

    async fn write_words(&self, address: u16, words: &[u16]) -> Result<(), ModbusError> {
        self.call(Request::WriteMultipleRegisters(address, words.into())).await.map(drop)
    }
}

/// The `sunspec` crate has an adapter of its own, but through it an answer of the wrong length is a panic.
impl AsyncModbusClient for Connection {
    async fn read_registers(&self, _unit: u8, address: u16, count: u16) -> Result<Vec<u16>, ModbusError> {
        self.read_words(address, count).await
    }

    async fn write_registers(&self, _unit: u8, address: u16, words: &[u16]) -> Result<(), ModbusError> {
        self.write_words(address, words).await
    }
}

fn protocol(error: impl ToString) -> ModbusError {
    ModbusError::Protocol(error.to_string().into())
}

/// Discovery must be able to tell an address that does not exist from other refusals.
fn exception(code: tokio_modbus::ExceptionCode) -> ModbusError {
    match code {
        tokio_modbus::ExceptionCode::IllegalDataAddress => ModbusError::IllegalDataAddress,
        other => protocol(format!("refused: {other}")),
    }
}
