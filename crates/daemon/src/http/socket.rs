//! The file of the API's Unix socket.

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use tokio::io::Interest;

use super::stream::watch_for;
use crate::config::Config;

/// Lets whoever is deleting or replacing the socket's directory finish.
const SETTLE: Duration = Duration::from_secs(1);

/// Replaces a socket that a killed daemon left behind, but nothing else.
pub fn bind(config: &Config) -> Result<UnixListener> {
    let path = &config.api.socket;
    let listener = || {
        if let Ok(found) = path.symlink_metadata() {
            ensure!(
                found.file_type().is_socket(),
                "it exists, and is not a socket"
            );
            let answers = UnixStream::connect(path).is_ok();
            ensure!(!answers, "another daemon is listening there");
            fs::remove_file(path)?;
        }
        fs::create_dir_all(directory(path))?;
        let listener = UnixListener::bind(path)?;
        listener.set_nonblocking(true)?;
        set_mode(config)?;
        Ok(listener)
    };
    listener().with_context(|| format!("cannot listen on {}", path.display()))
}

/// Other users can connect only once tenants are configured. Each call still has to be a tenant's.
pub fn set_mode(config: &Config) -> Result<()> {
    let mode = if config.tenants.is_empty() {
        0o600
    } else {
        0o666
    };
    fs::set_permissions(&config.api.socket, Permissions::from_mode(mode))
        .context("cannot set the socket's mode")
}

pub fn is_gone(path: &Path) -> bool {
    path.symlink_metadata().is_err()
}

/// Returns once the socket's file is gone and its directory is not. It fails if the directory is
/// gone too, or the kernel has no watch to spare.
pub async fn deleted(path: &Path) -> Result<()> {
    let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
    let events = watch_for(events, Interest::READABLE)?;
    let removals = WatchFlags::DELETE | WatchFlags::MOVED_FROM | WatchFlags::MOVE_SELF;
    loop {
        inotify::add_watch(&events, directory(path), removals)?;
        if is_gone(path) {
            return Ok(());
        }
        let mut readiness = events.readable().await?;
        tokio::time::sleep(SETTLE).await;
        while rustix::io::read(&events, &mut [0; 4_096]).is_ok() {}
        readiness.clear_ready();
    }
}

fn directory(path: &Path) -> &Path {
    let parent = path.parent().filter(|parent| parent != &Path::new(""));
    parent.unwrap_or(Path::new("."))
}
