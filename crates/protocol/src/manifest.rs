//! What a client asks to have moved.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::HostId;

/// The kernel's own limit.
pub const MAX_PATH_BYTES: usize = 4_096;
/// Offsets have 48 bits on the wire.
pub const MAX_SOURCE_BYTES: u64 = (1 << 48) - 1;
/// The user of a source that root or the daemon's user named in another tenant's coflow.
pub const ROOT_RIGHTS: u32 = 0;
/// What an entry or a path counts for in [`Batch::expanded_bytes`], apart from its text.
const ITEM_BYTES: u64 = 64;

/// A list that as a rule has one item. A manifest has three for each listed flow, and allocates none of them.
pub type Few<T> = SmallVec<[T; 1]>;

/// Flows that join a coflow together. They are numbered from 0: group by group, and within a
/// group as `sender * receivers.len() + receiver`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub groups: Vec<Group>,
}

impl Batch {
    /// A measure of the memory that it takes once in use. Its encoded size is none: names compress,
    /// and a prefix is stored once for many.
    pub fn expanded_bytes(&self) -> u64 {
        let receivers = self
            .groups
            .iter()
            .map(|group| group.receivers.len().max(1) as u64);
        let sources = self.senders().map(|sender| sender.source.expanded_bytes());
        ITEM_BYTES / 4 * receivers.sum::<u64>() + sources.sum::<u64>()
    }

    pub fn senders(&self) -> impl Iterator<Item = &Sender> {
        self.groups.iter().flat_map(|group| &group.senders)
    }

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
    pub senders: Few<Sender>,
    pub receivers: Few<Receiver>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sender {
    pub host: HostId,
    pub source: Source,
    /// The source does not exist yet, and its flows start when it appears.
    pub late: bool,
    /// Declared total of this entry's flows. With fewer, the coflow fails.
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
        extents: Few<Extent>,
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
    /// Receiver `r` gets the entries `bounds[r]..=bounds[r + 1]` of the `index` file as they are stored, then
    /// the bytes of `path` between them. All the senders of a group have the same bounds.
    Ranges {
        path: String,
        index: String,
        bounds: Box<[u32]>,
    },
    /// A source whose paths name saved flows in place of files. It may be sent only if a caller of the coflow's
    /// tenant with this key could read those.
    AsReader { key: [u8; 16], source: Box<Source> },
    /// Files whose caller has promised that they are synced or check themselves, and will keep their bytes.
    Final { source: Box<Source> },
}

impl Source {
    /// Its first file, to name it in a message.
    pub fn name(&self) -> String {
        match self {
            Self::Extents { extents, .. } => extents.first().map(|at| at.path.to_string()),
            Self::Partitioned { path, .. } | Self::Ranges { path, .. } => Some(path.clone()),
            Self::Slices { prefix, files, .. } => files.first().map(|at| prefix.clone() + &at.0),
            Self::AsUser { source, .. }
            | Self::AsReader { source, .. }
            | Self::Final { source } => Some(source.name()),
        }
        .unwrap_or_default()
    }

    /// Shows `each` the length of every path, with its prefix.
    pub fn path_lengths(&self, mut each: impl FnMut(usize)) {
        match self.unwrapped() {
            Self::Extents { extents, .. } => extents.iter().for_each(|at| each(at.path.len())),
            Self::Partitioned { path, index } | Self::Ranges { path, index, .. } => {
                [path, index].iter().for_each(|at| each(at.len()))
            }
            Self::Slices { prefix, files, .. } => {
                // A prefix is held even with no name to go before.
                each(prefix.len());
                let names = files.iter().flat_map(|(data, index)| [data, index]);
                names.for_each(|name| each(prefix.len() + name.len()));
            }
            Self::AsUser { .. } | Self::AsReader { .. } | Self::Final { .. } => {}
        }
    }

    pub fn expanded_bytes(&self) -> u64 {
        let mut bytes = ITEM_BYTES + self.bounds().map_or(0, size_of_val) as u64;
        self.path_lengths(|length| bytes += ITEM_BYTES + length as u64);
        bytes
    }

    /// Where its receivers' partitions start and end, if each gets a range of them.
    pub fn bounds(&self) -> Option<&[u32]> {
        match self.unwrapped() {
            Self::Ranges { bounds, .. } => Some(bounds),
            _ => None,
        }
    }

    /// The same files, cut into ranges of partitions. `None` unless they are a file and its index.
    pub fn with_bounds(self, bounds: &[u32]) -> Option<Self> {
        match self {
            Self::Partitioned { path, index } | Self::Ranges { path, index, .. } => {
                Some(Self::Ranges {
                    path,
                    index,
                    bounds: bounds.into(),
                })
            }
            Self::AsUser { user, source } => Some(Self::AsUser {
                user,
                source: source.with_bounds(bounds)?.into(),
            }),
            Self::AsReader { key, source } => Some(Self::AsReader {
                key,
                source: source.with_bounds(bounds)?.into(),
            }),
            Self::Final { source } => Some(source.with_bounds(bounds)?.marked_final(true)),
            Self::Extents { .. } | Self::Slices { .. } => None,
        }
    }

    /// Who named it, if that limits what it may be.
    pub fn user(&self) -> Option<u32> {
        match self {
            Self::AsUser { user, .. } => Some(*user),
            _ => None,
        }
    }

    pub fn marked_final(self, is_final: bool) -> Self {
        match is_final {
            true => Self::Final {
                source: self.into(),
            },
            false => self,
        }
    }

    pub fn is_final(&self) -> bool {
        match self {
            Self::AsUser { source, .. } => source.is_final(),
            source => matches!(source, Self::Final { .. }),
        }
    }

    pub fn crc32c(&self) -> Option<u32> {
        match self.unwrapped() {
            Self::Extents { crc32c, .. } => *crc32c,
            _ => None,
        }
    }

    /// Whether the manifest alone binds it: it is final, has a checksum, or names saved flows.
    pub fn is_self_bound(&self) -> bool {
        match self {
            Self::AsUser { source, .. } => source.is_self_bound(),
            Self::AsReader { .. } | Self::Final { .. } => true,
            source => source.crc32c().is_some(),
        }
    }

    /// Whether the call that names it gets no success until the log has its sum. A `late` one's sum is for `ready`.
    pub fn holds_call(&self, late: bool) -> bool {
        !late && !self.is_self_bound()
    }

    /// None unless it is a list of extents.
    pub fn extents(&self) -> &[Extent] {
        match self.unwrapped() {
            Self::Extents { extents, .. } => extents,
            _ => &[],
        }
    }

    /// Only of files, and not of saved flows.
    pub fn extents_mut(&mut self) -> Option<&mut Few<Extent>> {
        match self {
            Self::Extents { extents, .. } => Some(extents),
            Self::AsUser { source, .. } | Self::Final { source } => source.extents_mut(),
            _ => None,
        }
    }

    /// Its only extent, if that is of a file and has no checksum.
    pub fn lone_extent(&self) -> Option<&Extent> {
        match self {
            Self::Extents {
                extents,
                crc32c: None,
            } if extents.len() == 1 => extents.first(),
            Self::AsUser { source, .. } | Self::Final { source } => source.lone_extent(),
            _ => None,
        }
    }

    /// Whether both are [lone extents](Self::lone_extent), and differ at most in their places in the file.
    pub fn is_like(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::AsUser { user, source }, Self::AsUser { source: theirs, .. }) => {
                other.user() == Some(*user) && source.is_like(theirs)
            }
            (Self::Final { source }, Self::Final { source: theirs }) => source.is_like(theirs),
            (Self::Extents { .. }, Self::Extents { .. }) => {
                (self.lone_extent().zip(other.lone_extent())).is_some_and(|(a, b)| a.path == b.path)
            }
            _ => false,
        }
    }

    /// The source apart from who named it, and what they promised.
    pub fn unwrapped(&self) -> &Self {
        match self {
            Self::AsUser { source, .. }
            | Self::AsReader { source, .. }
            | Self::Final { source } => source.unwrapped(),
            source => source,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The extents of one file may share it.
    pub path: Arc<str>,
    pub offset: u64,
    /// `None` runs to the end of the file.
    pub length: Option<u64>,
}
