//! Going on without a host: which flows are saved, and where the others should go.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Extent, FlowRange, Holder, HostId, Slices};

/// A coflow's flows, by the host that now receives them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Inventory {
    pub receivers: Vec<Stock>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stock {
    #[schema(value_type = u32)]
    pub host: HostId,
    pub flows: u64,
    /// If not, both lists are empty.
    pub answered: bool,
    pub saved: Vec<FlowRange>,
    pub missing: Vec<FlowRange>,
    /// All the hosts that hold these flows, starting with `host`.
    #[serde(default)]
    pub holders: Vec<Holder>,
    /// If the host has taken over other receivers' flows, the same for each receiver's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(no_recursion)]
    pub lots: Vec<Stock>,
}

/// Gives flows to other hosts. They keep their numbers. Of a complete coflow, only whole receivers can move.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Reroute {
    pub senders: Vec<Move>,
    pub receivers: Vec<Move>,
}

impl Reroute {
    /// Has `to` send and receive all that `from` did, from files of the same names.
    pub fn host(from: HostId, to: HostId) -> Self {
        Self {
            senders: vec![Move::new(from, to)],
            receivers: vec![Move::new(from, to)],
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Move {
    #[schema(value_type = u32)]
    pub from: HostId,
    #[schema(value_type = u32)]
    pub to: HostId,
    /// Move only the manifest's entry that has this flow, and not all of the host's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flow: Option<u32>,
    /// The batch of `flow`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch: Option<u32>,
    /// For a sender with `flow`, its files on the new host. Otherwise they keep their names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<Source>,
    /// For a sender, the files do not exist on the new host yet.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub late: bool,
}

impl Move {
    pub fn new(from: HostId, to: HostId) -> Self {
        Self {
            from,
            to,
            ..Self::default()
        }
    }
}

/// A sender's files, with the fields that a manifest has for them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Source {
    pub path: Option<String>,
    pub index: Option<String>,
    pub extents: Option<Vec<Extent>>,
    pub slices: Option<Slices>,
    pub bytes: Option<u64>,
    pub crc32c: Option<u32>,
    #[serde(rename = "final")]
    pub is_final: bool,
}
