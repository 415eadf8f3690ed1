//! Lets a steward pause in the middle of a [round](Steward::round), so that its host can do other work.
//!
//! **A steward that has paused takes in nothing, and does nothing but go on with its round.** What comes meanwhile
//! waits in order, until that round is over. So to every other role a long round is one step and some slow messages,
//! and no verdict, status, release or move comes from half a picture. Only the end of its term cuts a round short.
//!
//! A round goes on by starting again from the top. Each long part of it keeps its own place.

use super::{Asked, Steward};
use crate::control::context::Context;
use crate::control::message::{Answer, ToSteward};
use crate::control::register::Ballot;
use crate::{HostId, Nanos};

/// What may come while it has paused.
pub(super) enum Input {
    Ask(Box<Asked>),
    Message(HostId, Box<ToSteward>),
    Reset(HostId),
    Present(HostId, Ballot, Nanos),
}

pub struct Paused {
    waiting: Vec<Input>,
    has_turn: bool,
    /// A tick has found some member silent. A steward that is always at work must still blame it.
    has_missed_tick: bool,
    /// When to tell its callers not to give up.
    remind_at: Nanos,
}

impl Steward {
    pub fn take_step(&mut self) {
        if let Some(paused) = &mut self.paused {
            paused.has_turn = true;
        }
    }

    /// At each tick of the link while a member is suspect.
    pub fn take_tick(&mut self, cx: &mut Context) {
        match &mut self.paused {
            Some(paused) => paused.has_missed_tick = true,
            None => self.on_silence(cx),
        }
    }

    /// It must have paused.
    pub(super) fn put_off(&mut self, input: Input) {
        let paused = self.paused.as_mut().expect("only a pause puts off");
        paused.waiting.push(input);
    }

    /// Runs rounds until it has nothing more to do, or for one step.
    pub(super) fn run(&mut self, cx: &mut Context) {
        if (self.paused.as_mut()).is_some_and(|it| !std::mem::take(&mut it.has_turn)) {
            return;
        }
        cx.begin_step();
        while self.end.is_none() {
            if self.round(cx).is_err() {
                return self.pause(cx);
            } else if let Some(crew) = &mut self.crew {
                crew.end_round();
            }
            let Some(paused) = self.paused.take_if(|_| self.end.is_none()) else {
                return;
            };
            for input in paused.waiting {
                match input {
                    Input::Ask(asked) => self.parked.edit(|all| all.push_back(*asked)),
                    _ if self.end.is_some() => {}
                    Input::Message(from, message) => self.handle(cx, from, *message),
                    Input::Reset(peer) => self.on_reset(cx, peer),
                    Input::Present(from, term, uptime) => self.on_present(cx, from, term, uptime),
                }
            }
            if paused.has_missed_tick && self.end.is_none() && self.awaits_suspect(cx) {
                self.on_silence(cx);
            }
        }
    }

    fn pause(&mut self, cx: &mut Context) {
        let next = cx.now() + cx.config().call_timeout / 8;
        let paused = self.paused.get_or_insert_with(|| {
            Box::new(Paused {
                waiting: Vec::new(),
                has_turn: false,
                has_missed_tick: false,
                remind_at: next,
            })
        });
        if paused.remind_at <= cx.now() {
            paused.remind_at = next;
            self.tell_callers(cx, &Answer::Queued);
        }
        cx.await_step(self.id);
    }

    /// Every call that it has yet to answer.
    pub(super) fn tell_callers(&self, cx: &mut Context, answer: &Answer) {
        let waiting = self.paused.iter().flat_map(|it| &it.waiting);
        let waiting = waiting.filter_map(|input| match input {
            Input::Ask(asked) => Some(&**asked),
            _ => None,
        });
        let asked = (self.parked.iter().chain(waiting)).map(|it| (it.from, it.ask.call));
        for (from, call) in asked.chain(self.held.iter().map(|it| (it.from, it.call))) {
            cx.answer(from, call, answer.clone());
        }
    }
}
