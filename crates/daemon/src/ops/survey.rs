//! Samples what lies under the roots, to find what this process could not send.

use std::fs::{self, DirEntry};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::Result;
use rustix::fs::{Mode, OFlags};
use rustix::thread::{CapabilitySet, capabilities};
use tagflow_api::{RootReport, Survey};

use crate::config::Config;
use crate::source::{Private, Roots};

/// Few from each directory, so that the sample gets as deep as Spark's files lie.
const NAMES_PER_DIRECTORY: usize = 64;
const NAMES_PER_ROOT: usize = 4_096;

/// Blocks on the disk. Fails if no source could be opened on this kernel, or by this configuration.
pub fn survey(config: &Config) -> Result<Survey> {
    let host = Roots::new(&config.roots, Private::default())?;
    let mut roots = Vec::new();
    let mut add = |tenant: Option<&String>, paths: &[PathBuf], opened: &Roots| {
        for path in paths {
            let unusable = opened.unusable().find(|(root, _)| root == path);
            let unusable = unusable.map(|(_, cause)| cause);
            roots.push(RootReport {
                path: path.display().to_string(),
                tenant: tenant.cloned(),
                unreadable: unusable.is_none().then(|| first_unreadable(path)).flatten(),
                unusable,
            });
        }
    };
    add(None, &config.roots, &host);
    for tenant in &config.tenants {
        let paths = tenant.roots.as_deref().unwrap_or_default();
        add(Some(&tenant.name), paths, &host.narrowed(paths)?);
    }
    let enough = CapabilitySet::DAC_READ_SEARCH | CapabilitySet::DAC_OVERRIDE;
    Ok(Survey {
        user: rustix::process::geteuid().as_raw(),
        privileged: capabilities(None)?.effective.intersects(enough),
        roots,
    })
}

fn first_unreadable(root: &Path) -> Option<String> {
    let mut left = vec![(root.to_owned(), true)];
    for _ in 0..NAMES_PER_ROOT {
        let (path, is_directory) = left.pop()?;
        let tried = if is_directory {
            let names = fs::read_dir(&path).into_iter().flatten().flatten();
            left.extend(names.take(NAMES_PER_DIRECTORY).filter_map(worth_trying));
            // A sender never lists a directory, but it must be able to pass through.
            path.join(".").metadata().map(drop)
        } else {
            let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let opened = rustix::fs::open(&path, flags, Mode::empty());
            opened.map(drop).map_err(io::Error::from)
        };
        if tried.is_err_and(|error| error.kind() == ErrorKind::PermissionDenied) {
            return Some(path.display().to_string());
        }
    }
    None
}

fn worth_trying(entry: DirEntry) -> Option<(PathBuf, bool)> {
    let kind = entry.file_type().ok()?;
    let wanted = (kind.is_dir() || kind.is_file()) && entry.file_name() != "lost+found";
    wanted.then(|| (entry.path(), kind.is_dir()))
}
