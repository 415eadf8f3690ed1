//! The memory that manifests take on a host, and how much they may. Counts do not bound it: a source
//! costs several flows, and names have any length. `journal/bugs/manifests-exhaust-memory.md` has the measurements.

use crate::control::config::{Config, HOST_FLOWS};
use crate::control::shares::Part;
use crate::manifest::Source;

pub const FLOW_BYTES: u64 = 320;
/// Beside its names and its flows.
const SOURCE_BYTES: u64 = 1_536;
/// Beside its expanded name. A reroute does not tell the old sender how many go, so these stay until the release.
const EXTENT_BYTES: u64 = 32;
/// A receiver's entry in a group.
const RUN_BYTES: u64 = 256;
/// For the flows and sources of the coflows that a host takes part in.
const MEMBERS_BYTES: u64 = 640 << 20;
/// The part of that which is not for flows.
const SOURCES_BYTES: u64 = 512 << 20;
/// For the compressed manifests that it is steward of, and again for those that it keeps.
const LOGS_BYTES: u64 = 96 << 20;
/// Likewise for readings, for each of [`Config::max_host_flows`]. By default, one tenant's portion has
/// room for all those of the largest coflow.
const READING_BYTES: u64 = 100;
/// The count of coflows bounds logs up to this size, so large ones never shut them out.
pub const SMALL_LOG_BYTES: u64 = 1 << 10;

impl Config {
    pub(in crate::control) fn members_bytes(&self) -> u64 {
        self.in_step_with_flows(MEMBERS_BYTES)
    }

    pub(in crate::control) fn sources_bytes(&self) -> u64 {
        self.in_step_with_flows(SOURCES_BYTES)
    }

    pub(in crate::control) fn logs_bytes(&self) -> u64 {
        self.in_step_with_flows(LOGS_BYTES)
    }

    pub(in crate::control) fn readings_bytes(&self) -> u64 {
        self.max_host_flows.saturating_mul(READING_BYTES)
    }

    /// An operator who raises the limit on flows has allowed that much more memory.
    pub(in crate::control) fn in_step_with_flows(&self, bytes: u64) -> u64 {
        let scaled = u128::from(bytes) * u128::from(self.max_host_flows) / u128::from(HOST_FLOWS);
        bytes.max(scaled.try_into().unwrap_or(u64::MAX))
    }
}

/// What a host counts a coflow's memory by. That never changes, or the coflow might no longer fit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Weights {
    #[default]
    Whole,
    /// Those of 0.3.0 and earlier, for a coflow that the host took on under such a release.
    NamesOnly,
}

impl Part {
    /// What it adds to a member's memory beside its flows, and what it frees.
    pub fn footprint(&self, weights: Weights) -> (u64, u64) {
        if weights == Weights::NamesOnly {
            let freed = self.change.as_ref().map_or(0, |it| it.source_bytes);
            return (self.source_bytes(), freed);
        }
        let feeds = self.sends.iter().flat_map(|sends| &sends.feeds);
        let sources = feeds.map(|feed| SOURCE_BYTES + EXTENT_BYTES * further_extents(&feed.source));
        let added = sources.sum::<u64>() + RUN_BYTES * self.receives.len() as u64;
        let freed = (self.change.as_ref()).map_or(0, |it| {
            it.source_bytes + SOURCE_BYTES * it.closing.len() as u64
        });
        (self.source_bytes() + added, freed)
    }
}

/// A source's own weight covers its first.
fn further_extents(source: &Source) -> u64 {
    match source.unwrapped() {
        Source::Extents { extents, .. } => extents.len().saturating_sub(1) as u64,
        // Each range has a run of entries, a run of data and a cut.
        Source::Ranges { bounds, .. } => 3 * bounds.len() as u64,
        _ => 0,
    }
}
