//! Marks each share that an earlier boot of this host may have acted on, before the member gets it.
//!
//! Such a share's sources offer nothing until the log has their sums, which stops a whole stage. So a share that came in
//! a repeat first waits a round trip, for the [greeting](super::context::greetings) that dates it.
//!
//! Invariant: **a repeat counts as this boot's alone only if the host has had no other boot, or the share is shown to
//! have been dealt after this one began.** No disk has a say, since it may be old or empty.

use super::Control;
use super::context::Timer;
use super::message::{Brief, Message, ToMember};
use crate::HostId;
use crate::transport::Port;

impl Control {
    pub(super) fn on_arrival(
        &mut self,
        net: &mut Port,
        from: HostId,
        mut message: Message,
        replayed: bool,
    ) {
        let mut waits = self.cx.greetings.is_waiting(from);
        match &mut message {
            Message::Member(_, ToMember::Join(brief, _)) if !self.cx.greetings.has_heard(from) => {
                // An older host gains only the key in an open coflow's first share.
                if !brief.sealed || self.cx.link().is_young(self.cx.now()) {
                    self.keeper.boot_of(&mut self.cx, from);
                }
                brief.replayed = replayed && !self.cx.is_newcomer();
                waits |= brief.replayed && self.seems_of_this_boot(from, brief);
            }
            // The peer may be waiting for this host's answer too.
            Message::WhichBoot(_) => waits = false,
            Message::InBoot { number, .. } if self.keeper.has_asked(*number) => {
                self.end_wait(net, from, true);
                waits = false;
            }
            _ => {}
        }
        if waits {
            let cx = &mut self.cx;
            let until = cx.now() + cx.link().patience();
            let until = cx.greetings.put_off(from, message, until);
            cx.set_timer(Timer::Greeting(from), until);
        } else {
            self.on_message(net, from, message);
        }
    }

    /// Only at the steward's answer is this a proof.
    fn seems_of_this_boot(&self, steward: HostId, brief: &Brief) -> bool {
        let (cx, born_at) = (&self.cx, self.cx.link().born_at);
        let age = brief.dealt.and_then(|date| cx.age_of(date));
        age.is_some_and(|age| cx.greetings.shows_later(steward, age, born_at))
    }

    /// Delivers all that has waited for the peer's answer.
    pub(super) fn end_wait(&mut self, net: &mut Port, peer: HostId, has_answered: bool) {
        self.cx.set_timer(Timer::Greeting(peer), None);
        for mut message in self.cx.greetings.take_waiting(peer) {
            if let Message::Member(_, ToMember::Join(brief, _)) = &mut message {
                brief.replayed &= !(has_answered && self.seems_of_this_boot(peer, brief));
            }
            self.on_message(net, peer, message);
        }
    }
}
