//! An operator frees the flows of submissions that were never admitted. Their hosts must keep those
//! unless a client comes back for them, and a client may have vanished, or come while a host was away.

use tagflow_protocol::request::{Call, Caller, Request};
use tagflow_protocol::{CoflowId, HostId, Nanos, Ticket};

use super::{Alarm, Chaos};
use crate::world::{Input, World, millis};

impl Chaos<'_> {
    /// The flows on disk whose ticket no status has had. Any other leftover breaks a promise.
    pub(super) fn kept_drafts(&self, world: &World) -> Vec<(HostId, CoflowId)> {
        let mut drafts = Vec::new();
        for node in self.operator.list.iter().map(|&it| world.node(it)) {
            let image = &node.disk.image;
            for (ticket, &id) in &image.names {
                let is_its =
                    |admitted: &Ticket| ticket == admitted || ticket.derives_from(*admitted);
                if image.flows.contains_key(ticket)
                    && !self.admitted.iter().any(is_its)
                    && !self.should_know_of_release(world.now, node.id, id)
                {
                    drafts.push((node.id, id));
                }
            }
        }
        drafts
    }

    /// Whether a client has released the ID, and the host has been there to hear of it.
    fn should_know_of_release(&self, now: Nanos, host: HostId, id: CoflowId) -> bool {
        self.jobs.iter().any(|it| it.id == id && it.released)
            && !self.saved.lost_at.contains_key(&host)
            && self.away_ms(now, host) < millis(self.limits.retention / 2)
    }

    pub(super) fn free_drafts(&mut self, world: &mut World) {
        self.latest_progress = world.now;
        self.has_freed_drafts = true;
        for (host, coflow) in self.kept_drafts(world) {
            let caller = Caller {
                operator: true,
                ..Caller::default()
            };
            let call = Call::Release;
            self.calls_made += 1;
            let request = Box::new(Request {
                coflow,
                caller,
                call,
            });
            world.input(host, Input::Request(self.calls_made, request));
        }
        self.later(world, 0, Alarm::Audit);
    }
}
