//! The thread that opens sources, waits for late ones, and checks declared checksums.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use crc_fast::{CrcAlgorithm, Digest};
use rustc_hash::FxHashMap;
use tagflow_protocol::manifest::Source;
use tagflow_protocol::request::{Code, Error};
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use super::pinned::Pins;
use super::{Cursor, Fault, Opened, Roots, Wait, error};
use crate::engine::{clock, tuning};

/// A late source is looked for again after a quarter of the time it has waited, within these.
const MIN_POLL: Nanos = 20 * MILLISECOND;
const MAX_POLL: Nanos = SECOND / 2;
const LOOKS_AT_ONCE: usize = 64;
/// Checksums advance in turn by this much, so that a large one holds up no other source.
const CHECK_BYTES: u64 = 256 << 10;

pub struct Wanted {
    pub token: u64,
    pub source: Source,
    pub parts: u32,
    pub late: bool,
    /// The tenant's own roots, if it has any.
    pub roots: Option<Arc<Roots>>,
}

enum Order {
    Open(Wanted),
    Look(u64),
    Forget(u64),
}

/// The thread ends when this is dropped. Its queues are bounded by the protocol's cap on flows.
pub struct Opener {
    orders: Sender<Vec<Order>>,
    staged: Vec<Order>,
}

impl Opener {
    /// `report` gets each token's result, once.
    pub fn start(
        roots: Arc<Roots>,
        report: impl Fn(u64, Result<Opened, Error>) + Send + 'static,
    ) -> io::Result<Self> {
        let (orders, inbox) = mpsc::channel();
        let worker = Worker {
            roots,
            report: Box::new(report),
            waiting: FxHashMap::default(),
            schedule: BTreeSet::new(),
            checks: VecDeque::new(),
        };
        let builder = thread::Builder::new().name("sources".into());
        builder.spawn(move || worker.run(&inbox))?;
        let staged = Vec::new();
        Ok(Self { orders, staged })
    }

    pub fn open(&mut self, wanted: Wanted) {
        self.staged.push(Order::Open(wanted));
    }

    /// Looks for a late source now.
    pub fn look(&mut self, token: u64) {
        self.staged.push(Order::Look(token));
    }

    pub fn forget(&mut self, token: u64) {
        self.staged.push(Order::Forget(token));
    }

    /// Hands over the calls made since the last flush.
    pub fn flush(&mut self) {
        if !self.staged.is_empty() {
            let _ = self.orders.send(std::mem::take(&mut self.staged));
        }
    }
}

struct Waiting {
    wanted: Wanted,
    since: Nanos,
    due: Nanos,
}

struct Check {
    token: u64,
    opened: Opened,
    expected: u32,
    digest: Digest,
    done: u64,
}

type Report = dyn Fn(u64, Result<Opened, Error>) + Send;

struct Worker {
    roots: Arc<Roots>,
    report: Box<Report>,
    waiting: FxHashMap<u64, Waiting>,
    schedule: BTreeSet<(Nanos, u64)>,
    checks: VecDeque<Check>,
}

impl Worker {
    fn run(mut self, inbox: &Receiver<Vec<Order>>) {
        tuning::be_ordinary();
        loop {
            let next_look = self.schedule.first().map(|&(due, _)| due);
            let orders = match (!self.checks.is_empty()).then_some(0).or(next_look) {
                None => inbox.recv().map_err(RecvTimeoutError::from),
                Some(due) => {
                    inbox.recv_timeout(Duration::from_nanos(due.saturating_sub(clock::now())))
                }
            };
            match orders {
                Ok(orders) => self.obey(orders),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            let now = clock::now();
            let due = self.schedule.iter().take_while(|&&(due, _)| due <= now);
            self.obey(
                due.take(LOOKS_AT_ONCE)
                    .map(|&(_, token)| Order::Look(token))
                    .collect(),
            );
            self.advance_a_check();
        }
    }

    fn obey(&mut self, orders: Vec<Order>) {
        let mut pins = Pins::new(self.roots.clone());
        for order in orders {
            match order {
                Order::Open(wanted) => self.attempt(&mut pins, wanted, clock::now()),
                Order::Look(token) => {
                    if let Some(Waiting { wanted, since, .. }) = self.take_waiting(token) {
                        self.attempt(&mut pins, wanted, since);
                    }
                }
                Order::Forget(token) => {
                    self.take_waiting(token);
                    self.checks.retain(|check| check.token != token);
                }
            }
        }
    }

    fn take_waiting(&mut self, token: u64) -> Option<Waiting> {
        let waiting = self.waiting.remove(&token)?;
        self.schedule.remove(&(waiting.due, token));
        Some(waiting)
    }

    fn attempt(&mut self, pins: &mut Pins, wanted: Wanted, since: Nanos) {
        let (token, roots) = (wanted.token, wanted.roots.as_ref().unwrap_or(&self.roots));
        // A file pinned for one tenant may be closed to the next.
        if !Arc::ptr_eq(roots, &pins.roots) {
            *pins = Pins::new(roots.clone());
        }
        match Opened::open(pins, &wanted.source, wanted.parts) {
            Ok(opened) => match wanted.source {
                Source::Extents {
                    crc32c: Some(expected),
                    ..
                } => self.checks.push_back(Check {
                    token,
                    opened,
                    expected,
                    digest: Digest::new(CrcAlgorithm::Crc32Iscsi),
                    done: 0,
                }),
                _ => (self.report)(token, Ok(opened)),
            },
            Err(Fault::Unusable(error)) => (self.report)(token, Err(error)),
            Err(Fault::Absent(error)) if !wanted.late => (self.report)(token, Err(error)),
            Err(Fault::Absent(_) | Fault::Busy) => {
                let now = clock::now();
                let pause = ((now - since) / 4).clamp(MIN_POLL, MAX_POLL);
                // Rounded, so that many sources share a wake-up.
                let due = (now + pause).next_multiple_of(MIN_POLL);
                self.schedule.insert((due, token));
                self.waiting.insert(token, Waiting { wanted, since, due });
            }
        }
    }

    fn advance_a_check(&mut self) {
        let Some(mut check) = self.checks.pop_front() else {
            return;
        };
        let mut bytes = vec![0; CHECK_BYTES.min(check.opened.length() - check.done) as usize];
        let mut cursor = Cursor::new(self.roots.clone(), Wait::AsNeeded);
        match cursor.read(&check.opened, 0, check.done, &mut bytes) {
            Err(error) => return (self.report)(check.token, Err(error)),
            Ok(false) => thread::sleep(Duration::from_nanos(MIN_POLL)),
            Ok(true) => {
                check.digest.update(&bytes);
                check.done += bytes.len() as u64;
            }
        }
        if check.done < check.opened.length() {
            return self.checks.push_back(check);
        }
        let (found, expected) = (check.digest.finalize() as u32, check.expected);
        let result = if found == expected {
            Ok(check.opened)
        } else {
            let path = check.opened.runs.first().map_or("", |run| &run.file.path);
            let cause = format!("has the CRC-32C {found}, and the manifest says {expected}");
            Err(error(Code::SourceChanged, path, cause))
        };
        (self.report)(check.token, result);
    }
}
