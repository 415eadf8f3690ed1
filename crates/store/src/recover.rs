//! Rebuilds the catalog from the latest copy of the journal and the unindexed ends of segments.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::time::Duration;

use tagflow_protocol::FlowKey;
use tagflow_protocol::io::{Concern, StoredFlow};

use crate::buffer::Pool;
use crate::catalog::{Catalog, Change, Frame, Version};
use crate::disk::{Access, Disk};
use crate::error::{Context, Error};
use crate::index::{Flow, SegmentId};
use crate::jobs::HOLE_TIDYINGS;
use crate::journal::{Found, Journal};
use crate::latch::Latch;
use crate::ledger::Ledger;
use crate::queue::Queue;
use crate::seat::{Part, Seat};
use crate::storage::Storage;
use crate::unheard::Tail;
use crate::volume::{Volume, VolumeId};
use crate::{Event, Options, segment, spare};

/// More than the changes or the pieces of any one boot. So a copy that missed a start is the older,
/// and new pieces have higher numbers than any on a missing disk.
const LEAP: u64 = 1 << 40;

/// A missing disk may have segments that the journal never heard of. New ones skip their numbers.
const UNHEARD_SEGMENTS: SegmentId = 256;

/// What was found on disk. All of it is synced.
#[derive(Debug, Default)]
pub struct Recovered {
    /// In key order.
    pub records: Vec<(Vec<u8>, Vec<u8>)>,
    /// With the whole ones of a missing disk, which [`Event::Lost`] then names.
    pub flows: Vec<StoredFlow>,
    /// What was lost to corruption, for the log.
    pub damage: Vec<String>,
}

/// How a volume was found.
#[derive(Default)]
struct Opened {
    /// Unless it cannot be written.
    journal: Option<Journal>,
    found: Found,
    /// If its copy was replayed.
    catalog: Option<Catalog>,
    readable: bool,
    /// Its segments could be read.
    listed: bool,
    fault: Option<Error>,
}

/// A segment's file.
struct Listed {
    volume: VolumeId,
    size: u64,
    allocated: Vec<Range<u64>>,
    /// The frames that were written after the journal's last sync.
    tail: Vec<Frame>,
}

/// Needs no free space, so a host with a full disk can start and delete. Nor need any disk be
/// writable, so that it can serve what it has.
pub fn recover(
    disks: Vec<Box<dyn Disk>>,
    options: Options,
    notify: Box<dyn Fn() + Send + Sync>,
) -> Result<(Storage, Recovered), Error> {
    let (pool, mut recovered) = (Pool::default(), Recovered::default());
    let opened = disks
        .iter()
        .map(|disk| open(&**disk, &pool, disks.len() == 1));
    let mut opened = opened.collect::<Result<Vec<_>, _>>()?;
    let lead = latest(&disks, &mut opened)?;
    let mut ledger = replay(&*disks[lead], &pool, &mut opened, lead)?;
    if opened[lead].found.corrupt {
        let damage = "the journal is corrupt, so its latest changes are lost";
        recovered.damage.push(damage.into());
    }
    let mut listed = list(&disks, &pool, &mut opened, &ledger.catalog)?;
    let is_missing = |one: &Opened| one.found.version.is_none() || !one.listed;
    let misses = opened[lead].found.version.is_some() && opened.iter().any(is_missing);
    if misses {
        note_unheard(&mut ledger.catalog, &listed, options.segment_bytes);
    }
    let hears = (listed.keys()).any(|&id| ledger.catalog.unheard.tail(id).is_some());
    let away = index_tails(&mut ledger, &mut listed, disks.len() > 1, misses);
    let pruned = prune(&mut ledger.catalog, &listed, &away, &mut recovered.damage);
    let is_whole = |key: &FlowKey| (ledger.catalog.index.get(*key)).is_some_and(Flow::is_whole);
    let (lost, begun): (Vec<_>, Vec<_>) = away.into_iter().partition(is_whole);
    ledger.absent.extend(begun);
    let catalog = &ledger.catalog;
    let records = catalog.records.iter();
    recovered.records = records.map(|(k, v)| (k.to_vec(), v.to_vec())).collect();
    let flows = (catalog.index.flows()).filter(|(key, _)| !ledger.absent.contains(key));
    recovered
        .flows
        .extend(flows.map(|(key, flow)| flow.stored_as(key)));

    let seats = (disks.iter().zip(&mut opened))
        .map(|(disk, opened)| Seat::new(&**disk, opened.journal.take()));
    let mut queue = Queue::new(seats.collect(), lead, catalog.next_piece);
    // This journals what recovery found, and resumes any reclaiming that a crash cut short.
    queue.commit_within(Duration::ZERO);
    if pruned || misses || hears {
        // New pieces must not be found beside what was dropped, so they wait for the snapshot.
        ledger.unjournaled.fill(None);
        queue.changes.barrier(Concern::All);
    }
    let mut news = ledger.take_completed();
    news.extend((!lost.is_empty()).then_some(Event::Lost(lost)));
    let storage = Storage {
        options,
        volumes: disks.into_iter().map(Volume::new).collect(),
        next_segment: ledger.catalog.next_segment.into(),
        ledger: Latch::new(ledger),
        era: Latch::default(),
        queue: Latch::new(queue),
        outbox: Latch::default(),
        notified: false.into(),
        recent: Latch::default(),
        pool,
        notify,
        stopped: false.into(),
        meters: Default::default(),
    };
    storage.post(news);
    let mut queue = storage.settle(storage.ledger.lock());
    for (volume, opened) in opened.iter().enumerate() {
        for (fault, part) in opened
            .fault
            .iter()
            .flat_map(|f| [(f, Part::Segments), (f, Part::Journal)])
        {
            storage.fail(&mut queue, volume, part, fault);
        }
    }
    drop(queue);
    storage.outbox.lock().free_bytes = storage.free_bytes();
    Ok((storage, recovered))
}

/// Fails only if the directory is not this store's to use. It `replays` a journal that is sure to
/// be the latest, to read it only once.
fn open(disk: &dyn Disk, pool: &Pool, replays: bool) -> Result<Opened, Error> {
    let mut catalog = replays.then(Catalog::default);
    let writable = disk.attach().and_then(|()| {
        let opened = Journal::recover(disk, Access::Create, pool, catalog.as_mut())?;
        disk.sync().to("sync", &disk.name()).map(|()| opened)
    });
    let (opened, fault) = match writable {
        Ok((journal, found)) => (Ok((Some(journal), found)), None),
        Err(error) if !error.is_fault() => return Err(error),
        Err(error) => {
            catalog = None;
            let opened = Journal::recover(disk, Access::Read, pool, None);
            (opened.map(|(_, found)| (None, found)), Some(error))
        }
    };
    let readable = opened.is_ok();
    let (journal, found) = match opened {
        Err(error) if !error.is_fault() => return Err(error),
        opened => opened.unwrap_or_default(),
    };
    Ok(Opened {
        journal,
        found,
        catalog,
        readable,
        listed: false,
        fault,
    })
}

/// The volume with the latest copy of the journal.
fn latest(disks: &[Box<dyn Disk>], opened: &mut [Opened]) -> Result<VolumeId, Error> {
    let count = |volume: &VolumeId| opened[*volume].found.version.map(|version| version.count);
    let readable = (0..opened.len()).rev().filter(|&v| opened[v].readable);
    let Some(lead) = readable.max_by_key(count) else {
        return Err(opened[0].fault.take().expect("it has a reason"));
    };
    let lineage = |volume: VolumeId| opened[volume].found.version.map(|version| version.lineage);
    match (0..opened.len()).find(|&v| lineage(v).is_some() && lineage(v) != lineage(lead)) {
        Some(other) => Err(Error::Unrelated(disks[lead].name(), disks[other].name())),
        None => Ok(lead),
    }
}

fn replay(
    disk: &dyn Disk,
    pool: &Pool,
    opened: &mut [Opened],
    lead: VolumeId,
) -> Result<Ledger, Error> {
    let replayed = opened[lead].catalog.is_some();
    let mut catalog = opened[lead].catalog.take().unwrap_or_default();
    if !replayed {
        Journal::recover(disk, Access::Read, pool, Some(&mut catalog))?;
    }
    let latest = opened[lead].found.version;
    catalog.version = latest.unwrap_or_else(|| Version {
        lineage: RandomState::new().hash_one(()),
        count: 0,
    });
    catalog.version.count += LEAP;
    let is_current =
        |volume: VolumeId| volume == lead || (latest.is_none() && opened[volume].readable);
    let copies = (0..opened.len()).map(|volume| is_current(volume).then(Vec::new));
    let mut ledger = Ledger::default();
    (ledger.catalog, ledger.unjournaled) = (catalog, copies.collect());
    ledger.drafts.resize_with(opened.len(), Default::default);
    ledger.holes_age = HOLE_TIDYINGS;
    Ok(ledger)
}

/// Every segment's file. A volume on which that fails is left out, unless it is the only one.
fn list(
    disks: &[Box<dyn Disk>],
    pool: &Pool,
    opened: &mut [Opened],
    catalog: &Catalog,
) -> Result<BTreeMap<SegmentId, Listed>, Error> {
    let mut all = BTreeMap::<SegmentId, Listed>::new();
    for (volume, (disk, opened)) in disks.iter().zip(opened).enumerate() {
        let writable = opened.fault.is_none();
        match list_volume(&**disk, pool, (volume, writable), catalog) {
            Ok(listed) => {
                opened.listed = true;
                for (id, file) in listed {
                    // A move to another disk that was cut short leaves a shorter copy there.
                    if all.get(&id).is_none_or(|other| other.size < file.size) {
                        all.insert(id, file);
                    }
                }
            }
            Err(error) if disks.len() == 1 || !error.is_fault() => return Err(error),
            Err(error) => (opened.journal, opened.fault) = (None, Some(error)),
        }
    }
    Ok(all)
}

fn list_volume(
    disk: &dyn Disk,
    pool: &Pool,
    (volume, writable): (VolumeId, bool),
    catalog: &Catalog,
) -> Result<Vec<(SegmentId, Listed)>, Error> {
    let mut listed = Vec::new();
    for name in disk.list().to("list", &disk.name())? {
        let Some(id) = segment::parse_name(&name) else {
            continue;
        };
        let file = disk.open(&name, Access::Read).to("open", &name)?;
        let size = file.size().to("measure", &name)?;
        let Tail { start, first_piece } = catalog.unheard.tail(id).unwrap_or(Tail {
            start: catalog.space.end(id),
            first_piece: catalog.next_piece,
        });
        let mut tail = Vec::new();
        if size > start.into() {
            // What is read next will be reported as durable, and may never have been synced. A disk
            // that cannot be written has no more to sync.
            let synced = file.sync().to("sync", &name);
            synced.or_else(|error| if writable { Err(error) } else { Ok(()) })?;
            tail = segment::scan(&*file, pool, id, start, first_piece)?;
        }
        let allocated = file.allocated().to("measure", &name)?;
        let file = Listed {
            volume,
            size,
            allocated,
            tail,
        };
        listed.push((id, file));
    }
    Ok(listed)
}

/// Notes the segments to which a missing disk may have been appending: those that were not full,
/// and those that the journal never heard of.
fn note_unheard(catalog: &mut Catalog, listed: &BTreeMap<SegmentId, Listed>, full_bytes: u32) {
    let next = catalog.next_segment;
    let recent = next.saturating_sub(UNHEARD_SEGMENTS)..next + UNHEARD_SEGMENTS;
    let unknown = recent.filter(|&id| !catalog.space.knows(id));
    let short = catalog.space.ends().filter(|&(_, end)| end < full_bytes);
    let ends = short.chain(unknown.map(|id| (id, 0)));
    catalog.miss(ends.filter(|(id, _)| !listed.contains_key(id)).collect());
    catalog.next_segment += UNHEARD_SEGMENTS;
    catalog.unused_piece += LEAP;
}

/// Indexes what the journal lacks. Returns the flows that have bytes on a missing disk.
fn index_tails(
    ledger: &mut Ledger,
    listed: &mut BTreeMap<SegmentId, Listed>,
    several: bool,
    misses: bool,
) -> BTreeSet<FlowKey> {
    let mut tails: Vec<_> = (listed.values_mut().flat_map(|file| file.tail.drain(..))).collect();
    tails.sort_by_key(|frame| frame.first_piece);
    let is_unheard = |frame: &Frame| ledger.catalog.unheard.tail(frame.segment).is_some();
    let (unheard, tails): (Vec<_>, Vec<_>) = tails.into_iter().partition(is_unheard);
    for frame in tails {
        ledger.record(Change::Frame(frame));
    }
    while ledger.catalog.sweep() {}
    if misses {
        spare::make(ledger);
    }
    let completed = spare::complete(ledger, &unheard);
    let catalog = &mut ledger.catalog;
    catalog.add_unheard(&unheard);
    for (&id, file) in &*listed {
        catalog.unheard.hear(id);
        catalog.extend_segment(id, 0);
        catalog.space.adopt(id, file.volume, &file.allocated);
    }
    let known: Vec<_> = catalog.space.ends().map(|(id, _)| id).collect();
    known.into_iter().for_each(|id| catalog.space.close(id));
    // No old discard may catch a new piece, nor an old frame be found again.
    if catalog.unused_piece > catalog.next_piece {
        let (next_piece, next_segment) = (catalog.unused_piece, catalog.next_segment);
        ledger.record(Change::Counters {
            next_piece,
            next_segment,
        });
    }
    spare::sort_out(ledger, &completed);

    let is_away = |segment| several && !listed.contains_key(&segment);
    let flows = ledger.catalog.index.flows();
    let away = flows.filter(|(_, flow)| flow.extents.iter().any(|e| is_away(e.segment)));
    away.map(|(key, _)| key).collect()
}

/// Drops what no file holds, except of the flows that are `away`. Returns whether there was any.
fn prune(
    catalog: &mut Catalog,
    listed: &BTreeMap<SegmentId, Listed>,
    away: &BTreeSet<FlowKey>,
    damage: &mut Vec<String>,
) -> bool {
    if !away.is_empty() {
        let count = away.len();
        damage.push(format!(
            "{count} flows have bytes on a disk that is missing"
        ));
    }
    let (before, mut lost) = (catalog.index.extent_count, BTreeMap::<_, u64>::new());
    catalog.index.retain(|key, _, extent| {
        let end = extent.place().end.into();
        let kept =
            away.contains(&key) || listed.get(&extent.segment).is_some_and(|f| f.size >= end);
        if !kept {
            *lost.entry(extent.segment).or_default() += u64::from(extent.length);
            catalog.space.vacate(extent);
        }
        kept
    });
    damage.extend(lost.into_iter().map(|(id, bytes)| {
        let name = segment::name(id);
        format!("{name} is missing or short, so {bytes} saved bytes are lost")
    }));
    // A flow resumes at its first gap, so what lies beyond would be stored twice.
    catalog.index.retain(|_, durable, extent| {
        let kept = extent.offset < durable || catalog.unheard.may_complete(extent.segment);
        if !kept {
            catalog.space.vacate(extent);
        }
        kept
    });
    catalog.index.extent_count < before
}
