//! Adds up what members say of their flows' digests, into a sum for each source.
//!
//! Members restart and flows move, so a part may be missed or counted twice. One check finds that:
//! the sources' sums must make the same total as the receivers'. If they do not, the receivers are
//! asked for everything again.

use super::receipts::Receipts;
use super::{Crew, MemberView};
use crate::control::context::Context;
use crate::control::message::Order;
use crate::control::sizes;
use crate::control::sums::{MOST_NARROW_FLOWS, SourceSum, Summands};
use crate::manifest::Batch;
use crate::small_map::SmallMap;
use crate::sparse::Sparse;
use crate::{Digest, FlowId, HostId, Nanos, Ticket};

#[derive(Default)]
pub struct Gathering {
    /// The groups with several receivers, in order. In any other, each flow has its own source.
    fans: Sparse<Vec<Fan>>,
    sums: SmallMap<FlowId, Digest>,
    total: Digest,
    /// Receivers have been asked for all flows, so no sender is awaited.
    pub restarted: bool,
    /// A share has been sent again or moved since the totals last agreed.
    is_in_doubt: bool,
    /// When to give up waiting for what senders have yet to say.
    until: Option<Nanos>,
    pub receipts: Receipts,
}

#[derive(Clone, Copy)]
struct Fan {
    first: FlowId,
    flows: u32,
    receivers: u32,
}

impl Gathering {
    /// Notes which of a batch's flows share a source. It may have been noted before.
    fn survey(&mut self, number: u32, batch: &Batch) {
        let at = self.fans.partition_point(|fan| fan.first.batch < number);
        if self.fans.get(at).is_some_and(|it| it.first.batch == number) {
            return;
        }
        let groups = sizes::groups(batch).filter(|(_, group)| group.receivers.len() > 1);
        let fans = groups.map(|(index, group)| Fan {
            first: FlowId {
                batch: number,
                index,
            },
            flows: (group.senders.len() * group.receivers.len()) as u32,
            receivers: group.receivers.len() as u32,
        });
        self.fans.edit(|all| drop(all.splice(at..at, fans)));
    }

    fn source_of(&self, mut flow: FlowId) -> FlowId {
        let before = &self.fans[..self.fans.partition_point(|fan| fan.first <= flow)];
        if let Some(fan) = before.last().filter(|fan| fan.first.batch == flow.batch)
            && let at = flow.index - fan.first.index
            && at < fan.flows
        {
            flow.index -= at % fan.receivers;
        }
        flow
    }

    fn awaits_senders(&self) -> bool {
        let is_wide = |fan: &Fan| fan.receivers as usize > MOST_NARROW_FLOWS;
        !self.restarted && self.fans.iter().any(is_wide)
    }
}

impl Crew {
    pub(super) fn note_sources(&mut self, number: u32, batch: &Batch) {
        (self.gathering.iter_mut()).for_each(|gathering| gathering.survey(number, batch));
    }

    pub(super) fn doubt_sums(&mut self) {
        (self.gathering.iter_mut()).for_each(|gathering| gathering.is_in_doubt = true);
    }

    /// Mends the sums while the receivers answer, as they may not live to the verdict.
    pub fn mend_sums(&mut self, cx: &mut Context, is_sealed: bool) {
        if !self.gathering.as_ref().is_some_and(|it| it.is_in_doubt) {
            return;
        }
        let answers = |it: &MemberView| it.receives == 0 || !cx.link().is_doubtful(it.host);
        let all_answer = self.members.iter().all(answers);
        let can_tell = !is_sealed && all_answer && self.has_all_contents();
        let is_mended = can_tell && self.sums_agree();
        // That much is known before the others have finished.
        let is_missed = |it: &MemberView| it.is_out_of_step && it.receives > 0 && it.has_content();
        if !is_mended && (can_tell || (all_answer && self.members.iter().any(is_missed))) {
            self.retell_if_due(cx);
        } else if let Some(gathering) = &mut self.gathering {
            (gathering.is_in_doubt, gathering.until) = (!is_mended, None);
        }
    }

    fn sums_agree(&self) -> bool {
        let contents = self.members.iter().filter_map(|member| member.content);
        let total = contents.fold(Digest::default(), Digest::plus);
        self.gathering.as_ref().is_some_and(|it| it.total == total)
    }

    pub fn summands_deadline(&self) -> Option<Nanos> {
        self.gathering.as_ref()?.until
    }

    pub fn on_summands(&mut self, from: HostId, ticket: Ticket, summands: Summands) {
        let at = self.find(from).filter(|_| ticket == self.ticket());
        let (Some(at), Some(gathering)) = (at, &mut self.gathering) else {
            return;
        };
        let (member, after) = (&mut self.members[at], summands.after());
        member.is_out_of_step = member.told != summands.before && member.told != after;
        if member.told != summands.before {
            return;
        }
        member.told = after;
        gathering.receipts.hear(from, &summands.parts);
        for (flow, part) in summands.parts {
            let source = gathering.source_of(flow);
            let sum = gathering.sums.get_or_insert(source, Digest::default());
            (*sum, gathering.total) = (sum.plus(part), gathering.total.plus(part));
        }
    }

    /// Once every receiver has given its own sum, the sources' in order. If those are not to hand
    /// yet, it sees that they come.
    pub fn take_sums(&mut self, cx: &mut Context) -> Option<Vec<SourceSum>> {
        if self.sums_agree() {
            let sums = self.gathering.take()?.sums;
            let mut sums = Vec::from_iter(sums.iter().map(|(&first, &sum)| (first, sum)));
            sums.sort_unstable_by_key(|sum| sum.0);
            return Some(sums);
        }
        self.retell_if_due(cx);
        None
    }

    fn retell_if_due(&mut self, cx: &mut Context) {
        let (ticket, Some(gathering)) = (self.ticket(), &mut self.gathering) else {
            return;
        };
        let patience = gathering.awaits_senders().then(|| cx.link().patience());
        let until = cx.now() + patience.unwrap_or(0) / 4;
        if *gathering.until.get_or_insert(until) <= cx.now() {
            (gathering.sums, gathering.total, gathering.until) = Default::default();
            (gathering.restarted, gathering.is_in_doubt) = (true, false);
            gathering.receipts.start_again();
            for member in &mut self.members {
                let witness = gathering.receipts.witness_of(member);
                member.rouse_to_answer(cx);
                member.witness = witness;
                member.order(cx, ticket, Order::Retell);
                // A receiver has work left until it has answered.
                (member.told, member.saved, member.is_out_of_step) = Default::default();
                member.retell_serial = member.serial;
            }
        }
    }
}
