//! Small listed flows of one file, which a sender opens and keeps as one source.
//!
//! A *sheaf* serves only a first opening that finds the file quiet. It is never opened again:
//! whatever needs that breaks it up first, into the sources that the manifest has. So no peer
//! and no record knows of it. `journal/sheaves.md` has the measurements.

use std::sync::Arc;

use super::{Fingerprint, Source};
use crate::control::record::sums::SourceSum;
use crate::control::shares::{Feed, Sends, Targets};
use crate::manifest::{self, Extent, Few};
use crate::transport::bundle::MOST_FLOW_BYTES;
use crate::{Digest, FlowId, FlowKey};

/// So many are offered in one step of the control plane, and are checked if one of them must be.
const MOST_FLOWS: usize = 512;

/// Both lists are by part.
pub struct Sheaf {
    /// The flows' indexes, in rising order.
    pub(super) indexes: Vec<u32>,
    /// Of the flows whose digests the driver or their receivers have given.
    pub(super) terms: Vec<Option<Digest>>,
}

fn may_join(feed: &Feed) -> bool {
    let length = feed.source.lone_extent().and_then(|it| it.length);
    let fits = |length| (feed.bytes.unwrap_or(0)..=MOST_FLOW_BYTES).contains(&length);
    length.is_some_and(fits) && !feed.late
}

impl Source {
    /// Takes out the feeds that may join sheaves, and makes sources of them. No sheaf has a flow that lies
    /// between two of another's. `key` names the flow with an index.
    pub fn gather(sends: &mut [Sends], key: impl Fn(u32) -> FlowKey) -> Vec<Self> {
        let mut plain = Vec::new();
        for Sends { targets, feeds } in sends.iter_mut().filter(|it| it.targets.hosts.len() == 1) {
            let taken = feeds.extract_if(.., |feed| may_join(feed));
            let targets = &*targets;
            plain.extend(taken.map(|feed| (feed, targets)));
        }
        plain.sort_by_key(|it| it.0.first);
        let (mut plain, mut sources) = (plain.into_iter().peekable(), Vec::new());
        while let Some((mut whole, targets)) = plain.next() {
            let (mut targets, mut indexes, mut extents) =
                (targets.clone(), vec![whole.first], Vec::new());
            while indexes.len() < MOST_FLOWS
                && let Some((mut feed, more)) =
                    plain.next_if(|it| it.0.source.is_like(&whole.source))
            {
                extents.extend(feed.source.extents_mut().and_then(Few::pop));
                let Targets { hosts, loads } = Arc::make_mut(&mut targets);
                if loads.len() == hosts.len() {
                    loads.extend(&more.loads);
                }
                hosts.extend(&more.hosts);
                indexes.push(feed.first);
            }
            (whole.source.extents_mut().expect("it is an extent")).extend(extents);
            let mut source = Self::new(key(whole.first), whole, targets);
            if indexes.len() > 1 {
                let terms = vec![None; indexes.len()];
                source.sheaf = Some(Box::new(Sheaf { indexes, terms }));
            }
            sources.push(source);
        }
        sources
    }

    pub fn is_sheaf(&self) -> bool {
        self.sheaf.is_some()
    }

    /// What is to be stored of a sheaf's flow.
    pub fn fingerprint_of(&self, part: usize) -> Option<Fingerprint> {
        let content = self.sheaf.as_ref()?.terms[part];
        self.fingerprint.and(Some(Fingerprint { content }))
    }

    /// The first flows of the manifest's sources that it still stands for.
    pub fn unfinished(&self) -> Vec<FlowId> {
        let Some(sheaf) = &self.sheaf else {
            return vec![self.first.flow];
        };
        let parts =
            (0..self.parts()).filter(|&part| self.wanted[part] || sheaf.terms[part].is_none());
        parts.map(|part| self.key(part).flow).collect()
    }

    pub fn has_sum(&self) -> bool {
        match &self.sheaf {
            Some(sheaf) => !sheaf.terms.contains(&None),
            None => self.content().is_some(),
        }
    }

    /// Those of them that have no sum.
    pub fn unsummed(&self) -> Vec<FlowId> {
        let Some(sheaf) = &self.sheaf else {
            return Vec::from_iter(self.content().is_none().then_some(self.first.flow));
        };
        let parts = (0..self.parts()).filter(|&part| sheaf.terms[part].is_none());
        parts.map(|part| self.key(part).flow).collect()
    }

    /// Adds the sums of their first openings, where neither the manifest nor [`Self::wide_sum`] speaks for them.
    pub fn list_narrow_sums(&self, sums: &mut Vec<SourceSum>) {
        if let Some(sheaf) = self.sheaf.as_ref().filter(|_| self.needs_sum()) {
            let terms = sheaf.terms.iter().enumerate();
            sums.extend(terms.filter_map(|(part, &term)| Some((self.key(part).flow, term?))));
        } else if self.is_first && self.wide_sum().is_none() && self.needs_sum() {
            sums.extend(self.content().map(|sum| (self.first.flow, sum)));
        }
    }

    /// A sheaf's sources, as each would be if it had just been withdrawn.
    pub fn singles(&self) -> Vec<Self> {
        let single = |(part, extent): (usize, &Extent)| {
            let mut source = manifest::Source::Extents {
                extents: [extent.clone()].into(),
                crc32c: None,
            }
            .marked_final(self.files.is_final());
            if let Some(user) = self.files.user() {
                let inner = Box::new(source);
                source = manifest::Source::AsUser {
                    user,
                    source: inner,
                };
            }
            let feed = Feed {
                first: self.key(part).flow.index,
                source,
                late: false,
                bytes: extent.length,
            };
            let targets = Targets {
                hosts: vec![self.targets.hosts[part]],
                loads: Vec::from_iter(self.targets.loads.get(part).copied()),
            };
            let is_wanted = self.wanted[part];
            Self {
                wanted: vec![is_wanted],
                left: is_wanted.into(),
                fingerprint: self.fingerprint_of(part),
                before: self.before,
                is_first: self.is_first,
                call: self.call,
                named_at: self.named_at,
                history: self.history,
                looked_at: self.looked_at,
                asked: self.asked,
                again: self.again,
                ..Self::new(self.key(part), feed, Arc::new(targets))
            }
        };
        self.extents().iter().enumerate().map(single).collect()
    }
}
