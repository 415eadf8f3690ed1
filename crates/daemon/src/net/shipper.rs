//! Reads one burst from its source, seals it and sends it.

use std::io::IoSliceMut;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use tagflow_protocol::Nanos;
use tagflow_protocol::io::{Burst, SourceRef};
use tagflow_protocol::request::Error;

use super::count::Count;
use super::socket::{LINE_BYTES, SEND_BYTES, Unsent};
use super::{Route, Sockets};
use crate::seal::{DATA_OVERHEAD, Kind};
use crate::source::{Cursor, Opened, Roots, Stretch, Wait};
use crate::{clock, tuning};

/// Sends that follow each other closely wake their receiver once (`journal/workers.md`).
const SENDS_PER_LOAD: usize = 2;

pub struct Job {
    pub burst: Burst,
    /// By token, each source that it has bytes of.
    pub sources: Vec<(u64, Arc<Opened>)>,
    /// `None` for a flow within this host.
    pub route: Option<Route>,
}

impl Job {
    pub fn source(&self, token: u64) -> &Arc<Opened> {
        let found = self.sources.iter().find(|it| it.0 == token);
        &found.expect("a job has its burst's sources").1
    }

    /// Where these of the burst's bytes are.
    pub fn stretches(&self, Range { start, end }: Range<u64>) -> Vec<Stretch<'_>> {
        let Burst { offset, cargo, .. } = &self.burst;
        let stretch = |(SourceRef { token, part }, bytes)| Stretch {
            token,
            source: self.source(token),
            part,
            bytes,
        };
        Vec::from_iter(cargo.parts(offset + start..offset + end).map(stretch))
    }
}

/// The bytes of a burst that have left, and whether another thread sends the rest.
#[derive(Default)]
pub struct Progress {
    sent: AtomicU32,
    sent_at: AtomicU64,
    taken_over: AtomicBool,
}

impl Progress {
    /// So many of its bytes have left by now.
    pub fn note(&self, now: Nanos, sent: u32) {
        self.sent.store(sent, Relaxed);
        self.sent_at.store(now, Relaxed);
    }

    /// When some last left, or 0.
    pub fn sent_at(&self) -> Nanos {
        self.sent_at.load(Relaxed)
    }

    /// What is left of the burst, if no other thread has taken that. Its own thread stops after the
    /// send that it is in, whose bytes may then arrive twice.
    pub fn take_over(&self, mut burst: Burst) -> Option<Burst> {
        let sent = self.sent.load(Relaxed);
        if self.taken_over.swap(true, Relaxed) || sent == burst.length {
            return None;
        }
        if sent > 0 {
            burst.header = burst.header.after(sent as usize);
            (burst.offset, burst.length) = (burst.offset + u64::from(sent), burst.length - sent);
        }
        Some(burst)
    }
}

pub enum Shipped {
    Sent,
    /// The flow is within this host, and its bytes are in [`Shipper::last_read`].
    Read,
    /// The disk or the socket was not ready for the rest.
    NotReady,
    /// A fault of the source with this token.
    Failed((u64, Error)),
}

pub struct Shipper {
    sockets: Arc<Sockets>,
    wait: Wait,
    pub cursor: Cursor,
    /// For flows within this host.
    plain: Vec<u8>,
    read: usize,
    sealed: Box<[u8]>,
}

impl Shipper {
    pub fn new(sockets: &Arc<Sockets>, roots: &Arc<Roots>, wait: Wait) -> Self {
        Self {
            sockets: sockets.clone(),
            wait,
            cursor: Cursor::new(roots.clone(), wait),
            plain: Vec::new(),
            read: 0,
            sealed: vec![0; SENDS_PER_LOAD * SEND_BYTES + LINE_BYTES].into(),
        }
    }

    /// Reads a job's bytes, and sends them if it has a route.
    pub fn ship(&mut self, job: &Job, progress: &Progress) -> Shipped {
        let Some(route) = &job.route else {
            self.read = job.burst.length as usize;
            self.plain.resize(self.plain.len().max(self.read), 0);
            let whole = &mut [IoSliceMut::new(&mut self.plain[..self.read])];
            return (read(&mut self.cursor, job, 0, whole).err()).unwrap_or(Shipped::Read);
        };
        let mut counted = Count::default();
        let sent = self.send(job, route, progress, &mut counted);
        self.sockets.count_sent(counted);
        sent.err().unwrap_or(Shipped::Sent)
    }

    pub fn last_read(&self) -> &[u8] {
        &self.plain[..self.read]
    }

    /// Reads and seals a load at a time, so that each step finds it in the cache.
    fn send(
        &mut self,
        job: &Job,
        route: &Route,
        progress: &Progress,
        counted: &mut Count,
    ) -> Result<(), Shipped> {
        let (length, size) = (
            job.burst.length as usize,
            job.burst.shape.datagram_bytes as usize,
        );
        let per_call = match job.burst.shape.batched {
            true => self.sockets.batch_datagrams(size),
            false => 1,
        };
        let per_load = SENDS_PER_LOAD * (SEND_BYTES / size) * (size - DATA_OVERHEAD);
        let kind = match job.burst.is_short {
            true => Kind::ShortData,
            false => Kind::Data,
        };
        let (mut header, mut sent) = (job.burst.header, 0);
        while sent < length {
            let mut news = header.news_bytes();
            let bytes = (length - sent).min(per_load - news);
            let skipped = self.sealed.as_ptr().align_offset(LINE_BYTES);
            let out = &mut self.sealed[skipped..];
            let load = (route.session).seal_data(
                (header, kind, route.stripe),
                (bytes, size),
                out,
                |bodies| read(&mut self.cursor, job, sent, bodies),
            )?;
            // A key that is worn out loses the burst.
            let Some(load) = load else { break };
            for batch in load.chunks(per_call * size) {
                if progress.taken_over.load(Relaxed) {
                    return Ok(());
                }
                match self.sockets.send_data(route, batch, size, self.wait) {
                    Ok(()) => {}
                    // The protocol finds a smaller size, as it does where a switch drops them.
                    Err(Unsent::TooLarge) => return Ok(()),
                    Err(Unsent::NoRoom) => return Err(Shipped::NotReady),
                }
                let datagrams = batch.len().div_ceil(size);
                let flow_bytes = batch.len() - datagrams * DATA_OVERHEAD - take(&mut news);
                counted.data(datagrams, batch.len(), flow_bytes);
                sent += flow_bytes;
                progress.note(clock::now(), sent as u32);
            }
            header = header.after(bytes);
        }
        Ok(())
    }

    /// Gives up its buffers' memory until the next burst.
    pub fn rest(&mut self) {
        (self.plain, self.read) = (Vec::new(), 0);
        tuning::release(&mut self.sealed);
    }
}

/// Fills `buffers` with the job's bytes after the first `skipped`.
fn read(
    cursor: &mut Cursor,
    job: &Job,
    skipped: usize,
    buffers: &mut [IoSliceMut],
) -> Result<(), Shipped> {
    let end = skipped + buffers.iter().map(|it| it.len()).sum::<usize>();
    let read = cursor.read(&job.stretches(skipped as u64..end as u64), buffers);
    (read.map_err(Shipped::Failed)?.then_some(())).ok_or(Shipped::NotReady)
}
