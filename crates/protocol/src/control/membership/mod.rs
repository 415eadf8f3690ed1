//! Who is in the cluster: one agreed chain of changes, off the path of coflows.
//! `docs/membership.md` describes it.
//!
//! Invariants:
//!
//! 1. **One chain.** An entry is adopted only once the root has chosen it, so any two hosts' chains
//!    are the same up to the lesser epoch. Only an accepted restore makes a second branch, and no host
//!    passes from one to the other.
//! 2. **Nothing but a change waits for the root.** A host acts on the chain that it has, and takes
//!    later epochs from any peer. Only an empty disk must first be *confirmed* by the root, since it
//!    cannot tell how old a peer's chain is. In a [new cluster](founding) a quorum's word does that.
//! 3. **A root whose quorum has lost its state waits for an operator.** See [`seconding`].
//! 4. **Suspicion changes no quorum.** An eviction only changes which voters a group wants.

mod founding;
mod heir;
mod neighbours;
mod proposals;
mod pull;
mod replica;
mod role;
pub(super) mod seconding;
mod steward;
#[cfg(test)]
mod tests;
mod upgrade;

pub(super) use self::proposals::no_chain;
pub(super) use self::replica::{Replica, later_chain, unpack};
pub(super) use self::role::{Membership, News};
pub use self::upgrade::lacks_hosts;
pub use super::chain::*;
