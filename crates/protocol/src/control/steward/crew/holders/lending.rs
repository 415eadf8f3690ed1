//! Answers the calls of a [loan](crate::control::front::borrower), and keeps nothing of it.

use std::collections::BTreeMap;

use super::super::Crew;
use super::plan::{Condition, Holder};
use super::stake_out;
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
    /// Has the holders send a host these flows, which can never have other bytes, and which are in order under their lots.
    pub fn lend(
        &mut self,
        cx: &mut Context,
        (log, record): (&Log, &Record),
        (to, asked): (HostId, &Borrowing),
        mut lots: BTreeMap<HostId, Vec<FlowId>>,
    ) -> Answer {
        let is_at_hand = |name| {
            (self.holders_of(cx, record, name).iter())
                .any(|it| it.0.host == to && it.0.condition != Condition::Stuck)
        };
        let may_lack = |flow: &FlowId| record.failure().and(self.former_of(flow.batch)).is_some();
        lots.retain(|&name, flows| {
            !asked.needs_share || !is_at_hand(name) || flows.iter().any(may_lack)
        });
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
            self.pass_on(cx, log, record, supply);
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

    /// No holder that answers has these flows of a loan now. Tells its host, unless it is worth waiting.
    pub(in super::super) fn refuse_loan(&self, cx: &mut Context, record: &Record, supply: Supply) {
        let holders = self
            .holders_of(cx, record, supply.lot)
            .into_iter()
            .map(|it| it.0);
        let silent = holders.filter(|it| !it.answers() && (it.is_whole || it.host == supply.lot));
        let silent = silent.min_by_key(|it| (it.condition == Condition::Gone, cx.is_lost(it.host)));
        let error = match (supply.shortage, silent) {
            (Some(Shortage::Passing), _) | (None, None) => return,
            (None, Some(it)) if it.condition != Condition::Gone && !cx.is_lost(it.host) => return,
            (
                Some(Shortage::Lasting(error)),
                None
                | Some(Holder {
                    condition: Condition::Gone,
                    ..
                }),
            ) => error,
            (_, Some(it)) => {
                let message = format!("host {} holds the flow, and does not answer", it.host);
                Error::new(Code::HostLost, message).at(it.host)
            }
        };
        let flows = supply.flows.into_iter().flat_map(Run::flows).collect();
        cx.tell_member(
            supply.to,
            supply.profile.ticket,
            ToMember::Lost(flows, error),
        );
    }
}

/// The runs must be of one batch.
pub(super) fn part_of(runs: &[Run]) -> Part {
    let receives = |run: &Run| Receives {
        first: run.first.index,
        stride: run.stride,
        count: run.count,
        bytes: None,
    };
    Part {
        batch: runs[0].first.batch,
        receives: runs.iter().map(receives).collect(),
        ..Part::default()
    }
}
