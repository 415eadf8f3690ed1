//! Answers the calls of a [loan](crate::control::front::borrower), and keeps nothing of it.

use std::collections::BTreeMap;

use super::super::Crew;
use super::gate::Place;
use super::plan::{Condition, Stock};
use super::stake_out;
use super::standing::answers;
use crate::control::context::Context;
use crate::control::message::{
    Answer, Borrowing, Decision, Role, Share, Shortage, Supply, ToMember,
};
use crate::control::record::{Log, Record};
use crate::control::shares::{Part, Receives};
use crate::request::{Code, Error, Verdict};
use crate::transport::{Basis, Load, Profile, Size, Stake};
use crate::{FlowId, HostId, Run};

impl Crew {
    /// Has the holders send a host these flows, which are in order under their lots.
    pub fn lend(
        &mut self,
        cx: &mut Context,
        record: &Record,
        (to, asked): (HostId, &Borrowing),
        mut lots: BTreeMap<HostId, Vec<FlowId>>,
    ) -> Answer {
        let is_at_hand = |name| {
            (self.holders_of(cx, record, name).iter())
                .any(|it| it.0.host == to && it.0.condition != Condition::Stuck)
        };
        // A failed coflow's holder fetches nothing that it lacks, and an open one's copy serves nobody.
        let has_refused = self.batches.as_ref().is_some_and(|it| it.has_loss_on(to));
        let lends_all = record.failure().is_some() || goes_by_readings(record) || has_refused;
        lots.retain(|&name, _| !asked.needs_share || !is_at_hand(name) || lends_all);
        // The flows are taken to be of the coflow's usual size.
        let saved = match record.verdict {
            Some(_) => record.saved,
            None => self.saved(),
        };
        let usual_bytes = saved.bytes / saved.flows.max(1);
        let total = usual_bytes * lots.values().map(Vec::len).sum::<usize>() as u64;
        let basis = self.survey.profile.basis;
        let profile = asked.profile.unwrap_or(Profile {
            ticket: record.ticket.of_loan(to, asked.micros),
            size: Some(Size {
                total,
                most_sent: total,
                most_received: total,
            }),
            senders: 1,
            receivers: 1,
            mesh: false,
            // A reader waits, however little hurry the coflow was in.
            basis: Basis {
                priority: basis.priority.max(asked.priority),
                ..basis
            },
            ..self.survey.profile
        });
        let mut parts = Vec::new();
        for (lot, flows) in lots {
            let load = |flows: u32| Load {
                flows,
                bytes: Some(usual_bytes * u64::from(flows)),
            };
            let mut supply = Supply::new(lot, to, profile, 0);
            supply.stake = asked.needs_share.then(|| Stake {
                loads: [load(flows.len() as u32), load(0)],
                ..Stake::default()
            });
            supply.flows = Run::cover(flows);
            parts.extend(
                supply
                    .flows
                    .chunk_by(|a, b| a.first.batch == b.first.batch)
                    .map(part_of),
            );
            self.lend_from_next(cx, record, supply);
        }
        let share = asked.needs_share.then(|| {
            // Every flow that it gets is proven by its stamp.
            let decision = Decision {
                verdict: Verdict::Complete,
                content: None,
                keeps_formers: None,
                revised: record.revised.map(|_| false),
            };
            let brief = self.brief(record, profile, Some(decision), Role::Loan(record.ticket));
            stake_out(&mut parts, &mut None);
            (brief, Share { upto: 0, parts })
        });
        let holders = (self.lots(record)).flat_map(|name| self.holders_of(cx, record, name));
        let silent = holders
            .filter(|it| !it.0.answers() || cx.link().is_doubtful(it.0.host))
            .map(|it| it.0.host);
        Answer::Lent(share, silent.collect())
    }

    /// A place that lends from several lots returns all that it lacks with its latest order.
    pub(super) fn pass_on_loan(
        &mut self,
        cx: &mut Context,
        log: &Log,
        record: &Record,
        mut rest: Supply,
    ) {
        let runs = std::mem::take(&mut rest.flows);
        let lots = match self.holders.as_ref().filter(|it| !it.formers.is_empty()) {
            Some(_) => {
                let lots = self.sort_by_lot(log, &runs).into_iter();
                Vec::from_iter(lots.map(|it| (it.0, Run::cover(it.1))))
            }
            None => vec![(rest.lot, runs)],
        };
        // The others are asked for again.
        for (_, flows) in lots.into_iter().filter(|it| it.0 == rest.lot) {
            self.lend_from_next(
                cx,
                record,
                Supply {
                    flows,
                    ..rest.clone()
                },
            );
        }
    }

    /// Gives a loan's order to the best place that has not had it.
    fn lend_from_next(&mut self, cx: &mut Context, record: &Record, mut supply: Supply) {
        let (name, is_complete) = (supply.lot, record.verdict == Some(Verdict::Complete));
        let flows = Vec::from_iter(supply.flows.iter().copied().flat_map(Run::flows));
        let places = Vec::from_iter(
            self.places_of(cx, record, name, &flows)
                .into_iter()
                .map(|it| it.0),
        );
        let holders = self.holders_of(cx, record, name);
        let holder_at = |place: &Place| {
            holders
                .iter()
                .find(|it| it.0.place(name, it.1) == *place)
                .map(|it| it.0)
        };
        // Only a holder can prove a complete coflow's flow. It fetches that from the other places.
        let mut lenders = Vec::from_iter(places.iter().filter(|it| {
            answers(cx, it.host)
                && if is_complete {
                    holder_at(it).is_some()
                } else if goes_by_readings(record) {
                    (it.lot, it.ticket) == (name, record.ticket)
                } else {
                    self.serves(**it)
                }
        }));
        // A reader does not wait until its holder is suspect. A host that leaves has all its lots to send.
        let merit = |place: &&Place| {
            let holder = holder_at(place);
            let flaws = holder.map(|it| {
                (
                    it.is_broken,
                    !it.is_whole,
                    cx.link().is_doubtful(it.host),
                    it.stock == Stock::Some,
                    it.condition == Condition::Leaving,
                )
            });
            (holder.is_none(), flaws)
        };
        // A host's places are asked in this order, so those that have had their turn are its first.
        lenders.sort_by_key(merit);
        for host in &supply.tried {
            lenders.extract_if(.., |it| it.host == *host).next();
        }
        if let Some(&&Place { host, ticket, .. }) = lenders.first() {
            if ticket == record.ticket {
                self.confirm_member(cx, record, host);
            }
            supply.tried.push(host);
            supply.is_complete = is_complete || goes_by_readings(record);
            return cx.tell_member(host, ticket, ToMember::Supply(supply.into()));
        }
        let silent = places
            .iter()
            .map(|it| it.host)
            .filter(|&it| !answers(cx, it));
        let silent = silent.min_by_key(|&it| cx.is_lost(it));
        let gone = holders
            .iter()
            .find(|it| it.0.condition == Condition::Gone)
            .map(|it| it.0.host);
        let error = match (supply.shortage, silent) {
            (Some(Shortage::Passing), _) => return,
            (_, Some(host)) if !cx.is_lost(host) => return,
            // A former receiver that lacks the flow says only that.
            (Some(Shortage::Lasting(error)), None) if error.code != Code::WrongHost => error,
            _ if let Some(host) = silent.or(gone) => {
                let message = format!("host {host} holds the flow, and does not answer");
                Error::new(Code::HostLost, message).at(host)
            }
            _ if let Some(failure) = record
                .failure()
                .filter(|_| places.iter().all(|&it| self.serves(it))) =>
            {
                failure.clone()
            }
            _ => return,
        };
        cx.tell_member(
            supply.to,
            supply.profile.ticket,
            ToMember::Lost(flows, error),
        );
    }
}

/// Whether only its receivers serve its flows, each once the register has recorded it.
fn goes_by_readings(record: &Record) -> bool {
    record.verdict.is_none() && record.independent.is_none()
}

/// The runs must be of one batch.
pub(super) fn part_of(runs: &[Run]) -> Part {
    Part {
        batch: runs[0].first.batch,
        receives: runs.iter().map(Receives::of).collect(),
        ..Part::default()
    }
}
