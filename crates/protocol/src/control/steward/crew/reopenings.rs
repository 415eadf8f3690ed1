//! Has the log keep the sum of every later opening of a source, before that opening offers anything.
//!
//! So a source with no such entry has one version, and a verdict needs no word from its sender. Any
//! other must be saved in the version of its last entry. A stand-in's opening is always a later one, and
//! only that may have a new sum: on each sender, the first stands.

use std::collections::BTreeMap;

use super::Crew;
use super::binding::changed_since_sum;
use crate::control::context::Context;
use crate::control::message::Order;
use crate::control::record::receipt::Reopening;
use crate::control::record::sums::SourceSum;
use crate::control::record::{Entry, Record};
use crate::sparse::Sparse;
use crate::{Digest, FlowId, HostId};

pub(super) const PAGE_SUMS: usize = 65_536;

/// A source's last entry.
#[derive(Clone, Copy)]
pub struct Noted {
    pub sender: HostId,
    pub sum: Digest,
    position: u32,
}

#[derive(Default)]
pub struct Reopenings {
    pub noted: BTreeMap<FlowId, Noted>,
    /// Two entries of one source differ, so any receiver's disk may have the other version.
    pub have_differed: bool,
    /// The length of the log up to the last page. Those that come until it is chosen share the next.
    written: u32,
    unwritten: Sparse<Vec<Reopening>>,
    /// Those whose senders wait until the log is chosen up to this length.
    unchosen: Sparse<Vec<(u32, Reopening)>>,
}

impl Reopenings {
    fn note(&mut self, position: u32, Reopening { sender, sum }: Reopening) {
        let (first, sum) = sum;
        let noted = Noted {
            sender,
            sum,
            position,
        };
        self.have_differed |= (self.noted.insert(first, noted)).is_some_and(|it| it.sum != sum);
    }
}

impl Crew {
    /// Takes those of the log's entry at this position, if it has any.
    pub(super) fn recall_reopenings(&mut self, position: u32, entry: &Entry) {
        for reopening in entry.unpack_reopenings().unwrap_or_default() {
            (self.reopenings.get_or_insert_default()).note(position, reopening);
        }
    }

    pub(super) fn noted(&self, first: FlowId) -> Option<Noted> {
        self.reopenings.as_ref()?.noted.get(&first).copied()
    }

    pub fn on_reopened(&mut self, sender: HostId, sums: Vec<SourceSum>) {
        if !sums.is_empty() {
            let reopenings = sums.into_iter().map(|sum| Reopening { sender, sum });
            (self.reopenings.get_or_insert_default().unwritten).edit(|all| all.extend(reopenings));
        }
    }

    /// The host gets its share again, and will then repeat those that it still waits for.
    pub(super) fn forget_reopenings_of(&mut self, host: HostId) {
        if let Some(all) = &mut self.reopenings {
            (all.unwritten).edit(|all| all.retain(|it| it.sender != host));
            (all.unchosen).edit(|all| all.retain(|it| it.1.sender != host));
        }
    }

    pub fn has_unwritten_reopenings(&self) -> bool {
        (self.reopenings.as_ref()).is_some_and(|it| !it.unwritten.is_empty())
    }

    /// Whether a sender waits for a write to be chosen.
    pub fn awaits_reopenings(&self) -> bool {
        (self.reopenings.as_ref()).is_some_and(|it| !it.unchosen.is_empty())
    }

    /// The page that must go into the log at this position, if there is one.
    pub fn take_reopenings(&mut self, position: u32) -> Option<Vec<Reopening>> {
        let all = (self.reopenings.as_mut()).filter(|it| it.written <= self.shared)?;
        let (mut page, mut unwritten) = (Vec::new(), all.unwritten.take().into_iter());
        while page.len() < PAGE_SUMS
            && let Some(reopening) = unwritten.next()
        {
            if (self.batches.as_ref()).is_some_and(|it| !it.allows(reopening.sum)) {
                continue;
            }
            let (sender, (first, sum)) = (reopening.sender, reopening.sum);
            if (self.standing_sum(sender, first)).is_some_and(|it| it != sum) {
                self.fail_source(sender, first, changed_since_sum(first).at(sender));
                continue;
            }
            let all = self.reopenings.as_mut()?;
            if !(all.noted.get(&first)).is_some_and(|it| (it.sender, it.sum) == (sender, sum)) {
                all.note(position, reopening);
                page.push(reopening);
            }
            let chosen_at = all.noted[&first].position + 1;
            all.unchosen.edit(|all| all.push((chosen_at, reopening)));
        }
        let all = self.reopenings.as_mut()?;
        all.unwritten.edit(|all| all.extend(unwritten));
        if page.is_empty() {
            return None;
        }
        all.written = position + 1;
        for &Reopening { sender, sum } in &page {
            if let Some(at) = self.find(sender) {
                self.members.edit(at).unnoted.edit(|all| all.remove(&sum.0));
            }
        }
        self.compare_again();
        Some(page)
    }

    /// Lets senders offer the openings that are chosen, or tells them that the verdict has come first.
    pub fn answer_reopenings(&mut self, cx: &mut Context, chosen: &Record) {
        let Some(all) = &mut self.reopenings else {
            return;
        };
        let is_decided = chosen.verdict.is_some();
        let is_due = |it: &mut (u32, _)| is_decided || it.0 <= chosen.tip.len;
        let due = (all.unchosen).edit(|all| Vec::from_iter(all.extract_if(.., is_due)));
        let too_late = is_decided.then(|| all.unwritten.take());
        let mut by_sender = BTreeMap::<HostId, Vec<SourceSum>>::new();
        for reopening in (due.into_iter().map(|it| it.1)).chain(too_late.unwrap_or_default()) {
            (by_sender.entry(reopening.sender).or_default()).push(reopening.sum);
        }
        for (sender, sums) in by_sender {
            let Some(mut member) = self.members.edit_host(sender) else {
                continue;
            };
            match is_decided {
                true => member.tell_verdict(cx, chosen),
                false => member.order(cx, chosen.ticket, Order::Offer(sums)),
            }
            member.is_spared = false;
        }
    }
}
