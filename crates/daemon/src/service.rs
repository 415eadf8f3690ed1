//! The daemon's life as a process: start, serve, reload on SIGHUP, stop on SIGTERM or SIGINT.

use std::path::Path;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::Engine;

/// Runs the host that `config_path` describes, until the process is told to stop.
pub fn run(config_path: &Path) -> Result<()> {
    // Each client connection takes a descriptor.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    );
    // A daemon that has lost a thread would answer probes and do no work.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    // One thread serves the API: a thousand daemons may share a machine.
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(16)
        .build()?;
    let result = runtime.block_on(serve(config_path));
    runtime.shutdown_background();
    result
}

async fn serve(config_path: &Path) -> Result<()> {
    let mut hangup = signal(SignalKind::hangup())?;
    // A start can wait long for disk space, so until it is over these two simply end the process.
    let engine = Engine::start(config_path)?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let server = crate::http::Server::bind(engine.clone())?;
    let mut api = std::pin::pin!(server.run());
    let result = loop {
        tokio::select! {
            never = &mut api => match never {},
            _ = terminate.recv() => break Ok(()),
            _ = interrupt.recv() => break Ok(()),
            _ = hangup.recv() => {
                if let Err(error) = server.reload().await {
                    tracing::error!("reload refused: {error:#}");
                }
            }
        }
    };
    engine.shutdown();
    result
}
