//! Records the bytes that readers get before the verdict, so that the coflow completes with no others.
//!
//! Only the register outlasts every receiver. Each share lists its flows' readings, and a receiver
//! counts no copy that differs from one. After a failure they [choose](super::choices) among versions.

use super::Steward;
use super::choices::Choices;
use super::held::{Held, Hold, Topic, all_of};
use super::quota::check_readings;
use crate::control::context::turns::{Turn, most_readings};
use crate::control::context::{Context, Stewardship};
use crate::control::message::Answer;
use crate::control::record::payer::Payer;
use crate::control::record::{Entry, Reading, SharedRecord};
use crate::request::{Code, Error};
use crate::{Nanos, earlier};

const PAGE_READINGS: usize = 65_536;
/// An entry takes ten times the memory of a reading. So a log that has so many pages of them takes
/// no more with fewer readings than this, which wait in the record.
const MOST_SHORT_PAGES: usize = 4_096;
const LEAST_READINGS: usize = 16;

/// The last write of readings. Those that come meanwhile share the next.
#[derive(Default)]
pub struct Recording {
    pub write: u32,
    pub choices: Option<Box<Choices>>,
    /// The next one's turn among those of this host's coflows.
    turn: Option<Box<Turn>>,
    /// When to tell the calls that wait for a turn not to give up.
    remind_at: Option<Nanos>,
}

impl Recording {
    pub fn deadline(&self) -> Option<Nanos> {
        earlier(self.turn.as_ref().map(|turn| turn.at), self.remind_at)
    }

    pub fn end_turn(&mut self, cx: &mut Context, readings: usize) {
        if let Some(turn) = self.turn.take() {
            let (turns, pace) = cx.turns();
            turns.end(pace, *turn, readings);
        }
    }
}

impl Steward {
    fn queued(&self) -> impl Iterator<Item = &Held> {
        (self.held.awaiting(all_of(Topic::Turn))).map(|place| self.held.get(place))
    }

    /// The first calls that have at most `room` readings, or else the first alone, and how many they have.
    fn next_readings(&self, room: usize) -> (usize, usize) {
        let mut next = (0, 0);
        for held in self.queued() {
            match &held.hold {
                Hold::Readings(it) if next.0 > 0 && next.1 + it.flows.len() > room => break,
                Hold::Readings(it) => next = (next.0 + 1, next.1 + it.flows.len()),
                _ => {}
            }
        }
        next
    }

    pub(super) fn record_readings(&mut self, cx: &mut Context) {
        while self.take_turn(cx) {}
    }

    /// Returns whether it has dealt with some calls.
    fn take_turn(&mut self, cx: &mut Context) -> bool {
        let is_wanted = |it: &&SharedRecord| it.takes_readings() && self.next_readings(0).0 > 0;
        let record = self.term.value.as_ref().filter(is_wanted).cloned();
        let Some((crew, record)) = self.crew.as_ref().zip(record) else {
            self.recording.end_turn(cx, 0);
            self.recording.remind_at = None;
            return false;
        };
        if self.recording.write > self.term.chosen.number {
            return false;
        }
        let (now, pause) = (cx.now(), cx.config().call_timeout / 2);
        if *self.recording.remind_at.get_or_insert(now + pause) <= now {
            self.recording.remind_at = Some(now + pause);
            self.queued()
                .for_each(|held| cx.answer(held.from, held.call, Answer::Queued));
        }
        if self.recording.turn.is_none() {
            let (turns, pace) = cx.turns();
            let (_, readings) = self.next_readings(most_readings(pace));
            self.recording.turn = Some(Box::new(turns.book(
                now,
                pace,
                Payer::of(&record.tenant),
                readings,
            )));
        }
        let is_due = |turn: &&Turn| turn.at <= now && !crew.is_behind_on_reroutes(&self.term.log);
        let Some(turn) = self.recording.turn.as_deref().filter(is_due) else {
            return false;
        };
        let (calls, mut flows) = (self.next_readings(turn.room).0, Vec::new());
        let mut receivers = Vec::new();
        let has_failed = record.failure().is_some();
        // A failed coflow's readers have no verdict to wait for.
        let refusal = check_readings(cx, &record.tenant, self.holding).err();
        let refusal = refusal.filter(|_| !has_failed);
        for place in Vec::from_iter(self.held.awaiting(all_of(Topic::Turn)).take(calls)) {
            let mut held = self.held.take(place);
            let is_briefed = |brief| (self.crew.iter()).any(|it| it.has_briefed(held.from, brief));
            let taken = match held.hold {
                _ if let Some(refusal) = &refusal => Err(refusal.clone()),
                Hold::Readings(it) if has_failed && it.are_choices => {
                    self.choose(cx, &record, held.from, *it)
                }
                // It hears of the failure, and asks again if it must.
                Hold::Readings(_) if has_failed => Ok(Vec::new()),
                Hold::Readings(readings) if !readings.are_choices && is_briefed(readings.brief) => {
                    receivers.push(held.from);
                    Ok(readings.flows)
                }
                // It may not know of a reroute, or of what an earlier boot gave its readers.
                _ => Err(Error::new(Code::Conflict, "the host has an old share")),
            };
            held.hold = match taken {
                Ok(mut taken) => {
                    flows.append(&mut taken);
                    held.write = self.term.touch();
                    self.recording.write = held.write;
                    Hold::Confirm
                }
                Err(error) => Hold::Error(error),
            };
            self.held.put(place, held.first_cues(), held);
        }
        let untrue = |host| self.crew.as_mut()?.take_back_receipt(host);
        let untrue = Vec::from_iter(receivers.into_iter().filter_map(untrue));
        if !untrue.is_empty() {
            self.note(|number| Entry::pack_receipts(number, &untrue));
        }
        let written = if flows.is_empty() {
            0
        } else {
            self.write_readings(cx, flows)
        };
        self.recording.end_turn(cx, written);
        true
    }

    /// Returns how many the write carries.
    pub(super) fn write_readings(&mut self, cx: &mut Context, mut flows: Vec<Reading>) -> usize {
        let unpaged = (self.term.value.as_ref()).map_or(Vec::new(), |it| it.unpaged.clone());
        flows.extend(unpaged);
        let (count, log) = (flows.len(), &mut self.term.log);
        if count >= LEAST_READINGS || !log.has_pages_of_readings(MOST_SHORT_PAGES) {
            (std::mem::take(&mut flows).chunks(PAGE_READINGS))
                .for_each(|page| log.push(Entry::pack_readings(log.len(), page)));
        }
        let tip = log.tip();
        self.change(|record| {
            record.tip = tip;
            record.unpaged = flows;
        });
        self.charge_tenant(cx);
        self.recording.write = self.term.latest_write();
        count
    }
}
