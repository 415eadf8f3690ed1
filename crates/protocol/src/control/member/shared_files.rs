//! Files that several of a sender's sources name. A coflow completes only with one version of each.
//!
//! A source that takes such a file in a state which may differ from the last puts the sender in
//! *debt*: it must read the earlier sources again, and find their sums. One round of checks serves any
//! number of batches, so it waits for the seal or for a lull. The register has the debt before the new
//! source is offered, so no steward completes the coflow without the check, even if the sender dies.

use std::collections::BTreeMap;
use std::mem::take;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::control::context::Context;
use crate::control::message::Debt;
use crate::io::{Assurance, FileState};
use crate::{FlowId, Nanos};

/// The lull that starts a round doubles with each, so many times.
const MOST_DOUBLINGS: u8 = 20;

/// One opening of a source.
pub struct Look {
    pub first: FlowId,
    /// On the count of the driver's tokens. The source's bytes were the file's at some later time.
    pub at: u64,
    /// It had no sum to be compared with, so it may have taken any version.
    pub is_free: bool,
    /// This source has been neither looked at nor recalled.
    pub is_first: bool,
    /// Sources with the same number were named by one call, during which nobody may write to them. Only
    /// a first look can be part of that call.
    pub call: u64,
}

/// A file as the last free look found it.
struct Seen {
    /// `None` until there has been a look.
    state: Option<u64>,
    assurance: Assurance,
    call: u64,
    /// When that was first found, as in [`Look::at`].
    since: u64,
    sources: SmallVec<[FlowId; 2]>,
    /// No source has named its first byte in a later state, so it may have been appended to.
    may_grow: bool,
}

impl Default for Seen {
    fn default() -> Self {
        Self {
            state: None,
            assurance: Assurance::Nothing,
            call: 0,
            since: 0,
            sources: SmallVec::new(),
            may_grow: true,
        }
    }
}

impl Seen {
    fn add(&mut self, first: FlowId) {
        if self.sources.last() != Some(&first) {
            self.sources.push(first);
        }
    }

    fn stands(&self, file: &FileState, look: &Look) -> bool {
        let is_unbroken = match self.assurance {
            Assurance::Settled => true,
            Assurance::Watched { id, .. } => file.watch == Some(id),
            Assurance::Nothing => false,
        };
        let is_same_call = look.is_first && self.call == look.call;
        self.state == Some(file.state) && (is_unbroken || is_same_call)
    }
}

/// What the register has of the debt, as far as this sender knows.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Noted {
    #[default]
    No,
    /// The answer to this question will show that it has it.
    Asked(u64),
    Yes,
    /// A share has said so, and may have crossed the word that it was paid.
    Perhaps,
}

#[derive(Default)]
pub struct SharedFiles {
    /// By a hash of the path.
    seen: FxHashMap<u64, Seen>,
    /// The paths that the next round is for, and when it starts.
    stale: FxHashSet<u64>,
    round_at: Option<Nanos>,
    rounds: u8,
    /// No further source will come.
    has_all: bool,
    /// The sources whose checks have yet to start, and whether their files may have grown.
    due: BTreeMap<FlowId, bool>,
    noted: Noted,
    /// The debt may be an earlier boot's, and so for any file.
    is_inherited: bool,
    is_untold: bool,
}

impl SharedFiles {
    /// For a source that may have been sent before. It counts from now on, since its next look may be long in coming.
    pub fn recall(&mut self, first: FlowId, paths: Vec<u64>) {
        for path in paths {
            self.seen.entry(path).or_default().add(first);
        }
    }

    /// For a source whose batch has its fate.
    pub fn forget(&mut self, first: FlowId, paths: impl Iterator<Item = u64>) {
        self.due.remove(&first);
        // No round reads it again, and the next batch's fate waits for one.
        self.rounds = 0;
        for path in paths {
            self.seen.remove(&path);
            self.stale.remove(&path);
        }
    }

    /// `starts` are where the source's bytes start in each file.
    pub fn note(
        &mut self,
        cx: &mut Context,
        look: &Look,
        files: impl Iterator<Item = (FileState, u64)>,
    ) {
        for (mut file, start) in files {
            if self.has_all {
                file.assurance.forget_watch();
            }
            let seen = self.seen.entry(file.path).or_default();
            let is_alone = seen.sources.iter().all(|&it| it == look.first);
            if look.is_first {
                seen.add(look.first);
            }
            if seen.stands(&file, look) {
                continue;
            }
            if look.is_free || seen.state.is_none() {
                (seen.state, seen.assurance) = (Some(file.state), file.assurance);
                seen.call = look.call;
            }
            if look.is_free {
                seen.since = look.at;
                seen.may_grow &= start > 0 || is_alone;
            }
            if !is_alone && look.at <= seen.since {
                self.owe(cx, file.path);
            }
        }
    }

    /// For a source that has so far been part of the `sheaf`.
    pub fn add_beside(&mut self, sheaf: FlowId, first: FlowId, paths: Vec<u64>) {
        self.recall(first, paths);
        if let Some(&may_grow) = self.due.get(&sheaf) {
            self.due.insert(first, may_grow);
        }
    }

    pub fn is_due(&self, first: FlowId) -> bool {
        self.due.contains_key(&first)
    }

    fn owe(&mut self, cx: &mut Context, path: u64) {
        self.stale.insert(path);
        self.round_at = Some(cx.now() + (cx.link().patience() << self.rounds));
        if matches!(self.noted, Noted::No | Noted::Perhaps) {
            (self.noted, self.is_untold) = (Noted::Asked(cx.rng().u64(..)), true);
        }
    }

    /// No further source will come, so no watch is of use.
    pub fn close(&mut self) {
        if !std::mem::replace(&mut self.has_all, true) {
            (self.seen.values_mut()).for_each(|seen| seen.assurance.forget_watch());
        }
    }

    pub fn deadline(&self) -> Option<Nanos> {
        self.round_at
    }

    /// Starts a round if one is owed, and gives its sources. `looked_at` is each one's last [`Look::at`].
    pub fn start_round(&mut self, looked_at: impl Fn(FlowId) -> Option<u64>) -> Vec<FlowId> {
        if self.round_at.take().is_none() {
            return Vec::new();
        }
        self.rounds = MOST_DOUBLINGS.min(self.rounds + 1);
        for seen in take(&mut self.stale).iter().map(|path| &self.seen[path]) {
            let is_behind = |it: &&FlowId| looked_at(**it).is_some_and(|at| at < seen.since);
            for &first in seen.sources.iter().filter(is_behind) {
                *self.due.entry(first).or_insert(true) &= seen.may_grow;
            }
        }
        self.due.keys().copied().collect()
    }

    /// If a source awaits its check, says whether its files may have grown.
    pub fn take_due(&mut self, first: FlowId) -> Option<bool> {
        self.due.remove(&first)
    }

    /// Whether no flow may be offered, because the register may lack the debt.
    pub fn bars_offers(&self) -> bool {
        matches!(self.noted, Noted::Asked(_))
    }

    /// For a whole share, which says whether the register has a debt. Earlier words may have been lost.
    pub fn review(&mut self, is_listed: bool) {
        if is_listed && self.noted == Noted::No {
            self.noted = Noted::Perhaps;
        }
        self.is_inherited |= is_listed;
        self.is_untold = self.bars_offers();
    }

    pub fn on_noted(&mut self, question: u64) {
        if self.noted == Noted::Asked(question) {
            self.noted = Noted::Yes;
        }
    }

    /// Whether the debt may be for this file of a source that has yet to be opened.
    pub fn may_be_owed(&self, path: u64, first: FlowId) -> bool {
        let seen = (self.seen.get(&path)).filter(|it| it.state.is_some() || self.is_inherited);
        seen.is_some_and(|seen| seen.sources.iter().any(|&it| it != first))
    }

    /// Whether the register may have a debt, all of whose checks have begun.
    pub fn may_be_paid(&self) -> bool {
        matches!(self.noted, Noted::Yes | Noted::Perhaps)
            && self.stale.is_empty()
            && self.due.is_empty()
    }

    /// What the steward must hear now. `has_opened_all` is false while a source is being checked.
    pub fn take_word(&mut self, has_opened_all: bool) -> Option<Debt> {
        match self.noted {
            Noted::Asked(question) if take(&mut self.is_untold) => Some(Debt::Owed(question)),
            _ if has_opened_all && self.may_be_paid() => {
                (self.noted, self.is_inherited) = (Noted::No, false);
                Some(Debt::Paid)
            }
            _ => None,
        }
    }
}
