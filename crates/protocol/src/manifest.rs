//! What a client asks to have moved.

use serde::{Deserialize, Serialize};

use crate::HostId;

/// Flows that join a coflow together. They are numbered from 0: group by group, and within a
/// group as `sender * receivers.len() + receiver`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub groups: Vec<Group>,
}

impl Batch {
    /// Limits every source to what `user` may read.
    pub fn limit_to(&mut self, user: u32) {
        for group in &mut self.groups {
            let limit = |sender: Sender| {
                let source = Box::new(sender.source);
                Sender {
                    source: Source::AsUser { user, source },
                    ..sender
                }
            };
            group.senders = group.senders.drain(..).map(limit).collect();
        }
    }
}

/// One flow from each sender to each receiver. A lone flow is a group of one by one. In this form
/// a shuffle's manifest grows with its hosts, not with its flows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub senders: Vec<Sender>,
    pub receivers: Vec<Receiver>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sender {
    pub host: HostId,
    pub source: Source,
    /// The source does not exist yet, and its flows start when it appears.
    pub late: bool,
    /// Declared total of this entry's flows.
    pub bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receiver {
    pub host: HostId,
    /// Declared total of this entry's flows.
    pub bytes: Option<u64>,
}

/// Where a sender's bytes are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// Every receiver gets these extents, joined.
    Extents {
        extents: Vec<Extent>,
        crc32c: Option<u32>,
    },
    /// Receiver `r` gets the bytes of `path` between entries `r` and `r + 1` of the `index` file,
    /// which holds big-endian 64-bit offsets.
    Partitioned { path: String, index: String },
    /// Every receiver gets, for each (data, index) pair of `files`, the index's entries
    /// `first..=end` as they are stored, then the data between them. `prefix` goes before each name.
    Slices {
        prefix: String,
        files: Vec<(String, String)>,
        first: u32,
        end: u32,
    },
    /// A source that may be sent only if this user, who named it, could read its files.
    AsUser { user: u32, source: Box<Source> },
}

impl Source {
    /// The source apart from who named it.
    pub fn unwrapped(&self) -> &Self {
        match self {
            Self::AsUser { source, .. } => source,
            source => source,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub path: String,
    pub offset: u64,
    /// `None` runs to the end of the file.
    pub length: Option<u64>,
}
