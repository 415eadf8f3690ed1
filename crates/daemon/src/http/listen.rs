//! The API's sockets and connections.

use std::convert::Infallible;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use axum::body::Body;
use futures_util::TryFutureExt;
use http_body_util::BodyExt;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::{Service as _, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerCredentials;
use rustix::net::{SocketAddrAny, SocketFlags, acceptfrom_with, sockopt};
use rustix::process::{Resource, getrlimit};
use tagflow_api::Code;
use tagflow_protocol::request::Lapse;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::auth::tenant_of;
use super::connections::{ApiThread, Connections};
use super::origin::Origin;
use super::stream::{Stream, vanished, watch_for};
use super::{App, Refusal, Service, socket};
use crate::{Engine, user_ids};

const SOCKET_CONNECTIONS: u64 = 8_192;
/// Counted apart, so that the network cannot shut out the host's own clients.
const TCP_CONNECTIONS: u64 = 1_024;
/// How long a TCP connection may sit without sending a request.
const TCP_IDLE: Duration = Duration::from_secs(30);
/// A call that waits sends nothing, so only probes find that its client's machine has died. They
/// start after this long, repeat as often, and give up after so many.
const KEEPALIVE: Duration = Duration::from_secs(10);
const KEEPALIVE_PROBES: u32 = 5;
const ACCEPTS_AT_ONCE: u64 = 16;
/// A request's first line and headers.
const HEAD_BYTES: usize = 32 << 10;

/// The API's listeners. Dropping it removes the socket.
pub struct Server {
    app: App,
    socket_connections: Arc<Connections>,
    socket: Accepting,
    tcp: Option<Accepting>,
    answering: JoinHandle<()>,
}

/// A listener's task, which ends when this is dropped.
struct Accepting(JoinHandle<()>);

impl Drop for Accepting {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Server {
    /// Binds the configured listeners, and serves them. It needs a Tokio runtime; one thread is
    /// enough.
    pub fn start(engine: Engine) -> Result<Self> {
        let config = engine.config();
        let tcp = config.api.listen.map(|address| {
            let listener = std::net::TcpListener::bind(address).and_then(|listener| {
                listener.set_nonblocking(true)?;
                Ok(OwnedFd::from(listener))
            });
            listener.with_context(|| format!("cannot listen on {address}"))
        });
        let (tcp, socket) = (tcp.transpose()?, socket::bind(&config)?);
        let app = Service::new(engine)?;
        let answering = tokio::spawn(super::fleet::serve(app.clone()));
        // The rest of the descriptors are for the log and the sources.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let socket_connections = Connections::new(SOCKET_CONNECTIONS.min(descriptors / 2) as usize);
        let tcp_connections = Connections::new(TCP_CONNECTIONS.min(descriptors / 8) as usize);
        (app.connections).get_or_init(|| [socket_connections.clone(), tcp_connections.clone()]);
        Ok(Self {
            socket: listen(&app, socket.into(), socket_connections.clone(), None),
            answering,
            tcp: tcp.map(|tcp| listen(&app, tcp, tcp_connections, Some(TCP_IDLE))),
            socket_connections,
            app,
        })
    }

    /// Frees the listeners' addresses and closes every connection, so that another server can take its place.
    pub async fn close(mut self) {
        let listeners = self.tcp.iter_mut().chain([&mut self.socket]);
        for task in listeners.map(|it| &mut it.0).chain([&mut self.answering]) {
            task.abort();
            let _ = task.await;
        }
        (self.app.connections.get().into_iter().flatten()).for_each(|it| it.close_all());
    }

    /// Reads the configuration again, as `POST /v1/host/reload` does.
    pub async fn reload(&mut self) -> Result<()> {
        self.restore_socket()?;
        self.app.reload().await
    }

    /// Makes the socket again whenever its file is deleted. Should that fail, a reload does it.
    pub async fn keep_socket(&mut self) -> Infallible {
        let path = self.app.engine.config().api.socket.clone();
        loop {
            let deleted = socket::deleted(&path).await;
            if let Err(error) = deleted.and_then(|()| self.restore_socket()) {
                tracing::info!("only SIGHUP will now make a deleted socket again: {error:#}");
                return std::future::pending().await;
            }
        }
    }

    fn restore_socket(&mut self) -> Result<()> {
        let config = self.app.engine.config();
        if socket::is_gone(&config.api.socket) {
            let (listener, connections) = (socket::bind(&config)?, self.socket_connections.clone());
            self.socket = listen(&self.app, listener.into(), connections, None);
            tracing::warn!(socket = %config.api.socket.display(), "made the deleted socket again");
        }
        Ok(())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.app.engine.config().api.socket);
    }
}

fn listen(
    app: &App,
    listener: OwnedFd,
    connections: Arc<Connections>,
    idle_limit: Option<Duration>,
) -> Accepting {
    let serving = serve(app.clone(), listener, connections, idle_limit);
    Accepting(app.threads.prompt(serving))
}

async fn accept(
    listener: &AsyncFd<Arc<OwnedFd>>,
    contained: bool,
) -> io::Result<(OwnedFd, Origin)> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let accept = |listener: &Arc<OwnedFd>| Ok(acceptfrom_with(listener, flags)?);
    let (socket, from) = listener.async_io(Interest::READABLE, accept).await?;
    let address = from.and_then(|from: SocketAddrAny| std::net::SocketAddr::try_from(from).ok());
    let origin = match address {
        Some(address) => {
            sockopt::set_tcp_nodelay(&socket, true)?;
            sockopt::set_socket_keepalive(&socket, true)?;
            sockopt::set_tcp_keepidle(&socket, KEEPALIVE)?;
            sockopt::set_tcp_keepintvl(&socket, KEEPALIVE)?;
            sockopt::set_tcp_keepcnt(&socket, KEEPALIVE_PROBES)?;
            Origin::Tcp(address.ip())
        }
        None => {
            // A peer in another PID namespace has process 0, which rustix's call cannot return.
            let peer = getsockopt(&socket, PeerCredentials)?;
            // A container chooses its own user.
            let is_outsider = contained && peer.pid() == 0;
            Origin::Socket {
                uid: user_ids::identified(peer.uid()).filter(|_| !is_outsider),
                pid: Some(peer.pid()),
                owner: !is_outsider && user_ids::is_operator(peer.uid()),
            }
        }
    };
    Ok((socket, origin))
}

async fn serve(
    app: App,
    listener: OwnedFd,
    connections: Arc<Connections>,
    idle_limit: Option<Duration>,
) {
    let listener = watch_for(listener, Interest::READABLE);
    let listener = listener.expect("the kernel can watch one more socket");
    let router = super::router(app.clone());
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .max_header_size(HEAD_BYTES)
        .header_read_timeout(idle_limit);
    let mut accepted = 0u64;
    loop {
        accepted += 1;
        // Lets new connections show their tokens, and those that lost their places close.
        if accepted.is_multiple_of(ACCEPTS_AT_ONCE) {
            tokio::task::yield_now().await;
        }
        let (socket, origin) = match accept(&listener, app.engine.config().api.contained).await {
            Ok(new) => new,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let tenant = tenant_of(&app.engine.config().tenants, origin);
        let tls = match origin {
            Origin::Tcp(_) => app.certificate.lock().unwrap().clone(),
            Origin::Socket { .. } => None,
        };
        let Some((connection, closed)) = connections.admit(tenant.as_deref(), origin) else {
            // A client of TLS could not read the reason, and repeats its call all the same.
            if tls.is_none() {
                turn_away(socket);
            }
            continue;
        };
        let stream = Stream::new(socket, connection.clone());
        let (ending, http) = (stream.ending(), http.clone());
        let gone = vanished(connection.socket());
        let (router, served) = (TowerToHyperService::new(router.clone()), connection.clone());
        let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
            let call = connection.begin_call();
            request.extensions_mut().insert(connection.clone());
            // The call lasts as long as its answer's body.
            let hold = |body: Body| body.map_err(move |error| (&call, error).1);
            let connection = connection.clone();
            router.call(request).map_ok(move |mut answer| {
                connection.note_answer(answer.extensions().get() == Some(&Code::Overloaded));
                let is_success = answer.status().is_success();
                if !is_success {
                    // A refused read leaves its client no bytes to take.
                    connection.loosen_hold(Lapse::Never);
                }
                if connection.is_wide() || is_success && connection.must_close_after_read() {
                    let close = HeaderValue::from_static("close");
                    answer.headers_mut().insert(CONNECTION, close);
                }
                answer.map(hold)
            })
        });
        // When the client goes, its call's future is dropped, and that abandons the call.
        let serving = async move {
            let result = async {
                let stream = TokioIo::new(secure(stream, tls).await?);
                anyhow::Ok(http.serve_connection(stream, service).await?)
            };
            let result = result.await;
            ending.close(result.is_ok()).await;
            result
        };
        let serving = Box::pin(async move {
            tokio::select! {
                _ = closed => tracing::debug!(?origin, "closed a connection to make room"),
                () = gone, if matches!(origin, Origin::Tcp(_)) => {
                    tracing::debug!(?origin, "a client's machine has stopped answering");
                }
                result = serving => if let Err(error) = result {
                    tracing::debug!(%error, "a client's connection broke");
                }
            }
        });
        app.threads
            .clone()
            .serve(served, serving, ApiThread::Raised);
    }
}

trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

async fn secure(stream: Stream, tls: Option<Arc<rustls::ServerConfig>>) -> Result<Box<dyn Duplex>> {
    let Some(tls) = tls else {
        return Ok(Box::new(stream));
    };
    let handshake = Box::pin(TlsAcceptor::from(tls).accept(stream));
    Ok(Box::new(timeout(TCP_IDLE, handshake).await??))
}

/// Answers without waiting for the request, which would hold a descriptor.
fn turn_away(socket: impl AsFd) {
    let Refusal(problem) = Refusal::busy("this client has too many connections");
    let body = serde_json::to_string(&problem).unwrap_or_default();
    let answer = format!(
        "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nRetry-After: 1\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    // A socket that closes with unread bytes is reset, and that can lose the answer.
    let _ = rustix::io::read(&socket, &mut [0; HEAD_BYTES]);
    let _ = rustix::io::write(&socket, answer.as_bytes());
}
