//! The offers that await an answer, and the credit that they may bring.
//!
//! Offers to a receiver that lags stand in the way of no other's. It has a margin of its own.

use crate::transport::paths::Paths;
use crate::transport::queue::Key;
use crate::transport::wire::Handle;
use crate::{HostId, Nanos};

/// Offers that may await an answer at once. Receivers that lag share as many again, and have one at least.
const MOST_UNANSWERED: usize = 64;

pub(super) struct Asked {
    pub key: Key,
    pub handle: Handle,
    pub to: HostId,
    pub due: Nanos,
    /// The credit that it may bring. Many offers meet a busy receiver, so not a whole grant.
    pub hope: u64,
}

#[derive(Default)]
pub(super) struct Unanswered(Vec<Asked>);

impl Unanswered {
    pub fn add(&mut self, offer: Asked) {
        self.0.push(offer);
    }

    pub fn remove(&mut self, handle: Handle) {
        self.0.retain(|offer| offer.handle != handle);
    }

    /// Those whose answers can be counted on.
    pub fn prompt(&self, paths: &Paths) -> impl Iterator<Item = &Asked> {
        (self.0.iter()).filter(|offer| !paths.lagging_receivers.has(offer.to))
    }

    pub fn is_full(&self, paths: &Paths) -> bool {
        self.0.len() >= MOST_UNANSWERED && self.prompt(paths).count() >= MOST_UNANSWERED
    }

    /// Whether a receiver may have another offer. One that lags may be hoped to give `margin`.
    pub fn has_room(&self, paths: &Paths, to: HostId, margin: u64) -> bool {
        !paths.lagging_receivers.has(to) || {
            let own = || self.0.iter().filter(|offer| offer.to == to);
            own().count() < MOST_UNANSWERED.div_ceil(paths.lagging_receivers.len())
                && own().map(|offer| offer.hope).sum::<u64>() < margin
        }
    }

    pub fn take_overdue(&mut self, now: Nanos) -> impl Iterator<Item = Asked> {
        self.0.extract_if(.., move |offer| offer.due <= now)
    }

    pub fn deadline(&self) -> Option<Nanos> {
        self.0.iter().map(|offer| offer.due).min()
    }
}
