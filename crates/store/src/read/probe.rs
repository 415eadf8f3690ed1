//! Finds the flows whose disk no longer gives them, without reading them all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use tagflow_protocol::{FlowKey, Ticket};

use super::Reader;
use super::fetch::{Medium, Need, ReadError, fetch};
use crate::directory::watch::{HUNG_TICKS, hang};
use crate::disk::{Access, BLOCK};
use crate::event::Event;
use crate::index::{Extent, STEP_ITEMS, SegmentId, Target, VolumeId};
use crate::queue::TIDY_PERIOD;
use crate::storage::{Storage, replace};
use crate::{errand, journal, segment};

type Keys = Option<RangeInclusive<FlowKey>>;

impl Reader {
    /// Reads some of a ticket's bytes from each device that has any, and looks that all its files are there. Returns
    /// the flows that may be lost. It blocks until it has found out, or the store has stopped.
    pub fn probe(&self, ticket: Ticket) -> Option<Vec<FlowKey>> {
        let (storage, keys) = (&self.storage, Some(Target::Coflow(ticket).keys()));
        loop {
            storage.keep_watch();
            match find_unread(storage, keys.clone(), None) {
                _ if storage.stopped.load(Relaxed) => return None,
                Ok(unread) => return Some(unread),
                Err(_) => std::thread::sleep(TIDY_PERIOD),
            }
        }
    }
}

/// Reports the flows of a disk that hangs as lost, once it gives no reads either. A frozen one still does.
pub fn follow_hang(storage: &Arc<Storage>, number: VolumeId) {
    if storage.volumes[number].hang_is_followed.swap(true, SeqCst) {
        return;
    }
    let shared = storage.clone();
    storage.gauges.run(move || {
        let (volume, mut is_told, mut ticks) = (&shared.volumes[number], false, 0);
        while volume.watch.is_hung() && !shared.stopped.load(Relaxed) {
            if !is_told
                && ticks % HUNG_TICKS == 0
                && let Ok(lost @ [_, ..]) = find_unread(&shared, None, Some(number)).as_deref()
            {
                shared.post(vec![Event::Lost(lost.to_vec())]);
                shared.announce();
                is_told = true;
            }
            std::thread::sleep(TIDY_PERIOD);
            ticks += 1;
        }
        volume.hang_is_followed.store(false, SeqCst);
    });
}

/// Of these flows or else all, on this volume or else all.
fn find_unread(
    storage: &Arc<Storage>,
    keys: Keys,
    only: Option<VolumeId>,
) -> Result<Vec<FlowKey>, ReadError> {
    // By segment, the first and the last extent in it.
    let mut ends = BTreeMap::<SegmentId, [(FlowKey, Extent); 2]>::new();
    each_extent(storage, &keys, |key, extent| {
        let [first, last] = ends.entry(extent.segment).or_insert([(key, extent); 2]);
        if extent.position < first.1.position {
            *first = (key, extent);
        } else if extent.position > last.1.position {
            *last = (key, extent);
        }
    });
    if ends.is_empty() && only.is_none() {
        // Empty flows are in every disk's journal.
        let answers = (0..storage.volumes.len()).any(|it| gives_journal(storage, it));
        return answers.then(Vec::new).ok_or(ReadError::Busy(hang()));
    }
    let mut volumes = BTreeMap::<_, Vec<SegmentId>>::new();
    for &id in ends.keys() {
        let volume = storage.ledger.lock().catalog.space.volume_of(id);
        volumes.entry(volume).or_default().push(id);
    }
    volumes.retain(|&volume, _| only.is_none() || volume == only);

    let (mut unread, mut lost) = (BTreeSet::new(), BTreeSet::<SegmentId>::new());
    for (volume, ids) in volumes {
        let mut gives = |(key, extent): (FlowKey, Extent)| {
            let wanted = 0..extent.length as usize;
            let need = Need {
                key,
                extent,
                wanted,
            };
            match fetch(storage, &[need], Medium::Device) {
                Ok(_) => Ok(true),
                Err(ReadError::Damaged { .. }) => {
                    unread.insert(key);
                    Ok(false)
                }
                Err(error) => Err(error),
            }
        };
        // One bad block says nothing of the rest.
        let answers = gives(ends[&ids[ids.len() - 1]][1])? || gives(ends[&ids[0]][0])?;
        let is_there = |id: &SegmentId| {
            let disk = &storage.volumes[volume?].disk;
            let size = disk.open(&segment::name(*id), Access::Read).ok()?.size();
            Some(size.ok()? >= ends[id][1].1.place().end.into())
        };
        lost.extend(
            ids.iter()
                .filter(|id| !answers || is_there(id) != Some(true)),
        );
    }
    if !lost.is_empty() {
        // Those that a compaction has moved meanwhile are not among them.
        each_extent(storage, &keys, |key, extent| {
            unread.extend(lost.contains(&extent.segment).then_some(key));
        });
    }
    Ok(Vec::from_iter(unread))
}

/// Whether the start of a journal comes from the device. A cache would answer a listing.
fn gives_journal(storage: &Arc<Storage>, number: VolumeId) -> bool {
    if storage.volumes[number].watch.is_hung() {
        return false;
    }
    let shared = storage.clone();
    let result = storage.readers.run(move || {
        let (disk, mut block) = (&shared.volumes[number].disk, shared.pool.take(BLOCK, false));
        let mut read = |name: &str| {
            let file = disk.open(name, Access::ReadDevice).ok()?;
            let filled = file.read_at(&mut block[..BLOCK], 0).ok()?;
            // A block that was never written reads as zeros, without the device.
            Some(block[..filled].iter().any(|&it| it != 0))
        };
        let names = disk.list().unwrap_or_default();
        (names.iter()).any(|it| journal::stem_of(it).is_some() && read(it) == Some(true))
    });
    let answers = errand::wait(&result, HUNG_TICKS) == Some(true);
    if !answers {
        replace::inspect(storage, number);
    }
    answers
}

/// Lets go of the catalog from time to time.
fn each_extent(storage: &Storage, keys: &Keys, mut visit: impl FnMut(FlowKey, Extent)) {
    let mut passed = keys.as_ref().map(|it| *it.start());
    let mut first = passed;
    loop {
        let (index, mut items) = (&storage.ledger.lock_last().catalog.index, 0);
        let first = first.take().and_then(|key| Some((key, index.get(key)?)));
        let flows = first.into_iter().chain(index.flows_after(passed));
        for (key, flow) in flows.take_while(|it| keys.iter().all(|keys| keys.contains(&it.0))) {
            flow.extents.iter().for_each(|&extent| visit(key, extent));
            (passed, items) = (Some(key), items + flow.extents.len().max(1));
            if items >= STEP_ITEMS {
                break;
            }
        }
        if items < STEP_ITEMS {
            return;
        }
    }
}
