//! What a client asks for, to go on without a host.

use serde::{Deserialize, Serialize};

use crate::manifest::Source;
use crate::{FlowId, HostId};

/// Gives entries of the batches so far to other hosts. Flows keep their numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reroute {
    pub senders: Vec<SenderMove>,
    pub receivers: Vec<Move>,
    /// Sources may be sent from their new hosts only if this user could read them there.
    pub user: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub from: HostId,
    pub to: HostId,
    /// Only the entry that has this flow. That comes before a move of all the host's entries.
    pub flow: Option<FlowId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SenderMove {
    pub hosts: Move,
    /// For one entry, a source and its declared size. Otherwise the files keep their names.
    pub source: Option<(Source, Option<u64>)>,
    /// The source does not exist yet. One that was late stays so.
    pub late: bool,
}

impl Reroute {
    pub fn sources(&self) -> impl Iterator<Item = &Source> {
        let named = self.senders.iter().filter_map(|it| it.source.as_ref());
        named.map(|(source, _)| source)
    }

    /// As [`Batch::expanded_bytes`](crate::manifest::Batch::expanded_bytes).
    pub fn expanded_bytes(&self) -> u64 {
        let moves = self.moves().count() * size_of::<SenderMove>();
        moves as u64 + self.sources().map(Source::expanded_bytes).sum::<u64>()
    }

    pub fn moves(&self) -> impl Iterator<Item = &Move> {
        (self.senders.iter().map(|it| &it.hosts)).chain(&self.receivers)
    }
}
