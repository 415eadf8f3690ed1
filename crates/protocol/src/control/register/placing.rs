//! Whether a term is asking the right keepers.
//!
//! The register may be kept under a host list that a keeper with a gap has never heard of. So such a
//! keeper's promise counts only if it was asked for after one without a gap had named its lists.

use super::Proposer;
use crate::HostId;
use crate::sparse::Sparse;

#[derive(Clone)]
pub enum Placing {
    /// Only these have promised, each with a gap, and whether it takes the list for the cluster's first.
    Unknown(Sparse<Vec<(HostId, bool)>>),
    /// No keeper that has promised has a gap.
    Known,
    /// Any promise counts from this poll on.
    Since(u32),
}

impl Placing {
    pub fn new() -> Self {
        Self::Unknown(Sparse::default())
    }

    /// Returns whether the promise counts. It may begin a new poll, which all keepers must then be sent.
    pub fn admits<V>(
        &mut self,
        proposer: &mut Proposer<V>,
        all_hosts: &[HostId],
        (from, poll): (HostId, u32),
        (placed, is_first_list): (bool, bool),
    ) -> bool {
        let is_news = match self {
            Self::Since(since) => return placed || poll >= *since,
            Self::Known => !placed,
            Self::Unknown(gapped) if placed => !gapped.is_empty(),
            Self::Unknown(gapped) => {
                gapped.edit(|all| all.retain(|it| it.0 != from));
                gapped.edit(|all| all.push((from, is_first_list)));
                // Where every host has promised, there is no other that could keep it.
                (all_hosts.iter()).all(|&host| gapped.iter().any(|it| it.0 == host))
                    || proposer
                        .keepers()
                        .all(|host| gapped.contains(&(host, true)))
            }
        };
        if is_news {
            proposer.next_poll();
            *self = Self::Since(proposer.poll());
        } else if placed {
            *self = Self::Known;
        }
        placed
    }
}
