//! Tells a founder's first disk from a later one, though both start empty.
//!
//! The first epoch is made from a host list, so it can only say that it means each founder's
//! [first disk](SeatedDisk::First). Each of the root's first voters is a *witness*: it stores the first
//! name that it hears from each founder. **A disk is the first if a quorum of witnesses has its name, and
//! none has another.** Fewer than a quorum forget. Any other disk is a [substitute](crate::control::substitute).

use std::collections::{BTreeMap, BTreeSet};

use super::SeatedDisk;
use crate::control::chain::DiskName;
use crate::control::context::{Context, Records};
use crate::control::disk::Key;
use crate::control::keeper::Keeper;
use crate::control::message::membership::Message;
use crate::control::register::Keepers;
use crate::{HostId, Nanos};

/// After the first epoch the witnesses may be gone, so a disk waits only so many patiences for them.
const LATE_PATIENCES: Nanos = 4;

pub struct FirstDisks {
    /// What this host has heard as a witness.
    names: BTreeMap<HostId, DiskName>,
    question: Option<Question>,
}

/// This boot's question about its own disk.
struct Question {
    unheard: BTreeSet<HostId>,
    votes_needed: usize,
    is_denied: bool,
    deadline: Nanos,
}

fn is_founder(cx: &Context) -> bool {
    (cx.chain().seat(cx.host())).is_some_and(|seat| seat.disk == Some(SeatedDisk::First))
}

impl FirstDisks {
    pub fn new(names: BTreeMap<HostId, DiskName>) -> Self {
        let question = None;
        Self { names, question }
    }

    /// A simulator's founders start out sure, so their disks must look as if they had all met.
    pub fn skip_meeting(&mut self, cx: &mut Context) {
        let (chain, name) = (cx.chain().clone(), cx.disk.name);
        for (host, _) in chain.seats().filter(|(_, seat)| seat.joined == 1) {
            self.names.insert(host, name);
            cx.store(Key::FirstDisk(host), &name);
        }
    }

    /// Whether the disk may yet turn out to be the first.
    pub fn is_in_doubt(&self, cx: &Context) -> bool {
        let is_over =
            |it: &Question| it.is_denied || cx.chain().epoch() > 1 && cx.now() >= it.deadline;
        !cx.has_seated_disk()
            && !cx.is_accepted
            && is_founder(cx)
            && !self.question.as_ref().is_some_and(is_over)
    }

    /// Asks once in a boot, and returns when the doubt ends. In the first epoch a disk that is known to be
    /// the first asks too, since some witness may have yet to hear of it.
    pub fn advance(&mut self, cx: &mut Context, keeper: &mut Keeper) -> Option<Nanos> {
        let is_unheard_of = || !cx.disk.is_first || cx.chain().epoch() == 1 && cx.disk.name != 0;
        if self.question.is_none() && is_founder(cx) && is_unheard_of() {
            let unheard = BTreeSet::from_iter(cx.chain().first_root_voters());
            // A disk that forgot its name would pass for a later one.
            let disk = cx.disk;
            keeper.store_before_answers(cx, Key::Disk, &disk);
            for &witness in &unheard {
                keeper.send_when_synced(cx, witness, Message::IsFirstDisk(disk.name).into());
            }
            self.question = Some(Question {
                votes_needed: Keepers::quorum_of(unheard.len()).min(unheard.len()),
                unheard,
                is_denied: false,
                deadline: cx.now() + LATE_PATIENCES * cx.link().patience(),
            });
        }
        let deadline = self.question.as_ref()?.deadline;
        (deadline > cx.now() && self.is_in_doubt(cx)).then_some(deadline)
    }

    /// The question or its answer may have been lost.
    pub fn ask_again(&self, cx: &mut Context, keeper: &mut Keeper, witness: HostId) {
        if (self.question.as_ref()).is_some_and(|it| it.unheard.contains(&witness))
            && is_founder(cx)
        {
            keeper.send_when_synced(cx, witness, Message::IsFirstDisk(cx.disk.name).into());
        }
    }

    /// A later disk has missed the first names, and after the first epoch any number of witnesses may have one.
    pub fn answer(&mut self, cx: &mut Context, keeper: &mut Keeper, from: HostId, name: DiskName) {
        let is_first = is_founder(cx) && cx.has_seated_disk();
        let may_be_first =
            cx.chain().epoch() == 0 || cx.chain().epoch() == 1 && self.is_in_doubt(cx);
        if !is_first && !may_be_first {
            return;
        }
        let first = *self.names.entry(from).or_insert_with(|| {
            keeper.store_before_answers(cx, Key::FirstDisk(from), &name);
            name
        });
        keeper.send_when_synced(cx, from, Message::FirstDisk(name, first == name).into());
    }

    /// Returns whether the answer may have changed what the disk is taken for.
    pub fn hear(&mut self, cx: &mut Context, from: HostId, name: DiskName, agrees: bool) -> bool {
        let Some(question) = self.question.as_mut().filter(|_| name == cx.disk.name) else {
            return false;
        };
        if !question.unheard.remove(&from) {
            return false;
        }
        question.votes_needed = question.votes_needed.saturating_sub(1);
        question.is_denied |= !agrees;
        let is_first = !question.is_denied && (cx.disk.is_first || question.votes_needed == 0);
        let is_news = std::mem::replace(&mut cx.disk.is_first, is_first) != is_first;
        if is_news {
            let disk = cx.disk;
            cx.store(Key::Disk, &disk);
            cx.set_bare(cx.is_bare || !is_first);
        }
        is_news || !agrees
    }
}
