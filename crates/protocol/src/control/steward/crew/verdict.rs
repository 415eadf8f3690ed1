//! Works out a verdict and its proofs from the members' reports, and tells them once it is chosen.

use super::{Crew, MemberView};
use crate::HostId;
use crate::control::context::Context;
use crate::control::record::Record;
use crate::control::tally::Tally;
use crate::request::{Code, Error, Verdict};

impl Crew {
    /// The verdict on the flows shared out so far, once every one is saved and its sender has said
    /// what it sent. A sender that has gone silent is not waited for.
    pub fn verdict(&self, cx: &Context) -> Option<Verdict> {
        let heard = |member: &MemberView| member.has_opened() || cx.link().is_suspect(member.host);
        if !self
            .members
            .iter()
            .all(|member| member.is_saved() && heard(member))
        {
            return None;
        }
        let sum = |side: fn(&MemberView) -> Tally| self.members.iter().map(side).sum::<Tally>();
        let (opened, saved) = (sum(|member| member.opened), sum(|member| member.saved));
        if opened.flows == saved.flows && opened != saved {
            let message = "a source changed after its flows were saved, while its host restarted";
            return Some(Verdict::Failed(Error::new(Code::SourceChanged, message)));
        }
        Some(Verdict::Complete)
    }

    pub fn senders(&self) -> usize {
        self.members
            .iter()
            .filter(|member| member.sends > 0)
            .count()
    }

    /// What each sender sent. For one silent sender, that is what the others leave unexplained.
    pub fn sources(&self) -> Vec<(HostId, u32)> {
        let heard = self
            .members
            .iter()
            .filter(|member| member.has_opened())
            .map(|member| member.opened);
        let rest = self
            .members
            .iter()
            .map(|member| member.saved)
            .sum::<Tally>()
            .minus(heard.sum());
        let sum = |member: &MemberView| match member.has_opened() {
            true => Some((member.host, member.opened.sum)),
            false => (member.sends == rest.flows).then_some((member.host, rest.sum)),
        };
        self.members
            .iter()
            .filter(|member| member.sends > 0)
            .filter_map(sum)
            .collect()
    }

    /// What each receiver's checksums sum to.
    pub fn contents(&self) -> Vec<(HostId, u32)> {
        let sum = |member: &MemberView| Some((member.host, member.content?));
        self.members.iter().filter_map(sum).collect()
    }

    /// Tells the verdict to the members that must act on it. Most of a complete coflow's need not.
    pub fn announce(&mut self, cx: &mut Context, record: &Record) {
        if record.verdict.is_some() && !std::mem::replace(&mut self.announced, true) {
            let concerned =
                |member: &&mut MemberView| record.failure().is_some() || !member.is_saved();
            self.members
                .iter_mut()
                .filter(concerned)
                .for_each(|member| member.tell_verdict(cx, record));
            // A confirmed receiver serves readers with no quorum. This waits so as not to hold up
            // the verdict, and by then many have asked, or been released.
            self.confirm_at = Some(cx.now() + cx.link().patience() / 10);
        }
        if self.confirm_at.take_if(|at| *at <= cx.now()).is_some() {
            let unaware = |member: &&mut MemberView| member.receives > 0 && !member.confirmed;
            for member in self.members.iter_mut().filter(unaware) {
                member.confirm(cx, record);
            }
        }
    }
}
