//! The API's sockets and connections.

use std::convert::Infallible;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, geteuid, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, UnixListener};
use tokio::sync::Semaphore;

use super::auth::Origin;
use super::{App, Shared};
use crate::Engine;
use crate::config::Config;

const SOCKET_CONNECTIONS: u64 = 8_192;
/// Counted apart, so that the network cannot shut out the host's own clients.
const TCP_CONNECTIONS: u64 = 1_024;
/// How long a TCP connection may sit without sending a request.
const TCP_IDLE: Duration = Duration::from_secs(30);
/// Fewer, larger writes for reads of saved bytes. The kernel uses it only while they run.
const SEND_BUFFER_BYTES: usize = 1 << 20;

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
            app: Shared::new(engine),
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
        let router = super::router(self.app.clone());
        // The rest of the descriptors are for the log and the sources.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let own_user = geteuid().as_raw();
        let socket = serve(
            &router,
            SOCKET_CONNECTIONS.min(descriptors / 2),
            None,
            async || {
                let (stream, _) = self.socket.accept().await?;
                rustix::net::sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES)?;
                let uid = stream.peer_cred()?.uid();
                Ok((
                    stream,
                    Origin::Socket {
                        uid,
                        owner: uid == 0 || uid == own_user,
                    },
                ))
            },
        );
        let Some(listener) = &self.tcp else {
            return socket.await;
        };
        let tcp = serve(
            &router,
            TCP_CONNECTIONS.min(descriptors / 8),
            Some(TCP_IDLE),
            async || {
                let (stream, _) = listener.accept().await?;
                stream.set_nodelay(true)?;
                Ok((stream, Origin::Tcp))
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

/// Past `most` connections, new ones wait in the kernel's backlog.
async fn serve<S: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
    router: &Router,
    most: u64,
    idle_limit: Option<Duration>,
    accept: impl AsyncFn() -> io::Result<(S, Origin)>,
) -> Infallible {
    let slots = Arc::new(Semaphore::new(most as usize));
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(idle_limit);
    loop {
        let slot = slots.clone().acquire_owned().await;
        let (stream, origin) = match accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let router = TowerToHyperService::new(router.clone());
        let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
            request.extensions_mut().insert(origin);
            router.call(request)
        });
        // When the client goes, its call's future is dropped, and that abandons the call.
        let connection = http.serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%error, "a client's connection broke");
            }
            drop(slot);
        });
    }
}
