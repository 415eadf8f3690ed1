//! Spare receivers: the hosts that a coflow may use in place of those that it names.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::HostId;

/// The hosts that take the flows of a receiver that is dead, stuttering, far too slow or full.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "spares must be \"stable\" or a list of hosts")]
pub enum Spares {
    Any(HostKind),
    /// With none, nothing moves, and the coflow only waits for room.
    Hosts(Vec<u32>),
}

impl Spares {
    pub const STABLE: Self = Self::Any(HostKind::Stable);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostKind {
    Stable,
}

/// Flows that were given to a spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Moved {
    #[schema(value_type = u32)]
    pub from: HostId,
    #[schema(value_type = u32)]
    pub to: HostId,
    pub why: Unfitness,
    pub flows: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Unfitness {
    /// The host did not answer in time. It may be dead, stuttering or cut off.
    Silent,
    /// It was far slower than the rest.
    Slow,
    /// Its disk, or the tenant's quota there, had no room.
    Full,
    /// It drains, has left, or has reached another limit.
    Refused,
    /// One that a later version of the daemon names.
    #[serde(other)]
    Other,
}
