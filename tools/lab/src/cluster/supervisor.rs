//! The process that owns a cluster's processes and files.
//!
//! Its parent writes the [`Options`] to its input as one line, and reads one line that says how
//! the start went. When the input ends, because the parent has closed it or died in any way at
//! all, the supervisor removes the cluster. A second line of input detaches it.

use std::collections::BTreeMap;
use std::io::Write;
use std::os::unix::net::UnixListener;
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tagflow_fabric::address::Claim;
use tagflow_fabric::control;
use tagflow_fabric::model::HostId;

use super::layout::Layout;
use super::process::{Process, State, wait_for};
use super::{Disk, Options, configure};

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    Options,
    States,
    Host(HostId, Action),
    Stop,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Action {
    Look,
    Kill,
    Restart,
    Pause,
    Resume,
}

/// The state of each process on this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct States {
    pub fabric: Option<State>,
    pub hosts: BTreeMap<HostId, State>,
}

struct Supervisor {
    options: Options,
    layout: Layout,
    /// Held while anything is created, so that nothing appears after the cluster is removed.
    children: Mutex<Children>,
}

#[derive(Default)]
struct Children {
    fabric: Option<Process>,
    hosts: BTreeMap<HostId, Process>,
}

/// The body of `tagflow cluster supervise`.
pub fn supervise() -> Result<()> {
    let Err(error) = run();
    Ok(report(Err(format!("{error:#}")))?)
}

fn run() -> Result<std::convert::Infallible> {
    // Out of reach of the terminal's signals, and of a kill of the parent's process group.
    rustix::process::setsid()?;
    super::raise_file_limit();
    let line = std::io::stdin().lines().next().context("no options")??;
    let options: Options = serde_json::from_str(&line)?;
    let layout = Layout::named(options.name.as_deref().unwrap_or_default())?;
    let mut signals = signal_hook::iterator::Signals::new([SIGHUP, SIGINT, SIGTERM])?;
    let _lock = layout.claim()?;
    let supervisor = Arc::new(Supervisor {
        options,
        layout,
        children: Mutex::default(),
    });
    let (on_signal, on_end) = (Arc::clone(&supervisor), Arc::clone(&supervisor));
    std::thread::spawn(move || signals.forever().next().map(|_| on_signal.stop()));
    std::thread::spawn(move || match std::io::stdin().lines().next() {
        Some(Ok(_detached)) => {}
        _ => on_end.stop(),
    });
    let failure = supervisor.start_and_serve();
    // The guard is never released, as the process is about to end.
    std::mem::forget(supervisor.remove());
    failure
}

fn report(outcome: Result<(), String>) -> std::io::Result<()> {
    writeln!(std::io::stdout(), "{}", serde_json::to_string(&outcome)?)
}

impl Supervisor {
    fn start_and_serve(&self) -> Result<std::convert::Infallible> {
        let claim = match &self.options.span {
            Some(span) => {
                let address = span.machines[span.machine];
                Claim::of(address).with_context(|| format!("cannot use address {address}"))?
            }
            None => Claim::loopback().context("cannot claim a loopback address")?,
        };
        let listener = {
            let _creating = self.children();
            self.layout.create_data(&self.options.data_root)?;
            configure::write_all(&self.options, &self.layout, claim.address)?;
            UnixListener::bind(self.layout.supervisor_socket())?
        };
        if self.options.fabric {
            self.start_fabric().context("the fabric did not start")?;
        }
        for host in self.options.local_hosts() {
            self.start_host(host)?;
        }
        for host in self.options.local_hosts() {
            wait_for(&self.layout.socket(host), || self.act(host, Action::Look))
                .with_context(|| format!("host {host} did not start"))?;
        }
        report(Ok(()))?;
        let answer = |request| self.answer(request).map_err(|error| format!("{error:#}"));
        Err(control::serve(&listener, answer).into())
    }

    fn start_fabric(&self) -> Result<()> {
        let socket = self.layout.fabric_socket();
        let mut command = self.command("fabric")?;
        command.arg(self.layout.fabric_config());
        command.arg("--control").arg(&socket);
        let mut children = self.children();
        let fabric = (children.fabric).insert(Process::new(command, self.layout.fabric_log()));
        fabric.restart()?;
        wait_for(&socket, || Ok(fabric.state()))?;
        Ok(control::set_faults(&socket, self.options.faults.clone())?)
    }

    fn start_host(&self, host: HostId) -> Result<()> {
        let mut command = self.command("daemon")?;
        command.arg("--config").arg(self.layout.config(host));
        command.args(self.options.has_switches().then_some("--fault-switches"));
        command.args(self.options.debug_log.then_some("--log-level=debug"));
        let mut children = self.children();
        Disk(self.layout.disk(host)).prepare(&self.options)?;
        let process = Process::new(command, self.layout.log(host));
        children.hosts.entry(host).or_insert(process).restart()
    }

    fn command(&self, subcommand: &str) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(subcommand).current_dir(&self.layout.dir);
        Ok(command)
    }

    fn answer(&self, request: Request) -> Result<serde_json::Value> {
        Ok(match request {
            Request::Options => serde_json::to_value(&self.options)?,
            Request::States => {
                let mut children = self.children();
                let fabric = children.fabric.as_mut().map(Process::state);
                let hosts = children.hosts.iter_mut();
                let hosts = hosts.map(|(&host, child)| (host, child.state())).collect();
                serde_json::to_value(States { fabric, hosts })?
            }
            Request::Host(host, action) => serde_json::to_value(self.act(host, action)?)?,
            Request::Stop => self.stop(),
        })
    }

    fn act(&self, host: HostId, action: Action) -> Result<State> {
        let mut children = self.children();
        self.options.check_local(host)?;
        let process = children.hosts.get_mut(&host);
        let process = process.with_context(|| format!("host {host} has not started yet"))?;
        match action {
            Action::Look => Ok(()),
            Action::Kill => {
                process.kill();
                Ok(())
            }
            Action::Restart => process.restart(),
            Action::Pause => process.set_paused(true),
            Action::Resume => process.set_paused(false),
        }
        .with_context(|| format!("host {host}"))?;
        Ok(process.state())
    }

    fn stop(&self) -> ! {
        let _never_released = self.remove();
        std::process::exit(0)
    }

    fn remove(&self) -> MutexGuard<'_, Children> {
        let mut guard = self.children();
        for end in [Process::begin_kill, Process::kill] {
            let Children { fabric, hosts } = &mut *guard;
            hosts.values_mut().chain(fabric).for_each(end);
        }
        // Whoever stopped the cluster tries again, and can report the error.
        let _ = self.layout.remove();
        guard
    }

    fn children(&self) -> MutexGuard<'_, Children> {
        self.children.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
