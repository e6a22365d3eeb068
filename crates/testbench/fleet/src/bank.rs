//! Simulated devices, outside the node that drives them. They note in a logbook what they were really told.
//!
//! The physics is worked out from those notes afterwards, so that it never competes with the nodes for a core.

use anyhow::{Context, Result};
use feederwide_node::devices::Command;
use feederwide_testnode::logbook::{Happening, Logbook};
use feederwide_testnode::plant;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Thousands of nodes may connect within a second.
const BACKLOG: u32 = 4096;

/// Starts devices that listen at `address` and keep the logbook `name` in `dir`. Returns the address bound.
pub(crate) fn start(address: SocketAddr, dir: &Path, name: &str) -> Result<SocketAddr> {
    let listener = listen(address).with_context(|| format!("binding the plant to {address}"))?;
    let logbook = Logbook::open(dir, name, Vec::new()).context("opening the plant's logbook")?;
    let address = listener.local_addr()?;
    tokio::spawn(serve(listener, Arc::new(Mutex::new(logbook))));
    Ok(address)
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn serve(listener: TcpListener, logbook: Arc<Mutex<Logbook>>) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(obey(stream, Arc::clone(&logbook)))),
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

/// Ends when the node hangs up or dies. A line that its death cut short is no order.
async fn obey(stream: TcpStream, logbook: Arc<Mutex<Logbook>>) -> Result<()> {
    let mut lines = BufReader::with_capacity(1024, stream).lines();
    while let Some(line) = lines.next_line().await? {
        note(&logbook, serde_json::from_str(&line)?);
        lines.get_mut().write_u8(plant::TAKEN).await?;
    }
    Ok(())
}

fn note(logbook: &Mutex<Logbook>, commands: Vec<Command>) {
    let mut logbook = logbook.lock().unwrap_or_else(PoisonError::into_inner);
    commands.into_iter().for_each(|command| logbook.note(Happening::Told(command)));
    logbook.flush();
}
