//! The process that owns a cluster's processes and files.
//!
//! Its parent writes the [`Options`] to its input as one line, and reads one line that says how
//! the start went. When the input ends, because the parent has closed it or died in any way at
//! all, the supervisor removes the cluster. A second line of input detaches it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tagflow_daemon::config::Join;
use tagflow_fabric::address::{Claim, attachment};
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
    /// Starts machines that join with this token. Answered with their serial numbers.
    Spawn {
        count: usize,
        transient: bool,
        token: String,
    },
    LookAtNewcomer(u32),
    /// The machine has joined as this host.
    Name(u32, HostId),
    /// Ends these hosts, and deletes their files.
    Forget(Vec<HostId>),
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
    /// The fabric's port of each host that has joined. Any other has that of its own number.
    pub ports: BTreeMap<HostId, HostId>,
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
    ports: BTreeMap<HostId, HostId>,
    /// Machines that have no number yet, by serial number, each with its port.
    newcomers: BTreeMap<u32, (HostId, Process)>,
    last_serial: u32,
}

/// A new machine is given so many hosts as its seeds.
const SEEDS: usize = 4;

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
        let answer = |request| {
            self.answer(request, claim.address)
                .map_err(|error| format!("{error:#}"))
        };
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
        let mut children = self.children();
        let process = self.daemon(self.layout.config(host), self.layout.disk(host))?;
        children.hosts.entry(host).or_insert(process).restart()
    }

    fn daemon(&self, config: PathBuf, disk: PathBuf) -> Result<Process> {
        let mut command = self.command("daemon")?;
        command.arg("--config").arg(&config);
        command.args(self.options.has_switches().then_some("--fault-switches"));
        command.args(self.options.debug_log.then_some("--log-level=debug"));
        Disk(disk).prepare(&self.options)?;
        Ok(Process::new(command, config.with_file_name("log")))
    }

    fn spawn(&self, count: usize, address: IpAddr, mut join: Join) -> Result<Vec<u32>> {
        let children = &mut *self.children();
        (children.newcomers).retain(|_, it| matches!(it.1.state(), State::Running { .. }));
        let starting = children.newcomers.values().map(|it| it.0);
        let taken = BTreeSet::from_iter(children.ports.values().copied().chain(starting));
        let free = self.options.spare_ports().filter(|it| !taken.contains(it));
        let free = Vec::from_iter(free.take(count));
        ensure!(
            free.len() == count,
            "only {} more hosts fit: start the cluster with a larger --room",
            free.len()
        );
        for (host, process) in &mut children.hosts {
            if join.seeds.len() < SEEDS && matches!(process.state(), State::Running { .. }) {
                let port = *children.ports.get(host).unwrap_or(host);
                join.seeds.push(attachment(address, port).host.to_string());
            }
        }
        let mut serials = Vec::new();
        for port in free {
            children.last_serial += 1;
            let (serial, at) = (children.last_serial, attachment(address, port));
            let (options, layout) = (&self.options, &self.layout);
            let config =
                configure::write_newcomer(options, layout, (serial, port), at, join.clone())?;
            let mut process = self.daemon(config, layout.newcomer_disk(serial))?;
            process.restart()?;
            children.newcomers.insert(serial, (port, process));
            serials.push(serial);
        }
        Ok(serials)
    }

    fn name(&self, serial: u32, host: HostId) -> Result<()> {
        let mut children = self.children();
        let (port, process) = children.newcomers.remove(&serial).context("it has ended")?;
        children.hosts.insert(host, process);
        children.ports.insert(host, port);
        self.layout.name(serial, host)
    }

    fn forget(&self, hosts: &[HostId]) -> Result<()> {
        let mut children = self.children();
        for host in hosts {
            children.ports.remove(host);
            if children.hosts.remove(host).is_some() {
                self.layout.forget(*host)?;
            }
        }
        Ok(())
    }

    fn command(&self, subcommand: &str) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(subcommand).current_dir(&self.layout.dir);
        Ok(command)
    }

    fn answer(&self, request: Request, address: IpAddr) -> Result<serde_json::Value> {
        Ok(match request {
            Request::Options => serde_json::to_value(&self.options)?,
            Request::States => {
                let mut children = self.children();
                let fabric = children.fabric.as_mut().map(Process::state);
                let hosts = children.hosts.iter_mut();
                let hosts = hosts.map(|(&host, child)| (host, child.state())).collect();
                let ports = children.ports.clone();
                serde_json::to_value(States {
                    fabric,
                    hosts,
                    ports,
                })?
            }
            Request::Host(host, action) => serde_json::to_value(self.act(host, action)?)?,
            Request::Spawn {
                count,
                transient,
                token,
            } => {
                let join = Join {
                    transient,
                    token: Some(token),
                    ..Join::default()
                };
                serde_json::to_value(self.spawn(count, address, join)?)?
            }
            Request::LookAtNewcomer(serial) => {
                let mut children = self.children();
                let newcomer = children.newcomers.get_mut(&serial);
                serde_json::to_value(newcomer.context("it has ended")?.1.state())?
            }
            Request::Name(serial, host) => serde_json::to_value(self.name(serial, host)?)?,
            Request::Forget(hosts) => serde_json::to_value(self.forget(&hosts)?)?,
            Request::Stop => self.stop(),
        })
    }

    fn act(&self, host: HostId, action: Action) -> Result<State> {
        let mut children = self.children();
        let process = children.hosts.get_mut(&host);
        let process = process.with_context(|| format!("there is no host {host} here"))?;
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
            let Children {
                fabric,
                hosts,
                newcomers,
                ..
            } = &mut *guard;
            let newcomers = newcomers.values_mut().map(|it| &mut it.1);
            hosts
                .values_mut()
                .chain(newcomers)
                .chain(fabric)
                .for_each(end);
        }
        // Whoever stopped the cluster tries again, and can report the error.
        let _ = self.layout.remove();
        guard
    }

    fn children(&self) -> MutexGuard<'_, Children> {
        self.children.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
