//! What has become of a coflow.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CoflowId, HostId, Problem};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NewId {
    #[schema(value_type = uuid::Uuid)]
    pub id: CoflowId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    #[schema(value_type = uuid::Uuid)]
    pub id: CoflowId,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    pub state: State,
    /// Why the coflow failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<Problem>,
    /// Its bytes have been freed and can no longer be read.
    pub released: bool,
    pub ticket: Ticket,
    pub flows: u64,
    pub flows_saved: u64,
    /// The declared total, if there is one.
    pub bytes: Option<u64>,
    pub bytes_saved: u64,
    /// The time from its admission to its verdict, once it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub duration_micros: Option<u64>,
    /// Some of the hosts that the coflow is waiting for.
    pub holdups: Vec<Holdup>,
    /// The hosts that an undecided coflow needs, and would do better without.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub troubles: Vec<Trouble>,
    /// How many hosts should hold each flow, if that is more than one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copies: Option<u8>,
    /// Up to 64 of a complete coflow's receivers whose flows are on fewer hosts or racks than they should be.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub at_risk: Vec<Risk>,
    /// Only in a 202: the senders of the call's sources that are not bound yet. Leave those files alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<u32>)]
    pub unbound: Vec<HostId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Risk {
    /// The host that received the flows.
    #[schema(value_type = u32)]
    pub receiver: HostId,
    pub flows: u32,
    pub holders: Vec<Holder>,
    /// Why the last host that was to get them could not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub obstacle: Option<Problem>,
}

/// A host that has all the flows of one receiver, or is to get them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holder {
    #[schema(value_type = u32)]
    pub host: HostId,
    pub state: HolderState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HolderState {
    Whole,
    /// It has the flows, and gives them up once another host has them.
    Leaving,
    /// It has yet to get some of them.
    Copying,
    /// It lacks flows that it has no room for, or that cannot reach it.
    Blocked,
    /// It does not answer, or has left the cluster.
    Silent,
    /// One that a later version of the daemon names.
    #[serde(other)]
    Other,
}

/// Such as `3 (silent)`.
impl std::fmt::Display for Holder {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} (", self.host)?;
        self.state.serialize(&mut *f)?;
        write!(f, ")")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Trouble {
    #[schema(value_type = u32)]
    pub host: HostId,
    pub kind: TroubleKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TroubleKind {
    /// The host has not answered for a second. It may be dead, paused or cut off.
    Silent,
    /// The host is far slower than the rest.
    Slow,
    /// One that a later version of the daemon names.
    #[serde(other)]
    Other,
}

/// As in a wait's `known`, such as `silent:3`.
impl std::fmt::Display for Trouble {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.kind.serialize(&mut *f)?;
        write!(f, ":{}", self.host)
    }
}

/// `complete` and `failed` are verdicts, and never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Batches may still be added.
    Open,
    Running,
    Complete,
    Failed,
}

impl State {
    pub fn is_verdict(self) -> bool {
        matches!(self, Self::Complete | Self::Failed)
    }
}

/// A coflow's place in arrival order.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct Ticket {
    /// When it was admitted, in microseconds since the Unix epoch.
    pub micros: u64,
    /// The admitting host.
    #[schema(value_type = u32)]
    pub host: HostId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holdup {
    #[schema(value_type = u32)]
    pub host: HostId,
    pub cause: Cause,
    /// With the cause `behind`, the coflow that the host is serving instead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<uuid::Uuid>)]
    pub coflow: Option<CoflowId>,
    /// With the cause `transferring`, what keeps the host from doing so at full speed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub obstacle: Option<Obstacle>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The host does not answer.
    Silent,
    /// A source on the host does not exist yet.
    LateSource,
    /// The host's disk is slower than its link.
    SlowDisk,
    /// Flows of undeclared size wait for disk space or quota on the host.
    NoRoom,
    /// The host is serving a better-ranked coflow.
    Behind,
    Transferring,
}

/// These are not causes, because a client of 0.1.0 refuses a status whose cause it does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// A source on the host has yet to open, or a read of it hangs.
    BlockedSource,
    /// The host did not answer in time for this status. It is busy, or has just stopped.
    NoAnswer,
    /// Much or all of what is sent to or from the host is lost.
    LossyLink,
    /// One that a later version of the daemon names.
    #[serde(other)]
    Other,
}
