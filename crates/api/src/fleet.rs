//! What one host finds when it asks the others.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Held, HostId};

/// One listed host, as the asking host finds it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FleetHost {
    #[schema(value_type = u32)]
    pub host: HostId,
    pub address: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rack: Option<String>,
    pub condition: Condition,
    /// Why its condition is not `ok`, and what else sets it apart, each as a phrase.
    pub remarks: Vec<String>,
    /// What it said of itself, unless it is silent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vitals: Option<Vitals>,
}

/// The worst comes first, and a host has the worst that holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// It is down, cut off from the asking host, or recovering its disk.
    Silent,
    /// It cannot write its disk.
    Faulty,
    Draining,
    Slow,
    Ok,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Vitals {
    pub version: String,
    pub uptime_ms: u64,
    /// Its wall clock, in microseconds since the Unix epoch.
    pub clock_micros: u64,
    /// How far it has followed the membership.
    pub epoch: u64,
    pub draining: bool,
    pub disk_bound: bool,
    /// Why it can write no flow bytes.
    pub disk_fault: Option<String>,
    pub live_coflows: u64,
    pub handovers_left: u64,
    pub stored_bytes: u64,
    pub free_bytes: u64,
    pub link_bytes_per_s: u64,
    /// Flow bytes, over a fifth of a second.
    pub sent_bytes_per_s: u64,
    pub received_bytes_per_s: u64,
    pub lost_bytes_per_s: u64,
    /// The hosts that are holding up coflows of which it is steward.
    #[schema(value_type = Vec<u32>)]
    pub slow_hosts: Vec<HostId>,
    /// Limits of the machine that it has met and is working around.
    pub warnings: Vec<String>,
}

/// Which coflows to find.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct Search {
    /// Only this tenant's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    /// Only those whose label contains this text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    /// Only those admitted at least this long ago.
    #[param(required = false)]
    pub older_than_ms: u64,
}

impl Search {
    pub fn finds(&self, held: &Held) -> bool {
        let (tenant, label) = (held.tenant.as_ref(), held.label.as_deref().unwrap_or(""));
        self.tenant.as_ref().is_none_or(|name| tenant == Some(name))
            && self.label.as_ref().is_none_or(|text| label.contains(text))
            && held.age_ms >= self.older_than_ms
    }
}

/// The unreleased coflows that a search of every host found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Found {
    /// In order of ID, each with its bytes on all hosts, or on one while it has no steward.
    pub coflows: Vec<Held>,
    /// How many more there are, past the limits of one answer.
    pub omitted: u64,
    /// The hosts that did not answer. Their coflows show once other hosts have taken them over.
    #[schema(value_type = Vec<u32>)]
    pub silent: Vec<HostId>,
}
