//! What becomes of the batches of an independent coflow. `docs/batches.md` is the manual.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{HostId, Problem, Status};

/// Some of a coflow's events, in the one order that every host gives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchNews {
    pub events: Vec<BatchEvent>,
    /// The next call's `after`.
    pub next: u32,
    /// The coflow has its verdict, and no event follows these.
    pub over: bool,
    pub status: Status,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchEvent {
    pub batch: u32,
    /// The task that the batch is an attempt at.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task: Option<u32>,
    pub state: BatchState,
    /// There unless the state is `saved`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<Problem>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BatchState {
    /// Its flows are synced and can be read, and its sources may go.
    Saved,
    /// It was saved, and a receiver lacks a flow that could not be fetched again. The others stay.
    Lost,
    /// It was never saved, and its flows are deleted.
    Failed,
    Withdrawn,
    /// Another attempt at its task was saved first.
    Superseded,
    /// One that a later version of the daemon names.
    #[serde(other)]
    Other,
}

/// The state as JSON spells it.
impl std::fmt::Display for BatchState {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// Files for a host to take over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Files {
    /// Absolute, and under the host's roots.
    pub paths: Vec<String>,
}

/// What a host has synced in its own store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Kept {
    #[schema(value_type = u32)]
    pub host: HostId,
    /// For each file, the path that stands for it in a source on that host.
    pub paths: Vec<String>,
}
