//! Chooses the version of each flow of a failed coflow whose sources may have had several.
//!
//! Such a coflow has no sums, and its places may disagree. So its [readings](super::readings) go on after the
//! verdict, from any place. **The log's first reading of a flow is its version, and no place serves it without that.**
//! Until someone reads, every version stays, since any may be the last. For that reason **a host that has said
//! that it may stop has its version chosen only if no other place is left with the flow, or one has the same bytes.**

use std::collections::BTreeMap;

use super::Steward;
use crate::control::context::Context;
use crate::control::message::{Readings, ToMember};
use crate::control::record::{Reading, Record};
use crate::request::{Code, Error};
use crate::{Digest, FlowId, HostId, Ticket};

#[derive(Default)]
pub struct Choices {
    /// Every reading that the term's log has.
    terms: BTreeMap<FlowId, Digest>,
    /// Those of the last write, and the answers that wait for it.
    untold: Vec<Reading>,
    answers: Vec<(HostId, Ticket, ToMember)>,
}

impl Steward {
    /// Answers a place's readings once the next write is chosen. Returns those that it must add to the log.
    pub(super) fn choose(
        &mut self,
        cx: &Context,
        record: &Record,
        host: HostId,
        Readings {
            ticket,
            flows,
            may_stop,
            ..
        }: Readings,
    ) -> Result<Vec<Reading>, Error> {
        let is_listed = !record.has_dropped(host, ticket);
        let Some(crew) = self.crew.as_mut().filter(|_| is_listed) else {
            let message = "the record does not list the host's copy";
            return Err(Error::new(Code::Conflict, message));
        };
        let log = &self.term.log;
        let choices = self.recording.choices.get_or_insert_with(|| {
            Box::new(Choices {
                terms: crew.readings(log, log.len(), record),
                ..Choices::default()
            })
        });
        let (mut known, mut new): (Vec<_>, Vec<_>) =
            (flows.into_iter()).partition(|it| choices.terms.contains_key(&it.0));
        (known.iter_mut()).for_each(|it| it.1 = choices.terms[&it.0]);
        // This place may go at any moment, and would take the chosen version with it.
        let unchosen = Vec::from_iter(new.iter().map(|it| it.0));
        let elsewhere = crew.successors(cx, (log, record), (host, ticket), may_stop, unchosen)?;
        new.retain(|it| !elsewhere.contains_key(&it.0));
        choices.terms.extend(new.iter().copied());
        if !new.is_empty() {
            crew.await_choice((host, ticket));
        }
        known.extend(&new);
        choices.untold.extend(&new);
        (choices.answers).push((
            host,
            ticket,
            ToMember::Chosen(known, Vec::from_iter(elsewhere)),
        ));
        Ok(new)
    }

    /// Call it before the gate is next asked.
    pub(super) fn tell_choices(&mut self, cx: &mut Context) {
        let is_chosen = self.recording.write <= self.term.chosen.number;
        let choices = self.recording.choices.as_mut().filter(|_| is_chosen);
        let (Some(choices), Some(crew), Some(record)) =
            (choices, &mut self.crew, &self.term.chosen.value)
        else {
            return;
        };
        for (host, ticket, answer) in choices.answers.drain(..) {
            cx.tell_member(host, ticket, answer);
        }
        if !choices.untold.is_empty() {
            let readings = BTreeMap::from_iter(choices.untold.drain(..));
            crew.tell_choices(cx, (&self.term.log, record), readings);
        }
    }
}
