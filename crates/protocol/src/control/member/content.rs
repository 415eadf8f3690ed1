//! What a receiver knows of its flows' bytes, and the doubts that it has yet to settle.

use std::collections::{BTreeMap, BTreeSet};

use crate::control::message::Decision;
use crate::control::record::sums::{ContentSum, content_term};
use crate::io::FlowCopy;
use crate::request::Error;
use crate::{Digest, FlowId, FlowKey, FlowMeta, HostId, Nanos, Stamp};

#[derive(Default)]
pub struct Content {
    /// Over the saved flows that have a digest, and how many those are.
    sum: Digest,
    digests: u32,
    /// What the verdict says that all of them sum to.
    pub recorded: Option<ContentSum>,
    /// No earlier boot had the share, so no reader can have seen other copies than this one has.
    pub first_hand: bool,
    /// An earlier boot may have had its one share, and could serve no reader from that.
    pub replayed_draft: bool,
    /// Its disk shows that an earlier boot had the share.
    pub restarted: bool,
    pub has_readers: bool,
    /// It has had a flow from a source that was opened twice.
    pub reopened: bool,
    /// Whether any receiver may have had a flow in two versions, if the verdict says.
    pub revised: Option<bool>,
    /// See [`Decision::keeps_formers`].
    pub keeps_formers: bool,
    /// It has passed flows on before the verdict, so another host may have a version that it has replaced since.
    pub has_fed: bool,
    /// Few coflows ever have any.
    pub doubts: Option<Box<Doubts>>,
}

#[derive(Default)]
pub struct Doubts {
    /// Saved flows to look at before the present event ends.
    pub due: Vec<FlowId>,
    /// Saved flows that are withheld until they have been read again, or compared.
    pub unjudged: BTreeSet<FlowId>,
    /// Saved flows that are withheld until they are shown to be those of the verdict.
    pub unproven: BTreeSet<FlowId>,
    /// What senders say of saved flows before the verdict, until the flows' digests are known.
    pub claims: BTreeMap<FlowId, (FlowMeta, HostId)>,
    pub aside: BTreeMap<FlowId, Aside>,
    /// The further whole copies of each flow.
    pub shelf: BTreeMap<FlowId, Vec<Aside>>,
    /// Copies that lost bytes before they were whole, whatever the store says of their digests.
    pub tainted: BTreeSet<FlowKey>,
    /// The copies that the driver is reading.
    pub rereading: BTreeSet<FlowKey>,
    /// What readers are told if such a copy, which was set aside, still cannot be read.
    pub refusals: BTreeMap<FlowKey, Error>,
    /// When to try again to read the copies that are set aside, and the pause after that.
    pub retry: Option<(Nanos, Nanos)>,
}

/// A copy that no longer counts as saved. It stays on the disk until another has taken its place.
#[derive(Clone, Copy)]
pub struct Aside {
    pub copy: FlowCopy,
    /// It may not be the verdict's.
    pub unproven: bool,
    /// It can be read, and a stand-in has other bytes, which may take its place.
    pub superseded: bool,
    /// The number of its replacement, unless that was begun before it was found.
    pub next: Option<u8>,
    /// How many other copies could not be read just before its turn.
    pub turn: u8,
    pub last_read: LastRead,
}

/// What came of the last try to read a copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LastRead {
    /// It succeeded, or there has been none.
    Sound,
    /// It failed while a disk was away or faulty. That proves nothing, even once the disk is back.
    Doubted,
    /// It failed on disks that worked.
    Damaged,
}

impl Aside {
    pub fn new(copy: FlowCopy, unproven: bool, next: Option<u8>) -> Self {
        Self {
            copy,
            unproven,
            superseded: false,
            next,
            turn: 0,
            last_read: LastRead::Sound,
        }
    }
}

impl Content {
    /// Takes what a complete coflow's verdict says of this host's flows.
    pub fn hear(&mut self, decision: &Decision) {
        (self.recorded, self.revised) = (decision.content, decision.revised);
        self.keeps_formers = decision.keeps_formers == Some(true);
    }

    pub fn add(&mut self, flow: FlowId, copy: FlowCopy) {
        self.reopened |= matches!(copy.meta.stamp, Stamp::Again(_));
        if let Some(term) = term(flow, copy) {
            (self.sum, self.digests) = (self.sum.plus(term), self.digests + 1);
        }
    }

    pub fn remove(&mut self, flow: FlowId, copy: FlowCopy) {
        if let Some(term) = term(flow, copy) {
            (self.sum, self.digests) = (self.sum.minus(term), self.digests - 1);
        }
    }

    /// What the digests sum to, if there is one for each of so many flows.
    pub fn sum(&self, flows: usize) -> Option<Digest> {
        (flows > 0 && self.digests as usize == flows).then_some(self.sum)
    }

    pub fn doubts(&mut self) -> &mut Doubts {
        self.doubts.get_or_insert_default()
    }

    pub fn withholds(&self, flow: FlowId) -> bool {
        let withholds = |d: &Doubts| d.unjudged.contains(&flow) || d.unproven.contains(&flow);
        self.doubts.as_deref().is_some_and(withholds)
    }

    pub fn is_unproven(&self, flow: FlowId) -> bool {
        (self.doubts.as_ref()).is_some_and(|doubts| doubts.unproven.contains(&flow))
    }

    pub fn aside(&self, flow: FlowId) -> Option<Aside> {
        self.doubts.as_ref()?.aside.get(&flow).copied()
    }

    pub fn deadline(&self) -> Option<Nanos> {
        Some(self.doubts.as_ref()?.retry?.0)
    }

    pub fn drop_settled_doubts(&mut self) {
        self.doubts.take_if(|doubts| {
            doubts.unjudged.is_empty()
                && doubts.unproven.is_empty()
                && doubts.claims.is_empty()
                && doubts.aside.is_empty()
                && doubts.shelf.is_empty()
                && doubts.tainted.is_empty()
                && doubts.rereading.is_empty()
        });
    }
}

impl Doubts {
    /// Whether there are any but of copies that have proved unreadable, or that are spare.
    pub fn are_open(&self, is_spare: impl Fn(FlowId, &Aside) -> bool) -> bool {
        let are_judged =
            self.unjudged.is_empty() && self.unproven.is_empty() && self.claims.is_empty();
        let are_spare =
            || (self.shelf.iter()).all(|(&flow, all)| all.iter().all(|it| is_spare(flow, it)));
        !(are_judged && are_spare() && self.rereading.is_empty())
    }

    /// The copies whose last read has proved nothing.
    pub fn doubted(&self) -> impl Iterator<Item = (FlowId, FlowCopy)> {
        let shelved = self
            .shelf
            .iter()
            .flat_map(|(flow, all)| all.iter().map(move |it| (flow, it)));
        let all = self.aside.iter().chain(shelved);
        all.filter(|it| it.1.last_read == LastRead::Doubted)
            .map(|(&flow, it)| (flow, it.copy))
    }

    /// Withholds a saved flow until it has been looked at.
    pub fn question(&mut self, flow: FlowId) {
        self.unjudged.insert(flow);
        self.due.push(flow);
    }

    /// The flow is no longer saved. Returns whether it was unproven.
    pub fn forget(&mut self, flow: FlowId) -> bool {
        self.unjudged.remove(&flow);
        self.claims.remove(&flow);
        self.unproven.remove(&flow)
    }
}

pub fn term(flow: FlowId, copy: FlowCopy) -> Option<Digest> {
    Some(content_term(flow, copy.meta.length, copy.digest()?))
}

/// Whether what is known of `old` shows it to have other bytes than `new`, which has its digest.
pub fn differs(old: FlowCopy, new: FlowCopy) -> bool {
    let crc = |copy: FlowCopy| copy.sums.map(|sums| sums.crc32c);
    old.meta.length != new.meta.length
        || (old.sums.is_some() && crc(old) != crc(new))
        || (old.digest().is_some() && old.digest() != new.digest())
}
