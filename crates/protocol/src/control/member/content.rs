//! What a receiver knows of its flows' bytes.

use crate::control::message::Decision;
use crate::control::record::sums::{ContentSum, content_term};
use crate::io::FlowCopy;
use crate::{Digest, FlowId, Stamp};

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
    /// It has passed flows on before the verdict, so its lot may have copies.
    pub has_fed: bool,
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
