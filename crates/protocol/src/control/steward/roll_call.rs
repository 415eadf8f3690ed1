//! What a steward does before it lets a lease lapse: it shows that it still leads, and asks each host
//! that may have the owner. Messages arrive in order, so an answer follows any renewal that was held up.

use std::collections::BTreeMap;

use super::term::Term;
use crate::control::context::Context;
use crate::control::link::Watch;
use crate::control::message::Message;
use crate::{CoflowId, HostId, Nanos};

/// Why a host is asked.
#[derive(Clone, Copy)]
pub enum Role {
    /// It may have a reader, or the owner has called there, or may have in an earlier term.
    Client,
    /// The first call at any other host may be held up at a keeper, or behind a long message to this host.
    Carrier,
}

/// Whether to do without the host's answer. A carrier that is suspect has no mere backlog.
pub fn is_gone(cx: &Context, host: HostId, role: Role) -> bool {
    !cx.placement().contains(host)
        || match role {
            Role::Client => cx.is_lost(host),
            Role::Carrier => cx.link().is_suspect(host),
        }
}

pub struct RollCall {
    pub began: Nanos,
    /// When the latest answer came.
    heard_at: Nanos,
    /// Until it is chosen.
    write: Option<u32>,
    /// Their links are watched, so that none is forgotten with the question in it.
    awaited: BTreeMap<HostId, Role>,
}

impl RollCall {
    pub fn start(
        cx: &mut Context,
        id: CoflowId,
        term: &mut Term,
        clients: impl Iterator<Item = HostId>,
    ) -> Self {
        let carriers = term.keepers().chain(cx.link().still_sending());
        let mut awaited = BTreeMap::from_iter(carriers.map(|host| (host, Role::Carrier)));
        awaited.extend(clients.map(|host| (host, Role::Client)));
        awaited.retain(|&host, role| host != cx.host() && !is_gone(cx, host, *role));
        for &host in awaited.keys() {
            cx.rewatch(None, Some(host), Watch::Loose);
            cx.send(host, Message::Check(id, term.ballot()));
        }
        Self {
            began: cx.now(),
            heard_at: cx.now(),
            write: Some(term.touch()),
            awaited,
        }
    }

    /// Returns whether the host was awaited.
    pub fn on_answer(&mut self, cx: &mut Context, host: HostId) -> bool {
        let was_awaited = self.awaited.remove(&host).is_some();
        if was_awaited {
            cx.rewatch(Some(host), None, Watch::Loose);
            self.heard_at = cx.now();
        }
        was_awaited
    }

    pub fn give_up(&mut self, cx: &mut Context, on: impl Fn(&Context, HostId, Role) -> bool) {
        self.awaited.retain(|&host, role| {
            let gives_up = on(cx, host, *role);
            cx.rewatch(gives_up.then_some(host), None, Watch::Loose);
            !gives_up
        });
    }

    /// How long its answers took, once it waits for no more.
    pub fn took(&mut self, cx: &Context, term: &Term) -> Option<Nanos> {
        if (self.write.take_if(|write| *write <= term.chosen.number)).is_some() {
            self.heard_at = cx.now();
        }
        (self.write.is_none() && self.awaited.is_empty()).then(|| self.heard_at - self.began)
    }
}
