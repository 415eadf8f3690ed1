//! Sends whole groups to a peer in pieces, no faster than the link takes them. A link that overflows
//! starts afresh, and so would a transfer that queued everything at once.
//!
//! A transfer goes through each group in order of ID, and sends whatever the keeper then has of each:
//! a slot, a last record or a tombstone. So it has all that was there when it began, or what has taken
//! its place. The message that closes it has the mark, which stands for what was dropped meanwhile.
//! It leaves out what the peer's [summary](super::summary) shows it to have.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Keeper;
use super::summary::Likeness;
use super::tombstones::{Page, last_id_before};
use crate::control::chain::GroupId;
use crate::control::context::{Context, Timer};
use crate::control::message::groups::{Inventory, RecallAnswer, Sealed, Summary};
use crate::control::message::{Message, ToKeeper};
use crate::control::register::Ballot;
use crate::{CoflowId, HostId, MILLISECOND, Nanos};

/// Registers sent in one step, and the pause that lets the host do its other work.
const STEP_IDS: usize = 256;
const STEP_PAUSE: Nanos = MILLISECOND;
/// To leave out so many is as much work as to send one.
const ALIKE_PER_SENT: usize = 8;
/// A peer that asks for more at once gets no answer to its oldest question.
const MAX_TRANSFERS: usize = 1_024;

#[derive(Clone, Copy)]
pub struct Part {
    pub group: GroupId,
    pub generation: u32,
    /// Tombstones of IDs made before this time are not sent.
    pub tombstones_from_ms: u64,
}

impl Part {
    pub fn whole(group: GroupId, generation: u32) -> Self {
        Self {
            group,
            generation,
            tombstones_from_ms: 0,
        }
    }
}

/// What ends a transfer, as it stood when that began.
pub enum Closing {
    Recalled(RecallAnswer),
    Bequeathed(u32, Vec<(GroupId, u32)>),
    Sealed(GroupId, Ballot, Box<Sealed>),
    Fetched(Part, u32, Inventory),
}

impl Closing {
    /// Whether both answer one question, which its asker has repeated.
    fn is_same(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Sealed(_, a, this), Self::Sealed(_, b, that)) => {
                (a, this.poll, this.number) == (b, that.poll, that.number)
            }
            (Self::Fetched(_, this, _), Self::Fetched(_, that, _)) => this == that,
            _ => false,
        }
    }

    /// The group that is moving, and whose calls wait for this.
    fn moving(&self) -> Option<GroupId> {
        match self {
            Self::Recalled(_) | Self::Bequeathed(..) => None,
            Self::Sealed(group, ..) | Self::Fetched(Part { group, .. }, ..) => Some(*group),
        }
    }
}

pub struct Transfer {
    parts: VecDeque<Part>,
    /// The last ID that was sent of the first part.
    after: Option<CoflowId>,
    /// What the peer has of the parts that have yet to begin, and of the first.
    summaries: BTreeMap<GroupId, Summary>,
    alike: BTreeSet<CoflowId>,
    closing: Closing,
}

impl Transfer {
    pub fn new(parts: Vec<Part>, closing: Closing) -> Self {
        Self {
            parts: parts.into(),
            after: None,
            summaries: BTreeMap::new(),
            alike: BTreeSet::new(),
            closing,
        }
    }

    pub fn without(self, summaries: BTreeMap<GroupId, Summary>) -> Self {
        Self { summaries, ..self }
    }
}

/// By peer. Those for moves come before those for recalls.
pub type Transfers = BTreeMap<HostId, VecDeque<Transfer>>;

impl Keeper {
    pub(super) fn supply(&mut self, cx: &mut Context, to: HostId, transfer: Transfer) {
        if to == cx.host() {
            return self.close(cx, to, transfer.closing);
        }
        let queue = self.transfers.entry(to).or_default();
        if queue.iter().any(|it| it.closing.is_same(&transfer.closing)) {
            return;
        }
        let at = match transfer.closing.moving() {
            Some(_) => queue.partition_point(|it| it.closing.moving().is_some()),
            None => queue.len(),
        };
        queue.insert(at, transfer);
        if queue.len() > MAX_TRANSFERS {
            queue.pop_front();
        }
        self.step(cx, to);
    }

    /// Whether it has more to send the peer for the group's move.
    pub fn is_supplying(&self, peer: HostId, group: GroupId) -> bool {
        let mut queue = self.transfers.get(&peer).into_iter().flatten();
        queue.any(|it| it.closing.moving() == Some(group))
    }

    pub fn continue_supply(&mut self, cx: &mut Context) {
        for to in Vec::from_iter(self.transfers.keys().copied()) {
            self.step(cx, to);
        }
    }

    fn step(&mut self, cx: &mut Context, to: HostId) {
        let Some(mut queue) = self.transfers.remove(&to) else {
            return;
        };
        let (mut sent, mut tombstones) = (0, Page::new());
        while let Some(transfer) = queue.front_mut() {
            let Some(&part) = transfer.parts.front() else {
                send_tombstones(cx, to, &mut tombstones);
                let done = queue.pop_front().expect("it was the first");
                self.close(cx, to, done.closing);
                continue;
            };
            if let Some(summary) = transfer.summaries.remove(&part.group) {
                let likeness = match transfer.closing.moving() {
                    Some(_) => Likeness::Version,
                    None => Likeness::Value,
                };
                transfer.alike = self.alike(part.group, likeness, &summary);
                sent += transfer.alike.len() / ALIKE_PER_SENT;
            }
            let Some(id) = self.next_id(cx, part, transfer.after) else {
                transfer.alike.clear();
                transfer.parts.pop_front();
                transfer.after = None;
                continue;
            };
            if sent >= STEP_IDS || cx.link().is_congested(to) {
                break;
            }
            transfer.after = Some(id);
            if transfer.alike.contains(&id) {
                continue;
            }
            sent += 1;
            if let Some(last) = self.archive.get(id) {
                cx.send(to, Message::Final(id, last));
            } else if let Some(copy) = self.copies.get(id) {
                let piece = ToKeeper::Copy(part.generation, copy.slot.clone(), copy.log.since(0));
                cx.tell_keeper(to, id, piece);
            } else if let Some(ticket) = self.archive.tombstones.get(id) {
                tombstones.push((id, ticket));
            }
        }
        send_tombstones(cx, to, &mut tombstones);
        if !queue.is_empty() {
            self.transfers.insert(to, queue);
            let pause = if sent >= STEP_IDS {
                STEP_PAUSE
            } else {
                10 * STEP_PAUSE
            };
            cx.hasten_timer(Timer::Supply, cx.now() + pause);
        }
    }

    fn next_id(&self, cx: &Context, part: Part, after: Option<CoflowId>) -> Option<CoflowId> {
        if cx.generation(part.group)?.generation != part.generation {
            return None;
        }
        let last_held_back = last_id_before(part.tombstones_from_ms);
        let firsts = [
            self.copies.first_of(part.group, after),
            self.archive.first_of(part.group, after),
            (self.archive.tombstones).first_of(part.group, after.max(last_held_back)),
        ];
        firsts.into_iter().flatten().min()
    }

    fn close(&mut self, cx: &mut Context, to: HostId, closing: Closing) {
        match closing {
            Closing::Recalled(answer) => cx.send(to, self.close_recall(answer)),
            Closing::Bequeathed(number, groups) => {
                let bequest = self.close_claim(cx, number, groups);
                cx.send(to, bequest)
            }
            Closing::Sealed(group, ballot, sealed) => self.close_seal(cx, group, ballot, sealed),
            Closing::Fetched(part, number, inventory) => {
                self.close_fetch(cx, to, part, (number, inventory))
            }
        }
    }
}

fn send_tombstones(cx: &mut Context, to: HostId, page: &mut Page) {
    if !page.is_empty() {
        cx.send(to, Message::Tombstones(std::mem::take(page)));
    }
}
