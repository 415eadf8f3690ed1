//! The store through its public interface, on real and on hostile disks.

mod content;
mod copies;
mod crashes;
mod damage;
mod directory;
mod hangs;
mod headers;
mod histories;
mod journals;
#[path = "../../../../tests/layers.rs"]
mod layers;
mod memory;
mod missing;
mod ordering;
mod primed;
mod recent;
mod removal;
mod returns;
mod reuse;
mod roster;
mod several;
mod space;
mod threads;
mod upgrades;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use memory::MemoryDisk;
use tagflow_protocol::io::{Piece, StoredFlow};
use tagflow_protocol::{Checksums, FlowId, FlowKey, FlowMeta, Stamp, Ticket};
use tagflow_store::{Error, Event, Options, ReadError, Recovered, Span, Store};

/// The file with the table for [`layers`].
const LAYERS: &str = "src/lib.rs";

/// Only a hang takes this long, even on a slow machine.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
struct Flow {
    key: FlowKey,
    meta: FlowMeta,
}

impl Flow {
    fn new(coflow: u64, index: u32, length: u64) -> Self {
        let ticket = Ticket {
            micros: coflow,
            host: 1,
            salt: 7,
        };
        let meta = FlowMeta {
            length,
            stamp: Stamp::Quiet(coflow << 32 | u64::from(index)),
        };
        Self {
            key: FlowKey {
                ticket,
                flow: FlowId { batch: 0, index },
            },
            meta,
        }
    }

    fn opening(&self) -> u64 {
        self.meta.stamp.opening().unwrap_or(0)
    }

    /// Shorter flows have the better rank.
    fn piece(&self, range: Range<u64>) -> Piece {
        Piece {
            key: self.key,
            meta: self.meta,
            offset: range.start,
            length: (range.end - range.start) as u32,
            handle: self.opening(),
            rank: self.meta.length,
            awaited: false,
        }
    }

    /// Differs with the stamp and the offset, so misplaced bytes show.
    fn bytes(&self, range: Range<u64>) -> Vec<u8> {
        let seed = fastrand::Rng::with_seed(self.opening()).u64(..) | 1;
        range
            .map(|at| ((at + 1).wrapping_mul(seed).wrapping_mul(at ^ seed) >> 56) as u8)
            .collect()
    }
}

/// A store, and what it has reported.
struct Host {
    store: Store,
    found: Recovered,
    wakes: Receiver<()>,
    appended_bytes: u64,
    saved: Vec<Piece>,
    whole: Vec<(FlowKey, Checksums)>,
    tokens: Vec<u64>,
    free_space: Vec<u64>,
    lost: Vec<FlowKey>,
    salvaged: Vec<Range<u64>>,
    notices: Vec<String>,
    /// Waits end once no disk works.
    gives_up: bool,
}

impl Host {
    fn start(
        open: impl FnOnce(Box<dyn Fn() + Send + Sync>) -> Result<(Store, Recovered), Error>,
    ) -> Result<Self, Error> {
        let (wake, wakes) = channel();
        let (store, found) = open(Box::new(move || wake.send(()).unwrap_or_default()))?;
        let (saved, tokens, free_space) = Default::default();
        Ok(Self {
            store,
            found,
            wakes,
            appended_bytes: 0,
            saved,
            whole: Vec::new(),
            tokens,
            free_space,
            lost: Vec::new(),
            salvaged: Vec::new(),
            notices: Vec::new(),
            gives_up: false,
        })
    }

    fn on(disk: &MemoryDisk, options: Options) -> Self {
        Self::on_all(std::slice::from_ref(disk), options).unwrap()
    }

    fn on_all(disks: &[MemoryDisk], options: Options) -> Result<Self, Error> {
        let disks = disks.iter().map(|disk| Box::new(disk.clone()) as _);
        Self::start(|notify| Store::open_on(disks.collect(), options, notify))
    }

    /// Starts, and is killed after so many changes to the disks. Returns whether the start had ended by then.
    fn start_for(disks: &[MemoryDisk], options: Options, steps: i32) -> bool {
        let fuse = Arc::new(AtomicI32::new(steps));
        for disk in disks {
            disk.state().shared_fuse = Some(fuse.clone());
        }
        let host = Self::on_all(disks, options);
        let has_ended = fuse.swap(0, Relaxed) > 0;
        drop(host);
        for disk in disks {
            let mut state = disk.state();
            (state.fuse, state.shared_fuse) = (None, None);
        }
        has_ended
    }

    fn in_directory(path: &Path, options: Options) -> Result<Self, Error> {
        Self::start(|notify| Store::open(&[path], options, notify))
    }

    fn append(&mut self, flow: Flow, range: Range<u64>) {
        self.appended_bytes += range.end - range.start;
        (self.store).append(flow.piece(range.clone()), &flow.bytes(range));
    }

    fn poll(&mut self) {
        for event in self.store.poll() {
            match event {
                Event::Saved(piece) => self.saved.push(piece),
                Event::Whole(key, sums) => self.whole.push((key, sums)),
                Event::Persisted(token) => self.tokens.push(token),
                Event::FreeSpace(bytes) => self.free_space.push(bytes),
                Event::Reserve(_) => {}
                Event::Lost(keys) => self.lost.extend(keys),
                Event::Found(flows) => self.found.flows.extend(flows),
                Event::Records(records) => self.found.records.extend(records),
                Event::Accepted => self.found.is_copy = false,
                Event::AllRead => self.found.missing_disk = None,
                Event::Salvaged(_, ranges) => self.salvaged.extend(ranges),
                Event::Notice(notice) => self.notices.push(notice),
            }
        }
    }

    /// Sleeps on the store's notices alone, so a lost one hangs the test.
    fn wait(&mut self, done: impl Fn(&Self) -> bool) {
        self.store.commit();
        while !done(self) && !self.has_given_up() {
            self.wakes
                .recv_timeout(PATIENCE)
                .expect("the store went quiet");
            self.poll();
        }
    }

    fn has_given_up(&self) -> bool {
        self.gives_up && self.store.stats().failures > 0
    }

    fn wait_for_pieces(&mut self) {
        let saved = |host: &Self| host.saved.iter().map(|p| u64::from(p.length)).sum::<u64>();
        self.wait(|host| saved(host) == host.appended_bytes);
    }

    fn save(&mut self, flow: Flow) {
        self.append(flow, 0..flow.meta.length);
        self.wait_for_pieces();
    }

    /// Sets a record and waits for it, which also brings the journal up to date.
    fn set(&mut self, key: &str, value: Option<&[u8]>) {
        let token = self.tokens.len() as u64;
        self.store
            .persist(key.into(), value.map(Vec::from), Some(token));
        self.wait(|host| host.tokens.contains(&token));
    }

    fn read(&self, flow: Flow, range: Range<u64>) -> Result<Vec<u8>, ReadError> {
        let span = Span {
            key: flow.key,
            offset: range.start,
            length: range.end - range.start,
        };
        Ok(self.store.reader().read(&[span])?.concat())
    }

    fn assert_holds(&self, flow: Flow) {
        let all = 0..flow.meta.length;
        assert!(
            self.read(flow, all.clone()).unwrap() == flow.bytes(all),
            "{flow:?} is wrong"
        );
    }

    /// Whether some whole copy of the flow can be read.
    fn serves(&self, flow: Flow) -> bool {
        let all = 0..flow.meta.length;
        let mut copies = (self.found.flows.iter()).filter(|it| it.key.with_copy(0) == flow.key);
        copies.any(|copy @ &StoredFlow { key, .. }| {
            let read = self.read(Flow { key, ..flow }, all.clone());
            copy.whole().is_some() && read.is_ok_and(|bytes| bytes == flow.bytes(all.clone()))
        })
    }

    fn durable_at_boot(&self, flow: Flow) -> Option<u64> {
        let mut found = self.found.flows.iter();
        found
            .find(|found| (found.key, found.meta) == (flow.key, flow.meta))
            .map(|f| f.durable)
    }
}

/// Of a host with a key, whose merges take each record that the store lacks.
fn merging() -> Options {
    Options {
        keys: vec!["a".into()],
        missed_records: |ours, theirs| {
            let missed = theirs
                .iter()
                .filter(|it| ours.iter().all(|own| own.0 != it.0));
            Vec::from_iter(missed.map(|(key, value)| (key.to_vec(), value.to_vec())))
        },
        ..Options::default()
    }
}

fn is_journal(name: &str) -> bool {
    name.starts_with("segment-journal-")
}

fn eventually(what: &str, mut done: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !done() {
        assert!(Instant::now() < deadline, "never saw that {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn run_seeds(usual: u64, run: fn(u64)) {
    let seeds = std::env::var("STORE_SEEDS").map_or(usual, |text| text.parse().unwrap());
    std::thread::scope(|scope| {
        for first in 0..4 {
            scope.spawn(move || {
                for seed in (first..seeds).step_by(4) {
                    let outcome = std::panic::catch_unwind(|| run(seed));
                    assert!(outcome.is_ok(), "seed {seed} failed");
                }
            });
        }
    });
}
