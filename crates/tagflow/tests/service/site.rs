//! A cluster made the way an operator makes one: `tagflow init`, then a daemon for each host.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Gid, Pid, Signal, Uid, kill_process};
use tagflow_api::{Client, HostId};
use tagflow_fabric::address::Claim;
use tempfile::TempDir;

/// Only a broken system takes this long, on however slow a machine.
pub const DEADLINE: Duration = Duration::from_secs(90);

pub struct Site {
    daemons: BTreeMap<HostId, Child>,
    dir: TempDir,
    pub claim: Claim,
    /// The port of each host that `init` is told about.
    pub ports: BTreeMap<HostId, u16>,
    /// How many of them share a rack, if racks are named.
    pub rack_hosts: Option<HostId>,
    gbps: f64,
}

impl Site {
    /// Writes the hosts' files, and starts nothing.
    pub fn new(hosts: HostId, gbps: f64) -> Self {
        let site = Self {
            daemons: BTreeMap::new(),
            // A socket's path must be short.
            dir: tempfile::tempdir_in("/tmp").unwrap(),
            claim: Claim::loopback().unwrap(),
            ports: (0..hosts).map(|host| (host, 7_400 + host as u16)).collect(),
            rack_hosts: None,
            gbps,
        };
        fs::create_dir(site.path("in")).unwrap();
        site.init("");
        site
    }

    pub fn running(hosts: HostId, gbps: f64) -> Self {
        let mut site = Self::new(hosts, gbps);
        site.start_all();
        site
    }

    pub fn init(&self, more: &str) {
        let rack = |host| {
            self.rack_hosts
                .map(|size| format!(" rack=r{}", host / size))
        };
        let lines = self.ports.iter().map(|(host, port)| {
            let rack = rack(host).unwrap_or_default();
            format!("{host} {}:{port}{rack}\n", self.claim.address)
        });
        fs::write(self.path("addresses"), lines.collect::<String>()).unwrap();
        let command = format!(
            "init addresses --dir . --root in --in-place --gbps {} {more}",
            self.gbps
        );
        self.run(0, &command).unwrap();
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn socket(&self, host: HostId) -> PathBuf {
        self.path(&format!("host-{host}/api.sock"))
    }

    pub fn client(&self, host: HostId) -> Client {
        Client::unix(self.socket(host))
    }

    /// Writes `size` seeded bytes under the hosts' root. Returns the file's path and its bytes.
    pub fn source(&self, name: &str, size: usize) -> (String, Vec<u8>) {
        let (path, mut bytes) = (self.path("in").join(name), vec![0; size]);
        fastrand::Rng::with_seed(size as u64).fill(&mut bytes);
        fs::write(&path, &bytes).unwrap();
        (path.to_str().unwrap().into(), bytes)
    }

    /// Edits every host's configuration.
    pub fn configure(&self, edit: impl Fn(&mut tagflow_daemon::config::Config)) {
        for host in self.ports.keys() {
            let path = self.path(&format!("host-{host}/tagflow.toml"));
            let mut config = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
            edit(&mut config);
            fs::write(path, toml::to_string(&config).unwrap()).unwrap();
        }
    }

    /// A command line, run in the site's directory against `host`.
    pub fn command(&self, host: HostId, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tagflow"));
        command
            .args(line.split_whitespace())
            .current_dir(self.dir.path());
        command.env_clear().env("TAGFLOW_SOCKET", self.socket(host));
        command
    }

    /// The command's output, or all that it said if it failed.
    pub fn run(&self, host: HostId, line: &str) -> Result<String, String> {
        let output = self.command(host, line).output().unwrap();
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().to_owned();
        match output.status.success() {
            true => Ok(text(&output.stdout)),
            false => Err(text(&[output.stdout, output.stderr].concat())),
        }
    }

    pub fn start_all(&mut self) {
        self.ports
            .clone()
            .into_keys()
            .for_each(|host| self.start(host));
    }

    pub fn start(&mut self, host: HostId) {
        let line = format!("daemon --config host-{host}/tagflow.toml --log-level error");
        self.spawn(host, &mut self.command(host, &line));
    }

    /// Starts a host's daemon with a command of the caller's.
    pub fn spawn(&mut self, host: HostId, command: &mut Command) {
        let mut daemon = command.stdout(Stdio::null()).spawn().unwrap();
        until("the daemon listens", || {
            assert_eq!(daemon.try_wait().unwrap(), None, "host {host} ended");
            UnixStream::connect(self.socket(host)).is_ok()
        });
        assert!(self.daemons.insert(host, daemon).is_none());
    }

    /// Sends `signal`, and waits for the daemon to end.
    pub fn stop(&mut self, host: HostId, signal: Signal) {
        let mut daemon = self.daemons.remove(&host).unwrap();
        kill_process(Pid::from_child(&daemon), signal).unwrap();
        let status = daemon.wait().unwrap();
        assert_eq!(
            status.success(),
            signal == Signal::TERM,
            "host {host}: {status}"
        );
    }

    pub fn live(&self) -> Vec<HostId> {
        self.daemons.keys().copied().collect()
    }

    pub fn pid(&self, host: HostId) -> u32 {
        self.daemons[&host].id()
    }

    /// Has every running host take up the files as they now are.
    pub fn reload(&self) {
        for host in self.live() {
            self.run(host, "reload").unwrap();
        }
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for daemon in self.daemons.values_mut() {
            let _ = daemon.kill();
            let _ = daemon.wait();
        }
    }
}

pub fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < DEADLINE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Tests that act as other users say so, and do nothing, without root.
pub fn is_root() -> bool {
    let root = rustix::process::geteuid().is_root();
    if !root {
        // The test harness would hide `eprintln`.
        let test = std::thread::current();
        let test = test.name().unwrap_or_default();
        _ = writeln!(std::io::stderr(), "{test}: skipped what needs root");
    }
    root
}

/// Runs `work` on a thread that is another user, in no group but its own.
pub fn as_user<T: Send>(uid: u32, work: impl FnOnce() -> T + Send) -> T {
    let switched = || {
        rustix::thread::set_thread_groups(&[]).unwrap();
        rustix::thread::set_thread_gid(Gid::from_raw(uid)).unwrap();
        rustix::thread::set_thread_uid(Uid::from_raw(uid)).unwrap();
        work()
    };
    std::thread::scope(|scope| scope.spawn(switched).join().unwrap())
}

pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    runtime.unwrap().block_on(work)
}
