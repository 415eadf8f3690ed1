//! Reads saved flows back.

pub mod fetch;
pub mod neighbourhood;
pub mod probe;
pub mod tour;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use either::Either;
use tagflow_protocol::{Digest, FlowKey, Ticket};

use self::fetch::{Medium, Need, ReadError, fetch, fetch_promptly};
use crate::buffer::{Buffer, LEAST_STREAMING_BYTES};
use crate::catalog::Change;
use crate::digest::Partial;
use crate::index::{Extent, Flow, Index, Target, VolumeId};
use crate::storage::doubt::{Doubt, MISSING};
use crate::storage::{Storage, replace};
use crate::{crc, frame};

/// A run of one flow's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub key: FlowKey,
    pub offset: u64,
    pub length: u64,
}

/// What tells one version of a saved flow from another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Content {
    pub length: u64,
    pub crc32c: u32,
    pub digest: Digest,
}

/// The bytes of some spans, and the content of the flow that each came from.
pub type Whole = (Vec<Bytes>, Vec<Content>);

/// Memory with arbitrary contents. Much of it is taken from the store's pool, which spares its page faults.
pub struct Room(Either<Buffer, Vec<u8>>);

impl Room {
    pub fn new(reader: Option<&Reader>, bytes: usize) -> Self {
        Self(match reader.filter(|_| bytes >= LEAST_STREAMING_BYTES) {
            Some(reader) => Either::Left(reader.storage.pool.take(bytes, true)),
            None => Either::Right(vec![0; bytes]),
        })
    }
}

impl AsRef<[u8]> for Room {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl AsMut<[u8]> for Room {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

/// Reads saved bytes on any thread. It does not keep the directory locked.
#[derive(Clone)]
pub struct Reader {
    pub(crate) storage: Arc<Storage>,
    medium: Medium,
}

impl Reader {
    /// A good total for one call of [`Reader::read`], and a good multiple to start spans at.
    pub const BATCH_BYTES: u64 = 2 << 20;

    pub(crate) fn new(storage: Arc<Storage>) -> Self {
        let medium = Medium::Any;
        Self { storage, medium }
    }

    /// A reader that takes nothing from memory or the page cache, and so proves what it reads.
    pub fn of_device(&self) -> Self {
        Self {
            medium: Medium::Device,
            ..self.clone()
        }
    }

    /// Returns exactly the bytes of `spans`, checked and in order, cut into chunks at arbitrary
    /// places. It blocks. For the disk's full rate keep about four calls in flight, and put many
    /// small flows in one.
    pub fn read(&self, spans: &[Span]) -> Result<Vec<Bytes>, ReadError> {
        self.settled(|| {
            let needs = plan(&self.storage.ledger.lock().catalog.index, spans);
            fetch(&self.storage, &needs?, self.medium)
        })
    }

    /// The same for spans of whole flows, with the content of the flow that each came from. A flow
    /// that is fetched again between two calls may come back as another version.
    pub fn read_whole(&self, spans: &[Span]) -> Result<Whole, ReadError> {
        self.settled(|| {
            loop {
                match self.plan_whole(spans) {
                    Ok((needs, contents)) => {
                        return Ok((fetch(&self.storage, &needs?, self.medium)?, contents));
                    }
                    Err(unsummed) => drop(self.reread(unsummed)?),
                }
            }
        })
    }

    /// The same, if all the bytes are in memory and sound. It waits for no disk.
    pub fn read_promptly(&self, spans: &[Span]) -> Option<Whole> {
        let (needs, contents) = self.plan_whole(spans).ok()?;
        let chunks = fetch_promptly(&self.storage, &needs.ok()?)?;
        self.storage.keep_watch();
        Some((chunks, contents))
    }

    /// Fails with a flow that has no sums yet.
    fn plan_whole(&self, spans: &[Span]) -> Result<(Plan, Vec<Content>), FlowKey> {
        let index = &self.storage.ledger.lock().catalog.index;
        let (mut needs, mut contents) = (
            Ok(Vec::with_capacity(spans.len())),
            Vec::with_capacity(spans.len()),
        );
        for span in spans {
            let flow = index.get(span.key).ok_or(span.key)?;
            contents.push(content(&flow).ok_or(span.key)?);
            needs = needs.and_then(|needs| plan_one(needs, span, &flow));
        }
        Ok((needs, contents))
    }

    /// The CRC-32C of a flow's first bytes. Only an extent that they end within is read.
    pub fn crc32c_before(&self, key: FlowKey, end: u64) -> Result<u32, ReadError> {
        let (offset, length) = (0, end);
        self.settled(|| {
            let needs = plan(
                &self.storage.ledger.lock().catalog.index,
                &[Span {
                    key,
                    offset,
                    length,
                }],
            );
            let mut crc32c = 0;
            for need in needs? {
                let Extent {
                    checksum, length, ..
                } = need.extent;
                if need.wanted == (0..length as usize) {
                    crc32c = crc::join(crc32c, checksum, length);
                    continue;
                }
                for chunk in fetch(&self.storage, &[need], self.medium)? {
                    crc32c = crc::join(crc32c, frame::checksum(&chunk), chunk.len() as u32);
                }
            }
            Ok(crc32c)
        })
    }

    /// Reads all of a flow from its device, and gives its digest to one that has none.
    pub fn reread(&self, key: FlowKey) -> Result<Content, ReadError> {
        let (began, outcome) = (Instant::now(), self.of_device().read_through(key));
        if !matches!(outcome, Err(ReadError::Busy(_))) {
            self.storage.forget_doubts(Target::Flow(key), began);
        }
        outcome
    }

    fn read_through(&self, key: FlowKey) -> Result<Content, ReadError> {
        let layout = |index: &Index| {
            let (flow, content) = (index.get(key)?, |e: &Extent| (e.offset, e.checksum));
            Some((
                flow.meta,
                flow.extents.iter().map(content).collect::<Vec<_>>(),
            ))
        };
        let before = layout(&self.storage.ledger.lock().catalog.index);
        let length = before.as_ref().map_or(1, |(meta, _)| meta.length);
        let (mut crc32c, mut partial, mut at) = (0, Partial::default(), 0);
        for offset in (0..length).step_by(Self::BATCH_BYTES as usize) {
            let span = Span {
                key,
                offset,
                length: Self::BATCH_BYTES.min(length - offset),
            };
            for chunk in self.read(&[span])? {
                crc32c = crc::join(crc32c, frame::checksum(&chunk), chunk.len() as u32);
                partial.add(length, at, &chunk);
                at += chunk.len() as u64;
            }
        }
        let mut ledger = self.storage.ledger.lock();
        let unchanged = layout(&ledger.catalog.index) == before;
        let Some(digest) = partial.finish(length).filter(|_| unchanged) else {
            return Err(ReadError::Busy(io::Error::other("it is being written")));
        };
        let found = Content {
            length,
            crc32c,
            digest,
        };
        if ledger.catalog.index.get(key).as_deref().and_then(content) != Some(found) {
            ledger.record(Change::Sums {
                key,
                crc32c,
                digest,
            });
        }
        Ok(found)
    }

    /// Whether a disk has stopped answering reads.
    pub fn is_stalled(&self) -> bool {
        (0..self.storage.volumes.len()).any(|volume| self.stalls(volume))
    }

    fn stalls(&self, volume: VolumeId) -> bool {
        self.storage.volumes[volume].watch.is_stalled() || self.storage.stuck.has_any_on(volume)
    }

    /// A disk that may have what could not be read of a coflow that `is_meant`. One that the store has
    /// never read may have a copy of any flow.
    pub fn doubt(&self, is_meant: impl Fn(Ticket) -> bool) -> Option<Doubt> {
        let volumes = self.storage.volumes.iter().enumerate();
        let mut volumes = volumes.filter(|(_, volume)| !volume.gone.load(Relaxed));
        volumes.find_map(|(number, volume)| {
            let cause = if self.stalls(number) {
                "has stopped answering".into()
            } else if volume.unread.load(Relaxed) {
                MISSING.into()
            } else if volume.doubts.has_just_returned() {
                "has only just been mounted".into()
            } else {
                volume.doubts.cause(&is_meant)?
            };
            let disk = volume.disk.name();
            Some(Doubt { disk, cause })
        })
    }

    /// Has each disk looked at, in the background. Call it when something is mounted or unmounted.
    pub fn inspect_disks(&self) {
        (0..self.storage.volumes.len()).for_each(|volume| replace::inspect(&self.storage, volume));
    }

    /// Reads again if the bytes may have been moved from under a read that failed.
    fn settled<T>(&self, read: impl Fn() -> Result<T, ReadError>) -> Result<T, ReadError> {
        let compactions = || self.storage.meters.compactions.load(Relaxed);
        let outcome = loop {
            let (before, outcome) = (compactions(), read());
            if outcome.is_ok() || compactions() == before {
                break outcome;
            }
        };
        if outcome.is_err() && self.storage.stopped.load(Relaxed) {
            // This index is out of date, so it cannot tell what is damaged.
            return Err(ReadError::Busy(io::Error::other("the store has stopped")));
        }
        self.storage.keep_watch();
        outcome
    }
}

fn content(flow: &Flow) -> Option<Content> {
    Some(Content {
        length: flow.meta.length,
        crc32c: flow.sums?.crc32c,
        digest: flow.sums?.digest?,
    })
}

type Plan = Result<Vec<Need>, ReadError>;

/// The extents that make up `spans`, in order.
fn plan(index: &Index, spans: &[Span]) -> Plan {
    (spans.iter()).try_fold(Vec::with_capacity(spans.len()), |needs, span| {
        let Some(flow) = index.get(span.key) else {
            let (key, reason) = (span.key, "is gone".into());
            return Err(ReadError::Damaged { key, reason });
        };
        plan_one(needs, span, &flow)
    })
}

fn plan_one(mut needs: Vec<Need>, span: &Span, flow: &Flow) -> Plan {
    let (key, mut offset) = (span.key, span.offset);
    let end = offset.saturating_add(span.length);
    for &extent in flow.extents_from(offset) {
        if offset == end || extent.offset > offset {
            break;
        }
        let reach = extent.end().min(end);
        if reach > offset {
            let wanted = (offset - extent.offset) as usize..(reach - extent.offset) as usize;
            needs.push(Need {
                key,
                extent,
                wanted,
            });
            offset = reach;
        }
    }
    if offset < end {
        let reason = format!("lacks byte {offset}");
        return Err(ReadError::Damaged { key, reason });
    }
    Ok(needs)
}
