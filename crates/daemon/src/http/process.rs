//! A client's process, named so that a later daemon can tell whether it still runs.

use std::fs;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: i32,
    /// A process ID is used again, but not in the same clock tick of the same boot.
    started: u64,
    boot: String,
}

impl Process {
    /// The process that the daemon sees as `pid`, if that runs and knows itself as `own_pid`. A proxy's
    /// process, which says nothing of its client's life, has another number than the client gives.
    pub fn find(pid: i32, own_pid: i32) -> Option<Self> {
        let status = fs::read(format!("/proc/{pid}/status")).ok()?;
        let status = String::from_utf8_lossy(&status);
        let numbers = status.lines().find_map(|it| it.strip_prefix("NSpid:"))?;
        if numbers.split_whitespace().last()?.parse() != Ok(own_pid) {
            return None;
        }
        let (started, boot) = (start_of(pid).ok()??, boot()?);
        Some(Self { pid, started, boot })
    }

    /// What cannot be told just now, as for lack of descriptors, counts as no.
    pub fn has_ended(&self) -> bool {
        boot().is_some_and(|boot| boot != self.boot)
            || start_of(self.pid).is_ok_and(|started| started != Some(self.started))
    }
}

fn boot() -> Option<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

/// `None` if no such process runs.
fn start_of(pid: i32) -> std::io::Result<Option<u64>> {
    let stat = match fs::read(format!("/proc/{pid}/stat")) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        stat => stat?,
    };
    // The fields of proc_pid_stat(5) from the third on follow the name, which can have any bytes.
    let stat = String::from_utf8_lossy(&stat);
    let mut fields = stat
        .rsplit(')')
        .next()
        .unwrap_or_default()
        .split_whitespace();
    let is_zombie = fields.next() == Some("Z");
    // The state is only that of the first thread, which may end before the others.
    let has_other_threads = !matches!(fields.nth(16), Some("0" | "1"));
    let started = fields.nth(1).and_then(|ticks| ticks.parse().ok());
    Ok(started.filter(|_| !is_zombie || has_other_threads))
}

#[cfg(test)]
#[test]
fn a_process_is_told_from_a_proxy_a_zombie_and_a_namesake() {
    let mut child = std::process::Command::new("sleep")
        .arg("60")
        .spawn()
        .unwrap();
    let pid = child.id() as i32;
    assert_eq!(Process::find(pid, pid + 1), None);
    let process = Process::find(pid, pid).unwrap();
    assert!(!process.has_ended());
    let (started, boot) = (process.started + 1, String::new());
    assert!(
        Process {
            started,
            ..process.clone()
        }
        .has_ended()
    );
    assert!(
        Process {
            boot,
            ..process.clone()
        }
        .has_ended()
    );
    child.kill().unwrap();
    while !process.has_ended() {
        std::thread::yield_now();
    }
    child.wait().unwrap();
    assert!(process.has_ended());
}
