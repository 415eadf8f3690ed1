//! What a member tells the steward that it is waiting for.

use super::coflow::Member;
use crate::CoflowId;
use crate::request::Holdup;
use crate::transport::Transport;

impl Member {
    /// The first cause that applies. `ahead` is the coflow that this host is serving instead.
    pub(super) fn holdup(&self, net: &Transport, ahead: Option<CoflowId>) -> Option<Holdup> {
        if self.sources.awaits_late() {
            Some(Holdup::LateSource)
        } else if self.room.retry_at.is_some() {
            Some(Holdup::NoRoom)
        } else if self.polled && self.sources.is_blocked(net) {
            Some(Holdup::BlockedSource)
        } else if self.lacks_flows() && net.disk_bound() {
            Some(Holdup::SlowDisk)
        } else if let Some(other) = ahead {
            Some(Holdup::Behind(other))
        } else {
            (self.polled && self.loses_data(net)).then_some(Holdup::LossyLink)
        }
    }

    /// Whether a receiver has stopped answering this host's offers, or loss holds its own downlink back.
    fn loses_data(&self, net: &Transport) -> bool {
        let mut receivers = self.sources.awaited().into_iter();
        receivers.any(|host| net.suspects(host)) || (self.lacks_flows() && net.loss_bound())
    }
}
