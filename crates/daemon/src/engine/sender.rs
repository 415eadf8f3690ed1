//! The threads that read, seal and send bulk data. They take it from [`super::errands`], and go on
//! whoever holds the transport.

use std::sync::Arc;

use super::courier::Courier;
use super::hub::Hub;
use super::{clock, crew};

pub struct Sender {
    pub hub: Arc<Hub>,
    pub number: usize,
    pub realtime: bool,
    pub courier: Courier,
}

impl Sender {
    pub fn run(mut self) {
        let hub = &*self.hub;
        while !hub.is_stopped() {
            let (mut errands, now) = (hub.errands.lock(), clock::now());
            let was_full = errands.is_full();
            let load = errands.next_load(self.number, now);
            let (has_room_again, called) = (was_full && !errands.is_full(), errands.call(now));
            drop(errands);
            hub.senders.wake(called);
            if has_room_again {
                hub.outside.mailer.bell.ring();
            }
            let tidy_at = self.courier.tidy(now);
            let Some(load) = load else {
                crew::park(tidy_at);
                continue;
            };
            for errand in load.iter() {
                self.courier.ship(hub, now, errand, true);
            }
            hub.courtesy.offer_core(self.realtime);
        }
    }
}
