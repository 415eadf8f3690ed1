//! Issues IDs. Their keepers are told that they are new, which no keeper can tell by itself after a
//! power cut while another is still down.
//!
//! Nobody else knows the ID yet, so a boot that this host has heard of began before any vote on it.

use xxhash_rust::xxh3::xxh3_64;

use super::Control;
use super::context::{Clients, Timer};
use super::message::ToKeeper;
use crate::request::{Code, Error, RequestId, Response};
use crate::{CoflowId, Nanos};

impl CoflowId {
    /// The same ID with the mark of one that a daemon issues: its last three bytes are a hash of the rest.
    pub fn as_issued(mut self) -> Self {
        let (rest, mark) = self.0.split_at_mut(13);
        mark.copy_from_slice(&xxh3_64(rest).to_le_bytes()[..3]);
        self
    }

    pub fn is_issued(self) -> bool {
        self == self.as_issued()
    }
}

/// A request that waits to hear which boots its keepers are in, as just after this host starts.
pub struct Unissued {
    request: RequestId,
    id: CoflowId,
    until: Nanos,
}

impl Control {
    pub(super) fn issue(&mut self, request: RequestId, id: CoflowId) {
        let until = self.cx.now() + self.cx.link().patience();
        self.try_issue(Unissued { request, id, until });
    }

    pub(super) fn issue_waiting(&mut self) {
        for unissued in std::mem::take(&mut self.unissued) {
            self.try_issue(unissued);
        }
    }

    fn try_issue(&mut self, unissued: Unissued) {
        let (cx, id) = (&mut self.cx, unissued.id);
        let (mut known, mut enough) = (Vec::new(), true);
        for set in cx.placement().sets(id) {
            let boot = |&host| Some((host, self.keeper.boot_of(cx, host)?));
            let boots = Vec::from_iter(set.hosts.iter().filter_map(boot));
            enough &= boots.len() >= set.quorum();
            known.extend(boots);
        }
        if enough {
            for (host, boot) in known {
                cx.tell_keeper(host, id, ToKeeper::Issued { boot });
            }
            cx.reply(unissued.request, Response::Issued);
        } else if unissued.until <= cx.now() {
            let message = "too few hosts have answered to keep a new coflow";
            let error = Error::new(Code::Unavailable, message).retry_after(100);
            cx.reply(unissued.request, Response::Error(error));
        } else if cx.is_waiting(unissued.request) {
            cx.hasten_timer(Timer::Issue, unissued.until);
            self.unissued.push(unissued);
        }
    }
}
