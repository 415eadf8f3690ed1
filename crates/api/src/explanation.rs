//! Where a decided coflow's time went.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CoflowId, HostId, Moved};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// The host that decided it, and has its line in the log.
    #[schema(value_type = u32)]
    pub steward: HostId,
    pub tenant: String,
    pub duration_micros: u64,
    /// How long its busiest link needs for its bytes. Only a complete coflow has it.
    pub alone_micros: Option<u64>,
    /// The time until its seal, if it was opened.
    pub open_micros: Option<u64>,
    /// For each cause, the host that it held up for longest. They are sampled, and can overlap.
    pub delays: Vec<Delay>,
    /// The time that none of those accounts for.
    pub unknown_micros: u64,
    /// Its first steward was lost, with a part of this.
    pub taken_over: bool,
    /// The first few of its hosts that restarted, or lost their session with the steward.
    #[schema(value_type = Vec<u32>)]
    pub restarted: Vec<HostId>,
    /// The first few moves to spares.
    pub moved: Vec<Moved>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Delay {
    #[schema(value_type = u32)]
    pub host: HostId,
    pub cause: Hindrance,
    /// With `behind`, the coflow that was served instead. Without it, the delay is behind several others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<uuid::Uuid>)]
    pub coflow: Option<CoflowId>,
    pub micros: u64,
}

/// Most are as in a status's holdups or troubles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Hindrance {
    Behind,
    LateSource,
    BlockedSource,
    SlowDisk,
    NoRoom,
    LossyLink,
    Silent,
    /// The host was paused, or starved of CPU.
    Frozen,
    Slow,
    /// One that a later version of the daemon names.
    #[serde(other)]
    Other,
}

/// As in the log, such as `silent@3=1500ms`, or `behind:ID@0=200ms`.
impl std::fmt::Display for Delay {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.cause.serialize(&mut *f)?;
        self.coflow.iter().try_for_each(|id| write!(f, ":{id}"))?;
        write!(f, "@{}={}ms", self.host, self.micros / 1_000)
    }
}
