//! Has the log keep the last word of each finished receiver, and the sums that senders tell, for when
//! their hosts cannot be asked again.
//!
//! A term takes a receipt for a report only where it would otherwise blame the host. The sums are then
//! [compared](super::sums) as ever. A receipt that stands fits every reading: a receiver reports
//! before it asks for one, and the reading's write takes back a receipt that differs from that report.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use super::reopenings::PAGE_SUMS;
use super::{Crew, MemberView};
use crate::control::context::turns::most_readings;
use crate::control::context::{Context, Stewardship};
use crate::control::record::receipt::{Finish, Receipt};
use crate::control::record::sums::{SourceSum, Summand, Summands};
use crate::control::record::{Entry, Log, Saved};
use crate::sparse::Sparse;
use crate::{HostId, Nanos, earlier};

/// How many summands a receiver's receipt counts for beside its own, in the pacing of notes.
const HEAD_ROWS: usize = 4;

#[derive(Default)]
pub struct Receipts {
    /// The senders' sums that the log lacks.
    firsts: Sparse<Vec<SourceSum>>,
    /// Until then they wait for the rest of their batch's, though some call awaits them.
    gathers_until: Option<NonZeroU64>,
    /// When to look for members to write of, and for how many rows a turn is booked then.
    next: Option<(Nanos, usize)>,
    /// The length of the log with its last page.
    written_below: u32,
}

impl Receipts {
    pub fn hear_first(&mut self, cx: &Context, sum: SourceSum) {
        self.firsts.edit(|all| all.push(sum));
        self.look_soon(cx);
    }

    /// A member may have finished, or have work again. Most coflows are decided before the look.
    fn look_soon(&mut self, cx: &Context) {
        self.next
            .get_or_insert((cx.now() + cx.link().patience(), 0));
    }
}

/// What a receiver has told this term since its last share, and what the log has of that.
#[derive(Default)]
pub struct Told {
    summands: Vec<Summand>,
    written: usize,
    receipt: Option<Finish>,
}

impl Told {
    pub fn hear(&mut self, summands: Summands) {
        self.written = self.written.min(summands.start as usize);
        summands.add_to(&mut self.summands);
    }

    /// Its share has been sent again, so it will tell them all again.
    pub fn start_again(&mut self) {
        (self.summands, self.written) = Default::default();
    }
}

/// Who speaks for a receiver.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Speaker {
    #[default]
    Itself,
    /// It has not answered its last share, and its receipt would stand in for the answer.
    Unheard,
    /// That receipt has been taken for its report.
    Receipt,
}

impl MemberView {
    pub(super) fn summands(&self) -> &[Summand] {
        self.told.as_ref().map_or(&[], |it| &it.summands)
    }

    fn finish(&self) -> Option<Finish> {
        Some(Finish {
            moved: self.moved,
            flows: self.receives,
            content: (self.content).filter(|_| self.receives > 0 && self.is_saved())?,
            revised: self.revised,
            bytes: self.progress.bytes,
        })
    }

    /// Its last receipt, if that is about the flows that it has now.
    fn receipt(&self) -> Option<Finish> {
        let receipt = self.told.as_ref()?.receipt;
        receipt.filter(|it| (it.moved, it.flows) == (self.moved, self.receives))
    }

    fn has_untrue_receipt(&self) -> bool {
        self.speaker == Speaker::Itself
            && self.receipt().is_some_and(|it| Some(it) != self.finish())
    }

    /// Who speaks for it once it has been sent its share again.
    pub(super) fn next_speaker(&self) -> Speaker {
        match self.receipt().is_some() && !self.has_untrue_receipt() {
            true => Speaker::Unheard,
            false => Speaker::Itself,
        }
    }

    /// Whether it has saved all its flows, as far as anyone has heard.
    pub(super) fn seems_finished(&self) -> bool {
        self.finish().is_some() || (self.speaker == Speaker::Unheard && self.receipt().is_some())
    }

    /// It is back, or has more to do, so nothing rests on its receipt any more.
    pub(super) fn hear_from(&mut self) {
        if std::mem::take(&mut self.speaker) == Speaker::Receipt {
            self.saved = 0;
        }
    }

    fn take_back_receipt(&mut self) -> Option<Receipt> {
        let is_untrue = self.has_untrue_receipt();
        self.told.as_mut().filter(|_| is_untrue)?.receipt = None;
        Some(Receipt::TakenBack(self.host))
    }

    /// How many rows it would take to bring its receipt up to date.
    fn unwritten_rows(&self) -> usize {
        let written = self.told.as_ref().map_or(0, |it| it.written);
        match self.finish() {
            Some(finish) if self.receipt() != Some(finish) => {
                HEAD_ROWS + self.summands().len() - written
            }
            _ => HEAD_ROWS * usize::from(self.has_untrue_receipt()),
        }
    }

    /// Adds as much of that to the page as has room for so many summands.
    fn write_receipt(&mut self, page: &mut Vec<Receipt>, room: usize) {
        let Some(finish) = self.finish() else {
            return page.extend(self.take_back_receipt());
        };
        let told = self.told.get_or_insert_default();
        let (start, end) = (told.written, told.summands.len().min(told.written + room));
        let summands = Summands {
            start: start as u32,
            parts: told.summands[start..end].to_vec(),
        };
        page.push(Receipt::Summands(self.host, summands));
        (told.written, told.receipt) = (end, (end == told.summands.len()).then_some(finish));
        page.extend(told.receipt.map(|it| Receipt::Finished(self.host, it)));
    }
}

impl Crew {
    pub fn receipts_deadline(&self) -> Option<Nanos> {
        let receipts = &self.gathering.as_ref()?.receipts;
        earlier(
            receipts.next.map(|it| it.0),
            receipts.gathers_until.map(NonZeroU64::get),
        )
    }

    /// Whether the chosen log has all that a later term would need from this host.
    pub(super) fn has_last_word_of(&self, host: HostId, log_len: u32) -> bool {
        let receipts = self.gathering.as_ref().map(|it| &it.receipts);
        receipts.is_some_and(|it| it.firsts.is_empty() && it.written_below <= log_len)
            && self.member(host).is_some_and(|it| it.unwritten_rows() == 0)
    }

    pub(super) fn look_for_receipts(&mut self, cx: &Context) {
        if let Some(gathering) = &mut self.gathering {
            gathering.receipts.look_soon(cx);
        }
    }

    /// The next page for the log, if it is time for one. It must go at this position. Senders' sums wait for no
    /// turn if some call awaits them. Then `lacking` says of how many of a batch's sources the log has no sum.
    pub fn take_receipts(
        &mut self,
        cx: &mut Context,
        position: u32,
        lacking: Option<impl Fn(u32) -> usize>,
    ) -> Option<Vec<Receipt>> {
        let receipts = &mut self.gathering.as_mut()?.receipts;
        let now = cx.now();
        let gathers_until = receipts.gathers_until.take();
        if let Some((lacking, last)) = lacking.zip(receipts.firsts.last()) {
            // Those that come until a page is chosen share the next.
            if receipts.written_below > self.shared {
                return None;
            }
            // A page that answers no call would only keep the next one waiting.
            let until = gathers_until.map_or(now + cx.link().pace().ack_delay(), NonZeroU64::get);
            if receipts.firsts.len() < lacking(last.0.batch) && now < until {
                receipts.gathers_until = NonZeroU64::new(until);
                return None;
            }
            receipts.written_below = position + 1;
            let page = |all: &mut Vec<_>| all.drain(..all.len().min(PAGE_SUMS)).collect();
            return Some(vec![Receipt::Firsts(receipts.firsts.edit(page))]);
        }
        let (_, mut room) = receipts.next.take_if(|next| next.0 <= now)?;
        let rows = self.members.iter().map(MemberView::unwritten_rows);
        let rows = rows.sum::<usize>() + receipts.firsts.len();
        if rows == 0 || !self.faults.is_empty() {
            return None;
        } else if room == 0 {
            let longest = cx.config().host_timeout;
            let (turns, pace) = cx.turns();
            let room = rows.min(most_readings(pace));
            let at = turns.book_receipts(now, now + longest, pace, room);
            receipts.next = Some(at.map_or((now + longest, 0), |at| (at + 1, room)));
            return None;
        }
        let mut page = Vec::new();
        let firsts = (receipts.firsts).edit(|all| all.split_off(all.len().saturating_sub(room)));
        room -= firsts.len();
        page.extend((!firsts.is_empty()).then_some(Receipt::Firsts(firsts)));
        self.members.edit_each(
            |it| it.unwritten_rows() > 0,
            |member| {
                let rows = member.unwritten_rows();
                if room >= HEAD_ROWS {
                    member.write_receipt(&mut page, room - HEAD_ROWS);
                    room = room.saturating_sub(rows);
                }
            },
        );
        receipts.next = Some((now + 1, 0));
        receipts.written_below = position + u32::from(!page.is_empty());
        Some(page).filter(|page| !page.is_empty())
    }

    /// For the write of a host's readings.
    pub fn take_back_receipt(&mut self, host: HostId) -> Option<Receipt> {
        let at = self.find(host)?;
        self.members.edit(at).hear_from();
        self.members.edit(at).take_back_receipt()
    }

    /// Finds the receivers that earlier terms have written of.
    pub(super) fn find_receipts(&mut self, written: Written) {
        for (host, (_, receipt)) in written.receivers {
            if let Some(mut member) = self.members.edit_host(host) {
                member.told.get_or_insert_default().receipt = receipt;
                member.speaker = Speaker::Unheard;
            }
        }
    }

    /// Takes the receipts of the silent receivers that have had no more flows since.
    pub fn recall_receipts(&mut self, cx: &Context, log: &Log) {
        let is_due = |it: &MemberView| {
            it.speaker == Speaker::Unheard
                && it.receipt().is_some()
                && cx.link().is_suspect(it.host)
        };
        if !self.members.doubted(cx).any(is_due) {
            return;
        }
        // A busy log always has entries that are yet to be chosen, and a verdict would follow them.
        let mut written = Written::of(log, log.len());
        self.members.edit_each(is_due, |member| {
            let Some((summands, Some(finish))) = written.receivers.remove(&member.host) else {
                return;
            };
            member.told = Some(Box::new(Told {
                written: summands.len(),
                summands,
                receipt: Some(finish),
            }));
            (member.saved, member.content) = (finish.flows, Some(finish.content));
            (member.revised, member.speaker) = (finish.revised, Speaker::Receipt);
            let (flows, bytes) = (finish.flows.into(), finish.bytes);
            (member.progress, member.progress_below) = (Saved { flows, bytes }, member.shared);
        });
        self.compare_again();
    }
}

/// What the receipts in a log come to.
#[derive(Default)]
pub struct Written {
    /// Each receiver's summands, and its `Finished` if that stands.
    pub receivers: BTreeMap<HostId, (Vec<Summand>, Option<Finish>)>,
}

impl Written {
    pub fn of(log: &Log, len: u32) -> Self {
        let mut this = Self::default();
        (0..len).for_each(|at| drop(this.take(log.get(at))));
        this
    }

    /// Takes the log's next entry. Returns the senders' sums that it has.
    pub fn take(&mut self, entry: &Entry) -> Vec<SourceSum> {
        let mut firsts = Vec::new();
        for receipt in entry.unpack_receipts().unwrap_or_default() {
            match receipt {
                Receipt::Finished(host, finish) => {
                    self.receivers.entry(host).or_default().1 = Some(finish)
                }
                Receipt::Summands(host, summands) => {
                    let (list, finish) = self.receivers.entry(host).or_default();
                    summands.add_to(list);
                    *finish = None;
                }
                Receipt::TakenBack(host) => self.receivers.entry(host).or_default().1 = None,
                Receipt::Firsts(sums) => firsts.extend(sums),
            }
        }
        firsts
    }
}
