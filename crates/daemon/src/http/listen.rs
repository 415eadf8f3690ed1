//! The API's sockets and connections.

use std::convert::Infallible;
use std::fs::{self, Permissions};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use futures_util::TryFutureExt;
use http_body_util::BodyExt;
use hyper::server::conn::http1;
use hyper::service::{Service as _, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, geteuid, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, UnixListener};

use super::auth::{Origin, tenant_of};
use super::connections::Connections;
use super::stream::Stream;
use super::{App, Refusal, Service};
use crate::Engine;
use crate::config::Config;

const SOCKET_CONNECTIONS: u64 = 8_192;
/// Counted apart, so that the network cannot shut out the host's own clients.
const TCP_CONNECTIONS: u64 = 1_024;
/// How long a TCP connection may sit without sending a request.
const TCP_IDLE: Duration = Duration::from_secs(30);
const ACCEPTS_AT_ONCE: u64 = 16;
/// A request's first line and headers.
const HEAD_BYTES: usize = 32 << 10;

/// The API's listeners. Dropping it removes the socket.
pub struct Server {
    app: App,
    path: PathBuf,
    socket: UnixListener,
    tcp: Option<TcpListener>,
}

impl Server {
    /// Binds the configured listeners. It needs a Tokio runtime; one thread is enough.
    pub fn bind(engine: Engine) -> Result<Self> {
        let config = engine.config();
        let tcp = config.api.listen.map(|address| {
            let listener = std::net::TcpListener::bind(address).and_then(|listener| {
                listener.set_nonblocking(true)?;
                TcpListener::from_std(listener)
            });
            listener.with_context(|| format!("cannot listen on {address}"))
        });
        let tcp = tcp.transpose()?;
        let path = config.api.socket.clone();
        let socket =
            bind_socket(&path).with_context(|| format!("cannot listen on {}", path.display()))?;
        set_socket_mode(&config)?;
        Ok(Self {
            app: Service::new(engine),
            path,
            socket,
            tcp,
        })
    }

    /// Reads the configuration again, as `POST /v1/host/reload` does.
    pub async fn reload(&self) -> Result<()> {
        self.app.reload().await
    }

    /// Serves until it is dropped.
    pub async fn run(&self) -> Infallible {
        // The rest of the descriptors are for the log and the sources.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let own_user = geteuid().as_raw();
        let socket = serve(
            &self.app,
            SOCKET_CONNECTIONS.min(descriptors / 2),
            None,
            async || {
                let (stream, _) = self.socket.accept().await?;
                let peer = stream.peer_cred()?;
                let (uid, pid) = (peer.uid(), peer.pid());
                let owner = uid == 0 || uid == own_user;
                Ok((stream, Origin::Socket { uid, pid, owner }))
            },
        );
        let Some(listener) = &self.tcp else {
            return socket.await;
        };
        let tcp = serve(
            &self.app,
            TCP_CONNECTIONS.min(descriptors / 8),
            Some(TCP_IDLE),
            async || {
                let (stream, address) = listener.accept().await?;
                stream.set_nodelay(true)?;
                Ok((stream, Origin::Tcp(address.ip())))
            },
        );
        futures_util::future::join(socket, tcp).await.0
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// Replaces a socket that a killed daemon left behind, but nothing else.
fn bind_socket(path: &Path) -> Result<UnixListener> {
    if let Ok(found) = path.symlink_metadata() {
        ensure!(
            found.file_type().is_socket(),
            "it exists, and is not a socket"
        );
        let answers = std::os::unix::net::UnixStream::connect(path).is_ok();
        ensure!(!answers, "another daemon is listening there");
        fs::remove_file(path)?;
    }
    if let Some(directory) = path.parent() {
        fs::create_dir_all(directory)?;
    }
    Ok(UnixListener::bind(path)?)
}

/// Other users can connect only once tenants are configured. Each call still has to be a tenant's.
pub fn set_socket_mode(config: &Config) -> Result<()> {
    let mode = if config.tenants.is_empty() {
        0o600
    } else {
        0o666
    };
    fs::set_permissions(&config.api.socket, Permissions::from_mode(mode))
        .context("cannot set the socket's mode")
}

async fn serve<S: AsyncRead + AsyncWrite + AsFd + Unpin + Send + 'static>(
    app: &App,
    most: u64,
    idle_limit: Option<Duration>,
    accept: impl AsyncFn() -> io::Result<(S, Origin)>,
) -> Infallible {
    let (router, connections) = (super::router(app.clone()), Connections::new(most as usize));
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
        let (socket, origin) = match accept().await {
            Ok(new) => new,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let tenant = tenant_of(&app.engine.config().tenants, origin);
        let Some((connection, closed)) = connections.admit(tenant.as_deref(), origin) else {
            turn_away(socket);
            continue;
        };
        let stream = TokioIo::new(Stream::new(socket, connection.clone()));
        let (router, served) = (TowerToHyperService::new(router.clone()), connection.clone());
        let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
            let call = connection.begin_call();
            request.extensions_mut().insert(connection.clone());
            // The call lasts as long as its answer's body.
            let hold = |body: Body| body.map_err(move |error| (&call, error).1);
            router.call(request).map_ok(|answer| answer.map(hold))
        });
        // When the client goes, its call's future is dropped, and that abandons the call.
        let serving = http.serve_connection(stream, service);
        tokio::spawn(super::apart::serve(served, async move {
            tokio::select! {
                _ = closed => tracing::debug!(?origin, "closed a connection to make room"),
                result = serving => if let Err(error) = result {
                    tracing::debug!(%error, "a client's connection broke");
                }
            }
        }));
    }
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
