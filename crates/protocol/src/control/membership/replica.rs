//! This host's copy of the chain: on its disk, and for peers that are behind.
//!
//! It holds only entries that the root has chosen, so any peer's copy is as good as the root's. The
//! disk has a snapshot and the entries since. Records are written in order, so a crash leaves a prefix.

use std::collections::VecDeque;
use std::sync::Arc;

use super::{Chain, Entry, Epoch, SharedChains, Snapshot, Tip};
use crate::codec;
use crate::control::context::lag::StoredChain;
use crate::control::context::{Context, Epochs, Records};
use crate::control::disk::{self, Found, Key};
use crate::control::message::membership::Message;
use crate::control::packed::Packed;

/// The disk gets a new snapshot after so many changes. Memory holds at least as many.
const CHANGES_PER_SNAPSHOT: usize = 2_048;

#[derive(Default)]
pub struct Replica {
    /// The latest entries, and how many changes they have.
    recent: VecDeque<Entry>,
    recent_changes: usize,
    /// The epoch of the disk's snapshot, and the changes since.
    stored: Epoch,
    stored_changes: usize,
    chains: SharedChains,
}

impl Replica {
    /// The disk's chain, which is at epoch 0 if it has none.
    pub fn load(found: &Found, chains: SharedChains) -> (Self, Arc<Chain>) {
        let snapshot = found.value(Key::Chain).and_then(unpack);
        let mut chain = snapshot.map(Chain::from).unwrap_or_default();
        let mut replica = Self {
            stored: chain.epoch(),
            chains,
            ..Self::default()
        };
        for entry in found.entries() {
            if entry.parent == chain.tip() {
                chain.apply(&entry);
                replica.remember(entry);
            }
        }
        let chain = replica.chains.share(Arc::new(chain));
        (replica, chain)
    }

    pub fn append(&mut self, cx: &mut Context, entry: Entry) {
        self.chains.apply(cx.chain_mut(), &entry);
        cx.store(Key::Epoch(entry.tip().epoch), &entry);
        self.remember(entry);
        if self.stored_changes >= CHANGES_PER_SNAPSHOT {
            self.store_snapshot(cx, cx.chain().epoch(), None);
        }
    }

    pub fn replace(&mut self, cx: &mut Context, chain: Arc<Chain>) {
        let before = std::mem::replace(cx.chain_mut(), self.chains.share(chain)).epoch();
        (self.recent, self.recent_changes) = Default::default();
        self.store_snapshot(cx, before, None);
    }

    fn remember(&mut self, entry: Entry) {
        self.recent_changes += entry.changes.len();
        self.stored_changes += entry.changes.len();
        self.recent.push_back(entry);
        while let Some(oldest) = (self.recent)
            .pop_front_if(|it| self.recent_changes - it.changes.len() >= CHANGES_PER_SNAPSHOT)
        {
            self.recent_changes -= oldest.changes.len();
        }
    }

    /// The disk has entries up to `last`, which the snapshot replaces.
    pub fn store_snapshot(&mut self, cx: &mut Context, last: Epoch, token: Option<u64>) {
        let stored = StoredChain {
            was_wiped: Some(cx.was_wiped()),
            snapshot: self.chains.pack(cx.chain()),
            acceptance: cx.lag.acceptance,
            acceptance_of_format_4: None,
        };
        cx.persist(Key::Chain, Some(codec::encode(&stored)), token);
        for epoch in self.stored + 1..=last {
            cx.erase(Key::Epoch(epoch));
        }
        (self.stored, self.stored_changes) = (cx.chain().epoch(), 0);
    }

    /// What a peer needs whose chain ends at `tip`.
    pub fn since(&self, chain: &Arc<Chain>, tip: Tip) -> Message {
        if tip.epoch >= chain.epoch() {
            return Message::Entries(Vec::new());
        }
        if let Some(at) = self.recent.iter().rposition(|entry| entry.parent == tip) {
            return Message::Entries(self.recent.range(at..).cloned().collect());
        }
        Message::Snapshot(self.chains.pack(chain))
    }
}

/// The chain of a disk that has been away, if that has seen a group move and ours has not. Without it the
/// host might know none of its groups' new voters, and so hear from none.
pub fn later_chain(ours: &Found, theirs: &Found) -> Option<Packed> {
    let chains = SharedChains::default();
    let [ours, theirs] = [ours, theirs].map(|it| Replica::load(it, chains.clone()).1);
    let is_later = theirs.epoch() > ours.epoch() && ours.progress().is_behind(theirs.progress());
    is_later.then(|| chains.pack(&theirs))
}

/// The value of [`Key::Chain`].
pub fn unpack(value: &[u8]) -> Option<Snapshot> {
    expand(&disk::decode(value)?)
}

pub fn expand(packed: &Packed) -> Option<Snapshot> {
    codec::decode(&packed.unpack()?)
}
