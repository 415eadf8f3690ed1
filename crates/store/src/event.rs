//! What a store tells its owner.

use std::ops::Range;

use tagflow_protocol::io::{Piece, StoredFlow};
use tagflow_protocol::{Checksums, FlowKey};

/// News from the disk.
#[derive(Debug)]
pub enum Event {
    /// An appended piece, or several adjacent ones joined, is synced and can be read.
    Saved(Piece),
    /// All of a flow is stored, and has these sums. It comes before the last piece's `Saved`,
    /// or first of all for a flow that recovery found.
    Whole(FlowKey, Checksums),
    /// The copy that this piece went to has taken these ranges from the one that it replaces, which
    /// lost the rest with a disk. They are synced, and need not be appended.
    Salvaged(Piece, Vec<Range<u64>>),
    /// The record with this token is synced, with every record and discard before it.
    Persisted(u64),
    /// [`crate::Store::free_bytes`] changed much.
    FreeSpace(u64),
    /// So did [`crate::Stats::reserve_bytes`].
    Reserve(u64),
    /// Some bytes of these flows were on a disk that has failed, or was missing at the start.
    /// Nothing of them is deleted.
    Lost(Vec<FlowKey>),
    /// A disk that was missing at the start has returned with bytes that no other had heard of. These
    /// [spares](FlowKey::is_spare) are new, or have more than they had.
    Found(Vec<StoredFlow>),
    /// It has also brought these records. The store has written them, perhaps under a later write of the owner's.
    Records(Vec<(Vec<u8>, Vec<u8>)>),
    /// No disk that was [missing](crate::Recovered::missing_disk) has any more records to bring. What is [lost](crate::Store::has_lost_journal)
    /// or [awaited](crate::Store::awaited_journal) may have changed.
    AllRead,
    /// An operator has [accepted](crate::Restore::Accepted) the store as it is, for this start or since.
    Accepted,
    /// For the log: a disk has failed, or works again.
    Notice(String),
}
