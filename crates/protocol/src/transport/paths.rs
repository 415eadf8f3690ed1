//! What this host has learnt of the paths to its peers. A path that gives no trouble has no entry.

use rustc_hash::FxHashMap;

use super::config::Config;
use super::shape::{Search, Shape};
use crate::{HostId, Nanos, SECOND};

/// A path that has not been used for this long is no longer named as narrow.
const FORGOTTEN: Nanos = 600 * SECOND;

#[derive(Default)]
struct Path {
    search: Search,
    sent_at: Nanos,
}

#[derive(Default)]
pub(super) struct Paths(FxHashMap<HostId, Path>);

impl Paths {
    /// The shape of a burst of so many bytes, which may be a repeat, and its rung if it is a probe.
    pub fn shape_for(
        &mut self,
        now: Nanos,
        config: &Config,
        to: HostId,
        burst @ (_, repeat): (u32, bool),
        timeout: Nanos,
    ) -> (Shape, Option<u8>) {
        if !repeat && !self.0.contains_key(&to) {
            return (Shape::at(config, 0), None);
        }
        let path = self.0.entry(to).or_default();
        path.sent_at = now;
        let (rung, asks) = path.search.choose(now, config, burst, timeout);
        (Shape::at(config, rung), asks.then_some(rung))
    }

    pub fn heard(&mut self, now: Nanos, by: HostId, rung: u8) {
        if let Some(path) = self.0.get_mut(&by) {
            path.search.heard(now, rung);
        }
    }

    /// The peers that grant credit and get none of the data in any shape, and for how long.
    pub fn unheard(&self, now: Nanos) -> impl Iterator<Item = (HostId, Nanos)> {
        (self.0.iter()).filter_map(move |(&peer, path)| Some((peer, path.search.unheard(now)?)))
    }

    /// The path in use with the costliest shape, unless all have the best.
    pub fn narrowest(&self, now: Nanos, config: &Config) -> Option<(Shape, HostId)> {
        let in_use = self.0.iter().filter(|(_, p)| now < p.sent_at + FORGOTTEN);
        let (rung, peer) = in_use.map(|(&peer, p)| (p.search.rung, peer)).max()?;
        (rung > 0).then(|| (Shape::at(config, rung), peer))
    }
}
