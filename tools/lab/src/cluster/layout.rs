//! Where a cluster keeps its files, and how they come and go.

use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tagflow_daemon::config::config_path;
use tagflow_fabric::model::HostId;

/// Configurations, keys, logs and sockets are in one directory. It is always under `/tmp`, since
/// a socket's path must fit in 107 bytes. Its `data` is a link to the bulk data.
#[derive(Clone, Debug)]
pub(super) struct Layout {
    pub dir: PathBuf,
}

impl Layout {
    pub fn named(name: &str) -> Result<Self> {
        let plain = |c: char| c.is_ascii_alphanumeric() || c == '-' || c == '_';
        ensure!(
            (1..=32).contains(&name.len()) && name.chars().all(plain),
            "a cluster's name has from 1 to 32 letters, digits, '-' or '_', and {name:?} has not"
        );
        let user = rustix::process::getuid().as_raw();
        let dir = PathBuf::from(format!("/tmp/tagflow-{user}-{name}"));
        if let Ok(found) = dir.symlink_metadata() {
            let own = found.is_dir() && found.uid() == user;
            ensure!(own, "{} is not a directory of yours", dir.display());
        }
        Ok(Self { dir })
    }

    /// Makes the directory, and returns a lock that marks the cluster as running.
    pub fn claim(&self) -> Result<File> {
        self.remove_if_abandoned()?;
        create_private(&self.dir)?;
        let lock = File::open(&self.dir)?;
        lock.try_lock()?;
        Ok(lock)
    }

    /// Its path follows from the cluster's name, so it is the same on every machine.
    pub fn create_data(&self, data_root: &Path) -> Result<()> {
        let name = self.dir.with_extension("data");
        let data = std::path::absolute(data_root)?.join(name.file_name().unwrap_or_default());
        create_private(&data)?;
        symlink(data.canonicalize()?, self.dir.join("data"))?;
        Ok(fs::create_dir(self.sources())?)
    }

    /// Clears up after a supervisor that was killed. Fails if the cluster is running.
    pub fn remove_if_abandoned(&self) -> Result<()> {
        let lock = match File::open(&self.dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            lock => lock?,
        };
        let idle = lock.try_lock().is_ok();
        ensure!(idle, "a cluster is running in {}", self.dir.display());
        self.remove()
    }

    /// Blocks until the cluster's supervisor has ended.
    pub fn wait_until_stopped(&self) {
        let _ = File::open(&self.dir).and_then(|dir| dir.lock_shared());
    }

    pub fn remove(&self) -> Result<()> {
        for dir in [self.data(), self.dir.clone()] {
            if dir.exists() {
                let removed = fs::remove_dir_all(&dir);
                removed.with_context(|| format!("cannot remove {}", dir.display()))?;
            }
        }
        Ok(())
    }

    pub fn data(&self) -> PathBuf {
        let link = self.dir.join("data");
        link.read_link().unwrap_or(link)
    }

    pub fn sources(&self) -> PathBuf {
        self.data().join("sources")
    }

    pub fn disk(&self, host: HostId) -> PathBuf {
        self.data().join(format!("disk-{host}"))
    }

    /// That one, or so many within it.
    pub fn directories(&self, host: HostId, count: usize) -> Vec<PathBuf> {
        within(self.disk(host), count)
    }

    /// The directory of a machine that joins, which has no number until it has started.
    pub fn newcomer(&self, serial: u32) -> PathBuf {
        self.dir.join(format!("joined-{serial}"))
    }

    pub fn newcomer_disk(&self, serial: u32) -> PathBuf {
        self.data().join(format!("joined-{serial}"))
    }

    /// Has the host's paths lead to that machine's files.
    pub fn name(&self, serial: u32, host: HostId) -> Result<()> {
        symlink(self.newcomer(serial), self.home(host))?;
        Ok(symlink(self.newcomer_disk(serial), self.disk(host))?)
    }

    /// Deletes the files of a host that has left.
    pub fn forget(&self, host: HostId) -> Result<()> {
        for path in [self.home(host), self.disk(host)] {
            if let Ok(target) = path.read_link() {
                fs::remove_dir_all(target)?;
            }
            fs::remove_dir_all(path)?;
        }
        Ok(())
    }

    fn home(&self, host: HostId) -> PathBuf {
        self.config(host).with_file_name("").components().collect()
    }

    pub fn config(&self, host: HostId) -> PathBuf {
        config_path(&self.dir, host)
    }

    pub fn socket(&self, host: HostId) -> PathBuf {
        self.config(host).with_file_name("api.sock")
    }

    pub fn log(&self, host: HostId) -> PathBuf {
        self.config(host).with_file_name("log")
    }

    pub fn supervisor_socket(&self) -> PathBuf {
        self.dir.join("cluster.sock")
    }

    pub fn fabric_config(&self) -> PathBuf {
        self.dir.join("fabric.json")
    }

    pub fn fabric_socket(&self) -> PathBuf {
        self.dir.join("fabric.sock")
    }

    pub fn fabric_log(&self) -> PathBuf {
        self.dir.join("fabric.log")
    }
}

/// That directory, or so many within it.
pub(super) fn within(disk: PathBuf, count: usize) -> Vec<PathBuf> {
    match count {
        1 => vec![disk],
        _ => Vec::from_iter((0..count).map(|at| disk.join(at.to_string()))),
    }
}

fn create_private(dir: &Path) -> Result<()> {
    let made = DirBuilder::new().mode(0o700).create(dir);
    made.with_context(|| format!("cannot create {}", dir.display()))
}
