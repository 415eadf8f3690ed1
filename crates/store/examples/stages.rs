//! Gives a store a seeded mix of short and long stages, as a link that serves them in rank order would.
//!
//! `cargo run --release -p tagflow-store --example stages -- DIRECTORY SEED GBPS LOAD GIGABYTES [READERS]`
//!
//! A stage writes a record, its bytes, and then another record. It prints the mean time of all stages and of the
//! smallest quarter, beside those with a disk that takes no time.

use std::collections::VecDeque;
use std::error::Error;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use tagflow_protocol::io::Piece;
use tagflow_protocol::{FlowId, FlowKey, FlowMeta, Stamp, Ticket};
use tagflow_store::{Event, Options, Span, Store};

const PIECE_BYTES: u64 = 256 << 10;
const FLOWS: u64 = 8;
/// Of a stage and those before it in rank. Twice as much may be unsynced in all.
const MOST_UNSYNCED: u64 = 24 << 20;
/// The transport's weight for the time that a stage still needs.
const LATENESS: f64 = 128.0;
/// The key of a record that no piece waits for.
const KEY: [u8; 1] = [2];
const READ_BYTES: u64 = 2 << 20;
const NAP: f64 = 2e-4;

#[derive(Clone, Default)]
struct Stage {
    arrival: f64,
    flow_bytes: u64,
    sent: u64,
    saved: u64,
    end: f64,
}

impl Stage {
    fn bytes(&self) -> u64 {
        FLOWS * self.flow_bytes
    }

    /// In microseconds. What is left counts in powers of two.
    fn rank(&self, rate: f64) -> u64 {
        let left = (self.bytes() - self.sent).next_power_of_two();
        ((self.arrival + LATENESS * left as f64 / rate) * 1e6) as u64
    }

    fn next_piece(&mut self, number: usize, rate: f64) -> Piece {
        let (index, offset) = (self.sent / self.flow_bytes, self.sent % self.flow_bytes);
        let (length, rank) = (PIECE_BYTES.min(self.flow_bytes - offset), self.rank(rate));
        self.sent += length;
        Piece {
            key: key(number, index),
            meta: FlowMeta {
                length: self.flow_bytes,
                stamp: Stamp::Quiet(0),
            },
            offset,
            length: length as u32,
            handle: number as u64 * FLOWS + index,
            rank,
            awaited: false,
        }
    }
}

fn key(stage: usize, index: u64) -> FlowKey {
    let (micros, host, salt, batch, index) = (stage as u64, 0, 0, 0, index as u32);
    FlowKey {
        ticket: Ticket { micros, host, salt },
        flow: FlowId { batch, index },
    }
}

/// Sizes are log-normal about 1.5 MB, and the middle third of the bytes comes three times as fast.
fn draw(seed: u64, bytes_per_s: f64, total: f64) -> Vec<Stage> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let (mut stages, mut sum, mut clock) = (Vec::new(), 0.0, 0.0);
    while sum < total {
        let normal = (0..12).map(|_| rng.f64()).sum::<f64>() - 6.0;
        let bytes = (1.5e6 * (2.1 * normal).exp()).clamp(1e4, total / 8.0);
        let is_burst = (1.0..2.0).contains(&(3.0 * sum / total));
        clock -= rng.f64().ln() * if is_burst { 1.0 } else { 3.0 };
        sum += bytes;
        let (arrival, flow_bytes) = (clock, bytes as u64 / FLOWS);
        stages.push(Stage {
            arrival,
            flow_bytes,
            ..Stage::default()
        });
    }
    for stage in &mut stages {
        stage.arrival *= sum / bytes_per_s / clock;
    }
    stages
}

/// With no store, time only seems to pass.
fn run(stages: &mut [Stage], rate: f64, store: Option<&Store>) {
    let (start, bytes) = (Instant::now(), vec![7; PIECE_BYTES as usize]);
    let (mut active, mut coming) = (Vec::new(), VecDeque::from_iter(0..stages.len()));
    let (mut now, mut idle_at) = (0.0, 0.0);
    while !active.is_empty() || !coming.is_empty() {
        now = store.map_or(now + 1e-5, |_| start.elapsed().as_secs_f64());
        while let Some(number) = coming.pop_front_if(|it| stages[*it].arrival <= now) {
            active.push(number);
            store
                .inspect(|it| it.persist(KEY.into(), None, Some(u64::MAX)))
                .inspect(|it| it.commit());
        }
        active.sort_by_key(|&number| stages[number].rank(rate));
        let unsynced = |of: &[usize]| {
            of.iter()
                .map(|&it| stages[it].sent - stages[it].saved)
                .sum::<u64>()
        };
        let best = active
            .iter()
            .position(|&it| stages[it].sent < stages[it].bytes());
        let has_room = |&at: &usize| {
            unsynced(&active[..=at]) < MOST_UNSYNCED && unsynced(&active) < 2 * MOST_UNSYNCED
        };
        if let Some(number) = best
            .filter(has_room)
            .filter(|_| idle_at <= now)
            .map(|at| active[at])
        {
            let (stage, piece) = {
                let piece = stages[number].next_piece(number, rate);
                (&mut stages[number], piece)
            };
            idle_at =
                f64::max(idle_at, now - 3e-4).max(stage.arrival) + f64::from(piece.length) / rate;
            match store {
                Some(store) => drop(store.append(piece, &bytes[..piece.length as usize])),
                None => (stage.saved, stage.end) = (stage.sent, now),
            }
        }
        let Some(store) = store else {
            active.retain(|&it| stages[it].saved < stages[it].bytes());
            continue;
        };
        for event in store.poll() {
            match event {
                Event::Saved(piece) => {
                    let number = piece.key.ticket.micros;
                    let stage = &mut stages[number as usize];
                    stage.saved += u64::from(piece.length);
                    if stage.saved == stage.bytes() {
                        store.persist(KEY.into(), None, Some(number));
                        store.commit();
                    }
                }
                Event::Persisted(number) if number < u64::MAX => {
                    stages[number as usize].end = now;
                    active.retain(|&it| it != number as usize);
                }
                _ => {}
            }
        }
        if rate < 5e8 {
            thread::sleep(Duration::from_secs_f64(NAP / 4.0));
        }
    }
}

/// The means of all and of the smallest quarter, and the slowest hundredth, in milliseconds.
fn figures(mut stages: Vec<Stage>) -> [f64; 3] {
    stages.sort_by_key(Stage::bytes);
    let mut times = Vec::from_iter(stages.iter().map(|it| (it.end - it.arrival) * 1e3));
    let mean = |times: &[f64]| times.iter().sum::<f64>() / times.len() as f64;
    let (all, small) = (mean(&times), mean(&times[..times.len().div_ceil(4)]));
    times.sort_by(f64::total_cmp);
    [all, small, times[times.len() * 99 / 100]]
}

fn main() -> Result<(), Box<dyn Error>> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let number = |at: usize| words.get(at).and_then(|it| it.parse::<f64>().ok());
    let (Some(seed), Some(gbps), Some(load), Some(gigabytes)) =
        (number(1), number(2), number(3), number(4))
    else {
        return Err("give a directory, a seed, Gbps, the load and gigabytes".into());
    };
    let (directory, rate) = (tempfile::tempdir_in(&words[0])?, gbps * 1e9 / 8.0);
    let (store, _) = Store::open(&[directory.path()], Options::default(), || {})?;
    let mut stages = draw(seed as u64, load * rate, gigabytes * 1e9);
    let mut ideal = stages.clone();
    run(&mut ideal, rate, None);

    // This warms the store, and is what the readers read.
    let flow_bytes = ((gigabytes * 5e7) as u64).next_multiple_of(READ_BYTES);
    let (mut first, name) = (
        Stage {
            flow_bytes,
            ..Stage::default()
        },
        stages.len(),
    );
    let (began, bytes) = (Instant::now(), vec![7; PIECE_BYTES as usize]);
    while first.saved < first.bytes() {
        if first.sent < first.bytes().min(first.saved + MOST_UNSYNCED) {
            drop(store.append(first.next_piece(name, rate), &bytes));
        } else {
            thread::sleep(Duration::from_secs_f64(NAP / 4.0));
        }
        for event in store.poll() {
            if let Event::Saved(piece) = event {
                first.saved += u64::from(piece.length);
            }
        }
    }
    let alone = first.bytes() as f64 * 8e-9 / began.elapsed().as_secs_f64();

    let (is_over, read, began) = (AtomicBool::new(false), AtomicU64::new(0), Instant::now());
    thread::scope(|scope| {
        for index in 0..number(5).unwrap_or(0.0) as u64 {
            let (reader, is_over, read, length) = (store.reader(), &is_over, &read, READ_BYTES);
            let offsets = (0..flow_bytes).step_by(length as usize).cycle();
            scope.spawn(move || {
                for offset in offsets.take_while(|_| !is_over.load(Relaxed)) {
                    let key = key(name, index % FLOWS);
                    reader
                        .read(&[Span {
                            key,
                            offset,
                            length,
                        }])
                        .expect("it was saved");
                    read.fetch_add(length, Relaxed);
                }
            });
        }
        run(&mut stages, rate, Some(&store));
        is_over.store(true, Relaxed);
    });
    let reading = read.into_inner() as f64 * 8e-9 / began.elapsed().as_secs_f64();
    let ([mean, small, p99], [least, ..]) = (figures(stages), figures(ideal));
    let syncs = store.stats().syncs;
    println!(
        "mean {mean:.2} small {small:.2} p99 {p99:.0} ideal {least:.2} ms, giant {alone:.1} reads {reading:.1} Gbps, syncs {syncs}"
    );
    Ok(())
}
