//! The disks that hold the log: their kind, their room and their synced write rate.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags};

use super::Finding;
use crate::config::{Config, state_directories};
use crate::source::resolve;

const BLOCK_BYTES: usize = 16 << 20;
const PROBE_BLOCKS: usize = 16;
const PROBE_TIME: Duration = Duration::from_secs(1);
/// A slow disk takes a few seconds to sync one block.
const PATIENCE: Duration = Duration::from_secs(20);
/// With less than this free, a probe could itself fill the disk.
const LEAST_FREE_BYTES: u64 = 1 << 30;
/// Where the packaged service remembers its mount points. A command that is run by hand is not told.
const PACKAGED_MOUNTS: &str = "/var/lib/tagflow-mounts";

/// One disk may be missing or broken, since the host goes on with the rest.
/// Returns whether a daemon has run here.
pub fn check(config: &Config, report: &mut impl FnMut(Finding)) -> bool {
    let (mut places, mut is_in_use) = (BTreeSet::new(), false);
    let (mut dirs, mut hung) = (Vec::new(), Vec::new());
    for dir in config.storage.dir.iter() {
        let Some((place, has_files)) = look(dir, |dir| (resolve(dir, |_, _| true), has_files(dir)))
        else {
            hung.push(dir.clone());
            continue;
        };
        is_in_use |= has_files;
        dirs.push(dir.clone());
        if !places.insert(place) {
            let found = format!("{} is another name for an earlier directory", dir.display());
            let advice = "List each directory once in storage.dir.";
            report(Finding::failure("disk", found, advice));
        }
    }
    let mut states = state_directories();
    if states.is_empty() {
        states.push(PACKAGED_MOUNTS.into());
    }
    let (mut results, mut unmounted, mut rates) = (Vec::new(), Vec::new(), BTreeMap::new());
    for dir in &dirs {
        let (all, states) = (dirs.clone(), states.clone());
        let probe = move |dir: &Path| {
            if let Some(point) = tagflow_store::awaited_mount(&all, &states, dir) {
                return Err(point);
            }
            // Before the first start, a directory's nearest ancestor stands in for it.
            let dir = dir.ancestors().find(|dir| dir.exists());
            let (dir, mut rate) = (dir.unwrap_or(Path::new("/")), BTreeMap::new());
            Ok(((dir.to_owned(), measure(dir, &mut rate)), rate))
        };
        match look(dir, probe) {
            Some(Ok((result, rate))) => {
                results.push(result);
                rates.extend(rate);
            }
            Some(Err(point)) => unmounted.push(point),
            None => hung.push(dir.clone()),
        }
    }
    let none_works = results.iter().all(|(_, result)| result.is_err());
    for dir in hung {
        let found = format!("{} has not answered in {PATIENCE:?}", dir.display());
        let advice = "Look at that disk or mount, and replace it if it stays hung.";
        report((Finding::ok("disk", found).fail_if(none_works, advice)).warn_if(true, advice));
    }
    for point in unmounted {
        let found = format!("no disk is mounted at {}", point.display());
        let finding = Finding::ok("disk", found).fail_if(none_works, "Mount it.");
        report(finding.warn_if(true, "Mount it."));
    }
    for (dir, result) in results {
        report(result.unwrap_or_else(|error| {
            let advice = "Create storage.dir for the daemon's user, and run this as that user.";
            Finding::ok(
                "disk",
                format!("cannot write in {}: {error}", dir.display()),
            )
            .fail_if(none_works, advice)
            .warn_if(true, advice)
        }));
    }
    let (gbps, link_gbps) = (rates.values().sum::<f64>(), config.link.gbps);
    if !rates.is_empty() && gbps < link_gbps {
        let found = format!("{gbps:.1} Gbps in all, for a link of {link_gbps}");
        let advice = "Disks may limit this host before its link does. storage.dir takes a list.";
        report(Finding::warning("disk", found, advice));
    }
    is_in_use
}

/// `None` if the disk hangs. The thread is then left behind.
fn look<T: Send + 'static>(dir: &Path, at: impl FnOnce(&Path) -> T + Send + 'static) -> Option<T> {
    let (dir, (answer, answered)) = (dir.to_owned(), mpsc::channel());
    thread::spawn(move || answer.send(at(&dir)));
    answered.recv_timeout(PATIENCE).ok()
}

fn has_files(dir: &Path) -> bool {
    let files = dir.read_dir().into_iter().flatten().flatten();
    (files.flat_map(|file| file.file_type())).any(|kind| kind.is_file())
}

/// Adds the disk's rate to `rates`, by device.
fn measure(dir: &Path, rates: &mut BTreeMap<u64, f64>) -> io::Result<Finding> {
    let system = rustix::fs::statfs(dir)?;
    let free = system.f_bavail * system.f_bsize as u64;
    let room = format!("{:.1} GB free in {}", free as f64 / 1e9, dir.display());
    if free < LEAST_FREE_BYTES {
        let advice = "Free some space, or move storage.dir.";
        return Ok(Finding::warning("disk", room, advice));
    }
    let gbps = synced_gbps(dir)?;
    rates.insert(dir.metadata()?.dev(), gbps);
    let found = format!("{room}; one writer syncs {gbps:.1} Gbps");
    Ok(Finding::ok("disk", found).warn_if(
        system.f_type == libc::TMPFS_MAGIC,
        "This is memory, so saved flows will not survive a reboot. Move storage.dir.",
    ))
}

/// A file with no name, which is gone however the process ends.
fn create_in(dir: impl rustix::path::Arg) -> io::Result<File> {
    let (flags, mode) = (OFlags::TMPFILE | OFlags::WRONLY, Mode::RUSR | Mode::WUSR);
    Ok(rustix::fs::open(dir, flags, mode)?.into())
}

/// A process cannot end while one of its threads waits for a hung disk, so a child makes the first write.
fn await_first_write(dir: &Path) -> io::Result<()> {
    let dir = CString::new(dir.as_os_str().as_encoded_bytes())?;
    let write = move || {
        let _ = create_in(&*dir).and_then(|mut it| it.write_all(&[1]).and(it.sync_data()));
        // An error keeps the child from running any program.
        Err(io::ErrorKind::Other.into())
    };
    let mut child = Command::new("/");
    child.stdout(Stdio::null()).stderr(Stdio::null());
    // SAFETY: the closure only makes system calls, and allocates nothing.
    let _ = unsafe { child.pre_exec(write) }.status();
    Ok(())
}

fn synced_gbps(dir: &Path) -> io::Result<f64> {
    await_first_write(dir)?;
    let mut file = create_in(dir)?;
    // Random, since some disks store zeros for free.
    let mut block = vec![0; BLOCK_BYTES];
    aws_lc_rs::rand::fill(&mut block).map_err(io::Error::other)?;
    let (start, mut blocks) = (Instant::now(), 0);
    while blocks < PROBE_BLOCKS && start.elapsed() < PROBE_TIME {
        file.write_all(&block)?;
        file.sync_data()?;
        blocks += 1;
    }
    Ok((blocks * BLOCK_BYTES) as f64 * 8e-9 / start.elapsed().as_secs_f64())
}

#[cfg(test)]
#[test]
fn a_host_fails_only_if_none_of_its_disks_works() {
    use super::Level::{Failure, Warning};
    let dir = tempfile::tempdir().unwrap();
    let (good, bad) = (dir.path(), dir.path().join("a file"));
    std::fs::write(&bad, "").unwrap();
    for (second, level) in [(good, Warning), (&bad.join("below"), Failure)] {
        let (mut config, mut levels) = (Config::new(0), Vec::new());
        config.storage = toml::from_str(&format!("dir = [{bad:?}, {second:?}]")).unwrap();
        check(&config, &mut |finding| levels.push(finding.level));
        assert_eq!(levels[0], level);
    }
}
