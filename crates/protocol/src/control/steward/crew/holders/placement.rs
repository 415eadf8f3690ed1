//! Chooses the hosts for new copies.
//!
//! Stable hosts come first, and among them those that hold least of this coflow. The heaviest lots
//! choose first, so they are paired with the lightest. Ties are broken anew for each coflow.

use std::collections::{BTreeMap, BTreeSet};

use crate::control::chain::Chain;
use crate::ids::hash_host;
use crate::{HostId, Nanos};

/// Which hosts can hold two copies of a lot between them.
pub struct Racks<'a> {
    chain: &'a Chain,
    /// All active hosts are in one rack, so any two will do.
    is_one: bool,
}

impl<'a> Racks<'a> {
    pub fn of(chain: &'a Chain) -> Self {
        let is_one = false;
        let mut racks = Self { chain, is_one };
        let mut pairs = chain.active().windows(2);
        racks.is_one = !pairs.any(|pair| racks.are_apart(pair[0], pair[1]));
        racks
    }

    /// A host with no rack is apart from all others.
    pub fn are_apart(&self, a: HostId, b: HostId) -> bool {
        let rack = |host| self.chain.seat(host)?.machine.rack.as_deref();
        self.is_one || rack(a).is_none() || rack(a) != rack(b)
    }
}

/// How much of the coflow a host holds. The lowest is given more first.
pub type Weight = (u64, u64);

pub fn weight(host: HostId, bytes: u64, salt: u32) -> Weight {
    (bytes, hash_host(host, salt.into()))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    is_evicted: bool,
    /// When it last failed to take a copy. So all hosts are tried in turn.
    failed_at: Option<Nanos>,
    is_transient: bool,
}

/// The hosts that have not left.
pub struct Candidates(BTreeSet<(Drawbacks, Weight, HostId)>);

impl Candidates {
    pub fn of(
        chain: &Chain,
        failed_at: &BTreeMap<HostId, Nanos>,
        weigh: impl Fn(HostId) -> Weight,
    ) -> Self {
        let seats = chain.seats().filter(|(_, seat)| !seat.has_left());
        let ranked = seats.map(|(host, seat)| {
            let drawbacks = Drawbacks {
                is_evicted: !chain.is_active(host),
                failed_at: failed_at.get(&host).copied(),
                is_transient: !seat.may_vote(),
            };
            (drawbacks, weigh(host), host)
        });
        Self(ranked.collect())
    }

    /// The best host that `fits`, which then counts as holding so many `bytes` more.
    pub fn take(&mut self, bytes: u64, fits: impl Fn(HostId) -> bool) -> Option<HostId> {
        let found @ (drawbacks, (held, tie), host) = *self.0.iter().find(|it| fits(it.2))?;
        self.0.remove(&found);
        (self.0).insert((drawbacks, (held.saturating_add(bytes), tie), host));
        Some(host)
    }
}
