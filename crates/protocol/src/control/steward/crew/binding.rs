//! Gets the sums that [answers wait for](crate::control::steward), and holds each source to the first that it had.

use std::collections::BTreeSet;

use super::sums::sum_of;
use super::{Crew, Mark, MemberView};
use crate::control::context::Context;
use crate::control::message::ToMember;
use crate::control::record::sums::SourceSum;
use crate::request::{Code, Error};
use crate::{Digest, FlowId, HostId};

impl MemberView {
    fn is_past_asking(&self, cx: &Context) -> bool {
        self.has_sent() && (self.waiver.is_some() || cx.link().is_suspect(self.host))
    }
}

impl Crew {
    /// The senders whose sums only their receivers can tell.
    pub fn past_asking(&self, cx: &Context) -> Vec<HostId> {
        let odd = (self.members.doubted(cx)).chain(self.members.marked(Mark::Waived));
        Vec::from_iter(odd.filter(|it| it.is_past_asking(cx)).map(|it| it.host))
    }

    /// Whether any sender may have to be [asked](Self::ask_for_sums) again, since the last call.
    pub fn take_need_to_ask(&mut self) -> bool {
        std::mem::take(&mut self.has_shared_again)
    }

    pub fn ask_for_sums(&mut self, cx: &mut Context, sender: HostId, batch: u32) {
        if let Some(at) = self.find(sender)
            && (self.members.edit(at).summed_batches).edit(|all| all.insert(batch))
        {
            cx.tell_member(sender, self.ticket(), ToMember::SumsDue(batch));
        }
    }

    pub fn first_sums_heard(&self) -> usize {
        self.gathering.as_ref().map_or(0, |it| it.firsts.len())
    }

    /// Nothing else waits for a sender whose flows are all saved. So if one of these cannot tell the sums of its
    /// `unbound` sources, they are taken from its receivers.
    pub fn sum_for_finished<I: Iterator<Item = FlowId>>(
        &mut self,
        cx: &mut Context,
        senders: &[HostId],
        unbound: impl Fn(HostId) -> I,
    ) {
        let is_past_asking =
            |host: &&HostId| self.member(**host).is_some_and(|it| it.is_past_asking(cx));
        let firsts = Vec::from_iter(
            senders
                .iter()
                .filter(is_past_asking)
                .flat_map(|&it| unbound(it)),
        );
        let Some(gathering) = self.gathering.as_ref().filter(|_| !firsts.is_empty()) else {
            return;
        };
        // The calls that wait share a turn.
        match self.sum_at {
            Some(at) if cx.now() < at && at < cx.now() + cx.link().patience() / 4 => return,
            _ => self.sum_at = Some(cx.now() + cx.link().patience() / 4),
        }
        let batches = BTreeSet::from_iter(firsts.iter().map(|it| it.batch));
        let lists = Vec::from_iter(self.members.iter().map(|member| {
            let terms = member.summands().iter().copied();
            Vec::from_iter(terms.filter(|it| batches.contains(&it.0.batch)))
        }));
        let received = gathering.received(lists.iter().map(Vec::as_slice));
        let sums =
            Vec::from_iter((firsts.iter()).filter_map(|&it| Some((it, sum_of(&received, it)?))));
        if sums.len() < firsts.len() {
            self.ask_for_all_terms(cx);
        }
        self.hear_firsts(cx, sums);
    }

    /// The sum that this sender must find in a source, if it has had one.
    pub(super) fn standing_sum(&self, sender: HostId, first: FlowId) -> Option<Digest> {
        match self.noted(first) {
            Some(noted) => (noted.sender == sender).then_some(noted.sum),
            None if self.member(sender)?.unnoted.contains(&first) => None,
            None => self.gathering.as_ref()?.firsts.get(&first).copied(),
        }
    }

    /// Succeeds unless the receivers have other bytes of a source than its only opening summed.
    pub(super) fn check_firsts(&self, received: &[SourceSum]) -> Result<(), Error> {
        let differs = |(first, sum): &&SourceSum| {
            let told = self.gathering.as_ref().and_then(|it| it.firsts.get(first));
            told.is_some_and(|told| told != sum) && self.noted(*first).is_none()
        };
        (received.iter().find(differs)).map_or(Ok(()), |it| Err(changed_since_sum(it.0)))
    }
}

pub(super) fn changed_since_sum(FlowId { batch, index }: FlowId) -> Error {
    let message =
        format!("the source of flow {index} in batch {batch} changed after it was summed");
    Error::new(Code::SourceChanged, message)
}
