//! What a steward does before it lets a lease lapse: it shows that it still leads, and asks every host,
//! since the owner may call at any. A host renews for the calls that it has, ahead of its answer.

use std::collections::BTreeSet;

use super::term::Term;
use crate::control::context::{Context, Stewardship};
use crate::control::link::Watch;
use crate::control::message::Message;
use crate::control::presence::ANSWER_PAUSE;
use crate::{CoflowId, HostId, Nanos};

/// Whether to do without the host's answer.
pub fn is_gone(cx: &Context, host: HostId) -> bool {
    !cx.placement().contains(host) || cx.is_lost(host)
}

pub struct RollCall {
    pub began: Nanos,
    /// When the latest answer came.
    heard_at: Nanos,
    /// Until it is chosen.
    write: Option<u32>,
    /// Their links are watched, so that none is forgotten with the question in it.
    awaited: BTreeSet<HostId>,
}

impl RollCall {
    /// Starts none while this host's earlier ones have yet to be paid for.
    pub fn start(cx: &mut Context, id: CoflowId, term: &mut Term) -> Option<Box<Self>> {
        let (now, hosts) = (cx.now(), cx.placement().current().clone());
        let (turns, pace) = cx.turns();
        if !turns.take_roll_call(now, pace, hosts.len()) {
            return None;
        }
        let others = hosts.iter().copied().filter(|&host| host != cx.host());
        let awaited = BTreeSet::from_iter(others.filter(|&host| !is_gone(cx, host)));
        for &host in &awaited {
            cx.rewatch(None, Some(host), Watch::Loose);
            cx.send(host, Message::Check(id, term.ballot()));
        }
        Some(Box::new(Self {
            began: now,
            heard_at: now,
            write: Some(term.touch()),
            awaited,
        }))
    }

    /// Returns whether the host was awaited.
    pub fn on_answer(&mut self, cx: &mut Context, host: HostId) -> bool {
        let was_awaited = self.awaited.remove(&host);
        if was_awaited {
            cx.rewatch(Some(host), None, Watch::Loose);
            self.heard_at = cx.now();
        }
        was_awaited
    }

    pub fn give_up(&mut self, cx: &mut Context, on: impl Fn(&Context, HostId) -> bool) {
        self.awaited.retain(|&host| {
            let gives_up = on(cx, host);
            cx.rewatch(gives_up.then_some(host), None, Watch::Loose);
            !gives_up
        });
    }

    /// The steward gives its own host's calls as long to come in as any other host does.
    pub fn earliest_end(&self) -> Nanos {
        self.began + ANSWER_PAUSE
    }

    /// How much later than that its answers came, once it waits for no more.
    pub fn took(&mut self, cx: &Context, term: &Term) -> Option<Nanos> {
        if (self.write.take_if(|write| *write <= term.chosen.number)).is_some() {
            self.heard_at = cx.now();
        }
        let is_over = self.write.is_none() && self.awaited.is_empty();
        (is_over && self.earliest_end() <= cx.now())
            .then(|| self.heard_at.saturating_sub(self.earliest_end()))
    }
}
