//! Moves an independent coflow's saved batches after a reroute of their receiver.
//!
//! Their sources may be gone, so the new receiver, their *heir*, gets them from the former ones, and from the
//! sources only what none of those has. A former receiver may not leave while an heir lacks one of its batches.

use std::collections::BTreeMap;

use super::Crew;
use super::dealing::parts_of;
use crate::control::context::Context;
use crate::control::message::{Order, Shortage, Supply, ToMember};
use crate::control::record::fates::Fates;
use crate::control::record::{Log, Record};
use crate::control::shares::routes::Plans;
use crate::control::shares::survey::Survey;
use crate::{FlowId, HostId, Run};

/// The hosts between which a batch has moved since it was saved.
#[derive(Default)]
pub struct Succession {
    formers: Vec<HostId>,
    heirs: BTreeMap<HostId, Heir>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Heir {
    /// The position in the log of the last reroute that gave it flows.
    since: u32,
    has_all: bool,
}

impl Succession {
    /// An heir's word in `before` stands, unless it has been given more flows since.
    pub fn of((log, plans): (&Log, &Plans), number: u32, before: Option<&Self>) -> Option<Self> {
        let (added, saved_at) = (log.position_of(number)?, log.saved_at(number)?);
        plans.concerning(number).next()?;
        let batch = (added, log.get(added).unpack()?);
        let parts = parts_of(&mut Survey::new(None, None), (log, plans), batch, |_| true).ok()?;
        let mut succession = Self::default();
        for (host, parts) in parts {
            for part in parts {
                let Some(change) = part.change.as_ref().filter(|it| it.position > saved_at) else {
                    continue;
                };
                if !change.leaving.is_empty() {
                    succession.formers.push(host);
                    succession.heirs.remove(&host);
                } else if !part.receives.is_empty() {
                    let heir = Heir {
                        since: change.position,
                        has_all: true,
                    };
                    let has_all = before.is_some_and(|it| it.heirs.get(&host) == Some(&heir));
                    succession.heirs.insert(host, Heir { has_all, ..heir });
                }
            }
        }
        (!succession.formers.is_empty()).then_some(succession)
    }

    pub fn is_owed(&self) -> bool {
        self.heirs.values().any(|it| !it.has_all)
    }
}

impl Crew {
    fn succession(&self, batch: u32) -> Option<&Succession> {
        self.batches.as_ref()?.moved.get(&batch)
    }

    /// Takes a host's word on a saved batch, and tells the former receivers if that frees or binds them.
    pub(super) fn hear_heir(&mut self, cx: &mut Context, host: HostId, batch: u32, has_all: bool) {
        let ticket = self.ticket();
        let Some(succession) = self
            .batches
            .as_mut()
            .and_then(|it| it.moved.get_mut(&batch))
        else {
            return;
        };
        let was_owed = succession.is_owed();
        succession
            .heirs
            .entry(host)
            .and_modify(|it| it.has_all = has_all);
        if succession.is_owed() == was_owed {
            return;
        }
        let fates = Fates {
            saved: vec![batch],
            owed: Vec::from_iter((!was_owed).then_some(batch)),
            ..Fates::default()
        };
        for former in self
            .members
            .iter_mut()
            .filter(|it| succession.formers.contains(&it.host))
        {
            former.order(cx, ticket, Order::Fates(fates.clone().into()));
        }
    }

    /// A former receiver that may have flows which this heir lacks, and has been silent for under the host timeout.
    pub fn silent_former(&self, cx: &Context, heir: HostId) -> Option<HostId> {
        let moved = self.batches.as_ref()?.moved.values();
        let owed = moved.filter(|it| it.heirs.get(&heir).is_some_and(|it| !it.has_all));
        owed.flat_map(|it| it.formers.iter().copied())
            .find(|&host| cx.link().is_suspect(host) && !cx.is_lost(host))
    }

    /// Takes the flows of moved batches out of those that a receiver asks for, and finds them a supplier.
    pub(super) fn fetch_moved(
        &mut self,
        cx: &mut Context,
        (log, record): (&Log, &Record),
        heir: HostId,
        flows: &mut Vec<FlowId>,
    ) {
        let Some(brief) = self.member(heir).and_then(|it| it.brief_serial) else {
            return;
        };
        let mut moved =
            Vec::from_iter(flows.extract_if(.., |it| self.succession(it.batch).is_some()));
        moved.sort_unstable();
        moved.dedup();
        for flows in moved.chunk_by(|a, b| a.batch == b.batch) {
            let mut supply = Supply::new(heir, heir, self.survey.profile, brief);
            supply.flows = Run::cover(flows.to_vec());
            self.pass_to_former(cx, (log, record), supply);
        }
    }

    /// Whether an order is an heir's, or a loan's after a failure that may have come before the heir had its flows.
    pub(super) fn is_for_formers(&self, record: &Record, is_loan: bool) -> bool {
        self.batches.is_some()
            && if is_loan {
                record.failure().is_some()
            } else {
                record.verdict.is_none()
            }
    }

    /// Gives each batch of an order to a former receiver that answers and has not had it, or else to the senders.
    /// A loan goes to the present receiver too, and to no sender.
    pub(super) fn pass_to_former(
        &mut self,
        cx: &mut Context,
        (log, record): (&Log, &Record),
        mut order: Supply,
    ) {
        let all = std::mem::take(&mut order.flows);
        let has_refused = self
            .batches
            .as_ref()
            .is_some_and(|it| it.refusal(order.lot).is_some());
        let receiver = Some(order.lot).filter(|_| record.failure().is_some() && !has_refused);
        for runs in all.chunk_by(|a, b| a.first.batch == b.first.batch) {
            let formers = self
                .succession(runs[0].first.batch)
                .into_iter()
                .flat_map(|it| &it.formers);
            // A supplier returns flows with its latest order, which may be another batch's. So only its own
            // number, the last one tried, says where to go on.
            let is_next =
                |&&host: &&HostId| order.tried.last() < Some(&host) && !cx.link().is_suspect(host);
            if let Some(&former) = formers.chain(&receiver).filter(is_next).min() {
                let supply = Supply {
                    flows: runs.to_vec(),
                    tried: vec![former],
                    ..order.clone()
                };
                cx.tell_member(former, record.ticket, ToMember::Supply(supply.into()));
            } else if let Some(failure) = record.failure() {
                let shortage = order
                    .shortage
                    .clone()
                    .or(has_refused.then(|| Shortage::Lasting(failure.clone())));
                self.refuse_loan(
                    cx,
                    record,
                    Supply {
                        flows: runs.to_vec(),
                        shortage,
                        ..order.clone()
                    },
                );
            } else {
                let flows = runs.iter().copied().flat_map(Run::flows).collect();
                let heir = (order.to, (order.to, record.ticket));
                self.fetch_from_sources(cx, log, Some(record), heir, (flows, Vec::new()));
            }
        }
    }
}
