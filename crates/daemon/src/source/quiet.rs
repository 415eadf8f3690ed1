//! Shows that nobody writes to a file, without reading it.
//!
//! A file's times alone do not: a store through a memory map that is already dirty moves none, on
//! tmpfs even a first store may not, and older kernels give two writes in one tick the same time.
//! The kernel grants a read lease only while nobody has the file open or mapped for writing, and
//! inotify tells of writers that came and went.
//!
//! This only saves work. Where it cannot be shown, the file is read and its bytes decide.

use std::fs::{File, Metadata};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, Once};
use std::time::{Duration, SystemTime};

use rustc_hash::FxHashMap;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::ioctl_fionread;

use super::Wait;

/// Removing a watch queues an event, and the kernel's queue is finite.
const REMOVALS_AT_ONCE: usize = 64;

static WATCHER: LazyLock<Option<Watcher>> = LazyLock::new(Watcher::new);

/// Call it before the first guard is made.
pub(super) fn start() {
    // A writer that comes in the moment of a lease raises SIGIO, which would end the process.
    // SAFETY: no handler is installed.
    unsafe { libc::signal(libc::SIGIO, libc::SIG_IGN) };
    LazyLock::force(&WATCHER);
}

/// Why a file cannot be shown to be quiet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Unrest {
    /// It has a writer, or had one a moment ago.
    Writer,
    /// Nothing would show one.
    NoLease,
    Unknown,
}

/// Keeps track of a file that had no writer when it was opened.
#[derive(Debug)]
pub(super) struct Guard {
    pub watch: Option<Arc<Watch>>,
    /// Every new writer of the file moves its status-change time.
    timed: bool,
    /// While the file has this status-change time, no other check is needed. 0 is none.
    settled_ns: AtomicU64,
}

impl Guard {
    /// Also gives the state of the file that the guard, if there can be one, vouches for.
    pub fn new(file: &File, timed: bool) -> std::io::Result<(Result<Self, Unrest>, Metadata)> {
        let watch = WATCHER.as_ref().and_then(|watcher| watcher.watch(file));
        let watch = watch.map(Arc::new);
        let meta = file.metadata()?;
        let settles = timed && is_old(&meta);
        let quiet = lacks_writer(file).and_then(|()| match &watch {
            Some(watch) if watch.is_untouched(Wait::AsNeeded) == Some(true) => Ok(()),
            Some(_) => Err(Unrest::Writer),
            None => settles.then_some(()).ok_or(Unrest::Unknown),
        });
        let settled_ns = AtomicU64::new(if settles { changed_ns(&meta) } else { 0 });
        let guard = Self {
            watch,
            timed,
            settled_ns,
        };
        Ok((quiet.map(|()| guard), meta))
    }

    /// Whether the file still has the same bytes. `meta` must be taken after the read that this is
    /// to cover. `None` if the answer would need a wait.
    pub fn holds(&self, file: &File, meta: &Metadata, wait: Wait) -> Option<bool> {
        if self.settled_ns.load(Relaxed) == changed_ns(meta) {
            return Some(true);
        }
        // A new mode, owner or link moves the time too.
        let Some(watch) = &self.watch else {
            return Some(false);
        };
        let settles = self.timed && is_old(meta);
        // In this order, because a writer's close is queued before it stops counting as a writer.
        let holds = lacks_writer(file).is_ok() && watch.is_untouched(wait)?;
        if holds && settles {
            self.settled_ns.store(changed_ns(meta), Relaxed);
        }
        Some(holds)
    }
}

pub(super) fn changed_ns(meta: &Metadata) -> u64 {
    let seconds = meta.ctime().wrapping_mul(1_000_000_000);
    seconds.wrapping_add(meta.ctime_nsec()) as u64
}

/// How far a file's times can be behind the clock.
fn tick(meta: &Metadata) -> Duration {
    match meta.ctime_nsec() {
        0 => Duration::from_secs(2),
        _ => Duration::from_millis(20),
    }
}

/// Whether the next change will get another status-change time.
pub(super) fn is_old(meta: &Metadata) -> bool {
    SystemTime::UNIX_EPOCH + Duration::from_nanos(changed_ns(meta)) + tick(meta) < SystemTime::now()
}

pub(super) fn lacks_writer(file: &File) -> Result<(), Unrest> {
    static NO_RIGHT: Once = Once::new();
    static NO_LEASES: Once = Once::new();
    // SAFETY: the descriptor is open, and this command takes an integer.
    let lease =
        |kind: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, kind) } == 0;
    if lease(libc::F_RDLCK) {
        return lease(libc::F_UNLCK).then_some(()).ok_or(Unrest::Writer);
    }
    let error = std::io::Error::last_os_error();
    match error.raw_os_error() {
        Some(libc::EAGAIN) => return Err(Unrest::Writer),
        Some(libc::EACCES) => NO_RIGHT.call_once(|| {
            tracing::warn!("without CAP_LEASE, sources that other users own are read twice, and their writers are not seen")
        }),
        _ => NO_LEASES.call_once(|| {
            tracing::warn!(%error, "a file system grants no leases, so its sources are read twice, and their writers are not seen")
        }),
    }
    Err(Unrest::NoLease)
}

#[derive(Debug)]
pub(super) struct Watch {
    /// The kernel gives a file a new one after its first event.
    pub id: i32,
    touched: Arc<AtomicBool>,
}

impl Watch {
    fn is_untouched(&self, wait: Wait) -> Option<bool> {
        let watcher = WATCHER.as_ref()?;
        // Nearly always there is no event, and then the threads that send share no lock.
        if ioctl_fionread(&watcher.inotify) != Ok(0) || watcher.taking.load(SeqCst) {
            watcher.take_events(&mut *watcher.files(wait)?);
        }
        Some(!self.touched.load(SeqCst))
    }
}

impl Drop for Watch {
    /// The engine drops most, so the system call is left to [`sweep`].
    fn drop(&mut self) {
        if let Some(watcher) = &*WATCHER {
            watcher.dropped.lock().unwrap().push(self.id);
        }
    }
}

#[derive(Default)]
struct Watched {
    users: u32,
    touched: Arc<AtomicBool>,
}

struct Watcher {
    inotify: OwnedFd,
    /// The kernel gives one file one number, however often it is watched, until its event.
    files: Mutex<FxHashMap<i32, Watched>>,
    /// Events may have left the queue and not yet be noted.
    taking: AtomicBool,
    dropped: Mutex<Vec<i32>>,
}

impl Watcher {
    fn new() -> Option<Self> {
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK);
        let warn =
            |error: &_| tracing::warn!(%error, "without inotify, some sources are read twice");
        Some(Self {
            inotify: inotify.inspect_err(warn).ok()?,
            files: Mutex::default(),
            taking: AtomicBool::new(false),
            dropped: Mutex::default(),
        })
    }

    fn files(&self, wait: Wait) -> Option<MutexGuard<'_, FxHashMap<i32, Watched>>> {
        match wait {
            Wait::AsNeeded => self.files.lock().ok(),
            Wait::Never => self.files.try_lock().ok(),
        }
    }

    fn watch(&self, file: &File) -> Option<Watch> {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let mut files = self.files(Wait::AsNeeded)?;
        // One event is enough, and more would let a busy writer fill the queue that all files share.
        let writes = WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::ONESHOT;
        let id = inotify::add_watch(&self.inotify, path, writes).ok()?;
        let watched = files.entry(id).or_default();
        watched.users += 1;
        let touched = watched.touched.clone();
        Some(Watch { id, touched })
    }

    fn take_events(&self, files: &mut FxHashMap<i32, Watched>) {
        self.taking.store(true, SeqCst);
        let mut buffer = [MaybeUninit::uninit(); 4_096];
        let mut events = inotify::Reader::new(&self.inotify, &mut buffer);
        while let Ok(event) = events.next() {
            if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                files
                    .values_mut()
                    .for_each(|file| file.touched.store(true, SeqCst));
            } else if let Some(file) = files.get_mut(&event.wd()) {
                file.touched.store(true, SeqCst);
            }
        }
        self.taking.store(false, SeqCst);
    }
}

/// Removes the watches that no source uses. Returns whether any others are left.
pub(super) fn sweep() -> bool {
    let Some(watcher) = &*WATCHER else {
        return false;
    };
    let dropped = std::mem::take(&mut *watcher.dropped.lock().unwrap());
    for ids in dropped.chunks(REMOVALS_AT_ONCE) {
        let mut files = watcher.files.lock().unwrap();
        for id in ids {
            let file = files.get_mut(id).expect("a watch is counted as a user");
            file.users -= 1;
            if file.users == 0 {
                files.remove(id);
                // The watch of a deleted file is gone already.
                let _ = inotify::remove_watch(&watcher.inotify, *id);
            }
        }
        watcher.take_events(&mut files);
    }
    let mut files = watcher.files.lock().unwrap();
    let left = files.len();
    files.shrink_to(4 * left);
    left > 0
}
