//! One coflow's sources that are being opened, or waited for.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use rustc_hash::FxHashMap;
use tagflow_protocol::Nanos;
use tagflow_protocol::manifest::Source;
use tagflow_protocol::request::Error;

use super::late::Late;
use super::measure::{Measure, Pins, STINT};
use super::{Fault, Opened, Roots, Wait};
use crate::clock;

pub struct Wanted {
    pub token: u64,
    pub source: Source,
    pub parts: u32,
    pub late: bool,
    /// Some of it may have been sent before.
    pub check: bool,
    /// What the caller who named the source may send.
    pub roots: Arc<Roots>,
}

pub(super) type OnOpened = dyn Fn(u64, Result<Opened, Error>) + Send + Sync;

/// Ends with the outcome, and the path that a fault is about.
type Attempt = Pin<Box<dyn Future<Output = (Result<Opened, Fault>, String)> + Send>>;

#[derive(Default)]
pub(super) struct Orders {
    pub open: Vec<Wanted>,
    pub forget: Vec<u64>,
    pub look: bool,
}

impl Orders {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.forget.is_empty() && !self.look
    }

    pub fn append(&mut self, mut more: Self) {
        self.open.append(&mut more.open);
        self.forget.append(&mut more.forget);
        self.look |= more.look;
    }
}

struct Job {
    wanted: Arc<Wanted>,
    asked_at: Nanos,
    attempt: Option<Attempt>,
}

#[derive(Default)]
pub(super) struct Openings {
    jobs: FxHashMap<u64, Job>,
    /// The jobs to work on, round robin. The others are late.
    queue: VecDeque<(u64, Pins)>,
    late: Late,
    /// A round was asked for, and follows the work in hand.
    look: bool,
}

impl Openings {
    pub fn obey(&mut self, orders: Orders) {
        let (asked_at, tokens) = (clock::now(), orders.open.iter().map(|wanted| wanted.token));
        let tokens: Vec<_> = tokens.collect();
        for wanted in orders.open {
            self.late.charge_to(&wanted.roots.looks);
            let (wanted, attempt) = (Arc::new(wanted), None);
            self.jobs.insert(
                wanted.token,
                Job {
                    wanted,
                    asked_at,
                    attempt,
                },
            );
        }
        for token in orders.forget {
            self.jobs.remove(&token);
        }
        self.enqueue(tokens);
        self.look |= orders.look;
    }

    fn enqueue(&mut self, tokens: Vec<u64>) {
        let mut last: Option<(&Arc<Roots>, Pins)> = None;
        for token in tokens {
            let Some(job) = self.jobs.get(&token) else {
                continue;
            };
            // A file pinned for one caller may be closed to the next.
            let roots = &job.wanted.roots;
            last.take_if(|last| !Arc::ptr_eq(last.0, roots));
            let (_, pins) = last.get_or_insert_with(|| (roots, Pins::default()));
            self.queue.push_back((token, pins.clone()));
        }
    }

    /// When there is more to do, unless everything is done.
    pub fn due(&self) -> Option<Nanos> {
        let busy = !self.queue.is_empty() || self.late.is_in_round() || self.look;
        (!self.jobs.is_empty()).then(|| if busy { 0 } else { self.late.next_round() })
    }

    /// Whether the next stint starts on a source, as opposed to going on with a long one or looking
    /// for late ones.
    pub fn has_fresh_work(&self) -> bool {
        (self.queue.front()).is_some_and(|(token, _)| !self.is_under_way(*token))
            && !self.late.is_in_round()
    }

    pub fn run_stint(&mut self, report: &OnOpened) {
        let started = Instant::now();
        while !self.jobs.is_empty() && started.elapsed() < STINT {
            // A round waits for the tries of the one before, but not for a long checksum.
            let idle = self.queue.is_empty();
            let tried = self
                .queue
                .back()
                .is_none_or(|(token, _)| self.is_under_way(*token));
            if let Some(tokens) = self.late.step() {
                self.enqueue(tokens);
            } else if tried && (self.look || self.late.next_round() <= clock::now()) {
                self.look = false;
                self.late.start_round(clock::now());
            } else if idle {
                return;
            }
            if let Some((token, pins)) = self.queue.pop_front() {
                self.advance(token, pins, report);
            }
        }
    }

    fn is_under_way(&self, token: u64) -> bool {
        self.jobs
            .get(&token)
            .is_some_and(|job| job.attempt.is_some())
    }

    fn advance(&mut self, token: u64, pins: Pins, report: &OnOpened) {
        let Some(job) = self.jobs.get_mut(&token) else {
            return;
        };
        let start = || attempt(job.wanted.clone(), pins.clone());
        let attempt = job.attempt.get_or_insert_with(start).as_mut();
        let Poll::Ready((outcome, path)) = attempt.poll(&mut Context::from_waker(Waker::noop()))
        else {
            return self.queue.push_back((token, pins));
        };
        job.attempt = None;
        let result = match outcome {
            Ok(opened) => Ok(opened),
            Err(Fault::Absent(_)) if job.wanted.late => {
                return self.late.park(token, &path, job.asked_at);
            }
            Err(Fault::Busy) => return self.late.retry(token, job.asked_at),
            Err(Fault::Absent(error) | Fault::Unusable(error)) => Err(error),
        };
        self.jobs.remove(&token);
        report(token, result);
    }
}

fn attempt(wanted: Arc<Wanted>, pins: Pins) -> Attempt {
    Box::pin(async move {
        let mut measure = Measure::new(wanted.roots.clone(), pins, Wait::AsNeeded);
        let outcome = measure
            .open(&wanted.source, wanted.parts, wanted.check)
            .await;
        (outcome, measure.path)
    })
}
