//! The daemon's life as a process: start, serve, reload on SIGHUP, stop on SIGTERM or SIGINT.

use std::backtrace::Backtrace;
use std::convert::Infallible;
use std::fs::File;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::pin::{Pin, pin};
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tagflow_protocol::request::{Code, Error};
use tokio::io::Interest;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::oneshot;

use crate::http::{Server, pool, watch_for};
use crate::tuning;
use crate::{Engine, log};

const RELOAD_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_MEETING: Duration = Duration::from_secs(2);
const SIGNAL_DELAY: Duration = Duration::from_millis(10);
const FOR_GOOD: Duration = Duration::from_secs(u32::MAX as u64);

/// Why a host that has not failed runs no more.
pub enum End {
    Stopped,
    /// A disk that its start had missed has come, and it must start again, as a new program.
    Outdated,
}

/// Runs the host that `config_path` describes, until the process is told to stop. Call
/// [`log::start`] first.
pub fn run(config_path: &Path, fault_switches: bool) -> Result<End> {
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
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let name = thread.name().unwrap_or_default();
        log::finish(&format!("thread {name:?} {panic}\n{trace}\n"));
        std::process::abort();
    }));
    tuning::be_prompt(false);
    tuning::free_in_small_steps();
    // One thread serves the API's long calls: a thousand daemons may share a machine. Those of the
    // pool wait for the disk.
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(pool::THREADS)
        .thread_name("disk")
        .thread_keep_alive(FOR_GOOD)
        .build()?;
    // Tokio gets by when it is refused a thread, but only if its pool has one already.
    runtime.spawn_blocking(|| ());
    let result = runtime.block_on(serve(config_path, fault_switches));
    // The process is ending, and a read on its own thread would panic if its timers were gone.
    std::mem::forget(runtime);
    result
}

async fn serve(config_path: &Path, fault_switches: bool) -> Result<End> {
    let mut hangup = signal(SignalKind::hangup())?;
    // Process 1 of a container gets only the signals that have a handler, so these come first.
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut stop = pin!(async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    });
    loop {
        if let End::Stopped = boot(config_path, fault_switches, &mut hangup, stop.as_mut()).await? {
            return Ok(End::Stopped);
        }
        // A new program leaves nothing of the old boot behind, but `exec` waits for calls that hang.
        if !tagflow_store::has_abandoned_calls() {
            break;
        }
    }
    // Nobody would heed a handler from here on. It may have been called while the store was closing.
    for signal in [libc::SIGTERM, libc::SIGINT] {
        // SAFETY: the default action installs no handler.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
    Ok(match tokio::time::timeout(SIGNAL_DELAY, stop).await {
        Ok(()) => End::Stopped,
        Err(_) => End::Outdated,
    })
}

/// Starts the host, and serves until it has stopped.
async fn boot(
    config_path: &Path,
    fault_switches: bool,
    hangup: &mut Signal,
    mut stop: Pin<&mut impl Future<Output = ()>>,
) -> Result<End> {
    let (path, (report, start)) = (config_path.to_owned(), oneshot::channel());
    let work = move || drop(report.send(Engine::start_with(&path, fault_switches, true)));
    std::thread::Builder::new()
        .name("start".into())
        .spawn(work)?;
    // A start can wait long for a disk, and may be cut short as by a crash.
    let engine = tokio::select! {
        started = start => started??,
        () = &mut stop => return Ok(End::Stopped),
    };
    let _ = tokio::time::timeout(LONGEST_MEETING, meet_founders(&engine)).await;
    let mut server = Server::start(engine.clone())?;
    let following = tokio::spawn(follow_mounts(engine.clone()));
    let is_outdated = tokio::select! {
        never = tend(hangup, &mut server) => match never {},
        () = engine.outdated() => true,
        () = &mut stop => false,
    };
    engine.shutdown();
    if is_outdated {
        following.abort();
        server.close().await;
        tracing::warn!(
            "starting again, now that a disk which was missing has been read or given up"
        );
        return Ok(End::Outdated);
    }
    Ok(End::Stopped)
}

/// Founders that have all met can do without some of them. The last one opens its API only after that, so
/// whoever has seen them all serve may stop any.
async fn meet_founders(engine: &Engine) {
    while engine.snapshot(0).await.is_ok_and(|it| it.control.meeting) {
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

/// An idle store has no timer, and would hear of a disk's replacement only from its next write or failed read.
async fn follow_mounts(engine: Engine) -> std::io::Result<Infallible> {
    let table = OwnedFd::from(File::open("/proc/self/mountinfo")?);
    let table = watch_for(table, Interest::PRIORITY)?;
    loop {
        table.ready(Interest::PRIORITY).await?.clear_ready();
        engine.inspect_disks();
    }
}

async fn tend(hangup: &mut Signal, server: &mut Server) -> Infallible {
    loop {
        tokio::select! {
            never = server.keep_socket() => match never {},
            _ = hangup.recv() => {}
        }
        // A signal has no caller to repeat it, so it waits here while the host is unavailable.
        while let Err(error) = server.reload().await {
            let code = error.downcast_ref::<Error>().map(|error| error.code);
            if code != Some(Code::Unavailable) {
                tracing::error!("reload refused: {error:#}");
                break;
            }
            tokio::time::sleep(RELOAD_PAUSE).await;
        }
    }
}
