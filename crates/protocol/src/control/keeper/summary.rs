//! Digests of what a keeper has of a group, by which a recall, a seal or a copy leaves that out.
//!
//! **A register is left out only if its piece would have changed nothing at the asker.** Two keepers
//! mostly differ in their newest IDs and in those that are expiring, so spans are shortest at both ends.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64;

use super::Keeper;
use super::copy::Past;
use crate::control::chain::GroupId;
use crate::control::message::groups::{Span, Summary};
use crate::{CoflowId, codec};

/// The most registers in a span. Unreleased ones are larger, and change at any age.
const MOST_UNRELEASED: usize = 4;
const MOST_RELEASED: usize = 32;

/// What makes two copies of an unreleased register alike.
#[derive(Clone, Copy)]
pub enum Likeness {
    Version,
    /// The same term's value. A write that only repeats that is not stored, so a restart forgets its number.
    Value,
}

/// Registers in order of ID, each with its hash.
type Hashes = Vec<(CoflowId, u64)>;

impl Keeper {
    pub fn summary(&self, group: GroupId, likeness: Likeness) -> Summary {
        Summary {
            unreleased: spans(&self.unreleased_hashes(group, likeness), MOST_UNRELEASED),
            released: spans(&self.released_hashes(group), MOST_RELEASED),
        }
    }

    /// The registers that the host of this summary has just as this one does.
    pub(super) fn alike(
        &self,
        group: GroupId,
        likeness: Likeness,
        summary: &Summary,
    ) -> BTreeSet<CoflowId> {
        let mut ids = matching(
            &self.unreleased_hashes(group, likeness),
            &summary.unreleased,
        );
        ids.extend(matching(&self.released_hashes(group), &summary.released));
        ids.into_iter().collect()
    }

    /// It leaves out those for which any piece is news of an earlier boot's vote.
    fn unreleased_hashes(&self, group: GroupId, likeness: Likeness) -> Hashes {
        let mut hashes = Vec::new();
        for (id, copy) in self.copies.of(group, None) {
            let mut slot = copy.slot.clone();
            if let (Some((version, _)), Past::Doubtful | Past::Known) =
                (&mut slot.accepted, copy.past)
            {
                if let Likeness::Value = likeness {
                    version.write = 0;
                }
                hashes.push((id, xxh3_64(&codec::encode(&(id, slot)))));
            }
        }
        hashes
    }

    fn released_hashes(&self, group: GroupId) -> Hashes {
        Vec::from_iter(self.archive.ids_of(group).map(|id| (id, xxh3_64(&id.0))))
    }
}

fn digest(hashes: &[(CoflowId, u64)]) -> u64 {
    hashes.iter().map(|it| it.1).fold(0, u64::wrapping_add)
}

/// The first span is the empty one before them all.
fn spans(hashes: &[(CoflowId, u64)], most: usize) -> Vec<Span> {
    let (mut spans, mut start, mut start_ms) = (Vec::new(), 0, 0);
    while start < hashes.len() {
        let count = start.min((hashes.len() - start) / 2).clamp(1, most);
        let end_ms = hashes[start + count - 1].0.created_ms() + u64::from(!spans.is_empty());
        let end = hashes.partition_point(|it| it.0.created_ms() < end_ms);
        spans.push(Span {
            ms: end_ms - start_ms,
            digest: digest(&hashes[start..end]),
        });
        (start, start_ms) = (end, end_ms);
    }
    spans
}

fn matching(mut hashes: &[(CoflowId, u64)], spans: &[Span]) -> Vec<CoflowId> {
    let (mut ids, mut end_ms) = (Vec::new(), 0u64);
    for span in spans {
        end_ms = end_ms.saturating_add(span.ms);
        let (within, later) =
            hashes.split_at(hashes.partition_point(|it| it.0.created_ms() < end_ms));
        if digest(within) == span.digest {
            ids.extend(within.iter().map(|it| it.0));
        }
        hashes = later;
    }
    ids
}

#[test]
fn only_what_both_have_is_left_out_and_most_of_that() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..200 {
        let id = |_| CoflowId((rng.u128(..2_000) << 80 | rng.u128(..1 << 64)).to_be_bytes());
        let ids = BTreeSet::from_iter((0..400).map(id));
        let all = Hashes::from_iter(ids.into_iter().map(|id| (id, xxh3_64(&id.0))));
        let (own, mut other) = (&all[..400 - rng.usize(..9)], all[rng.usize(..9)..].to_vec());
        other[rng.usize(..300)].1 ^= 1;
        let alike = matching(&other, &spans(own, MOST_RELEASED));
        let mut left_out = other.iter().filter(|it| alike.contains(&it.0));
        assert!(left_out.all(|it| own.contains(it)));
        assert!(alike.len() > 330, "{}", alike.len());
    }
}
