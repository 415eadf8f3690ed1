//! How a host answers the roll call of a steward that is about to let a lease lapse.

use std::collections::VecDeque;

use crate::control::Control;
use crate::control::context::Timer;
use crate::control::message::Message;
use crate::control::register::Ballot;
use crate::control::steward::ANSWER_PAUSE;
use crate::{CoflowId, Nanos};

/// The questions that have yet to be answered, and when each is due.
pub type RollCalls = VecDeque<(Nanos, CoflowId, Ballot)>;

impl Control {
    pub(in crate::control) fn on_roll_call(&mut self, id: CoflowId, term: Ballot) {
        let at = self.cx.now() + ANSWER_PAUSE;
        self.roll_calls.push_back((at, id, term));
        self.cx.hasten_timer(Timer::RollCalls, at);
    }

    pub(in crate::control) fn answer_roll_calls(&mut self) {
        let now = self.cx.now();
        while let Some((_, id, term)) = self.roll_calls.pop_front_if(|it| it.0 <= now) {
            self.answer_roll_call(id, term);
        }
        let next = self.roll_calls.front().map(|it| it.0);
        self.cx.set_timer(Timer::RollCalls, next);
    }

    /// All that would renew the lease goes ahead of the answer.
    fn answer_roll_call(&mut self, id: CoflowId, term: Ballot) {
        self.give_up_permits(id);
        for ticket in self.members.start_owed_renewals(id) {
            self.renew(id, ticket);
        }
        self.redirect_calls(id, term);
        self.renew_for_calls(id, term.host);
        let uptime = self.cx.now() - self.cx.link().born_at;
        self.cx.send(term.host, Message::Present(id, term, uptime));
    }

    /// The next read must renew the lease, and the answer to no earlier call will do for that.
    fn give_up_permits(&mut self, id: CoflowId) {
        self.members.give_up_permits(id);
        self.front.holds.doubt_spent(id);
        for (_, number) in self.front.numbers.range((id, 0)..=(id, u64::MAX)) {
            (self.front.calls.entry(*number)).and_modify(|call| call.began = None);
        }
    }
}
