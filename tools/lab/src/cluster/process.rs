//! A child process that can be killed, paused and started again, and that dies with its parent.

use std::fmt;
use std::fs::File;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, kill_process, set_parent_process_death_signal, waitid,
};
use serde::{Deserialize, Serialize};

/// Generous, since a small machine may be starting a thousand others.
const START_TIMEOUT: Duration = Duration::from_secs(120);
const LOG_TAIL_LINES: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Running {
        pid: u32,
    },
    Paused {
        pid: u32,
    },
    Killed,
    /// It ended unasked. The text has its exit status and the end of its log.
    Exited(String),
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Running { pid } => write!(f, "running, process {pid}"),
            Self::Paused { pid } => write!(f, "paused, process {pid}"),
            Self::Killed => write!(f, "killed"),
            Self::Exited(how) => write!(f, "ended with {how}"),
        }
    }
}

pub(crate) struct Process {
    command: Command,
    log: PathBuf,
    child: Option<Child>,
    state: State,
}

impl Process {
    pub fn new(mut command: Command, log: PathBuf) -> Self {
        let follow_parent = || Ok(set_parent_process_death_signal(Some(Signal::KILL))?);
        // SAFETY: between fork and exec the closure makes one system call and allocates nothing.
        unsafe { command.pre_exec(follow_parent) };
        command.stdin(Stdio::null());
        Self {
            command,
            log,
            child: None,
            state: State::Killed,
        }
    }

    /// Call it from the main thread only: the child dies with the thread that started it.
    pub fn restart(&mut self) -> Result<()> {
        self.kill();
        let log = File::options().create(true).append(true).open(&self.log)?;
        let child = self.command.stdout(log.try_clone()?).stderr(log).spawn();
        // Or the supervisor would hold two descriptors for every host.
        self.command.stdout(Stdio::null()).stderr(Stdio::null());
        let child = child.context("cannot start a process")?;
        self.state = State::Running { pid: child.id() };
        self.child = Some(child);
        Ok(())
    }

    /// Sends SIGKILL and does not wait, so that many processes can die at once.
    pub fn begin_kill(&mut self) {
        if let Some(child) = &mut self.child {
            let _ = child.kill();
        }
    }

    /// Once this returns, the process has let go of its files and sockets.
    pub fn kill(&mut self) {
        self.begin_kill();
        if let Some(mut child) = self.child.take() {
            let _ = child.wait();
        }
        self.state = State::Killed;
    }

    pub fn set_paused(&mut self, paused: bool) -> Result<()> {
        self.state();
        let child = self.child.as_ref().context("it is not running")?;
        let (signal, state) = match (paused, child.id()) {
            (true, pid) => (Signal::STOP, State::Paused { pid }),
            (false, pid) => (Signal::CONT, State::Running { pid }),
        };
        let pid = Pid::from_child(child);
        kill_process(pid, signal)?;
        if paused {
            // The event is left in place, so that an exit can still be reaped.
            let change = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(pid), change)?;
        }
        self.state = state;
        Ok(())
    }

    pub fn state(&mut self) -> State {
        if let Some(Ok(Some(status))) = self.child.as_mut().map(Child::try_wait) {
            self.child = None;
            self.state = State::Exited(format!("{status}\n{}", tail(&self.log)));
        }
        self.state.clone()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Waits for a process to listen on `socket`.
pub(crate) fn wait_for(socket: &Path, mut state: impl FnMut() -> Result<State>) -> Result<()> {
    let start = Instant::now();
    while UnixStream::connect(socket).is_err() {
        match state()? {
            State::Exited(how) => bail!("it ended with {how}"),
            State::Killed => bail!("it was killed"),
            State::Running { .. } | State::Paused { .. } => {}
        }
        let in_time = start.elapsed() < START_TIMEOUT;
        ensure!(in_time, "it did not listen within {START_TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(3));
    }
    Ok(())
}

fn tail(log: &Path) -> String {
    let text = std::fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
}
