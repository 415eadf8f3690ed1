//! Seeded runs on several disks that leave, fail, take turns, and return as they were, stale or empty,
//! between crashes. A copy that was confirmed is there whenever the disks with its bytes are, until its
//! coflow is released, and no copy has other bytes than its stamp says. `STORE_SEEDS=N` runs more of them.

use std::collections::BTreeMap;

use fastrand::Rng;
use tagflow_store::digest;

use super::memory::{Image, has_frame_of};
use super::*;

/// Pieces start at multiples of this.
const PIECE: u64 = 12_000;

/// A coflow that only takes space.
const BALLAST: u64 = 1_000;

/// One version of a flow's source.
struct Source {
    flow: Flow,
    /// Some copy of it was reported whole.
    confirmed: bool,
    sent_bytes: u64,
}

/// An owner that deletes a whole copy only on proof, and knows no more than the store has told it.
struct Owner {
    rng: Rng,
    disks: Vec<MemoryDisk>,
    /// What some of them once held.
    backups: BTreeMap<usize, Image>,
    pause: Duration,
    sources: Vec<Source>,
    /// The first of the coflows that are not released.
    coflow: u64,
    copies: BTreeMap<FlowKey, StoredFlow>,
    /// What has happened, for a failure's message.
    story: Vec<String>,
}

impl Source {
    fn bytes(&self) -> Vec<u8> {
        self.flow.bytes(0..self.flow.meta.length)
    }

    /// Its stamp after a second opening.
    fn again(&self) -> FlowMeta {
        let stamp = Stamp::Again(digest::of(&self.bytes()));
        FlowMeta {
            stamp,
            ..self.flow.meta
        }
    }

    fn describes(&self, copy: &StoredFlow) -> bool {
        self.flow.key == copy.key.with_copy(0)
            && [self.flow.meta, self.again()].contains(&copy.meta)
    }
}

fn read(host: &Host, &StoredFlow { key, meta, .. }: &StoredFlow) -> Option<Vec<u8>> {
    host.read(Flow { key, meta }, 0..meta.length).ok()
}

impl Owner {
    fn hear(&mut self, host: &mut Host) {
        host.poll();
        let found = (host.found.flows.drain(..)).filter(|copy| copy.key.ticket.micros != BALLAST);
        self.copies.extend(found.map(|copy| (copy.key, copy)));
    }

    fn copies_of(&self, key: FlowKey) -> impl Iterator<Item = StoredFlow> {
        (self.copies.values().copied()).filter(move |copy| copy.key.with_copy(0) == key)
    }

    fn source_of(&self, copy: &StoredFlow) -> usize {
        let found = self.sources.iter().position(|it| it.describes(copy));
        found.expect("every stamp has a source")
    }

    /// A confirmed source that `is_due` and has no copy that can be read.
    fn lost(&self, host: &Host, is_due: impl Fn(&Source) -> bool) -> Option<Flow> {
        let is_live = |source: &&Source| source.flow.key.ticket.micros >= self.coflow;
        let mut due = (self.sources.iter().filter(is_live)).filter(|it| it.confirmed && is_due(it));
        let lost = due.find(|source| {
            let mut whole = (self.copies_of(source.flow.key)).filter(|it| it.whole().is_some());
            !whole.any(|copy| source.describes(&copy) && read(host, &copy) == Some(source.bytes()))
        });
        lost.map(|source| source.flow)
    }

    fn check(&self, host: &Host, present: &[MemoryDisk]) {
        // A digest shows the owner whether parts of two openings belong together.
        let is_trusted = |copy: &&StoredFlow| copy.meta.stamp.digest().is_none();
        for copy in self.copies.values().filter(is_trusted) {
            let right = self.sources[self.source_of(copy)].bytes();
            assert!(read(host, copy).is_none_or(|bytes| bytes == right));
        }
        let images = Vec::from_iter(present.iter().map(|disk| disk.state().image()));
        let is_present = |source: &Source| {
            let is_held = |piece| images.iter().any(|image| has_frame_of(image, piece));
            // Of a piece that was sent twice, the one that is here may be out of use.
            let is_single = source.sent_bytes == source.flow.meta.length;
            is_single && source.bytes().chunks(PIECE as usize).all(is_held)
        };
        let all = present.len() == self.disks.len();
        let lost = self.lost(host, |source| all || is_present(source));
        assert_eq!(lost, None, "{}", self.story.join("\n"));
    }

    /// The copy that the flow's next bytes go to, and the source that they come from.
    fn choose(&mut self, host: &Host, key: FlowKey) -> (StoredFlow, usize) {
        let own = self.copies_of(key).filter(|copy| !copy.key.is_spare());
        let latest = own.last();
        let known = latest.filter(|_| self.rng.u8(..3) > 0);
        let source = known.map(|copy| self.source_of(&copy)).unwrap_or_else(|| {
            let mut flow = Flow::new(0, 0, PIECE * (1 + u64::from(key.flow.index)));
            (flow.key, flow.meta.stamp) = (key, Stamp::Quiet(self.rng.u64(9..)));
            self.sources.push(Source {
                flow,
                confirmed: false,
                sent_bytes: 0,
            });
            self.sources.len() - 1
        });
        let meta = match known {
            _ if self.rng.u8(..4) == 0 => self.sources[source].again(),
            Some(known) => known.meta,
            None => self.sources[source].flow.meta,
        };
        let key = match latest {
            Some(copy) if copy.whole().is_some() => key.with_copy(copy.key.copy() + 1),
            Some(copy) if known.is_some() => return (StoredFlow { meta, ..copy }, source),
            Some(copy) => {
                host.store.discard_flow(copy.key);
                copy.key
            }
            None => key,
        };
        let (durable, sums) = (0, None);
        let copy = StoredFlow {
            key,
            meta,
            durable,
            sums,
        };
        (copy, source)
    }

    /// Saves some more of a flow, each piece on a disk of its own choice.
    fn fetch(&mut self, host: &mut Host, key: FlowKey) {
        let (mut copy, source) = self.choose(host, key);
        let (flow, mut salvaged) = (self.sources[source].flow, Vec::<Range<u64>>::new());
        let ends = self.rng.u8(..3) > 0;
        loop {
            let range = copy.durable..copy.durable + PIECE;
            copy.durable = range.end;
            if !salvaged.iter().any(|it| it.contains(&range.start)) {
                self.steer(host);
                let piece = Piece {
                    key: copy.key,
                    meta: copy.meta,
                    awaited: true,
                    ..flow.piece(range.clone())
                };
                self.story.push(format!("{piece:?}"));
                host.appended_bytes += PIECE;
                self.sources[source].sent_bytes += PIECE;
                host.store.append(piece, &flow.bytes(range));
                host.wait_for_pieces();
                salvaged.append(&mut host.salvaged);
            }
            if copy.durable == copy.meta.length || !ends {
                break;
            }
        }
        self.copies.insert(copy.key, copy);
        // The owner confirms a digest only once it has seen the bytes.
        if copy.whole().is_some() && read(host, &copy) == Some(self.sources[source].bytes()) {
            self.sources[source].confirmed = true;
            let is_same = |old: &StoredFlow| old.whole().is_some() && self.source_of(old) == source;
            let old = (self.copies_of(key)).filter(|old| old.key != copy.key && is_same(old));
            for old in Vec::from_iter(old) {
                host.store.discard_flow(old.key);
                self.copies.remove(&old.key);
            }
        }
    }

    /// Makes all but one of the working disks look full.
    fn steer(&mut self, host: &Host) {
        let stats = host.store.stats().disks;
        let listed = self.disks.iter().filter(|disk| disk.state().listed);
        let works = |(disk, stats): &(&MemoryDisk, _)| {
            let tagflow_store::DiskStats { fault, .. } = stats;
            fault.is_none() && disk.state().works()
        };
        let working = Vec::from_iter(listed.zip(stats).filter(works).map(|(disk, _)| disk));
        (self.disks.iter()).for_each(|disk| disk.state().capacity = None);
        let chosen = self.rng.usize(..working.len().max(1));
        (self.story).push(format!("to working disk {chosen} of {}", working.len()));
        for (_, disk) in working.iter().enumerate().filter(|(at, _)| *at != chosen) {
            disk.state().capacity = Some(4 << 20);
        }
        host.store.free_bytes();
    }

    fn step(&mut self, host: &mut Host) {
        self.hear(host);
        let at = self.rng.usize(..self.disks.len());
        let disk = self.disks[at].clone();
        let working = self.disks.iter().filter(|it| it.state().works()).count();
        let step = self.rng.u8(..17);
        self.story.push(format!("step {step}, disk {at}"));
        match step {
            0 => {
                host.store.discard(Flow::new(self.coflow, 0, 0).key.ticket);
                self.coflow += 1;
            }
            1 => host.set("key", Some(b"value")),
            2 if working > 1 => disk.state().dead = true,
            3 => {
                disk.state().recover();
                std::thread::sleep(Duration::from_millis(self.rng.u64(..30)));
            }
            4 => {
                // This leaves holes, or a segment that is compacted after a second.
                let ballast = Flow::new(BALLAST, 0, 300_000);
                self.steer(host);
                host.save(ballast);
                host.store.discard(ballast.key.ticket);
                host.set("key", None);
                std::thread::sleep(self.pause);
            }
            5 if working > 1 => {
                self.stand_in(at);
                // Only a failed write shows that the disk has changed.
                host.set("key", None);
                std::thread::sleep(Duration::from_millis(self.rng.u64(..30)));
            }
            _ => {
                let flow = Flow::new(self.coflow + self.rng.u64(..3), self.rng.u32(..3), 0);
                self.fetch(host, flow.key);
            }
        }
    }

    /// Mounts an empty disk in the place of one, which a later start may be given too.
    fn stand_in(&mut self, at: usize) {
        let (away, mut state) = (MemoryDisk::default(), self.disks[at].state());
        away.state().mounted = Some(state.image());
        state.mounted = Some(Image::new());
        drop(state);
        let backup = self.backups.remove(&at);
        (self.backups).extend(backup.map(|image| (self.disks.len(), image)));
        self.disks.push(away);
    }

    /// Puts an earlier state on a disk, and excuses the flows that have bytes only in the later.
    fn restore(&mut self, at: usize, earlier: Image) {
        let later = self.disks[at].state().image();
        // A compaction may have moved it into the middle of a frame.
        let has = |image: &Image, piece: &[u8]| {
            (image.values()).any(|it| it.durable.windows(32).any(|at| at == &piece[..32]))
        };
        let is_gone = |piece: &[u8]| has(&later, piece) && !has(&earlier, piece);
        for source in &mut self.sources {
            let is_single = source.sent_bytes == source.flow.meta.length;
            source.confirmed &= is_single && !source.bytes().chunks(PIECE as usize).any(is_gone);
        }
        self.disks[at].state().mounted = Some(earlier);
    }

    /// What an operator does to a disk while the host is down.
    fn meddle(&mut self) {
        let (at, deed) = (self.rng.usize(..self.disks.len()), self.rng.u8(..12));
        self.story.push(format!("deed {deed}, disk {at}"));
        match deed {
            0..4 => _ = self.backups.insert(at, self.disks[at].state().image()),
            4 => self.stand_in(at),
            // It is not known where a compaction has moved a flow.
            _ if !self.pause.is_zero() => {}
            5 => self.restore(at, Image::new()),
            6..9 => {
                (self.backups.pop_first().into_iter()).for_each(|(at, it)| self.restore(at, it))
            }
            _ => {}
        }
    }

    /// Starts on some of the disks. The others are dead, fail, or are off the list.
    fn start(&mut self, options: &Options, all: bool) -> Host {
        self.disks.iter().for_each(|disk| disk.state().attach());
        let surely = self.rng.usize(..self.disks.len());
        // A list of only empty disks makes another store.
        let has_past = (self.disks[surely].state().image().values())
            .any(|it| it.durable.starts_with(b"Tagflow"));
        for (at, disk) in self.disks.iter().enumerate() {
            let state = &mut *disk.state();
            state.recover();
            (state.listed, state.capacity) = (true, None);
            let fault = self.rng.u8(..12);
            self.story.push(format!("fault {fault}, disk {at}"));
            match fault {
                _ if all || at == surely => {}
                0 | 1 => state.dead = true,
                2 => state.unreadable = self.rng.choice(["", "segment", "journal"]),
                3 | 4 if has_past => state.listed = false,
                5 => state.failing_reads = 1,
                6 => state.read_only = true,
                _ => {}
            }
        }
        let those = |is: fn(&memory::State) -> bool| {
            Vec::from_iter(self.disks.iter().filter(|it| is(&it.state())).cloned())
        };
        let (listed, present) = (those(|it| it.listed), those(|it| it.works()));
        let mut host = Host::on_all(&listed, options.clone()).unwrap();
        self.copies.clear();
        self.hear(&mut host);
        (self.disks.iter()).for_each(|disk| disk.state().failing_reads = 0);
        let works = Vec::from_iter(self.disks.iter().map(|it| it.state().works()));
        (self.story).push(format!("start on {works:?}: {:?}", self.copies.values()));
        self.check(&host, &present);
        host
    }

    fn crash(&mut self, host: Host) {
        (self.disks.iter()).for_each(|disk| disk.state().fuse = Some(0));
        drop(host);
        for disk in &self.disks {
            disk.cut_power(&mut self.rng);
            disk.state().fuse = None;
        }
    }
}

fn run(seed: u64) {
    let mut owner = Owner {
        rng: Rng::with_seed(seed),
        disks: Vec::from_iter((0..2 + seed % 3).map(|_| MemoryDisk::default())),
        backups: BTreeMap::new(),
        pause: Duration::from_millis(if seed % 50 == 49 { 1_200 } else { 0 }),
        sources: Vec::new(),
        coflow: 0,
        copies: BTreeMap::new(),
        story: Vec::new(),
    };
    let options = Options {
        segment_bytes: 1 << owner.rng.u32(14..22),
        capacity_bytes: Some(8 << 20),
        ..Options::default()
    };
    (owner.disks.iter()).for_each(|disk| disk.state().cannot_punch = !owner.pause.is_zero());
    let mut host = owner.start(&options, !seed.is_multiple_of(4));
    for _ in 0..6 {
        for _ in 0..owner.rng.u8(..8) {
            owner.step(&mut host);
        }
        owner.crash(host);
        owner.meddle();
        let all = owner.rng.u8(..4) == 0;
        host = owner.start(&options, all);
    }
    if owner.disks.iter().all(|disk| disk.state().listed) {
        owner.disks.iter().for_each(|disk| disk.state().recover());
        let what = format!("all is whole after {}", owner.story.join("\n"));
        eventually(&what, || {
            owner.hear(&mut host);
            owner.lost(&host, |_| true).is_none()
        });
    }
    owner.crash(host);
    let host = owner.start(&options, true);
    (0..owner.coflow + 3)
        .chain([BALLAST])
        .for_each(|it| host.store.discard(Flow::new(it, 0, 0).key.ticket));
    host.store.commit();
    eventually("no flow is left", || host.store.stats().flows == 0);
}

#[test]
fn no_confirmed_copy_is_lost_as_disks_leave_and_return() {
    run_seeds(40, run);
}
