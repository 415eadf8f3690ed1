//! Measures the store alone, with no network or protocol in front of it.
//!
//! `cargo run --release -p tagflow-store --example measure -- DIRECTORY [bulk|flood|turnover|paced|small|many|records|latency]`

use std::error::Error;
use std::path::Path;
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::{Duration, Instant};

use tagflow_protocol::io::Piece;
use tagflow_protocol::{FlowId, FlowKey, FlowMeta, Ticket};
use tagflow_store::{Event, Options, Reader, Span, Store};

const BULK_BYTES: u64 = 2 << 30;
/// What one receive call brings from the network.
const PIECE_BYTES: u64 = 62_461;
const READERS: usize = 4;
const TICKET: Ticket = Ticket {
    micros: 1,
    host: 0,
    salt: 0,
};

fn key(index: u64) -> FlowKey {
    FlowKey {
        ticket: Ticket {
            micros: TICKET.micros + (index >> 32),
            ..TICKET
        },
        flow: FlowId {
            batch: 0,
            index: index as u32,
        },
    }
}

fn piece(flow: u64, length: u64, offset: u64) -> Piece {
    let stamp = tagflow_protocol::Stamp::Quiet(0);
    Piece {
        key: key(flow),
        meta: FlowMeta { length, stamp },
        offset,
        length: PIECE_BYTES.min(length - offset) as u32,
        handle: flow,
        rank: 0,
        awaited: false,
    }
}

struct Host {
    store: Store,
    wakes: Receiver<()>,
    bytes: Vec<u8>,
    unsaved: u64,
    persisted: bool,
}

impl Host {
    fn open(directory: &Path) -> Self {
        let (wake, wakes) = channel();
        let notify = move || wake.send(()).unwrap_or_default();
        let (store, _) = Store::open(&[directory], Options::default(), notify).unwrap();
        let mut bytes = vec![0; 1 << 16];
        fastrand::Rng::with_seed(1).fill(&mut bytes);
        Self {
            store,
            wakes,
            bytes,
            unsaved: 0,
            persisted: false,
        }
    }

    fn wait(&mut self, done: impl Fn(&Self) -> bool) {
        self.store.commit();
        while !done(self) {
            self.wakes.recv().unwrap();
            for event in self.store.poll() {
                match event {
                    Event::Saved(piece) => self.unsaved -= u64::from(piece.length),
                    Event::Persisted(_) => self.persisted = true,
                    Event::Whole(..) | Event::FreeSpace(_) | Event::Reserve(_) => {}
                    news @ (Event::Lost(_)
                    | Event::Found(_)
                    | Event::Records(_)
                    | Event::AllRead
                    | Event::Accepted
                    | Event::Salvaged(..)
                    | Event::Notice(_)) => {
                        panic!("{news:?}")
                    }
                }
            }
        }
    }

    /// Saves flows from `first` on, of which `senders` at a time alternate piece by piece.
    fn save(&mut self, first: u64, flows: u64, length: u64, senders: u64) {
        for group in (first..first + flows).step_by(senders as usize) {
            for offset in (0..length).step_by(PIECE_BYTES as usize) {
                for flow in group..group + senders {
                    let piece = piece(flow, length, offset);
                    (self.store).append(piece, &self.bytes[..piece.length as usize]);
                    self.unsaved += u64::from(piece.length);
                    self.wait(|host| host.unsaved < 48 << 20);
                }
            }
        }
        self.wait(|host| host.unsaved == 0);
    }

    fn persist(&mut self) {
        self.persisted = false;
        self.store.persist(vec![1; 17], Some(vec![2; 200]), Some(0));
        self.wait(|host| host.persisted);
    }
}

/// Reads the flows in order, a batch at a time, on several threads.
fn read(reader: &Reader, flows: u64, length: u64) {
    let spans: Vec<Span> = (0..flows)
        .flat_map(|flow| {
            let span = move |offset| Span {
                key: key(flow),
                offset,
                length: Reader::BATCH_BYTES.min(length - offset),
            };
            (0..length).step_by(Reader::BATCH_BYTES as usize).map(span)
        })
        .collect();
    let batches = spans.chunks((Reader::BATCH_BYTES / length).max(1) as usize);
    thread::scope(|scope| {
        for first in 0..READERS {
            let share = batches.clone().skip(first).step_by(READERS);
            scope.spawn(|| share.for_each(|batch| drop(reader.read(batch).unwrap())));
        }
    });
}

/// Wall and processor seconds.
fn time(work: impl FnOnce()) -> (f64, f64) {
    let cpu = || {
        let now = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        now.tv_sec as f64 + now.tv_nsec as f64 * 1e-9
    };
    let (start, before) = (Instant::now(), cpu());
    work();
    (start.elapsed().as_secs_f64(), cpu() - before)
}

fn throughput(directory: &Path, name: &str, flows: u64, length: u64, senders: u64) {
    let mut host = Host::open(directory);
    let gb = (flows * length) as f64 * 1e-9;
    let rate =
        |(wall, cpu): (f64, f64)| format!("{:5.1} Gbps {:.2} s/GB", gb * 8.0 / wall, cpu / gb);
    let writing = rate(time(|| host.save(0, flows, length, senders)));
    let kib_per_sync = flows * length / host.store.stats().syncs / 1024;
    let reading = rate(time(|| read(&host.store.reader(), flows, length)));
    drop(host);
    let recovery = time(|| drop(Host::open(directory))).0 * 1e3;
    println!(
        "{name:<14} write {writing} in {kib_per_sync} KiB a sync, read {reading}, recovery {recovery:.0} ms"
    );
}

/// Eight threads fill an empty store as fast as it takes their bytes.
fn flood(directory: &Path) {
    let (mut host, length) = (Host::open(directory), 512 << 20);
    let receive = |flow, store: &Store, bytes: &[u8]| {
        for offset in (0..length).step_by(PIECE_BYTES as usize) {
            while !store.has_room() {
                thread::sleep(Duration::from_micros(200));
            }
            let piece = piece(flow, length, offset);
            store.append(piece, &bytes[..piece.length as usize]);
        }
    };
    let (wall, cpu) = time(|| {
        let (store, bytes) = (&host.store, &host.bytes);
        thread::scope(|scope| {
            for flow in 0..8 {
                scope.spawn(move || receive(flow, store, bytes));
            }
        });
        host.unsaved = 8 * length;
        host.wait(|host| host.unsaved == 0);
    });
    print_rate("flood", 8 * length, (wall, cpu));
}

fn print_rate(name: &str, bytes: u64, (wall, cpu): (f64, f64)) {
    let gb = bytes as f64 * 1e-9;
    println!(
        "{name:<14} write {:5.1} Gbps {:.2} s/GB",
        gb * 8.0 / wall,
        cpu / gb
    );
}

/// Coflows of 512 MiB follow each other, and each is released when the next is saved.
fn turnover(directory: &Path) {
    let (mut host, length) = (Host::open(directory), 64 << 20);
    let mut run = |coflows: std::ops::Range<u64>| {
        for coflow in coflows {
            host.save(coflow << 32, 8, length, 1);
            host.store.discard(key((coflow - 1) << 32).ticket);
            host.persist();
        }
    };
    run(1..3);
    print_rate("turnover", 64 * length, time(|| run(3..11)));
}

/// Three threads take turns at bursts of flows that come at 25 Gbps with pauses, as receivers do.
fn paced(directory: &Path) {
    const THREADS: u64 = 3;
    const BURST_BYTES: u64 = 4 * PIECE_BYTES;
    const PERIOD: Duration = Duration::from_millis(6);
    let mut host = Host::open(directory);
    let mut rng = fastrand::Rng::with_seed(1);
    let lengths = Vec::from_iter((0..300).map(|_| rng.u64(1 << 20..12 << 20)));
    let start = Instant::now() + PERIOD;
    let comes_at = |flow: u64, offset: u64| {
        start + PERIOD * flow as u32 + Duration::from_nanos(offset * 8 / 25)
    };
    let receive = |thread: u64, store: &Store, bytes: &[u8]| {
        for (flow, &length) in (0..).zip(&lengths) {
            let turns = (thread * BURST_BYTES..length).step_by((THREADS * BURST_BYTES) as usize);
            for burst in turns {
                let end = length.min(burst + BURST_BYTES);
                thread::sleep(comes_at(flow, end).saturating_duration_since(Instant::now()));
                for offset in (burst..end).step_by(PIECE_BYTES as usize) {
                    let piece = piece(flow, length, offset);
                    store.append(piece, &bytes[..piece.length as usize]);
                }
            }
        }
    };
    let mut waits = Vec::new();
    let (store, bytes, wakes) = (&host.store, &host.bytes, &mut host.wakes);
    let (_, cpu) = time(|| {
        thread::scope(|scope| {
            for thread in 0..THREADS {
                scope.spawn(move || receive(thread, store, bytes));
            }
            while waits.len() < lengths.len() {
                wakes.recv().unwrap();
                for event in store.poll() {
                    if let Event::Whole(key, _) = event {
                        let flow = key.flow.index as usize;
                        waits.push(comes_at(flow as u64, lengths[flow]).elapsed());
                    }
                }
            }
        })
    });
    waits.sort();
    let (bytes, syncs) = (lengths.iter().sum::<u64>(), store.stats().syncs);
    let [p50, p90] = [50, 90].map(|rank| waits[waits.len() * rank / 100].as_secs_f64() * 1e3);
    println!(
        "at 25 Gbps     write {:.2} s/GB in {} KiB a sync, last byte to saved p50 {p50:.2} p90 {p90:.2} ms",
        cpu / (bytes as f64 * 1e-9),
        bytes / syncs / 1024
    );
}

/// Each of `stores` stores syncs a record and then a small flow, over and over.
fn latency(directory: &Path, stores: usize) {
    let run = |number: usize| {
        let mut host = Host::open(&directory.join(number.to_string()));
        let round = |flow| {
            thread::sleep(Duration::from_millis(2));
            [
                time(|| host.persist()).0,
                time(|| host.save(flow, 1, 50_000, 1)).0,
            ]
        };
        (0..200).map(round).collect::<Vec<_>>()
    };
    let rounds: Vec<[f64; 2]> = thread::scope(|scope| {
        let threads: Vec<_> = (0..stores)
            .map(|number| scope.spawn(move || run(number)))
            .collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    });
    let [record, flow] = [0, 1].map(|kind| {
        let mut times: Vec<f64> = rounds.iter().map(|round| round[kind] * 1e3).collect();
        times.sort_by(f64::total_cmp);
        format!(
            "p50 {:.2} p99 {:.2} ms",
            times[times.len() / 2],
            times[times.len() * 99 / 100]
        )
    });
    println!("{stores:>3} stores     record {record}, 50 kB flow {flow}");
}

/// The longest that another coflow's small flows wait while one of very many is released, and the
/// journal starts again from snapshots.
fn hold_up(directory: &Path) {
    let mut host = Host::open(directory);
    host.save(0, 1_000_000, 100, 1);
    let longest = |host: &mut Host, flows: std::ops::Range<u64>, discards: usize| {
        let wait = |flow| {
            (0..discards).for_each(|_| host.store.discard(Ticket { salt: 1, ..TICKET }));
            time(|| host.save(flow, 1, 1_000, 1)).0
        };
        flows.map(wait).fold(0.0, f64::max) * 1e3
    };
    let snapshots = longest(&mut host, 1 << 32..(1 << 32) + 12_000, 400);
    host.store.discard(TICKET);
    let release = longest(&mut host, 2 << 32..(2 << 32) + 30_000, 0);
    println!(
        "1,000,000 flows hold up others for {snapshots:.1} ms, and {release:.1} when released"
    );
}

/// What a flow costs beside its bytes. Stages of 200 mappers' flows of 256 bytes come as four senders' bundles do.
fn small(directory: &Path) {
    let (mut host, stages, width, length) = (Host::open(directory), 25, 200, 256);
    // SAFETY: the call has no preconditions.
    let allocated = || unsafe { libc::mallinfo2() }.uordblks as f64;
    let (count, before) = ((stages * width * width) as f64, allocated());
    let flow = |stage: u64, mapper, reducer| (stage << 32) + mapper * width + reducer;
    let reducers = || (0..stages).flat_map(|stage| (0..width).map(move |reducer| (stage, reducer)));
    let saving = time(|| {
        for (stage, reducer) in reducers() {
            for sender in 0..4 {
                let bytes = &host.bytes[..length as usize];
                let of = |mapper| (piece(flow(stage, mapper, reducer), length, 0), bytes);
                host.store.append_all((sender..width).step_by(4).map(of));
            }
            host.unsaved += width * length;
            host.wait(|host| host.unsaved < 1 << 20);
        }
        host.wait(|host| host.unsaved == 0);
    });
    host.persist();
    let (memory, reader) = (allocated() - before, host.store.reader());
    let reading = time(|| {
        for (stage, reducer) in reducers() {
            let span = |mapper| Span {
                key: key(flow(stage, mapper, reducer)),
                offset: 0,
                length,
            };
            (reader.read_whole(&Vec::from_iter((0..width).map(span)))).unwrap();
        }
    });
    let releasing = time(|| {
        (0..stages).for_each(|stage| host.store.discard(key(stage << 32).ticket));
        host.persist();
        while host.store.stats().flows > 0 {
            thread::sleep(Duration::from_millis(10));
        }
    });
    let [save, read, release] = [saving, reading, releasing].map(|(_, cpu)| cpu * 1e6 / count);
    println!(
        "a small flow takes {save:.2} µs of CPU to save, {read:.2} to read and {release:.2} to release, and {:.0} bytes",
        memory / count
    );
}

/// Commits of new records, which make the journal grow.
fn records(directory: &Path) {
    let (mut host, count) = (Host::open(directory), 2_000u32);
    let (wall, cpu) = time(|| {
        for key in 0..count {
            host.persisted = false;
            (host.store).persist(key.to_be_bytes().into(), Some(vec![2; 1_000]), Some(0));
            host.wait(|host| host.persisted);
        }
    });
    let [wall, cpu] = [wall, cpu].map(|it| it * 1e6 / f64::from(count));
    println!("a new record takes {wall:.0} µs, and {cpu:.0} of CPU");
}

fn main() -> Result<(), Box<dyn Error>> {
    let root = std::env::args_os()
        .nth(1)
        .ok_or("name a directory to measure in")?;
    let fresh = || tempfile::tempdir_in(&root);
    let wants = |part: &str| std::env::args().nth(2).is_none_or(|only| only == part);
    if wants("bulk") {
        throughput(fresh()?.path(), "1 sender", 8, BULK_BYTES / 8, 1);
        throughput(fresh()?.path(), "32 senders", 32, BULK_BYTES / 32, 32);
        throughput(fresh()?.path(), "100,000 flows", 100_000, 16 << 10, 4);
    }
    if wants("flood") {
        flood(fresh()?.path());
    }
    if wants("turnover") {
        turnover(fresh()?.path());
    }
    if wants("paced") {
        paced(fresh()?.path());
    }
    if wants("small") {
        small(fresh()?.path());
    }
    if wants("many") {
        hold_up(fresh()?.path());
    }
    if wants("records") {
        records(fresh()?.path());
    }
    if wants("latency") {
        latency(fresh()?.path(), 1);
        latency(fresh()?.path(), 48);
    }
    Ok(())
}
