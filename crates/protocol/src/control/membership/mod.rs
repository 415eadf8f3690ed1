//! Who is in the cluster: one agreed chain of changes, off the path of coflows.

mod chain;
mod entry;
mod group;
mod wanted;

pub use self::chain::{Chain, Snapshot};
pub use self::entry::{
    Change, Entry, Epoch, Machine, PublicKey, Seat, Standing, Tip, Token, TokenId,
};
pub use self::group::{GroupId, Voters};
