//! Keeps back the openings of files that may have lost pages unseen, until the steward has said how old their calls are.
//!
//! A loss before a call's first second is over is like one before the call, of which only the file's writer hears.
//! **Any later one must be ruled out.** The age is counted back from the question, so no delay makes a call seem later.

use std::collections::BTreeSet;
use std::mem::take;

use super::{Links, Phase, Sources};
use crate::control::context::Context;
use crate::control::member::source::Doubted;
use crate::io::SourceInfo;
use crate::{FlowId, Nanos, SECOND};

const EXCUSED: Nanos = SECOND;
/// A slow answer makes a call seem earlier than it was, so it is asked for again, up to so often in a row.
const MOST_REPEATS: u8 = 2;

#[derive(Default)]
pub struct Doubts {
    /// One question serves all that come while the one before is out.
    unasked: Vec<FlowId>,
    asked: Option<Question>,
    repeats: u8,
}

struct Question {
    number: u64,
    at: Nanos,
    sources: Vec<FlowId>,
}

impl Sources {
    pub(super) fn doubt(&mut self, first: FlowId, info: SourceInfo) {
        let footing = None;
        self.with(first, |source| {
            source.doubted = Some(Box::new(Doubted { info, footing }))
        });
        self.own.doubts.get_or_insert_default().unasked.push(first);
        self.note_if_late(first);
    }

    /// Its number, which no boot uses again, and the calls that it is about.
    pub fn take_question(&mut self, cx: &mut Context) -> Option<(u64, Vec<u32>)> {
        let own = self.own.made()?;
        let doubts =
            (own.doubts.as_mut()).filter(|it| it.asked.is_none() && !it.unasked.is_empty())?;
        let (number, at, sources) = (cx.rng().u64(..), cx.now(), take(&mut doubts.unasked));
        let calls = sources.iter().filter_map(|it| own.sources.get(it));
        let calls = BTreeSet::from_iter(calls.map(|it| it.call.position));
        doubts.asked = Some(Question {
            number,
            at,
            sources,
        });
        Some((number, Vec::from_iter(calls)))
    }

    /// For a whole share, since the last question or its answer may have been lost.
    pub fn ask_ages_again(&mut self) {
        if let Some(doubts) = self.own.made().and_then(|it| it.doubts.as_mut()) {
            (doubts.unasked).extend(doubts.asked.take().into_iter().flat_map(|it| it.sources));
        }
    }

    /// Returns the openings that now count. The driver gets the others back, for its costlier proofs.
    pub fn on_ages(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        number: u64,
        ages: &[(u32, Nanos)],
    ) -> Vec<(FlowId, SourceInfo)> {
        let Some(doubts) = self.own.made().and_then(|it| it.doubts.as_mut()) else {
            return Vec::new();
        };
        let Some(question) = doubts.asked.take_if(|it| it.number == number) else {
            return Vec::new();
        };
        let is_slow = question.at + cx.link().patience() / 4 < cx.now();
        let asks_again = is_slow && doubts.repeats < MOST_REPEATS;
        doubts.repeats = if asks_again { doubts.repeats + 1 } else { 0 };
        let mut excused = Vec::new();
        for first in question.sources {
            let Some(source) = self.own.sources.get_mut(&first) else {
                continue;
            };
            let age = ages.iter().find(|it| it.0 == source.call.position);
            let age = age.map_or(Nanos::MAX, |it| it.1).min(i64::MAX as Nanos);
            let until = (question.at + EXCUSED) as i64 - age as i64;
            if let Some(doubted) = source
                .doubted
                .take_if(|it| it.info.doubted_until <= Some(until))
            {
                let Doubted { info, footing } = *doubted;
                footing.inspect(|&footing| self.on_footing(first, footing));
                let doubted_until = None;
                excused.push((
                    first,
                    SourceInfo {
                        doubted_until,
                        ..info
                    },
                ));
            } else if source.doubted.is_some() && asks_again {
                self.own.doubts.get_or_insert_default().unasked.push(first);
            } else if source.doubted.is_some() {
                source.history.excused_until = Some(until);
                self.with(first, |source| {
                    source.ask_afresh(cx, tokens, net, Phase::Undecided)
                });
            }
        }
        excused
    }
}
