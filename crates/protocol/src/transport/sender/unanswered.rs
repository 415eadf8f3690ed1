//! The offers that await an answer, and the credit that they may bring.
//!
//! An offer keeps worse flows waiting only for the link's [idle time](Paths::idle_time), and its receiver then
//! lags. Offers to one that lags stand in the way of no other's. It has a margin of its own.

use crate::transport::paths::Paths;
use crate::transport::queue::Key;
use crate::transport::wire::Handle;
use crate::{HostId, Nanos};

/// Offers that may await an answer at once. Receivers that lag share as many again, and have one at least.
const MOST_UNANSWERED: usize = 64;
/// With all of those, which bounds the work for an offer.
const MOST_IN_ALL: usize = 8 * MOST_UNANSWERED;

pub(super) struct Asked {
    pub key: Key,
    pub handle: Handle,
    pub to: HostId,
    /// When it was made, until it is set apart.
    pub counted_since: Option<Nanos>,
    pub due: Nanos,
    /// The credit that it may bring. Many offers meet a busy receiver, so not a whole grant.
    pub hope: u64,
}

/// Oldest first.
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
        (self.0.iter())
            .filter(|it| it.counted_since.is_some() && !paths.lagging_receivers.has(it.to))
    }

    pub fn is_full(&self, paths: &Paths) -> bool {
        self.0.len() >= MOST_IN_ALL
            || (self.0.len() >= MOST_UNANSWERED && self.prompt(paths).count() >= MOST_UNANSWERED)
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

    /// Stops counting on those that were late by the time `read`, and says whether there were any.
    pub fn set_apart(&mut self, now: Nanos, paths: &mut Paths, read: Nanos) -> bool {
        let (mut any, idle_time) = (false, paths.idle_time());
        for offer in &mut self.0 {
            if let Some(since) = offer.counted_since.take_if(|it| *it + idle_time <= read) {
                (paths.lagging_receivers).owes(now, &paths.sizes, offer.to, since);
                any = true;
            }
        }
        any
    }

    pub fn deadline(&self, paths: &Paths) -> Option<Nanos> {
        let first = self.0.iter().find_map(|offer| offer.counted_since);
        let idles_at = first.map(|since| since + paths.idle_time());
        self.0.iter().map(|offer| offer.due).chain(idles_at).min()
    }
}
