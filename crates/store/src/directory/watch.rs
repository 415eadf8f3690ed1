//! Notes every call on a disk, so that one which hangs is known by any of them, and is known to work
//! again as soon as it answers.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::buffer::Pool;
use crate::directory::abandoned::WRITTEN_OFF;
use crate::disk::{Access, Disk, File, write_each};
use crate::errand::{self, Errands};
use crate::error::{Context, Error};
use crate::latch::Latch;

/// A call hangs once it has lasted this many ticks, of about a second. They are counted, and not the
/// time, so that a paused process does not blame its disks.
pub const HUNG_TICKS: u32 = 10;

/// The longest that a read is waited for: on a lone disk, or on one that is known to be slow.
pub const PATIENT_TICKS: u32 = 60;

/// A read has stalled after this many, which is well before anyone gives up on it.
const STALLED_TICKS: u32 = HUNG_TICKS / 2;

/// For so long after a stall or a fault, news of a read that it has failed may be on its way.
pub const AFTERMATH: Duration = Duration::from_secs(3);

/// A file system that is frozen can still be read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Read,
    /// To read. A cache may answer it, so its end says nothing of the disk.
    Open,
    Write,
    Other,
}

impl Kind {
    fn reads(self) -> bool {
        matches!(self, Self::Read | Self::Open)
    }
}

thread_local! {
    /// The watch of the volume whose job this thread is doing.
    static WORKS_FOR: Cell<*const Watch> = const { Cell::new(std::ptr::null()) };
}

#[derive(Default)]
struct Calls {
    /// How often the running ones have been [written off](Watch::write_off).
    era: u32,
    /// How many of them are made by the volume's own jobs.
    of_jobs: usize,
    tick: u32,
    /// With the tick at which each began, oldest first.
    running: Vec<(Kind, u32)>,
    wrote_at: u32,
    read_at: u32,
    /// When a stall last ended.
    stalled_at: Option<Instant>,
    /// A start has gone on without the disk, which has not been read since.
    is_left_out: bool,
}

#[derive(Default)]
pub struct Watch {
    calls: Latch<Calls>,
    /// For how many ticks its oldest read has lasted.
    read_ticks: AtomicU32,
    hung: AtomicBool,
    /// Calls that hang fail instead, at the cost of a thread's wake-up and a copy for each.
    pub impatient: AtomicBool,
    /// Such a call has yet to end. No other starts meanwhile, which it could overtake.
    abandoned: AtomicBool,
    errands: Errands,
}

impl Calls {
    fn age(&self, of: impl Fn(Kind) -> bool) -> u32 {
        let oldest = self.running.iter().find(|(kind, _)| of(*kind));
        oldest.map_or(0, |(_, began)| self.tick - began)
    }

    fn has_stalled_within(&self, time: Duration) -> bool {
        self.stalled_at.is_some_and(|at| at.elapsed() < time)
    }
}

impl Watch {
    /// A call hangs, and no write has ended meanwhile.
    pub fn is_hung(&self) -> bool {
        self.hung.load(Relaxed)
    }

    /// The same, or a call that a start gave up on has yet to end.
    pub fn is_stuck(&self) -> bool {
        self.is_hung() || self.abandoned.load(Relaxed)
    }

    pub fn read_ticks(&self) -> u32 {
        self.read_ticks.load(Relaxed)
    }

    /// For how many ticks a read has been waiting and none has ended.
    pub fn unread_ticks(&self) -> u32 {
        let calls = self.calls.lock();
        self.read_ticks().min(calls.tick - calls.read_at)
    }

    /// Whether what cannot be read now may be readable once the disk answers, however long that takes.
    pub fn is_stalled(&self) -> bool {
        let calls = self.calls.lock();
        self.read_ticks() >= STALLED_TICKS
            || calls.is_left_out
            || calls.has_stalled_within(AFTERMATH)
    }

    /// Whether a read has lately stalled and then ended, so that the next is worth waiting for.
    pub fn is_slow(&self) -> bool {
        let lately = Duration::from_secs(PATIENT_TICKS.into());
        self.calls.lock().has_stalled_within(lately)
    }

    pub fn set_left_out(&self, is_left_out: bool) {
        let mut calls = self.calls.lock();
        if std::mem::replace(&mut calls.is_left_out, is_left_out) && !is_left_out {
            calls.stalled_at = Some(Instant::now());
        }
    }

    pub fn is_idle(&self) -> bool {
        self.calls.lock().running.is_empty()
    }

    /// Returns whether it has just come to hang.
    pub fn tick(&self) -> bool {
        let (mut calls, was_hung) = (self.calls.lock(), self.is_hung());
        calls.tick += 1;
        self.judge(&calls);
        self.is_hung() && !was_hung
    }

    /// Does one of its volume's jobs.
    pub fn work(&self, job: impl FnOnce()) {
        WORKS_FOR.set(self);
        job();
        WORKS_FOR.set(std::ptr::null());
    }

    /// Forgets the running calls, if the disk hangs and each of the volume's `jobs` is in one. Those
    /// jobs never go on, so the volume can start afresh.
    pub fn write_off(&self, jobs: usize) -> bool {
        let mut calls = self.calls.lock();
        let all_hang = self.is_hung() && calls.of_jobs == jobs;
        if all_hang {
            WRITTEN_OFF.fetch_add(calls.running.len(), Relaxed);
            (calls.era, calls.of_jobs, calls.running) = (calls.era + 1, 0, Vec::new());
            self.abandoned.store(false, Relaxed);
            self.judge(&calls);
        }
        all_hang
    }

    fn judge(&self, calls: &Calls) {
        let silence = calls.age(|_| true).min(calls.tick - calls.wrote_at);
        self.hung.store(silence >= HUNG_TICKS, Relaxed);
        self.read_ticks.store(calls.age(Kind::reads), Relaxed);
    }

    fn note<T>(&self, kind: Kind, call: impl FnOnce() -> T) -> T {
        let mut calls = self.calls.lock();
        let own = (kind, calls.tick);
        let (era, is_job) = (calls.era, std::ptr::eq(WORKS_FOR.get(), self));
        calls.running.push(own);
        calls.of_jobs += usize::from(is_job);
        drop(calls);
        let result = call();
        let mut calls = self.calls.lock();
        if calls.era != era {
            WRITTEN_OFF.fetch_sub(1, Relaxed);
            drop(calls);
            if !is_job {
                return result;
            }
            loop {
                std::thread::park();
            }
        }
        calls.of_jobs -= usize::from(is_job);
        let at = calls.running.iter().position(|it| *it == own);
        calls.running.remove(at.expect("it was added"));
        if kind.reads() && calls.tick - own.1 >= STALLED_TICKS {
            calls.stalled_at = Some(Instant::now());
        }
        match kind {
            Kind::Write => calls.wrote_at = calls.tick,
            Kind::Read => calls.read_at = calls.tick,
            Kind::Open | Kind::Other => {}
        }
        self.judge(&calls);
        result
    }

    fn is_patient(&self) -> bool {
        !self.impatient.load(Relaxed) && !self.abandoned.load(Relaxed)
    }

    fn call<T: Send + 'static>(
        self: &Arc<Self>,
        kind: Kind,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if self.is_patient() {
            return self.note(kind, call);
        }
        // Only a start is impatient, and it makes one call at a time.
        if self.abandoned.swap(true, Relaxed) {
            return Err(hang());
        }
        let watch = self.clone();
        let result = self.errands.run(move || {
            let result = watch.note(kind, call);
            watch.abandoned.store(false, Relaxed);
            result
        });
        errand::wait(&result, HUNG_TICKS).unwrap_or_else(|| Err(hang()))
    }
}

pub fn hang() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "the disk has stopped answering")
}

/// A disk or one of its files, under watch.
pub struct Watched<T: ?Sized> {
    /// Until it is dropped.
    inner: Option<Arc<T>>,
    closing: Kind,
    /// That of the watch when it was opened.
    era: u32,
    watch: Arc<Watch>,
}

impl<T: Send + Sync + ?Sized + 'static> Watched<T> {
    pub fn new(inner: Box<T>, watch: Arc<Watch>) -> Self {
        let era = watch.calls.lock().era;
        Self {
            era,
            inner: Some(inner.into()),
            closing: Kind::Other,
            watch,
        }
    }

    fn inner(&self) -> &Arc<T> {
        self.inner.as_ref().expect("it has not been dropped")
    }

    fn call<R: Send + 'static>(
        &self,
        kind: Kind,
        call: impl FnOnce(&T) -> io::Result<R> + Send + 'static,
    ) -> io::Result<R> {
        let inner = self.inner().clone();
        self.watch.call(kind, move || call(&inner))
    }
}

impl<T: ?Sized> Drop for Watched<T> {
    /// Some file systems are asked even to close a file.
    fn drop(&mut self) {
        if self.watch.calls.lock().era == self.era {
            self.watch.note(self.closing, || drop(self.inner.take()));
        }
    }
}

impl Disk for Watched<dyn Disk> {
    fn name(&self) -> String {
        self.inner().name()
    }

    fn attach(&self) -> Result<(), Error> {
        let attached = self.call(Kind::Other, |disk| Ok(disk.attach()));
        attached.to("use", &self.name())?
    }

    fn detach(&self) {
        let detach = |disk: &(dyn Disk + 'static)| {
            disk.detach();
            Ok(())
        };
        let _ = self.call(Kind::Other, detach);
    }

    fn accept_empty(&self) {
        self.inner().accept_empty();
    }

    fn is_replaced(&self) -> bool {
        self.inner().is_replaced()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.call(Kind::Other, |disk| disk.list())
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn File>> {
        let kind = match access {
            Access::Read | Access::ReadCached | Access::ReadDevice => Kind::Open,
            Access::Write | Access::Create => Kind::Other,
        };
        let name = name.to_owned();
        let file = self.call(kind, move |disk| disk.open(&name, access))?;
        let mut file = Watched::new(file, self.watch.clone());
        file.closing = kind;
        Ok(Box::new(file))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.call(Kind::Other, move |disk| disk.remove(&name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (from.to_owned(), to.to_owned());
        self.call(Kind::Other, move |disk| disk.rename(&from, &to))
    }

    fn birthmarks(&self, name: &str) -> io::Result<Vec<u64>> {
        let name = name.to_owned();
        self.call(Kind::Other, move |disk| disk.birthmarks(&name))
    }

    fn sync(&self) -> io::Result<()> {
        self.call(Kind::Other, |disk| disk.sync())
    }

    fn available_bytes(&self) -> io::Result<u64> {
        self.call(Kind::Other, |disk| disk.available_bytes())
    }

    fn total_bytes(&self) -> io::Result<u64> {
        self.call(Kind::Other, |disk| disk.total_bytes())
    }

    fn file_system(&self) -> Option<u64> {
        self.inner().file_system()
    }

    fn is_direct(&self) -> bool {
        self.inner().is_direct()
    }

    fn is_memory(&self) -> bool {
        self.inner().is_memory()
    }

    fn keeps_holes(&self) -> bool {
        self.inner().keeps_holes()
    }

    fn writes_by_copying(&self) -> bool {
        self.inner().writes_by_copying()
    }
}

impl File for Watched<dyn File> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        if self.watch.is_patient() {
            return (self.watch).note(Kind::Read, || self.inner().read_at(buffer, offset));
        }
        let (mut own, length) = (Pool::default().take(buffer.len(), false), buffer.len());
        let read =
            move |file: &(dyn File + 'static)| Ok((file.read_at(&mut own[..length], offset)?, own));
        let (filled, own) = self.call(Kind::Read, read)?;
        buffer[..filled].copy_from_slice(&own[..filled]);
        Ok(filled)
    }

    fn is_cached(&self, offset: u64) -> bool {
        (self.watch).note(Kind::Open, || self.inner().is_cached(offset))
    }

    fn prefetch(&self, offset: u64, length: u64) {
        (self.watch).note(Kind::Open, || self.inner().prefetch(offset, length));
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if self.watch.is_patient() {
            return (self.watch).note(Kind::Write, || self.inner().write_at(bytes, offset));
        }
        let (mut own, length) = (Pool::default().take(bytes.len(), false), bytes.len());
        own[..length].copy_from_slice(bytes);
        self.call(Kind::Write, move |file| {
            file.write_at(&own[..length], offset)
        })
    }

    fn write_runs_at(&self, runs: &[&[u8]], offset: u64) -> io::Result<()> {
        match self.watch.is_patient() {
            true => (self.watch).note(Kind::Write, || self.inner().write_runs_at(runs, offset)),
            false => write_each(self, runs, offset),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.call(Kind::Write, |file| file.sync())
    }

    fn size(&self) -> io::Result<u64> {
        self.call(Kind::Other, |file| file.size())
    }

    fn allocated(&self) -> io::Result<Vec<Range<u64>>> {
        self.call(Kind::Other, |file| file.allocated())
    }

    fn reserve(&self, size: u64) -> io::Result<()> {
        self.call(Kind::Other, move |file| file.reserve(size))
    }

    fn check_sole_use(&self) -> io::Result<()> {
        self.call(Kind::Other, |file| file.check_sole_use())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.call(Kind::Other, move |file| file.truncate(size))
    }

    fn punch(&self, offset: u64, length: u64) -> io::Result<()> {
        self.call(Kind::Other, move |file| file.punch(offset, length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_counts_as_stalled_however_long_it_lasts_and_as_it_ends() {
        let watch = Watch::default();
        watch.note(Kind::Read, || watch.tick());
        assert!(!watch.is_stalled() && !watch.is_slow());
        watch.note(Kind::Read, || {
            (0..100 * PATIENT_TICKS).for_each(|_| _ = watch.tick());
            assert!(watch.is_stalled() && !watch.is_slow());
        });
        assert!(watch.is_slow());
        watch.calls.lock().stalled_at = Some(Instant::now() - AFTERMATH);
        assert!(!watch.is_stalled());
    }
}
