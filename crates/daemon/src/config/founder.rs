//! The file by which `init` lets a host found its cluster. An empty disk alone never does.
//!
//! **The file is used once:** the daemon empties it after its first sync, so a host that is wiped later knows
//! that it has lost state. It cannot empty a copy or a machine's image. So a file is also good only for
//! [`LIFE_OF_COPY`], in which a cluster that has grown calls its founders.
//! `journal/founding.md` says why no more can be done.

use std::fs::File;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};
use tagflow_protocol::HostId;

use super::read_text;

pub const LIFE_OF_COPY: Duration = Duration::from_secs(3_600);
/// Ends the line that `init` writes, which is in the file within [`WRITING_S`] of the time in it.
const BY_INIT: &str = "init";
const WRITING_S: f64 = 0.1;

/// What the file says: the founders are the listed hosts up to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    pub last: HostId,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The very file that `init` wrote since the machine booted. No program can give a copy its time of change.
    Original,
    /// A copy, an image, or a file that was written by hand.
    Recent,
    Expired,
}

pub fn path(key_file: &Path) -> PathBuf {
    key_file.with_file_name("founder")
}

/// Sync its directory afterwards.
pub fn grant(key_file: &Path, last: HostId) -> Result<()> {
    let path = path(key_file);
    let write = || {
        std::fs::write(&path, format!("{last} {:.3} {BY_INIT}\n", now_s()))?;
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644))?;
        File::open(&path)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub fn read(key_file: &Path) -> Result<Option<Grant>> {
    let path = path(key_file);
    let text = path.exists().then(|| read_text(&path)).transpose()?;
    let Some(text) = text.filter(|it| !it.trim().is_empty()) else {
        return Ok(None);
    };
    let file = path.metadata()?;
    let changed_s = file.ctime() as f64 + file.ctime_nsec() as f64 / 1e9;
    let malformed = || {
        format!(
            "{} must hold a host number and a time, or nothing",
            path.display()
        )
    };
    let mut grant = parse(&text, changed_s, now_s()).with_context(malformed)?;
    let uptime_s = clock_gettime(ClockId::Boottime).tv_sec as f64;
    if grant.kind == Kind::Original && changed_s + uptime_s < now_s() - 1.0 {
        grant.kind = Kind::Recent;
    }
    Ok(Some(grant))
}

fn parse(text: &str, changed_s: f64, now_s: f64) -> Option<Grant> {
    let mut words = text.split_whitespace();
    let last = words.next()?.parse().ok()?;
    let made_s: f64 = words.next().unwrap_or("0").parse().ok()?;
    let kind = if (now_s - made_s).abs() >= LIFE_OF_COPY.as_secs_f64() || made_s.is_nan() {
        Kind::Expired
    } else if words.next() == Some(BY_INIT) && (changed_s - made_s).abs() < WRITING_S {
        Kind::Original
    } else {
        Kind::Recent
    };
    Some(Grant { last, kind })
}

fn now_s() -> f64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// What a host says whose file has expired, until it hears from a cluster.
pub fn advice(key_file: &Path, last: HostId) -> String {
    format!(
        "this host's disk is empty, and its `founder` file is over an hour old, so it waits for its cluster. \
         Only if that has never run, run `echo {last} $(date +%s) > {}` and restart",
        path(key_file).display()
    )
}

/// It empties the file, since the daemon may not be allowed to write its directory.
pub fn revoke(key_file: &Path) -> std::io::Result<()> {
    match File::options()
        .write(true)
        .truncate(true)
        .open(path(key_file))
    {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        file => file?.sync_all(),
    }
}

#[test]
fn no_file_outlasts_an_hour() {
    for (text, changed_s, now_s, kind) in [
        ("5 9000.5 init", 9000.501, 9002.0, Kind::Original),
        ("5 9000.5 init", 9000.501, 13_000.0, Kind::Expired),
        ("5 9000.5 init", 9001.0, 9002.0, Kind::Recent),
        ("5 9000.5 init", 9001.0, 13_000.0, Kind::Expired),
        ("5 9000.5 init", 10.0, 20.0, Kind::Expired),
        ("5 9000", 9000.0, 9002.0, Kind::Recent),
        ("5", 9000.0, 9002.0, Kind::Expired),
    ] {
        assert_eq!(parse(text, changed_s, now_s), Some(Grant { last: 5, kind }));
    }
}
