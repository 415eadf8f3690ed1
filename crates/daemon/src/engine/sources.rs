//! The sources that the protocol has asked for, by its tokens.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use tagflow_protocol::Ticket;
use tagflow_protocol::io::SourceInfo;
use tagflow_protocol::request::Error;

use crate::source::{Opened, Opener, Wanted};

enum State {
    Opening(Ticket),
    Open(Arc<Opened>),
}

pub struct Sources {
    opener: Opener,
    states: FxHashMap<u64, State>,
    /// How many of each coflow's sources the opener has.
    awaited: FxHashMap<Ticket, usize>,
    closed_any: bool,
}

impl Sources {
    pub fn new(opener: Opener) -> Self {
        Self {
            opener,
            states: FxHashMap::default(),
            awaited: FxHashMap::default(),
            closed_any: false,
        }
    }

    pub fn get(&self, token: u64) -> Option<&Arc<Opened>> {
        match self.states.get(&token)? {
            State::Open(opened) => Some(opened),
            State::Opening(_) => None,
        }
    }

    pub fn open(&mut self, ticket: Ticket, wanted: Wanted) {
        self.states.insert(wanted.token, State::Opening(ticket));
        *self.awaited.entry(ticket).or_default() += 1;
        self.opener.open(ticket, wanted);
    }

    pub fn close(&mut self, token: u64) {
        self.closed_any = true;
        if let Some(State::Opening(ticket)) = self.remove(token) {
            self.opener.forget(ticket, token);
        }
        if self.states.is_empty() {
            self.states.shrink_to(64);
        }
    }

    fn remove(&mut self, token: u64) -> Option<State> {
        let state = self.states.remove(&token)?;
        if let State::Opening(ticket) = &state
            && let Some(count) = self.awaited.get_mut(ticket)
        {
            *count -= 1;
            if *count == 0 {
                self.awaited.remove(ticket);
            }
        }
        Some(state)
    }

    /// Takes a thread's report. Returns what to tell the protocol, if it still has the token.
    pub fn settle(
        &mut self,
        token: u64,
        result: Result<Opened, Error>,
    ) -> Option<Result<SourceInfo, Error>> {
        self.remove(token)?;
        Some(result.map(|opened| {
            let info = opened.info();
            self.states.insert(token, State::Open(Arc::new(opened)));
            info
        }))
    }

    /// Looks now for the late sources of the coflows that `chosen` accepts.
    pub fn look(&mut self, chosen: impl Fn(Ticket) -> bool) {
        for &ticket in self.awaited.keys().filter(|&&ticket| chosen(ticket)) {
            self.opener.look(ticket);
        }
    }

    /// Starts on the calls above. Returns whether any of them closed a source.
    pub fn flush(&mut self) -> bool {
        self.opener.flush();
        std::mem::take(&mut self.closed_any)
    }
}
