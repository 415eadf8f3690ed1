//! Has senders join a copy's ticket with the sources of some flows, aimed at its holder. Finding those takes
//! a pass over their batches, which all the senders that wait share.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::super::Crew;
use crate::control::context::Context;
use crate::control::context::turns::Pause;
use crate::control::message::{Order, Share, ToMember};
use crate::control::record::{Log, Record};
use crate::control::shares::routes::{Plans, Routed};
use crate::control::shares::survey::Survey;
use crate::control::shares::{self, Part, Targets};
use crate::{FlowId, HostId, Ticket};

pub struct Enlistment {
    sender: HostId,
    holder: (HostId, Ticket),
    /// The batches whose parts it has yet to be given.
    batches: BTreeSet<u32>,
    parts: Vec<Part>,
    order: Order,
}

impl Crew {
    /// The sender gets the order to send these flows once it has [their sources](Self::send_enlistments).
    pub(in super::super) fn enlist(
        &mut self,
        (sender, flows): (HostId, &[FlowId]),
        holder: (HostId, Ticket),
        order: Order,
    ) {
        self.holders_mut().enlistments.push(Enlistment {
            sender,
            holder,
            batches: flows.iter().map(|it| it.batch).collect(),
            parts: Vec::new(),
            order,
        });
    }

    pub fn send_enlistments(
        &mut self,
        cx: &mut Context,
        log: &Log,
        record: &Record,
    ) -> Result<(), Pause> {
        let holders = self.holders.as_mut();
        let Some(all) = holders
            .map(|it| &mut it.enlistments)
            .filter(|it| !it.is_empty())
        else {
            return Ok(());
        };
        let plans = Plans::of(log, self.shared).unwrap_or_default();
        while let Some(&number) = all.iter().filter_map(|it| it.batches.first()).min() {
            let added = log.position_of(number);
            cx.spend(added.map_or(0, |at| plans.work_on(log.get(at))))?;
            let takers = all
                .iter_mut()
                .filter_map(|it| it.batches.remove(&number).then_some(it));
            let takers = Vec::from_iter(takers);
            let Some(batch) = Routed::of(log, self.shared, &plans, number) else {
                continue;
            };
            let senders = BTreeSet::from_iter(takers.iter().map(|it| it.sender));
            let survey = &mut Survey::new(None, None);
            let parts = shares::split(survey, number, batch, |it| senders.contains(&it));
            for taker in takers {
                let part = parts.get(&taker.sender).map(|it| aimed(it, taker.holder.0));
                cx.charge_step(part.as_ref().map_or(0, Part::work));
                taker.parts.extend(part);
            }
        }
        while let Some(next) = self.holders_mut().enlistments.first() {
            cx.spend(next.parts.iter().map(Part::work).sum())?;
            let next = self.holders_mut().enlistments.remove(0);
            self.send_enlistment(cx, record, next);
        }
        Ok(())
    }

    fn send_enlistment(&mut self, cx: &mut Context, record: &Record, enlistment: Enlistment) {
        let (sender, (holder, ticket)) = (enlistment.sender, enlistment.holder);
        let Some(view) = self.holders_mut().view_mut(holder, ticket) else {
            return;
        };
        let (copy, parts) = (view.copy, enlistment.parts);
        view.helpers.extend((sender != holder).then_some(sender));
        let share = Share { upto: 0, parts };
        if sender == holder {
            (self.holders_mut()).order(cx, sender, ticket, Order::Add(share));
        } else {
            let mut brief = self.brief_of(record, &copy);
            (brief.again, brief.key) = (true, None);
            cx.tell_member(sender, ticket, ToMember::Join(brief, share));
        }
        (self.holders_mut()).order(cx, sender, ticket, enlistment.order);
    }
}

/// Only what it sends, and all to this holder.
fn aimed(part: &Part, holder: HostId) -> Part {
    let mut sends = part.sends.clone();
    for sends in &mut sends {
        let (hosts, loads) = (vec![holder; sends.targets.hosts.len()], Vec::new());
        sends.targets = Arc::new(Targets { hosts, loads });
    }
    Part {
        batch: part.batch,
        sends,
        ..Part::default()
    }
}
