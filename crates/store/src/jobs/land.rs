//! Enters [landings](crate::queue::landing) in the ledger, and reports their pieces.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tagflow_protocol::io::{Concern, Piece};

use super::apply_queued;
use crate::catalog::ledger::Ledger;
use crate::catalog::salvage::salvage;
use crate::event::Event;
use crate::latch::Held;
use crate::queue::Queue;
use crate::queue::landing::Landing;
use crate::storage::Storage;

/// After so many steps a thread announces what it has done, and leaves the rest as a job.
const MOST_STEPS: usize = 4;

/// Lists a landing, and enters it unless the ledger is held and another thread will see to it.
pub fn land<'a>(storage: &'a Storage, mut queue: Held<'a, Queue>, landing: Landing) {
    queue.seats[landing.volume].landing += 1;
    queue.landings.push(landing);
    let ledger = storage.ledger.try_lock();
    if ledger.is_some() || queue.landings.want_indexer() {
        queue.landings.indexers += 1;
        match ledger {
            Some(ledger) => enter_some(storage, ledger, queue),
            None => {
                drop(queue);
                index(storage);
            }
        }
    }
}

/// The caller counts as an indexer.
pub fn index(storage: &Storage) {
    let ledger = storage.ledger.lock();
    enter_some(storage, ledger, storage.queue.lock());
}

fn enter_some<'a>(storage: &'a Storage, mut ledger: Held<'a, Ledger>, mut queue: Held<'a, Queue>) {
    for step in 1.. {
        let mut landings = queue.landings.take(ledger.changes_applied);
        let lacks_changes = landings.is_empty() && !queue.landings.is_empty();
        drop(queue);
        if lacks_changes {
            ledger = apply_queued(storage, ledger);
        }
        (landings.iter_mut()).for_each(|landing| enter(storage, &mut ledger, landing));
        queue = storage.settle(ledger);
        for landing in &landings {
            let writing = &storage.volumes[landing.volume].writing_bytes;
            writing.fetch_sub(landing.writing_bytes, Relaxed);
            queue.seats[landing.volume].landing -= 1;
            let first_piece = landing.saved.as_ref().map(|it| it.first_piece);
            (queue.flights).retain(|flight| Some(flight.first_piece) != first_piece);
        }
        let goes_on = step < MOST_STEPS && !queue.landings.is_empty();
        match goes_on.then(|| storage.ledger.try_lock()).flatten() {
            Some(again) => ledger = again,
            None => break,
        }
    }
    queue.landings.indexers -= 1;
}

fn enter(storage: &Storage, ledger: &mut Ledger, landing: &mut Landing) {
    if let Some(reach) = &landing.segment {
        ledger.catalog.space.place(reach.id, Some(landing.volume));
        ledger.catalog.extend_segment(reach.id, reach.end);
    }
    if let Some(saved) = &mut landing.saved {
        let mut events = Vec::with_capacity(2 * saved.pieces.len());
        (saved.frames.drain(..)).for_each(|frame| ledger.index(frame, &mut events));
        (saved.pieces.iter().rev()).for_each(|&piece| salvage_for(storage, ledger, piece));
        events.extend(saved.pieces.drain(..).map(Event::Saved));
        storage.post(ledger.pass(saved.awaits, events));
    }
    if let Some(reach) = landing.segment.as_ref().filter(|it| it.is_last) {
        ledger.catalog.space.close(reach.id);
    }
}

/// Only the journal knows what was salvaged, so the report waits for it.
fn salvage_for(storage: &Storage, ledger: &mut Ledger, piece: Piece) {
    if let Some(ranges) = salvage(ledger, piece.key) {
        let mut events = ledger.take_completed();
        events.push(Event::Salvaged(piece, ranges));
        let mut queue = storage.queue.lock();
        queue.commit_within(Duration::ZERO);
        storage.post(ledger.pass(queue.changes.barrier(Concern::Nothing), events));
    }
}

#[cfg(test)]
mod tests {
    use std::thread::sleep;
    use std::time::Instant;

    use tagflow_protocol::{FlowId, FlowKey, FlowMeta, Stamp, Ticket};

    use super::*;
    use crate::{Options, Store};

    static BYTES: [u8; 200_000] = [7; _];

    fn append(store: &Store, index: u32) {
        let (micros, host, salt, flow) = (0, 0, 0, FlowId { batch: 0, index });
        let (ticket, length) = (Ticket { micros, host, salt }, BYTES.len() as u64);
        let stamp = Stamp::Quiet(0);
        let piece = Piece {
            key: FlowKey { ticket, flow },
            meta: FlowMeta { length, stamp },
            offset: 0,
            length: length as u32,
            handle: index.into(),
            rank: 0,
            awaited: false,
        };
        store.append(piece, &BYTES);
    }

    fn eventually(what: &str, mut is_done: impl FnMut() -> bool) {
        let began = Instant::now();
        while !is_done() {
            assert!(began.elapsed().as_secs() < 60, "never saw that {what}");
            sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn writes_go_on_while_the_ledger_is_held_and_their_segment_stays_open_until_it_has_them() {
        let directory = tempfile::tempdir().unwrap();
        let open = || Store::open(&[directory.path()], Options::default(), || {}).unwrap();
        let (store, _) = open();
        let (storage, mut saved) = (store.reader().storage, Vec::new());
        let mut poll = || {
            saved.extend(store.poll().into_iter().filter_map(|event| match event {
                Event::Saved(piece) => Some(piece.handle),
                _ => None,
            }));
            saved.clone()
        };
        append(&store, 0);
        eventually("the first is saved", || poll() == [0]);
        eventually("it has landed", || storage.queue.lock().flights.is_empty());

        let ledger = storage.ledger.lock();
        for index in 1..20 {
            append(&store, index);
            let has_landed = || storage.queue.lock().seats[0].landing == index as usize;
            eventually("its write has ended", has_landed);
        }
        let mut queue = storage.queue.lock();
        assert_eq!(queue.seats[0].writers.len(), 1);
        assert_eq!(queue.landings.indexers, 1, "only one thread waits");
        assert!(queue.take_writers(0, |_| true).is_empty() && !queue.seats[0].is_idle());
        drop(queue);
        assert_eq!(poll(), [0]);
        drop(ledger);
        eventually("all are saved", || poll().into_iter().eq(0..20));
        drop(store);
        assert_eq!(open().1.flows.len(), 20);
    }
}
