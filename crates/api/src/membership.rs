//! The cluster's hosts and tokens.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::HostId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Membership {
    /// It rises with each batch of changes.
    pub epoch: u64,
    /// The hosts that keep the membership. Only changes wait for them.
    #[schema(value_type = Vec<u32>)]
    pub root: Vec<HostId>,
    /// Groups that do not have the voters that they should.
    pub groups_to_move: u32,
    /// Silent hosts that may have records from before 0.5.0. No group moves until each has run or is declared destroyed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<u32>)]
    pub upgrade_awaits: Vec<HostId>,
    /// In order, with those that are evicted or have lately left.
    pub hosts: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Member {
    #[schema(value_type = u32)]
    pub host: HostId,
    pub address: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rack: Option<String>,
    /// Only stable hosts are given votes.
    pub stable: bool,
    /// It is drained for removal, and gives its votes up.
    pub retiring: bool,
    pub standing: Standing,
    /// The groups that it votes in, or that have yet to take over its records from before 0.5.0.
    pub groups: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Active,
    /// It has been silent. It returns by itself if it runs again.
    Evicted,
    Left,
    /// An operator has declared that it will never run again.
    Destroyed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenInfo {
    pub id: String,
    /// Whether it admits stable hosts, and not only transient ones.
    pub stable: bool,
    /// In milliseconds since the Unix epoch.
    pub expires_ms: Option<u64>,
    pub revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    /// For `join.token`.
    pub token: String,
    #[serde(flatten)]
    pub info: TokenInfo,
}
