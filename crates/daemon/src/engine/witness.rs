//! Keeps how far the cluster's groups have moved in a small file apart from the host's disks. A snapshot, a
//! backup, a damaged journal or a disk that was away takes those back, and not this.
//!
//! **The file never names a move that the store has yet to sync,** or a power cut would pass for a restore.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tagflow_protocol::control::Plane;
use tagflow_protocol::control::membership::Progress;
use tagflow_protocol::{HostId, MILLISECOND, Nanos};
use tagflow_store::Store;

use super::belonging::spawn;
use crate::config::{Config, files, state_directories};

const NAME: &str = "witness";
const LOOK_PERIOD: Nanos = 100 * MILLISECOND;

pub struct Witness {
    host: HostId,
    /// A thread that writes them has a clone.
    paths: Arc<[PathBuf]>,
    /// What the files said at the start.
    pub found: Option<Progress>,
    /// One was written in its place since the machine booted, so the machine is no clone and has not gone back.
    pub is_of_this_boot: bool,
    written: Option<Progress>,
    /// What is to be written once the store has synced so many changes.
    unsynced: Option<(Progress, u64)>,
    look_at: Option<Nanos>,
}

impl Witness {
    /// There is one file beside the socket, and one in each of the service's directories that is apart from the store's.
    pub fn read(config: &Config, host: HostId) -> Self {
        let mut states = state_directories();
        states.retain(|state| {
            !config
                .storage
                .dir
                .iter()
                .any(|it| state.starts_with(it) || it.starts_with(state))
        });
        let beside_socket = config.api.socket.with_added_extension(NAME);
        let paths = Arc::from_iter(states.iter().map(|it| it.join(NAME)).chain([beside_socket]));
        let read = |path: &PathBuf| parse(&place(path, host), &std::fs::read_to_string(path).ok()?);
        let all = Vec::from_iter(paths.iter().filter_map(read));
        let later = |a: Progress, b| if a.is_behind(b) { b } else { a };
        Self {
            found: all.iter().map(|it| it.0).reduce(later),
            is_of_this_boot: all.iter().any(|it| it.1),
            host,
            paths,
            written: None,
            unsynced: None,
            look_at: None,
        }
    }

    pub fn deadline(&self) -> Option<Nanos> {
        self.look_at
    }

    pub fn on_epoch(&mut self) {
        self.look_at.get_or_insert(0);
    }

    /// Call it only when the store has been given all of the plane's records.
    pub fn tend(&mut self, now: Nanos, plane: &Plane, store: &Store) {
        if self.look_at.is_none_or(|at| now < at) {
            return;
        }
        let progress = plane.progress();
        if let Some(news) =
            progress.filter(|&it| self.unsynced.is_none() && Some(it) != self.written)
        {
            self.unsynced = Some((news, store.stats().changes_queued));
        }
        let is_idle = Arc::strong_count(&self.paths) == 1;
        let is_due = |it: &mut (_, u64)| is_idle && store.stats().changes_synced >= it.1;
        if let Some((synced, _)) = self.unsynced.take_if(is_due) {
            self.written = Some(synced);
            let (paths, host) = (self.paths.clone(), self.host);
            spawn(move || write(&paths, host, synced));
        }
        let is_done = progress.is_some() && progress == self.written;
        self.look_at = (!is_done).then_some(now + LOOK_PERIOD);
    }
}

fn write(
    paths: &[PathBuf],
    host: HostId,
    Progress {
        cluster,
        restored_ms,
        moves,
    }: Progress,
) {
    for path in paths {
        let text = format!("{cluster} {restored_ms} {moves} {}\n", place(path, host));
        // The socket's directory may have yet to be made.
        let _ = path.parent().map(std::fs::create_dir_all);
        if let Err(error) = files::replace(path, &text, |_| files::PRIVATE) {
            tracing::warn!("a restore of this host's disks may go unnoticed: {error:#}");
        }
    }
}

/// Also says whether it is of this boot.
fn parse(place: &str, text: &str) -> Option<(Progress, bool)> {
    let mut words = text.split_whitespace();
    let mut number = || words.next()?.parse().ok();
    let progress = Progress {
        cluster: number()?,
        restored_ms: number()?,
        moves: number()?,
    };
    Some((progress, words.next()? == place))
}

/// Names the boot, the host and the file's directory, since containers share kernels and take turns on nodes.
fn place(path: &Path, host: HostId) -> String {
    let name = std::fs::read_to_string("/proc/sys/kernel/random/boot_id");
    let directory = path
        .with_file_name(".")
        .metadata()
        .map_or((0, 0), |it| (it.dev(), it.ino()));
    format!(
        "{}/{host}/{}/{}",
        name.unwrap_or_default().trim(),
        directory.0,
        directory.1
    )
}
