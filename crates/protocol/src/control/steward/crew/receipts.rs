//! Has the log keep the last word of each finished receiver and wide sender, for when it cannot be asked again.
//!
//! A term takes a receipt for a report only where it would otherwise blame the host. The tallies
//! and sums must then agree as ever, and the verdict has that host prove its copies.

use std::collections::BTreeMap;

use super::{Crew, MemberView, of_flows};
use crate::control::context::{Context, Stewardship};
use crate::control::receipt::{Finish, HEAD_ROWS, Receipt, Row};
use crate::control::record::{Log, Reading, Record, Saved};
use crate::control::shares::Part;
use crate::control::sums::Summands;
use crate::control::tally::ContentSum;
use crate::control::turns::most_readings;
use crate::sparse::Sparse;
use crate::{Digest, FlowId, HostId, Nanos};

/// Summands that wait for the log. A receiver whose own are dropped is awaited by the next term.
const MOST_UNWRITTEN: usize = 1 << 16;

#[derive(Default)]
pub struct Receipts {
    /// What the log last has of each host.
    written: Sparse<BTreeMap<HostId, Finish>>,
    /// The summands that it lacks, in the order heard.
    unwritten: Vec<(HostId, Row)>,
    /// When to look for members to write of, and for how many rows a turn is booked then.
    next: Option<(Nanos, usize)>,
}

impl Receipts {
    pub fn hear(&mut self, from: HostId, parts: &[Row]) {
        if self.unwritten.len() + parts.len() <= MOST_UNWRITTEN {
            self.unwritten.extend(parts.iter().map(|&row| (from, row)));
        }
    }

    /// All summands will come again.
    pub fn start_again(&mut self) {
        self.unwritten = Vec::new();
    }

    /// Who may speak for a member that is about to be asked for them.
    pub(super) fn witness_of(&self, member: &MemberView) -> Witness {
        let written = self.written.get(&member.host);
        match written.is_some() && member.finish().as_ref() == written {
            true => Witness::Unheard,
            false => Witness::Own,
        }
    }

    /// A member may have finished, or have work again. Most coflows are decided before the look.
    pub fn look_soon(&mut self, cx: &Context) {
        self.next
            .get_or_insert((cx.now() + cx.link().patience(), 0));
    }
}

/// Who speaks for a member.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Witness {
    /// The member speaks for itself.
    #[default]
    Own,
    /// The log has a receipt of it, and it has yet to answer a request to say that again.
    Unheard,
    /// That has been taken for its report.
    Recalled,
}

impl MemberView {
    fn finish(&self) -> Option<Finish> {
        // One that only sends needs a receipt for the sums of its wide sources.
        let content = match self.receives {
            0 => (self.sends > 0 && self.told != 0).then(Digest::default),
            _ => self.content,
        };
        Some(Finish {
            routed: self.routed,
            saved: self.saved,
            opened: self.opened,
            content: content.filter(|_| self.is_done())?,
            reopened: self.reopened,
            revised: self.revised,
            bytes: self.progress.bytes,
        })
    }

    /// Whether that is about all the work that it has.
    fn fits(&self, finish: &Finish) -> bool {
        (finish.routed, finish.saved.flows, finish.opened.flows)
            == (self.routed, self.receives, self.sends)
    }

    /// It is back, or has more to do, so nothing rests on its receipt any more.
    pub(super) fn hear_from(&mut self) {
        if std::mem::take(&mut self.witness) == Witness::Recalled {
            self.saved = Default::default();
        }
    }
}

impl Crew {
    pub fn receipts_deadline(&self) -> Option<Nanos> {
        Some(self.gathering.as_ref()?.receipts.next?.0)
    }

    pub(super) fn look_for_receipts(&mut self, cx: &Context) {
        (self.gathering.iter_mut()).for_each(|it| it.receipts.look_soon(cx));
    }

    /// The next page for the log, if it is time for one.
    pub fn take_receipts(&mut self, cx: &mut Context) -> Option<Vec<Receipt>> {
        let receipts = &mut self.gathering.as_mut()?.receipts;
        let (now, (_, room)) = (cx.now(), receipts.next.take_if(|next| next.0 <= cx.now())?);
        let news = |member: &MemberView| {
            let (finish, written) = (member.finish(), receipts.written.get(&member.host));
            let is_untrue =
                written.is_some_and(|it| member.fits(it) && member.witness == Witness::Own);
            (finish.as_ref() != written && (finish.is_some() || is_untrue)).then_some(finish)
        };
        let news = self.members.iter().filter_map(|it| Some((it, news(it)?)));
        let news = Vec::from_iter(news.filter(|_| self.faults.is_empty()));
        if news.is_empty() {
            return None;
        }
        let mut parts = BTreeMap::from_iter(news.iter().map(|it| (it.0.host, Vec::new())));
        for (host, row) in &receipts.unwritten {
            parts.entry(*host).and_modify(|all| all.push(*row));
        }
        if room == 0 {
            let longest = cx.config().host_timeout;
            let (turns, pace) = cx.turns();
            let rows = parts.values().map(|it| HEAD_ROWS + it.len());
            let room = rows.sum::<usize>().min(most_readings(pace));
            let at = turns.book_receipts(now, now + longest, pace, room);
            receipts.next = Some(at.map_or((now + longest, 0), |at| (at + 1, room)));
            return None;
        }
        let (mut page, mut rows, mut taken) = (Vec::new(), 0, BTreeMap::new());
        for ((member, finish), (host, parts)) in news.into_iter().zip(parts) {
            let Some(room) = room.checked_sub(rows + HEAD_ROWS) else {
                break;
            };
            let mut summands = Summands { before: 0, parts };
            summands.before = member.told.wrapping_sub(summands.after());
            let finish = finish.filter(|_| summands.parts.len() <= room);
            summands.parts.truncate(room);
            taken.insert(host, summands.parts.len());
            receipts.written.edit(|all| match finish {
                Some(finish) => all.insert(host, finish),
                None => all.remove(&host),
            });
            let finish = finish.unwrap_or_default();
            rows += HEAD_ROWS + summands.parts.len();
            page.push(Receipt {
                host,
                finish,
                summands,
            });
        }
        receipts.unwritten.retain(|(host, _)| {
            let left = taken.get_mut(host).filter(|left| **left > 0);
            left.map(|left| *left -= 1).is_none()
        });
        receipts.unwritten.shrink_to_fit();
        receipts.next = Some((now + 1, 0));
        Some(page)
    }

    /// Finds the members that earlier terms have written of.
    pub(super) fn find_receipts(&mut self, log: &Log) {
        for (host, Receipt { finish, .. }) in receipts_in(log, self.shared) {
            if let (Some(at), Some(gathering)) = (self.find(host), &mut self.gathering) {
                self.members[at].witness = Witness::Unheard;
                (gathering.receipts.written).edit(|all| all.insert(host, finish));
            }
        }
    }

    /// Takes the receipts of the silent members that have had no more work since.
    pub fn recall_receipts(&mut self, cx: &Context, log: &Log, record: &Record) {
        let is_due =
            |it: &&MemberView| it.witness == Witness::Unheard && cx.link().is_suspect(it.host);
        let hosts = Vec::from_iter(self.members.iter().filter(is_due).map(|it| it.host));
        if hosts.is_empty() {
            return;
        }
        // A busy log always has entries that are yet to be chosen, and a verdict would follow them.
        let mut receipts = receipts_in(log, log.len());
        let read = self.readings(log, log.len(), record);
        let retold = self.gathering.as_ref().is_some_and(|it| it.restarted);
        for (host, (parts, ..)) in self.deal(log, record, |host| hosts.binary_search(&host).is_ok())
        {
            let (Some(at), Some(receipt)) = (self.find(host), receipts.remove(&host)) else {
                continue;
            };
            let (member, finish) = (&mut self.members[at], receipt.finish);
            member.witness = Witness::Own;
            // Its receivers may have spoken for a later opening.
            let is_outdated =
                member.receives == 0 && member.has_opened() && member.opened != finish.opened;
            if member.fits(&finish)
                && !is_outdated
                && has_readings(&receipt, &of_flows(&parts, &read))
                && (!retold || has_all_flows(&receipt))
            {
                (member.saved, member.opened) = (finish.saved, finish.opened);
                let receives = member.receives > 0;
                (member.content, member.reopened) =
                    (receives.then_some(finish.content), finish.reopened);
                (member.revised, member.unrevised) = (finish.revised, finish.unrevised());
                (member.witness, member.may_have_changed) = (Witness::Recalled, receives);
                (member.sending, member.checked) = (false, member.shared);
                let (flows, bytes) = (finish.saved.flows.into(), finish.bytes);
                member.progress = Saved { flows, bytes };
                self.on_summands(host, record.ticket, receipt.summands);
            }
        }
    }
}

/// Each host's last receipt among so many entries, with all its summands, unless it was taken back.
fn receipts_in(log: &Log, len: u32) -> BTreeMap<HostId, Receipt> {
    let mut all = BTreeMap::<HostId, (u32, Receipt)>::new();
    for page in (0..len).filter_map(|at| log.get(at).unpack_receipts()) {
        for mut next in page {
            let (last, after) = (all.remove(&next.host), next.summands.after());
            if let Some((_, mut last)) = last.filter(|last| last.0 == next.summands.before) {
                last.summands.parts.append(&mut next.summands.parts);
                next.summands = last.summands;
            }
            all.insert(next.host, (after, next));
        }
    }
    let stands = |it: &Receipt| it.finish != Finish::default() && it.summands.before == 0;
    let receipts = all.into_values().map(|it| it.1).filter(stands);
    receipts.map(|it| (it.host, it)).collect()
}

/// The receipts of a complete coflow, as proofs for the receivers that it has prove their copies.
pub(super) struct Proofs(BTreeMap<HostId, Receipt>);

impl Proofs {
    pub fn of(log: &Log, record: &Record) -> Self {
        let len = match record.revised {
            Some(true) => record.tip.len.min(log.len()),
            _ => 0,
        };
        Self(receipts_in(log, len))
    }

    pub fn unrevised(&self, host: HostId) -> Option<Digest> {
        self.0.get(&host)?.finish.unrevised()
    }

    /// The terms of a host's flows, if they make the verdict's sum.
    pub fn terms(&self, record: &Record, host: HostId, parts: &[Part]) -> Option<Vec<Reading>> {
        let (receipt, decision) = (self.0.get(&host)?, record.decision_for(host)?);
        let terms = (decision.revised?).then(|| of_flows(parts, &terms_of(receipt)))?;
        let sum = (terms.iter().map(|it| it.1)).fold(Digest::default(), Digest::plus);
        (decision.content? == ContentSum::Digests(sum)).then_some(terms)
    }
}

/// Whether its summands are those of all its flows, and no others.
fn has_all_flows(receipt: &Receipt) -> bool {
    let parts = receipt.summands.parts.iter().map(|part| part.1);
    parts.fold(Digest::default(), Digest::plus) == receipt.finish.content
}

/// Whether it shows the bytes that readers have had. It has no digest of a wide source's flow.
fn has_readings(receipt: &Receipt, read: &[Reading]) -> bool {
    let terms = terms_of(receipt);
    (read.iter()).all(|(flow, term)| terms.get(flow) == Some(term))
}

fn terms_of(receipt: &Receipt) -> BTreeMap<FlowId, Digest> {
    let mut terms = BTreeMap::<FlowId, Digest>::new();
    for &(flow, part) in &receipt.summands.parts {
        let term = terms.entry(flow).or_default();
        *term = term.plus(part);
    }
    terms
}
