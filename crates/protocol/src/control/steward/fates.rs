//! Decides the [fates](crate::control::record::fates) of an independent coflow's batches, and tells clients of them.

use std::collections::BTreeSet;

use super::Steward;
use super::crew::Ruling;
use super::quota::{DROP_BYTES, check_memory, check_quota};
use crate::control::context::Context;
use crate::control::message::Answer;
use crate::control::record::fates::{superseded, withdrawn};
use crate::control::record::{Entry, Log, Record};
use crate::control::shares;
use crate::control::shares::sizes;
use crate::request::{BatchNews, Code, Error, Status};

const MAX_DROPPED: u32 = 1_000_000;

/// The log's batches by task.
#[derive(Default)]
pub struct Attempts {
    /// How much of the log has been read for them.
    read: u32,
    all: BTreeSet<(u32, u32)>,
}

impl Attempts {
    fn at(&mut self, log: &Log, task: u32) -> Vec<u32> {
        for position in std::mem::replace(&mut self.read, log.len())..log.len() {
            let entry = log.get(position);
            self.all.extend(entry.task.zip(entry.batch_number()));
        }
        Vec::from_iter(self.all.range((task, 0)..=(task, u32::MAX)).map(|it| it.1))
    }
}

impl Steward {
    /// Writes the fates that the members' words call for, until the step is used up.
    pub(super) fn settle_batches(&mut self, cx: &mut Context) {
        // A lost quorum may have chosen other fates, and a drop deletes flows.
        if self
            .term
            .value
            .as_deref()
            .is_some_and(Record::has_gone_back)
        {
            return;
        }
        if let (Some(record), Some(crew)) = (&self.term.value, &mut self.crew)
            && record.verdict.is_none()
        {
            crew.review_heirs(cx);
        }
        while (self.term.value.as_ref()).is_some_and(|record| record.verdict.is_none())
            && let Some(crew) = &mut self.crew
            && crew.has_due_batches()
            && cx.spend(0).is_ok()
            && let Some((batch, ruling)) = crew.next_ruling(cx, &self.term.log)
        {
            let added = self.term.log.position_of(batch);
            cx.charge_step(added.map_or(0, |at| 2 * self.term.log.get(at).work()));
            match ruling {
                Ruling::Fail(cause) => self.drop_batch(batch, cause),
                Ruling::Lose(cause) => self.note(|_| Entry::pack_lost(batch, &cause)),
                Ruling::Save { sums, read } => {
                    if !read.is_empty() {
                        self.write_readings(cx, read);
                    }
                    self.note(|_| Entry::pack_saved(batch, &sums));
                    self.drop_rivals(batch);
                }
            }
        }
    }

    /// They go in the winner's write, so the log never keeps two attempts at one task.
    fn drop_rivals(&mut self, winner: u32) {
        let Some(task) = self.term.log.task_of(winner) else {
            return;
        };
        for rival in self
            .attempts
            .get_or_insert_default()
            .at(&self.term.log, task)
        {
            if self.term.log.settled_at(rival).is_none() {
                self.drop_batch(rival, superseded(rival, task, winner));
            }
        }
    }

    fn drop_batch(&mut self, number: u32, mut cause: Error) {
        // A member's refusal may pass, but the drop that it causes does not.
        cause.retry_after_ms = None;
        self.write_drop(Entry::pack_dropped(number, &cause));
    }

    fn write_drop(&mut self, entry: Entry) {
        let log = &self.term.log;
        let batch = log
            .position_of(entry.number())
            .and_then(|at| log.get(at).unpack());
        self.note(|_| entry);
        self.change(|record| {
            let dropped = record
                .independent
                .as_mut()
                .expect("only its batches are dropped");
            dropped.batches += 1;
            dropped.flows += batch.as_ref().map_or(0, shares::flows);
            let bytes = batch.as_ref().and_then(sizes::bytes);
            dropped.bytes = dropped.bytes.saturating_add(bytes.unwrap_or(0));
        });
    }

    pub(super) fn withdraw(
        &mut self,
        cx: &mut Context,
        record: &Record,
        number: u32,
    ) -> Result<(), Error> {
        if self.term.log.dropped_at(number).is_none() {
            check_may_drop(record)?;
            // That of a batch which was added frees its bytes, and so is never refused.
            if self.term.log.position_of(number).is_none() {
                let bytes = self.holding.manifest_bytes + DROP_BYTES;
                check_quota(cx, &record.tenant, self.holding, bytes)?;
                check_memory(cx, &record.tenant, self.holding, bytes)?;
            }
            self.drop_batch(number, withdrawn(number));
            self.charge_tenant(cx);
        }
        Ok(())
    }

    /// Refuses a new batch that was withdrawn before it came, or whose task has been won. The latter is
    /// dropped too, so that no late repeat of its call adds it.
    pub(super) fn check_is_wanted(&mut self, record: &Record, entry: &Entry) -> Result<(), Error> {
        let (log, number) = (&self.term.log, entry.number());
        if let Some(cause) = log.drop_cause(number, log.len()) {
            return Err(cause);
        }
        let Some(task) = entry.task.filter(|_| !record.sealed) else {
            return Ok(());
        };
        let attempts = self.attempts.get_or_insert_default().at(log, task);
        let Some(winner) = attempts.into_iter().find(|&it| log.keeps(it)) else {
            return Ok(());
        };
        check_may_drop(record)?;
        let cause = superseded(number, task, winner);
        self.write_drop(Entry::pack_dropped(number, &cause).of_task(task));
        Err(cause)
    }

    /// Why a batch's flows will never be served, if the log says. `record` must have been chosen.
    pub(super) fn bar_to_reading(&self, record: &Record, batch: u32) -> Option<Error> {
        let (log, len) = (&self.term.log, record.tip.len);
        let is_unsaved =
            record.independent.is_some() && log.saved_at(batch).is_none_or(|at| at >= len);
        log.drop_cause(batch, len)
            .or_else(|| record.failure().filter(|_| is_unsaved).cloned())
    }

    /// `record` must have been chosen.
    pub(super) fn news(&self, record: &Record, after: u32, status: Status) -> Answer {
        let (events, next) = self.term.log.events(after, record.tip.len);
        Answer::Batches(Box::new(BatchNews {
            events,
            next,
            is_over: record.verdict.is_some() && next >= record.tip.len,
            status,
        }))
    }

    /// Moves a follower's place up to the next fate that is chosen. Returns whether there is one.
    pub(super) fn has_news(&self, record: &Record, after: &mut u32) -> bool {
        while *after < record.tip.len && !self.term.log.get(*after).is_fate() {
            *after += 1;
        }
        *after < record.tip.len
    }
}

fn check_may_drop(record: &Record) -> Result<(), Error> {
    if let Some(error) = record.failure() {
        Err(error.clone())
    } else if record.verdict.is_some() {
        Err(Error::new(
            Code::Decided,
            "the coflow is complete, so its batches go only with its release",
        ))
    } else if (record.independent.as_ref()).is_some_and(|it| it.batches >= MAX_DROPPED) {
        Err(Error::new(
            Code::TooLarge,
            format!("a coflow may drop {MAX_DROPPED} batches"),
        ))
    } else {
        Ok(())
    }
}
