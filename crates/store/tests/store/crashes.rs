//! Seeded runs of random work, each ended by a kill, a power cut or a failed sync, and checked
//! against a model of what was promised. `STORE_SEEDS=N` runs more of them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fastrand::Rng;
use rangemap::RangeSet;
use tagflow_protocol::{FlowKey, Stamp, Ticket};
use tagflow_store::Options;

use crate::memory::MemoryDisk;
use crate::{Flow, Host, run_seeds};

/// Some crash has left a segment in a reused file.
static HAS_REUSED: AtomicBool = AtomicBool::new(false);

/// Some crash has come after zeros were added to a primed one.
static HAS_PRIMED: AtomicBool = AtomicBool::new(false);

type Records = BTreeMap<Vec<u8>, Vec<u8>>;

/// One version of a flow. Its stamp is unique, so a discarded one cannot pass for its successor.
struct Version {
    flow: Flow,
    unsent: Vec<Range<u64>>,
    acknowledged: RangeSet<u64>,
    /// How many changes came before its first piece, and before its discard.
    born: usize,
    discarded: Option<usize>,
    saved: bool,
}

/// One boot's promises.
#[derive(Default)]
struct Model {
    versions: Vec<Version>,
    /// The records after each change. Every change stamps its number in one of them.
    states: Vec<Records>,
    /// The most changes that are known to be synced.
    synced: usize,
    /// The coflow of each discard, by its count. Other coflows' pieces do not wait for it.
    discards: BTreeMap<usize, Ticket>,
    largest_record: usize,
}

impl Model {
    fn changes(&self) -> usize {
        self.states.len() - 1
    }

    fn persist(&mut self, host: &Host, key: Vec<u8>, value: Option<Vec<u8>>, wait: bool) {
        let mut records = self.states[self.changes()].clone();
        match value.clone() {
            Some(value) => records.insert(key.clone(), value),
            None => records.remove(&key),
        };
        self.states.push(records);
        host.store
            .persist(key, value, wait.then_some(self.changes() as u64));
    }

    fn discard(&mut self, ticket: Ticket, covers: impl Fn(FlowKey) -> bool) {
        self.states.push(self.states[self.changes()].clone());
        let changes = self.changes();
        self.discards.insert(changes, ticket);
        for version in self
            .versions
            .iter_mut()
            .filter(|version| covers(version.flow.key))
        {
            version.discarded.get_or_insert(changes);
        }
    }

    fn step(&mut self, host: &mut Host, rng: &mut Rng) {
        let mut flow = Flow::new(rng.u64(..4), rng.u32(..4), 0);
        match rng.u8(..40) {
            0..4 => {
                let size = if rng.u8(..12) == 0 {
                    self.largest_record
                } else {
                    40
                };
                let value = rng.bool().then(|| vec![rng.u8(..); rng.usize(..size)]);
                self.persist(host, vec![rng.u8(..6)], value, rng.bool());
            }
            4 => {
                host.store.discard(flow.key.ticket);
                self.discard(flow.key.ticket, |key| key.ticket == flow.key.ticket);
            }
            5 => {
                host.store.discard_flow(flow.key);
                self.discard(flow.key.ticket, |key| key == flow.key);
            }
            6..10 => host.wait_for_pieces(),
            10..16 => host.store.commit(),
            _ => {
                let live = |v: &Version| v.flow.key == flow.key && v.discarded.is_none();
                if !self.versions.iter().any(live) {
                    let most = [1, 3_000, 60_000, 200_000][rng.usize(..4)];
                    flow.meta.length = rng.u64(..most);
                    if rng.u8(..150) == 0 {
                        flow.meta.length = 2_500_000;
                    }
                    flow.meta.stamp = Stamp::Quiet(rng.u64(..));
                    self.versions
                        .push(Version::new(flow, 0, self.changes(), rng));
                }
                let version = self.versions.iter_mut().find(|v| live(v)).unwrap();
                if let Some(range) = version.unsent.pop() {
                    host.append(version.flow, range);
                }
            }
        }
    }

    /// Saves small flows one by one, which has segments primed for them.
    fn trickle(&mut self, host: &mut Host, rng: &mut Rng) {
        let ticket = Flow::new(9, 0, 0).key.ticket;
        host.store.discard(ticket);
        self.discard(ticket, |key| key.ticket == ticket);
        for index in 0..rng.u32(..60) {
            let mut flow = Flow::new(9, index, rng.u64(1..100_000));
            flow.meta.stamp = Stamp::Quiet(rng.u64(..));
            (self.versions).push(Version::new(flow, 0, self.changes(), rng));
            host.save(flow);
        }
    }

    /// Lets a backlog form, so that later coflows pass earlier ones and discards meet both.
    fn pile_up(&mut self, host: &mut Host, disks: &[MemoryDisk], rng: &mut Rng) {
        disks.iter().for_each(|d| d.hold_syncs(Some("segment")));
        for (index, coflow) in (0..).zip([4; 8].into_iter().chain(5..8)) {
            let mut flow = Flow::new(coflow, index, rng.u64(1 << 20..4 << 20));
            flow.meta.stamp = Stamp::Quiet(rng.u64(..));
            let mut version = Version::new(flow, 0, self.changes(), rng);
            let ranges = version.unsent.drain(..);
            ranges.for_each(|range| host.append(flow, range));
            self.versions.push(version);
        }
        let ticket = Flow::new(rng.u64(4..9), 0, 0).key.ticket;
        host.store.discard(ticket);
        self.discard(ticket, |key| key.ticket == ticket);
        disks.iter().for_each(|disk| disk.hold_syncs(None));
    }

    fn note_reports(&mut self, host: &mut Host) {
        host.poll();
        self.synced = host.tokens.iter().max().map_or(0, |token| *token as usize);
        for piece in &host.saved {
            let version = self
                .versions
                .iter_mut()
                .find(|v| v.flow.meta == piece.meta)
                .unwrap();
            version.saved = true;
            if piece.length > 0 {
                version
                    .acknowledged
                    .insert(piece.offset..piece.offset + u64::from(piece.length));
            }
            let concerns =
                |count: &usize| (self.discards.get(count)).is_none_or(|t| *t == piece.key.ticket);
            self.synced = self.synced.max((0..=version.born).rfind(concerns).unwrap());
        }
    }

    /// Checks a new boot against the last one's promises, and returns those that it makes.
    fn check(&self, host: &Host, rng: &mut Rng) -> Self {
        assert_eq!(host.found.damage, [""; 0]);
        let records: Records = host.found.records.iter().cloned().collect();
        let explains = |kept: &usize| {
            self.states[*kept] == records
                && self
                    .versions
                    .iter()
                    .all(|version| version.fits(host, *kept, self))
        };
        assert!(
            (self.synced..=self.changes()).any(|kept| explains(&kept)),
            "a promise is broken"
        );

        let mut next = Self {
            states: vec![records],
            largest_record: self.largest_record,
            ..Self::default()
        };
        let mut flows = host.found.flows.clone();
        flows.sort_by_key(|found| found.key);
        for found in flows {
            let flow = Flow {
                key: found.key,
                meta: found.meta,
            };
            assert!(
                self.versions.iter().any(|version| version.flow == flow),
                "{flow:?} is back"
            );
            let start = rng.u64(..=found.durable);
            for range in [0..found.durable, start..rng.u64(start..=found.durable)] {
                assert!(host.read(flow, range.clone()).unwrap() == flow.bytes(range));
            }
            // A sender may resume a little early, so pieces overlap those of the last boot.
            let mut version =
                Version::new(flow, found.durable.saturating_sub(rng.u64(..99)), 0, rng);
            version.saved = true;
            version
                .acknowledged
                .extend((found.durable > 0).then_some(0..found.durable));
            next.versions.push(version);
        }
        next
    }
}

impl Version {
    fn new(flow: Flow, from: u64, born: usize, rng: &mut Rng) -> Self {
        let mut cuts: Vec<u64> = (0..rng.u8(..4))
            .map(|_| rng.u64(from..=flow.meta.length))
            .collect();
        cuts.extend([from, flow.meta.length]);
        cuts.sort_unstable();
        let mut unsent: Vec<_> = cuts.windows(2).map(|cut| cut[0]..cut[1]).rev().collect();
        unsent.retain(|range| !range.is_empty() || flow.meta.length == 0);
        if rng.bool() {
            rng.shuffle(&mut unsent);
        }
        Self {
            flow,
            unsent,
            acknowledged: RangeSet::new(),
            born,
            discarded: None,
            saved: false,
        }
    }

    /// Whether what `host` found of this version is right, if `kept` changes reached the disk.
    fn fits(&self, host: &Host, kept: usize, model: &Model) -> bool {
        let found = host.durable_at_boot(self.flow);
        let succeeded = model.versions.iter().any(|next| {
            next.flow.key == self.flow.key
                && self
                    .discarded
                    .is_some_and(|discarded| next.born >= discarded)
                && host.durable_at_boot(next.flow).is_some()
        });
        if succeeded || self.discarded.is_some_and(|discarded| discarded <= kept) {
            return found.is_none();
        }
        let prefix = self.acknowledged.get(&0).map_or(0, |range| range.end);
        !self.saved || found.is_some_and(|durable| durable >= prefix)
    }
}

fn run(seed: u64, largest_record: usize, are_devices: bool) {
    let rng = &mut Rng::with_seed(seed);
    let disks: Vec<_> = (0..[1, 1, 2, 3][seed as usize / 4 % 4])
        .map(|_| match are_devices {
            true => MemoryDisk::device(),
            false => MemoryDisk::default(),
        })
        .collect();
    let set_fuses = |fuse| disks.iter().for_each(|disk| disk.state().fuse = fuse);
    let options = Options {
        segment_bytes: 1 << (rng.u32(12..20) + 5 * u32::from(are_devices)),
        ..Options::default()
    };
    let mut model = Model {
        states: vec![Records::new()],
        largest_record,
        ..Model::default()
    };
    for boot in 0..8 {
        // Recovery itself may be cut short.
        if rng.u8(..4) == 0 {
            Host::start_for(&disks, options.clone(), rng.i32(0..24 * disks.len() as i32));
        }
        let mut host = Host::on_all(&disks, options.clone()).unwrap();
        model = model.check(&host, rng);
        // The store goes on after a failed sync, and without one of several disks.
        let (disk, fault) = (&disks[rng.usize(..disks.len())], rng.u8(..4));
        match fault {
            0 => disk.state().bad_sync = Some(rng.u32(..40)),
            1 => disk.state().fuse = Some(rng.u32(..3)),
            _ => disk.state().fuse = Some(rng.u32(..150)),
        }
        host.gives_up = fault > 0 && (disks.len() == 1 || rng.bool());
        if boot == 6 && seed.is_multiple_of(3) {
            model.pile_up(&mut host, &disks, rng);
        }
        if are_devices {
            model.trickle(&mut host, rng);
        }
        for _ in 0..rng.u32(..300) {
            model.step(&mut host, rng);
            if host.has_given_up() {
                break;
            }
        }
        set_fuses(Some(0));
        model.note_reports(&mut host);
        drop(host);
        HAS_REUSED.fetch_or(
            disks.iter().any(|disk| disk.has_reused("segment-")),
            Relaxed,
        );
        HAS_PRIMED.fetch_or(disks.iter().any(|it| it.state().zero_writes > 0), Relaxed);
        let cut = rng.bool();
        for disk in &disks {
            if cut {
                disk.cut_power(rng);
            }
            let mut state = disk.state();
            (state.fuse, state.bad_sync) = (None, None);
        }
    }
}

#[test]
fn nothing_reported_is_lost_and_nothing_discarded_returns() {
    run_seeds(60, |seed| run(seed, 60_000, false));
    assert!(HAS_REUSED.load(Relaxed));
}

#[test]
fn nothing_reported_is_lost_where_the_journal_is_large_enough_for_drafts() {
    run_seeds(16, |seed| run(seed, 1_500_000, false));
}

#[test]
fn nothing_reported_is_lost_on_devices_whose_segments_are_primed() {
    run_seeds(32, |seed| run(seed, 60_000, true));
    assert!(HAS_PRIMED.load(Relaxed));
}
