//! One process for each host, killed when the group is dropped.

use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Context, Result, bail};

use crate::cluster::State;
use crate::cluster::process::{Process, wait_for};

pub struct Group {
    processes: Mutex<Vec<Process>>,
    pids: Vec<u32>,
}

impl Group {
    /// Starts each process, and waits until it listens on its socket.
    pub fn start(mut processes: Vec<(Process, PathBuf)>) -> Result<Self> {
        for (process, _) in &mut processes {
            process.restart()?;
        }
        let mut pids = Vec::new();
        for (host, (process, socket)) in processes.iter_mut().enumerate() {
            wait_for(socket, || Ok(process.state()))
                .with_context(|| format!("host {host} did not start"))?;
            match process.state() {
                State::Running { pid } => pids.push(pid),
                state => bail!("host {host} {state}"),
            }
        }
        let processes = processes.into_iter().map(|(process, _)| process).collect();
        Ok(Self {
            processes: Mutex::new(processes),
            pids,
        })
    }

    pub fn pids(&self) -> &[u32] {
        &self.pids
    }

    /// Fails with the log of a process that has ended, since that says more than what came of it.
    pub fn explain<T>(&self, outcome: Result<T>) -> Result<T> {
        let mut processes = self.processes.lock().expect("no holder panics");
        for (host, process) in processes.iter_mut().enumerate() {
            if let state @ State::Exited(_) = process.state() {
                bail!("host {host} {state}");
            }
        }
        outcome
    }
}
