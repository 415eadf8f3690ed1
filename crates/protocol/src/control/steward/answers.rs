//! Answers the [held](super::held) calls, from what the keepers have chosen and the members have said.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use super::Steward;
use super::held::{Held, Hold, Place, Topic};
use crate::control::context::turns::Pause;
use crate::control::context::{Context, Stewardship};
use crate::control::message::{Answer, Standing, ToMember};
use crate::control::record::{self, Record};
use crate::control::shares::routes::{no_flow, wrong_host};
use crate::request::{Error, HolderState, Status, Verdict};
use crate::{FlowId, HostId, Nanos};

impl Steward {
    /// Answers the held calls that can be. After a pause it looks at them all.
    pub(super) fn answer_held(&mut self, cx: &mut Context) -> Result<(), Pause> {
        if self.held.is_empty() {
            return Ok(());
        } else if self.held.awaits(Topic::Sums) {
            self.read_unbound(cx)?;
        }
        let (woken, seen) = self.wake(cx);
        cx.count_looks(woken.len() as u64);
        self.share_with_rejoiners(cx, &woken)?;
        let (status, mut lacks_write) = (OnceCell::new(), false);
        for place in woken {
            let is_chosen = self.held.get(place).write <= self.term.chosen.number;
            cx.unless_paused()?;
            if is_chosen {
                self.read_log_for(cx, place)?;
            }
            let mut held = self.held.take(place);
            match is_chosen
                .then(|| self.answer(cx, &mut held, &status))
                .flatten()
            {
                Some(answer) if held.may_get(&answer, &self.term.chosen) => {
                    self.note_answer(cx, &held);
                    cx.answer(held.from, held.call, answer);
                    continue;
                }
                Some(_) if held.first_write < self.term.next_write() => {
                    held.write = held.first_write
                }
                Some(_) => (held.write, lacks_write) = (self.term.touch(), true),
                None => {}
            }
            self.held.put(place, self.cues_of(cx, &held), held);
        }
        cx.unless_paused()?;
        if lacks_write {
            self.term.flush(cx);
        }
        self.held.set_seen(seen);
        Ok(())
    }

    /// Brings up to date what a call's answer needs of the log.
    fn read_log_for(&mut self, cx: &mut Context, place: Place) -> Result<(), Pause> {
        let (held, chosen) = (self.held.get(place), self.term.chosen.value.as_ref());
        let Some(record) = chosen.filter(|it| !it.released) else {
            return Ok(());
        };
        match held.hold {
            Hold::Partitions { .. } => {
                let partitions = self.partitions.get_or_insert_default();
                partitions.catch_up(cx, &self.term.log, record.tip.len)
            }
            Hold::Loan { .. } => cx.spend(0),
            Hold::Error(_) => Ok(()),
            _ if held.awaited.is_some() => self.read_unbound(cx),
            _ => Ok(()),
        }
    }

    fn read_unbound(&mut self, cx: &mut Context) -> Result<(), Pause> {
        let open = (self.term.chosen.value.as_ref()).filter(|it| it.verdict.is_none());
        open.map_or(Ok(()), |record| {
            (self.unbound.get_or_insert_default()).read_up_to(cx, &self.term.log, record.tip.len)
        })
    }

    /// After a power cut every member asks at once, and one pass over the log serves them all.
    fn share_with_rejoiners(&mut self, cx: &mut Context, woken: &[Place]) -> Result<(), Pause> {
        let chosen = &self.term.chosen;
        let due = |held: &&Held| matches!(held.hold, Hold::Rejoin) && held.write <= chosen.number;
        let woken = woken.iter().map(|&place| self.held.get(place));
        let hosts: BTreeSet<_> = woken.filter(due).map(|held| held.from).collect();
        if !hosts.is_empty()
            && let (Some(crew), Some(record)) = (&mut self.crew, &chosen.value)
        {
            if record.has_gone_back() {
                crew.rejoined.edit(|all| all.extend(&hosts));
            }
            crew.share_again(cx, &self.term.log, record, hosts.iter().copied())?;
            crew.share_copies_again(cx, record, |host| hosts.contains(&host));
        }
        Ok(())
    }

    /// The calls that are answered together share one `status`.
    fn answer(
        &mut self,
        cx: &mut Context,
        held: &mut Held,
        status: &OnceCell<Status>,
    ) -> Option<Answer> {
        if let Hold::Error(error) = &held.hold {
            return Some(Answer::Error(error.clone()));
        }
        let record = self.term.chosen.value.clone()?;
        let decided = record.verdict.is_some();
        let awaited = held.awaited.as_ref().filter(|_| !decided);
        let mut unbound = awaited.map_or(Vec::new(), |it| self.pursue_sums(cx, it));
        let has_news = (held.follows.as_mut()).is_some_and(|after| self.has_news(&record, after));
        if let Hold::Loan {
            borrowing,
            is_for_sources,
            until,
        } = &mut held.hold
            && !record.released
        {
            if !decided && record.independent.is_none() && !*is_for_sources {
                return (*until <= cx.now()).then_some(Answer::Waiting);
            }
            // Each flow has its own answer, and the others are lent.
            let loan = borrowing.profile.map(|it| it.ticket);
            borrowing.flows.retain(|run| {
                let bar = self.bar_to_reading(&record, run.first.batch);
                if let Some((loan, cause)) = loan.zip(bar.clone()) {
                    cx.tell_member(
                        held.from,
                        loan,
                        ToMember::Lost(run.flows().collect(), cause),
                    );
                }
                bar.is_none()
            });
        }
        let outcome = match (&mut held.hold, &mut self.crew) {
            _ if has_news => Ok(()),
            (&mut Hold::Added { position, .. }, Some(_))
                if let log = &self.term.log
                    && let Some(number) = log.get(position).batch_number()
                    && log.dropped_at(number).is_some() =>
            {
                Err(log.drop_cause(number, record.tip.len)?)
            }
            (Hold::Withdrawn { until }, Some(crew)) => {
                let until = *until.get_or_insert(cx.now() + cx.link().patience());
                (until <= cx.now() || crew.has_heard_drops(cx)).then_some(Ok(()))?
            }
            (
                Hold::Verdict {
                    watch: Some(known),
                    troubled,
                    ..
                },
                Some(crew),
            ) if !decided && crew.troubles(cx).any(|it| !known.contains(&it)) => {
                if !std::mem::replace(troubled, true) {
                    // A deposed steward finds trouble too.
                    held.write = self.term.touch();
                    self.term.flush(cx);
                    return None;
                }
                Ok(())
            }
            (
                Hold::Verdict {
                    until, troubled, ..
                },
                _,
            ) if !decided => {
                *troubled = false;
                return (*until <= cx.now()).then_some(Answer::Waiting);
            }
            (Hold::Loan { .. } | Hold::Partitions { .. }, _) if record.released => {
                Err(record::released())
            }
            (Hold::Partitions { query, until }, _) => {
                return match self.partitions.get_or_insert_default().find(
                    &self.term.log,
                    &record,
                    query,
                ) {
                    Some(found) => Some(found.map_or_else(Answer::Error, Answer::Columns)),
                    None => (*until <= cx.now()).then_some(Answer::Waiting),
                };
            }
            (Hold::Loan { borrowing, .. }, Some(crew)) => {
                let lots = crew.sort_by_lot(&self.term.log, &borrowing.flows);
                cx.charge_step(lots.values().map(|it| 100 * it.len() as u64).sum());
                return Some(crew.lend(cx, &record, (held.from, borrowing), lots));
            }
            (Hold::Inventory(round), Some(crew)) => {
                let round = round.get_or_insert_with(|| crew.take_stock(cx, &record));
                return round.result(cx, crew, &record).map(Answer::Inventory);
            }
            (Hold::Progress { until }, Some(crew)) if !decided => {
                (*until <= cx.now() || crew.has_answered(cx)).then_some(Ok(()))?
            }
            (
                Hold::Added {
                    position, until, ..
                },
                Some(crew),
            ) if !decided => {
                let until = *until.get_or_insert(cx.now() + cx.link().patience());
                let settled = crew.checked(cx) > *position || crew.has_waited(cx, until);
                let is_ready = settled && crew.fault().is_none() && !crew.seeks_relays();
                is_ready.then_some(Ok(()))?
            }
            (&mut Hold::Dropped(ticket), _) => {
                let word = match ticket.is_loan_of(record.ticket) {
                    true => ToMember::Leave,
                    false => ToMember::Dropped,
                };
                cx.tell_member(held.from, ticket, word);
                Ok(())
            }
            (&mut Hold::Debt(question), _) => {
                cx.tell_member(held.from, record.ticket, ToMember::DebtNoted(question));
                Ok(())
            }
            (Hold::Added { .. }, _) => record.failure().cloned().map_or(Ok(()), Err),
            (
                Hold::Locate(..)
                | Hold::Confirm
                | Hold::Readings(_)
                | Hold::Rejoin
                | Hold::Inventory(_),
                _,
            ) if record.released => Err(record::released()),
            (Hold::Readings(_), _) if record.takes_readings() => return None,
            (Hold::Confirm | Hold::Readings(_), Some(crew)) => {
                crew.confirm(cx, &record, held.from);
                if held.first_write > self.term.chosen.number {
                    return Some(Answer::Confirmed);
                }
                Ok(())
            }
            (Hold::Locate(flow, standing), _) => {
                let outcome = self.locate(cx, &record, held.from, *flow, *standing);
                cx.unless_paused().ok().and(Some(outcome))?
            }
            _ => Ok(()),
        };
        if let Err(error) = outcome {
            return Some(Answer::Error(error));
        } else if !unbound.is_empty() {
            (!self.waits_for_sums(cx, held, &unbound)).then_some(())?;
            unbound.sort_by_key(|&host| !cx.link().is_silent(host));
        }
        let status = match self.hear_holders(cx, held, &record)? {
            0 => status.get_or_init(|| self.status(cx, &record, 0)).clone(),
            since => self.status(cx, &record, since),
        };
        Some(match held.follows {
            Some(after) => self.news(&record, after, status),
            None if unbound.is_empty() => Answer::Status(status),
            None => Answer::Unbound(status, unbound),
        })
    }

    /// For a call that lacks only its status. Returns from when holders' reports count for that, once they are in.
    ///
    /// An operator may go by any status of a coflow with two copies to destroy a holder, so those are all asked.
    fn hear_holders(
        &mut self,
        cx: &mut Context,
        held: &mut Held,
        record: &Record,
    ) -> Option<Nanos> {
        let Some(crew) = self.crew.as_mut() else {
            return Some(0);
        };
        if std::mem::take(&mut held.asks_holders) {
            let since = (record.wanted_copies() > 1).then(|| crew.poll_holders(cx, record));
            let (since, until) = (since.unwrap_or(0), cx.now() + 2 * cx.link().patience());
            held.hold = Hold::Holders { since, until };
        }
        match held.hold {
            Hold::Holders { since, until } => (until <= cx.now()
                || crew.has_heard_all_holders(cx, record, since))
            .then_some(since),
            _ => Some(0),
        }
    }

    fn status(&self, cx: &Context, record: &Record, since: Nanos) -> Status {
        let mut status = record.status();
        let lease_ms = record.lease_ms().map_or(0, |_| record.lease.shortest_ms());
        status.lease_ms = (!record.released).then_some(lease_ms);
        if let Some(crew) = self.crew.as_ref().filter(|_| record.verdict.is_none()) {
            let saved = crew.saved();
            (status.flows_saved, status.bytes_saved) = (saved.flows.min(status.flows), saved.bytes);
            status.holdups = crew.holdups(cx);
            status.troubles = crew.troubles(cx).collect();
        } else if let Some(crew) = self.crew.as_ref().filter(|_| record.failure().is_none()) {
            status.risks = crew.risks(cx, record, since);
        }
        status
    }

    /// Its outcome counts for nothing if it has paused.
    fn locate(
        &mut self,
        cx: &mut Context,
        record: &Record,
        reader: HostId,
        flow: FlowId,
        standing: Standing,
    ) -> Result<(), Error> {
        let log = &self.term.log;
        if let Some(cause) = log.drop_cause(flow.batch, record.tip.len) {
            return Err(cause);
        }
        let lot = self.crew.as_mut().and_then(|it| it.receiver_of(log, flow));
        if let Some(cause) = lot.and_then(|_| self.bar_to_reading(record, flow.batch)) {
            return Err(cause);
        }
        match (lot, &mut self.crew) {
            _ if record.has_gone_back() && standing == Standing::Lacks => {
                return Err(super::restored::unproven(reader, lot));
            }
            (Some(lot), Some(crew))
                if record.holdings.is_some() && record.verdict == Some(Verdict::Complete) =>
            {
                let holders = crew.holdings_of(cx, record, lot);
                if holders
                    .iter()
                    .all(|it| it.host != reader || it.state == HolderState::Blocked)
                {
                    let best = holders.iter().min_by_key(|it| it.state);
                    return Err(wrong_host(flow, best.map_or(lot, |it| it.host)));
                } else if standing == Standing::Joined {
                    crew.confirm(cx, record, reader);
                } else if crew.share_again(cx, log, record, [reader]).is_ok() {
                    crew.share_copies_again(cx, record, |host| host == reader);
                }
            }
            (Some(lot), Some(crew)) if record.failure().is_some() && lot != reader => {
                let (guide, has_copy) = crew.guide(cx, record, (lot, flow), reader);
                let has_paused = crew.hides_former_copies(reader, standing)
                    && crew.share_again(cx, log, record, [reader]).is_err();
                if has_paused || !has_copy || standing == Standing::Lacks {
                    return Err(wrong_host(flow, guide));
                }
                crew.share_copies_again(cx, record, |host| host == reader)
            }
            (Some(lot), _) if lot != reader => return Err(wrong_host(flow, lot)),
            (Some(_), Some(crew)) if standing == Standing::Joined => {
                crew.confirm(cx, record, reader)
            }
            (Some(_), Some(crew)) => _ = crew.share_again(cx, log, record, [reader]),
            _ if record.has_gone_back() => return Err(record::gone_back()),
            _ => return Err(no_flow(flow)),
        }
        Ok(())
    }
}
