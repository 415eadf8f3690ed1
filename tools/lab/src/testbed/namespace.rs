//! A network namespace with no name, which the kernel removes when nothing refers to it.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::join;

pub struct Namespace(Arc<File>);

/// Says what this machine lacks for a testbed, if anything.
pub fn check_machine() -> Result<()> {
    ensure!(
        rustix::process::geteuid().is_root(),
        "this command makes network namespaces, so it needs root: run it with sudo"
    );
    for tool in ["ip", "tc"] {
        let found = Command::new(tool).arg("-V").output();
        found.with_context(|| {
            format!("cannot run `{tool}`: install iproute2, and put it on PATH")
        })?;
    }
    Namespace::new().map(drop)
}

impl Namespace {
    pub fn new() -> Result<Self> {
        let make = || {
            // SAFETY: only the network is unshared, which no memory or descriptor depends on.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
            File::open("/proc/thread-self/ns/net")
        };
        let file = std::thread::scope(|scope| join(scope.spawn(make)))
            .context("cannot make a network namespace (a container must be privileged)")?;
        Ok(Self(Arc::new(file)))
    }

    /// What `ip` takes in place of a name.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Sockets and devices that `work` opens stay in the namespace, whichever thread uses them.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let inside = || {
            move_into(&self.0)?;
            work()
        };
        std::thread::scope(|scope| join(scope.spawn(inside)))
    }

    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let (mut command, file) = (Command::new(program), Arc::clone(&self.0));
        // SAFETY: between fork and exec the closure makes one system call and allocates nothing.
        unsafe { command.pre_exec(move || move_into(&file)) };
        command
    }

    /// Runs a line of plain words, and returns its output.
    pub fn run(&self, line: &str) -> Result<Vec<u8>> {
        let mut words = line.split_whitespace();
        let mut command = self.command(words.next().unwrap_or_default());
        let output = command.args(words).output();
        let output = output.with_context(|| format!("cannot run `{line}`"))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{line}`: {}", complaint.trim());
        Ok(output.stdout)
    }

    /// Sets one of this namespace's own `net.ipv4` settings.
    pub fn set_ipv4(&self, key: &str, value: u32) -> Result<()> {
        let path = format!("/proc/sys/net/ipv4/{key}");
        self.enter(|| Ok(fs::write(&path, value.to_string())?))
            .with_context(|| format!("cannot set {path}"))
    }
}

fn move_into(namespace: &File) -> std::io::Result<()> {
    let kind = Some(LinkNameSpaceType::Network);
    Ok(move_into_link_name_space(namespace.as_fd(), kind)?)
}
