//! The sockets between a node and its clients.

use super::tls::{Identity, lfdi_of};
use super::{Clients, Shared, lock};
use crate::clock;
use crate::http::{self, Authenticated};
use crate::patience::STEP_TIME;
use anyhow::{Result, ensure};
use axum::Router;
use axum::extract::Request;
use feederwide_csip::{BODY_BYTES_MAX, Lfdi, MEDIA_TYPE, Notification, Server};
use futures_util::StreamExt;
use hyper::Response;
use hyper::header::{CONNECTION, CONTENT_TYPE, HOST};
use hyper_util::rt::TokioIo;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// How often a poll that is held back looks whether it may be answered.
const HOLD_STEP: Duration = Duration::from_millis(50);

/// Opens ports and connections with the certificate of one bundle.
pub(super) struct Ports {
    identity: Identity,
    clients: Clients,
}

/// A port is open for as long as some device's task holds this.
pub(super) struct Port {
    _task: JoinSet<()>,
}

impl Ports {
    pub fn new(identity: Identity, clients: Clients) -> Self {
        Self { identity, clients }
    }

    pub fn open(&self, address: SocketAddr) -> io::Result<Arc<Port>> {
        let mut open = lock(&self.clients.ports);
        if let Some(port) = open.get(&address).and_then(Weak::upgrade) {
            return Ok(port);
        }
        let (acceptor, clients, mut task) = (self.identity.acceptor(), self.clients.clone(), JoinSet::new());
        task.spawn(http::accept(http::listen(address)?, move |stream, from, authenticated| {
            greet(stream, from, authenticated, acceptor.clone(), clients.clone())
        }));
        let port = Arc::new(Port { _task: task });
        open.insert(address, Arc::downgrade(&port));
        Ok(port)
    }

    /// Posts a notification to the client with this `lfdi`.
    pub async fn notify(
        &self,
        lfdi: Lfdi,
        Notification { address, uri, body, .. }: &Notification,
    ) -> Result<()> {
        let stream = TcpStream::connect(address).await?;
        let stream = self.identity.connector(lfdi).connect(address.ip().into(), stream).await?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let mut task = JoinSet::new();
        task.spawn(connection);
        let request = Request::post(uri.path_and_query().map_or("/", |path| path.as_str()))
            .header(HOST, uri.authority().map_or("", |authority| authority.as_str()))
            .header(CONTENT_TYPE, MEDIA_TYPE)
            .header(CONNECTION, "close");
        let status = sender.send_request(request.body(body.clone())?).await?.status();
        ensure!(status.is_success(), "it answers {status}");
        Ok(())
    }
}

async fn greet(
    stream: TcpStream,
    from: IpAddr,
    authenticated: Authenticated,
    acceptor: TlsAcceptor,
    clients: Clients,
) {
    let handshake = async {
        // One that says nothing must not use up a turn, or save it for a burst.
        stream.readable().await?;
        clients.admission.wait(from).await;
        acceptor.accept(stream).await
    };
    let Ok(Ok(stream)) = timeout(STEP_TIME, handshake).await else { return };
    let Some(lfdi) = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).map(lfdi_of) else {
        return;
    };
    if clients.get(lfdi).is_some() {
        authenticated.set();
        clients.admission.note_client(lfdi, from);
    }
    let routes = Router::new().fallback(async move |request: Request| {
        answer(request, lfdi, from, &clients).await.unwrap_or_else(|| Server::refuse_stranger(lfdi))
    });
    http::for_its_time(authenticated.clone(), http::converse(stream, routes, authenticated)).await;
}

/// Nothing unless the client is served here, from the start of the request to its end.
async fn answer(request: Request, lfdi: Lfdi, from: IpAddr, clients: &Clients) -> Option<Response<String>> {
    while lock(&*clients.get(lfdi)?).answer_at(&request, clock::now()) > clock::now() {
        sleep(HOLD_STEP).await;
    }
    let (head, body) = request.into_parts();
    let (mut pieces, mut body) = (body.into_data_stream(), Vec::new());
    while body.len() <= BODY_BYTES_MAX
        && let Some(Ok(piece)) = pieces.next().await
    {
        body.extend(piece);
    }
    Some(carry_out(&clients.get(lfdi)?, &Request::from_parts(head, body), from, clients).await)
}

async fn carry_out(
    server: &Shared,
    request: &Request<Vec<u8>>,
    from: IpAddr,
    clients: &Clients,
) -> Response<String> {
    let response = lock(server).answer(request, from, clock::now());
    let must_wait = response.status().is_success() && lock(server).needs_saving(request);
    if must_wait && !clients.wait_until_saved(server).await { Server::refuse_unsaved() } else { response }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_csip::{EndDevice, Setup};
    use feederwide_model::{Device, DeviceId, DeviceKind};
    use feederwide_supervisor::{Cause, Request as Visit};
    use futures_util::FutureExt;

    #[tokio::test]
    async fn ratings_are_confirmed_only_once_they_are_on_the_disk() {
        let device = Device::new(DeviceId(0), DeviceKind::Solar, 0.01);
        let setup = Setup { device, timing: Default::default(), poll: Duration::from_secs(10) };
        let server = Server::new(EndDevice::new(setup, None, clock::read()), Lfdi::default(), clock::now());
        let (server, clients) = (Shared::new(server.into()), Clients::default());
        let body = "<DERSettings><setMaxW><multiplier>0</multiplier><value>5</value></setMaxW>\
                    <updatedTime>1</updatedTime></DERSettings>";
        let request = Request::put("/edev/0/der/1/derg").body(Vec::from(body)).unwrap();
        let put = || Box::pin(carry_out(&server, &request, [127, 0, 0, 1].into(), &clients));
        assert_eq!(put().await.status(), 503);

        let mut answer = put();
        assert!(answer.as_mut().now_or_never().is_none());
        clients.note_saved(|_| None);
        assert!(answer.as_mut().now_or_never().is_none());
        let failure = lock(&server).device.carry_out(Visit::Read, None, clock::read()).unwrap_err();
        let Cause::Unready { memo, .. } = failure.cause else { panic!("it has no memo") };
        clients.note_saved(|_| Some(&memo));
        assert!(answer.await.status().is_success());
    }
}
