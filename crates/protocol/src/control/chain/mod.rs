//! The chain as a value: its entries, what they add up to, and which changes it allows.
//!
//! Invariants:
//!
//! 1. **The same entries give the same chain.** Applying one reads no clock and draws nothing.
//! 2. **Each epoch is sound.** [`Chain::check`] lists what holds in every one.
//! 3. **A host that any generation may name is a peer**, unless it is declared destroyed.
//!
//! It sends and stores nothing. Keepers and movers read it, and `membership` agrees on it and spreads it.

mod branch;
mod companions;
mod entry;
pub(super) mod format_4;
mod group;
mod list;
mod nominees;
mod rules;
mod shared;
mod state;
mod wanted;

pub use self::branch::{Branch, Progress, Restore};
pub use self::entry::{
    Change, Entry, Epoch, Machine, PublicKey, Seat, Standing, Tip, Token, TokenId,
};
pub use self::group::{GroupId, Groups, Voters};
pub use self::list::HostList;
pub use self::rules::{Proposal, has_left};
pub use self::shared::SharedChains;
pub use self::state::{Chain, Snapshot};
