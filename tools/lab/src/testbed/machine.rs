//! What a timed run needs from the machine: priority, warm memory, room, and accounts of CPU.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use procfs::{Current, CurrentSI, KernelStats, Meminfo};
use rustix::fs::FallocateFlags;
use rustix::process::{Resource, Rlimit, setrlimit};
use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
use serde::Serialize;

use super::in_parallel;
use crate::cluster::process::Process as Child;

const WARMING_THREADS: u64 = 16;
/// For buffers, and for what other programs take meanwhile.
const SPARE_BYTES: u64 = 6 << 30;

/// Puts this thread ahead of ordinary ones, if it may, so that busy cores do not make it late.
/// Threads and processes that it starts are ordinary.
pub fn hurry() {
    let _ = set_priority(0, 1);
}

/// The kernel's threads that receive for devices named as the hosts' are.
pub fn device_pollers() -> Result<BTreeSet<i32>> {
    let all = procfs::process::all_processes()?.flat_map(|process| process?.stat());
    let pollers = all.filter(|stat| stat.comm.starts_with("napi/eth0-"));
    Ok(pollers.map(|stat| stat.pid).collect())
}

/// Gives a thread a real-time priority, or with 0 makes it ordinary. Thread 0 is this one.
pub fn set_priority(thread: i32, priority: i32) -> io::Result<()> {
    let policy = match priority {
        0 => libc::SCHED_OTHER,
        _ => libc::SCHED_RR,
    };
    // SAFETY: the parameters are plain integers, and outlive the call.
    let result = unsafe {
        let mut parameters: libc::sched_param = std::mem::zeroed();
        parameters.sched_priority = priority;
        libc::sched_setscheduler(thread, policy | libc::SCHED_RESET_ON_FORK, &parameters)
    };
    match result {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Takes away both ways in which a process may raise its priority.
pub fn deny_realtime(command: &mut Command) {
    let deny = || {
        let (current, maximum) = (Some(0), Some(0));
        setrlimit(Resource::Rtprio, Rlimit { current, maximum })?;
        Ok(remove_capability_from_bounding_set(
            CapabilitySet::SYS_NICE,
        )?)
    };
    // SAFETY: between fork and exec the closure makes two system calls and allocates nothing.
    unsafe { command.pre_exec(deny) };
}

/// A process that keeps a core busy until it is dropped.
pub fn spin() -> Result<Child> {
    let mut command = Command::new("sh");
    command.args(["-c", "while :; do :; done"]);
    let mut child = Child::new(command, "/dev/null".into());
    child.restart()?;
    Ok(child)
}

pub fn is_memory(dir: &Path) -> Result<bool> {
    let found = rustix::fs::statfs(dir).with_context(|| format!("cannot use {}", dir.display()))?;
    Ok(found.f_type == libc::TMPFS_MAGIC)
}

/// The bytes that `dir` can still take.
fn room(dir: &Path) -> Result<u64> {
    let memory = match is_memory(dir)? {
        true => Meminfo::current()?.mem_available,
        false => None,
    };
    let stats = rustix::fs::statvfs(dir)?;
    Ok((stats.f_bavail * stats.f_frsize).min(memory.unwrap_or(u64::MAX)))
}

pub fn ensure_room(dir: &Path, bytes: u64) -> Result<()> {
    let room = room(dir)?;
    ensure!(
        bytes <= room,
        "the run needs {:.1} GB in {}, which has room for {:.1} GB",
        bytes as f64 / 1e9,
        dir.display(),
        room as f64 / 1e9
    );
    Ok(())
}

/// Touches the memory that `bytes` in `dir` will fill, and some more. In a virtual
/// machine the first touch is many times slower than a later one.
pub fn warm(dir: &Path, bytes: u64) -> Result<()> {
    ensure_room(dir, bytes)?;
    if is_memory(dir)? {
        let each = (bytes + bytes.min(SPARE_BYTES)).min(room(dir)? / 10 * 9) / WARMING_THREADS + 1;
        let fill = |_| -> io::Result<_> {
            let file = tempfile::tempfile_in(dir)?;
            rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, each)?;
            Ok(file)
        };
        let files = in_parallel(0..WARMING_THREADS, |number| Ok(fill(number)?))?;
        in_parallel(files, |file| Ok(file.set_len(0)?))?;
    }
    Ok(())
}

/// Makes the next read of any byte of a synced file come from the disk.
pub fn evict(file: &Path) -> Result<()> {
    let advice = rustix::fs::Advice::DontNeed;
    Ok(rustix::fs::fadvise(File::open(file)?, 0, None, advice)?)
}

/// What some processes have used so far.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// User and kernel time.
    pub cpu_seconds: f64,
    /// Bytes that came from a disk and not from the page cache.
    pub disk_read_bytes: u64,
}

impl Usage {
    pub fn of(pids: &[u32]) -> Result<Self> {
        let mut sum = Self::default();
        for &pid in pids {
            let process = Process::new(pid as i32)?;
            sum.cpu_seconds += crate::cpu::cpu_seconds(&process)?;
            // Some kernels keep no such account.
            sum.disk_read_bytes += process.io().map_or(0, |io| io.read_bytes);
        }
        Ok(sum)
    }

    pub fn since(self, earlier: Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds - earlier.cpu_seconds,
            disk_read_bytes: self.disk_read_bytes - earlier.disk_read_bytes,
        }
    }
}

/// How all the machine's cores have spent their time so far.
#[derive(Clone, Copy)]
pub struct Ticks {
    busy: u64,
    idle: u64,
    stolen: u64,
}

/// A run with a busy share near 1, or much stolen, says more of the machine than of the system.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Load {
    pub busy_share: f64,
    /// By the hypervisor, if this is a virtual machine.
    pub stolen_share: f64,
}

impl Ticks {
    pub fn now() -> Result<Self> {
        let all = KernelStats::current()?.total;
        let interrupts = all.irq.unwrap_or(0) + all.softirq.unwrap_or(0);
        Ok(Self {
            busy: all.user + all.nice + all.system + interrupts,
            idle: all.idle + all.iowait.unwrap_or(0),
            stolen: all.steal.unwrap_or(0),
        })
    }

    pub fn since(self, earlier: Self) -> Load {
        let passed = |ticks: fn(Self) -> u64| ticks(self).saturating_sub(ticks(earlier)) as f64;
        let all = passed(|ticks| ticks.busy + ticks.idle + ticks.stolen).max(1.0);
        Load {
            busy_share: passed(|ticks| ticks.busy) / all,
            stolen_share: passed(|ticks| ticks.stolen) / all,
        }
    }
}
