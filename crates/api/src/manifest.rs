//! What a client asks to have moved.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::HostId;

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// A new coflow: either all of its flows, or `open` to add them later in batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Submission {
    #[serde(skip_serializing_if = "is_default")]
    pub flows: Vec<Flow>,
    #[serde(skip_serializing_if = "is_default")]
    pub shuffles: Vec<Shuffle>,
    /// Flows come later, and the coflow cannot complete until it is sealed.
    #[serde(skip_serializing_if = "is_default")]
    pub open: bool,
    /// With `open`, each batch is saved, fails or is withdrawn on its own, and the coflow completes with those
    /// that are saved.
    #[serde(skip_serializing_if = "is_default")]
    pub independent: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub estimate: Option<Estimate>,
    /// Text by which operators can tell what the coflow is for.
    #[serde(skip_serializing_if = "is_default")]
    pub label: Option<String>,
    /// The coflow is released if it is neither read nor asked about by its owner for this long.
    /// Without it, a complete coflow stays until it is released, unless the host sets a lease.
    #[serde(skip_serializing_if = "is_default")]
    pub lease_ms: Option<u64>,
    /// From -3 to 3, and at most what the operator allows the tenant. A higher one goes first on
    /// every link. The default is 0, or the tenant's highest if that is less.
    #[serde(skip_serializing_if = "is_default")]
    #[schema(minimum = -3, maximum = 3)]
    pub priority: Option<i32>,
    /// It has no effect: every call waits until its sources are bound.
    #[serde(skip_serializing_if = "is_default")]
    pub await_senders: bool,
    /// With 2, the coflow is complete only once two hosts have synced every flow, in two racks where there
    /// are any. The default is 1.
    #[serde(skip_serializing_if = "is_default")]
    #[schema(minimum = 1, maximum = 2)]
    pub copies: Option<u8>,
}

impl Submission {
    /// A sealed coflow with `batch` as its batch 0.
    pub fn whole(batch: Batch) -> Self {
        let Batch { flows, shuffles } = batch;
        Self {
            flows,
            shuffles,
            ..Self::default()
        }
    }

    pub fn open(estimate: Option<Estimate>) -> Self {
        Self {
            open: true,
            estimate,
            ..Self::default()
        }
    }
}

/// Flows that join a coflow together. They are numbered from 0: first `flows`, then each shuffle's
/// as `sender * receivers + receiver`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Batch {
    #[serde(skip_serializing_if = "is_default")]
    pub flows: Vec<Flow>,
    #[serde(skip_serializing_if = "is_default")]
    pub shuffles: Vec<Shuffle>,
}

/// Bytes to move from one host to another: a whole file (`path`), `extents`, or `slices`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Flow {
    #[schema(value_type = u32)]
    pub from: HostId,
    #[schema(value_type = u32)]
    pub to: HostId,
    /// An absolute path on the sender, under one of its roots.
    #[serde(default, skip_serializing_if = "is_default")]
    pub path: Option<String>,
    /// Parts of files, joined in this order.
    #[serde(default, skip_serializing_if = "is_default")]
    pub extents: Option<Vec<Extent>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub slices: Option<Slices>,
    /// The declared size, which sets the coflow's rank.
    #[serde(default, skip_serializing_if = "is_default")]
    pub bytes: Option<u64>,
    /// The source does not exist yet. The flow starts when it is renamed into place.
    #[serde(default, skip_serializing_if = "is_default")]
    pub late: bool,
    /// The CRC-32C that the source's bytes must have.
    #[serde(default, skip_serializing_if = "is_default")]
    pub crc32c: Option<u32>,
    /// The named bytes will not change while the coflow may need them, and the files are synced or check
    /// themselves. No call then waits for their sum.
    #[serde(rename = "final", default, skip_serializing_if = "is_default")]
    pub is_final: bool,
}

impl Flow {
    /// A whole file of undeclared size.
    pub fn file(from: HostId, to: HostId, path: impl Into<String>) -> Self {
        Self {
            from,
            to,
            path: Some(path.into()),
            ..Self::default()
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Extent {
    pub path: String,
    #[serde(default)]
    pub offset: u64,
    /// Without a length, the extent runs to the end of the file.
    #[serde(default, skip_serializing_if = "is_default")]
    pub length: Option<u64>,
}

/// Partitions `first..end` of several indexed files. For each file the flow has its index entries
/// `first..=end`, as they are stored, and then the data between them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Slices {
    /// Text that goes before each name in `files`.
    #[serde(default)]
    pub prefix: String,
    /// Pairs of a data file and its index of big-endian 64-bit offsets.
    pub files: Vec<(String, String)>,
    pub first: u32,
    pub end: u32,
}

/// One flow from each sender to each receiver.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Shuffle {
    pub senders: Vec<Sender>,
    pub receivers: Vec<Receiver>,
    /// Rising partition numbers, one more than there are receivers. Receiver `r` gets each sender's partitions from
    /// the `r`th up to the next in one flow, with their index entries. Every sender then needs `path` and `index`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub partitions: Option<Vec<u32>>,
}

/// With `path` and `index`, each receiver gets its own partition. With `path` alone or `extents`,
/// every receiver gets the same bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Sender {
    #[schema(value_type = u32)]
    pub host: HostId,
    #[serde(default, skip_serializing_if = "is_default")]
    pub path: Option<String>,
    /// A file of big-endian 64-bit offsets into `path`, one more than there are receivers.
    #[serde(default, skip_serializing_if = "is_default")]
    pub index: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub extents: Option<Vec<Extent>>,
    /// The declared total of this sender's flows.
    #[serde(default, skip_serializing_if = "is_default")]
    pub bytes: Option<u64>,
    /// The source does not exist yet. Its flows start when it (or its index) is renamed into place.
    #[serde(default, skip_serializing_if = "is_default")]
    pub late: bool,
    /// The CRC-32C that the source's bytes must have. Not with `index`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub crc32c: Option<u32>,
    /// The named bytes will not change while the coflow may need them, and the files are synced or check
    /// themselves. No call then waits for their sum.
    #[serde(rename = "final", default, skip_serializing_if = "is_default")]
    pub is_final: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Receiver {
    #[schema(value_type = u32)]
    pub host: HostId,
    /// The declared total of this receiver's flows.
    #[serde(default, skip_serializing_if = "is_default")]
    pub bytes: Option<u64>,
}

/// A guess at the size of a coflow whose flows are not all declared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Estimate {
    pub total_bytes: u64,
    /// The most that one host sends or receives.
    pub bottleneck_bytes: u64,
}

/// A flow within its coflow. A coflow submitted whole has only batch 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FlowId {
    pub batch: u32,
    pub index: u32,
}

/// The flows to read in one call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadRequest {
    pub flows: Vec<FlowRange>,
    /// Send each flow as soon as it is saved, instead of in the order asked for.
    #[serde(default)]
    pub any_order: bool,
    /// Follow each header with the flow's CRC-32C.
    #[serde(default, skip_serializing_if = "is_default")]
    pub checksums: bool,
    /// Then give its digest, which a read that resumes must name.
    #[serde(default, skip_serializing_if = "is_default")]
    pub digests: bool,
    /// Fetch the flows that this host does not hold from others. That waits for the verdict.
    #[serde(default, skip_serializing_if = "is_default")]
    pub anywhere: bool,
}

/// A range of partitions to read from every sender.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PartitionRequest {
    pub first: u32,
    /// The partition after the last.
    pub end: u32,
    /// Only the senders of these batches. Without it, the read waits until the coflow's batches are final.
    #[serde(default, skip_serializing_if = "is_default")]
    pub batches: Option<Vec<u32>>,
    /// Frames to leave out, to go on with a read that broke.
    #[serde(default, skip_serializing_if = "is_default")]
    pub skip: u32,
    /// Follow each header with the CRC-32C of the frame's bytes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub checksums: bool,
    /// Fetch the flows that this host does not hold from others. That waits for the verdict.
    #[serde(default, skip_serializing_if = "is_default")]
    pub anywhere: bool,
}

/// `count` flows of one batch, from `index` in steps of `stride`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FlowRange {
    #[serde(default)]
    pub batch: u32,
    pub index: u32,
    #[serde(default = "one")]
    #[schema(default = 1)]
    pub count: u32,
    #[serde(default = "one")]
    #[schema(default = 1)]
    pub stride: u32,
}

fn one() -> u32 {
    1
}

impl FlowRange {
    pub fn single(FlowId { batch, index }: FlowId) -> Self {
        Self {
            batch,
            index,
            count: 1,
            stride: 1,
        }
    }

    /// The flows in the range, or `None` if it runs past the largest flow number.
    pub fn flows(self) -> Option<impl Iterator<Item = FlowId>> {
        let span = self.count.saturating_sub(1).checked_mul(self.stride)?;
        self.index.checked_add(span)?;
        Some((0..self.count).map(move |step| FlowId {
            batch: self.batch,
            index: self.index + step * self.stride,
        }))
    }
}
