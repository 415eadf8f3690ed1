//! Who is in the cluster: one agreed chain of changes, off the path of coflows.
//! `docs/membership.md` describes it.
//!
//! 1. **One chain.** An entry is adopted only once the root has chosen it, so any two hosts' chains
//!    are the same up to the lesser epoch.
//! 2. **Each epoch is sound.** [`Chain::check`] lists what holds in every one.
//! 3. **Nothing but a change waits for the root.** A host acts on the chain that it has, and takes
//!    later epochs from any peer. Only an empty disk must first be *confirmed* by the root, since it
//!    cannot tell how old a peer's chain is. In a [new cluster](founding) a quorum's word does that.
//! 4. **Suspicion changes no quorum.** An eviction only changes which voters a group wants.

mod chain;
mod entry;
mod founding;
mod group;
mod list;
mod message;
mod neighbours;
mod nominees;
mod proposals;
mod pull;
mod replica;
mod role;
mod root;
mod rules;
mod shared;
mod steward;
#[cfg(test)]
mod tests;
mod upgrade;
mod wanted;

pub use self::chain::{Chain, Snapshot};
pub use self::entry::{
    Change, Entry, Epoch, Machine, PublicKey, Seat, Standing, Tip, Token, TokenId,
};
pub use self::group::{GroupId, Groups, Voters};
pub use self::list::HostList;
pub(super) use self::message::Message;
pub(super) use self::proposals::no_chain;
pub(super) use self::replica::{Replica, later_chain, unpack};
pub(super) use self::role::Membership;
pub(super) use self::root::{RootCopy, RootVoter};
pub(super) use self::rules::lent_anew;
pub use self::rules::{Proposal, has_left};
pub use self::shared::SharedChains;
pub use self::upgrade::lacks_hosts;
