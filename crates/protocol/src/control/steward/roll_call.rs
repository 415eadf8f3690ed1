//! What a steward does before it lets a lease lapse: it shows that it still leads, and asks the coflow's
//! own hosts. A host renews for the calls that it has, ahead of its answer. The owner may call at any other
//! host too, and **each of those is either asked, or given a host timeout** for its calls to arrive.
//!
//! A member serves reads without the steward, so its answer must also be recent, and it serves none
//! by itself while that is so.
//!
//! **A host with a recorded hold is waited for until it answers or has left the cluster.** One that
//! may serve reads is waited for until its eviction, if the lapse would delete flows.

use std::collections::{BTreeMap, BTreeSet};

use super::crew::Crew;
use super::term::Term;
use crate::control::context::{Context, Stewardship};
use crate::control::link::Watch;
use crate::control::message::Message;
use crate::control::record::Record;
use crate::{CoflowId, HostId, MILLISECOND, Nanos};

/// A host that was paused or busy may see the question before calls that reached its machine long
/// ago. It takes this long to answer, so that those come in first.
pub const ANSWER_PAUSE: Nanos = 50 * MILLISECOND;
/// In a cluster of up to so many hosts, all are asked.
const MOST_ASKED: usize = 24;

/// The owner may call at any peer. An evicted host may have been silent for only seconds.
fn asks_all(cx: &Context) -> bool {
    cx.chain().active().len() <= MOST_ASKED && cx.peer_count() <= MOST_ASKED
}

/// How long a lease runs on for the sake of the hosts that are not asked.
pub fn time_for_unasked(cx: &Context) -> Nanos {
    if asks_all(cx) {
        0
    } else {
        cx.config().host_timeout
    }
}

pub fn is_gone(cx: &Context, host: HostId) -> bool {
    !cx.chain().is_peer(host) || cx.is_lost(host)
}

pub fn has_hold(term: &Term, host: HostId) -> bool {
    term.value.as_ref().is_some_and(|it| it.is_held_at(host))
}

/// Whether to do without the host's answer.
fn is_excused(cx: &Context, term: &Term, crew: &Crew, host: HostId) -> bool {
    let deletes = term.value.as_deref().is_some_and(Record::lapse_deletes);
    let holds = || has_hold(term, host) && cx.chain().is_peer(host);
    let serves = || deletes && cx.chain().is_active(host) && crew.may_serve_reads(host);
    is_gone(cx, host) && !holds() && !serves()
}

pub struct RollCall {
    id: CoflowId,
    /// When its latest round did.
    pub began: Nanos,
    /// When the latest answer came.
    heard_at: Nanos,
    /// Until it is chosen.
    write: Option<u32>,
    /// Each with whether it was asked again after a reset. Their links are watched, so that none is
    /// forgotten with the question in it, and one that is lost is not waited for twice.
    awaited: BTreeMap<HostId, bool>,
    /// In a round of the members alone, how long it may take, since they were slow in the last.
    excused: Option<Nanos>,
}

impl RollCall {
    /// Starts none while this host's earlier ones have yet to be paid for.
    pub fn start(
        cx: &mut Context,
        id: CoflowId,
        term: &mut Term,
        crew: &mut Crew,
    ) -> Option<Box<Self>> {
        let mut roll_call = Self {
            id,
            began: 0,
            heard_at: 0,
            write: None,
            awaited: BTreeMap::new(),
            excused: None,
        };
        let hosts = match asks_all(cx) {
            true => cx.chain().peers().collect(),
            false => {
                let holding = term.value.iter().flat_map(|it| it.hosts_with_holds());
                Vec::from_iter(BTreeSet::from_iter(holding.chain(crew.hosts_to_ask())))
            }
        };
        (roll_call.begin_round(cx, term, crew, &hosts)).then(|| Box::new(roll_call))
    }

    /// Asks the members again, if it is this host's turn. At any other host a call succeeds only
    /// through the steward, so no trouble there can draw the roll call out any further.
    pub fn repeat(&mut self, cx: &mut Context, term: &mut Term, crew: &mut Crew, took: Nanos) {
        let members = crew.hosts_to_ask();
        if self.begin_round(cx, term, crew, &members) {
            self.give_up(cx, |host| members.binary_search(&host).is_err());
            self.excused = Some(self.excused.map_or(0, |before| before.max(2 * took)));
        }
    }

    fn begin_round(
        &mut self,
        cx: &mut Context,
        term: &mut Term,
        crew: &mut Crew,
        hosts: &[HostId],
    ) -> bool {
        let now = cx.now();
        let (turns, pace) = cx.turns();
        let record = term.chosen.value.as_deref();
        let Some(record) = record.filter(|_| turns.take_roll_call(now, pace, hosts.len())) else {
            return false;
        };
        crew.set_closing(cx, record, true);
        (self.began, self.heard_at, self.write) = (now, now, Some(term.touch()));
        // This one gets no answer. It has this host renew for calls that are not yet parsed.
        cx.send(cx.host(), Message::Check(self.id, term.ballot()));
        for &host in hosts {
            // Only one that is gone is left from the last round, and it still has that question.
            if host != cx.host() && !is_excused(cx, term, crew, host) {
                self.awaited.insert(host, false);
                cx.rewatch(None, Some(host), Watch::Loose);
                cx.send(host, Message::RollCall(self.id, term.ballot()));
            }
        }
        true
    }

    pub fn on_answer(&mut self, cx: &mut Context, host: HostId) {
        if self.awaited.remove(&host).is_some() {
            cx.rewatch(Some(host), None, Watch::Loose);
            self.heard_at = cx.now();
        }
    }

    /// The question or its answer may be lost. A host that never stays up for long enough to answer
    /// is never silent for long either, but gets no more time than one that is.
    pub fn on_reset(&mut self, cx: &mut Context, term: &Term, host: HostId) {
        let Some(was_reset) = self.awaited.get_mut(&host) else {
            return;
        };
        if std::mem::replace(was_reset, true)
            && self.began + cx.config().host_timeout <= cx.now()
            && !has_hold(term, host)
        {
            self.give_up(cx, |it| it == host);
        } else {
            cx.send(host, Message::RollCall(self.id, term.ballot()));
        }
    }

    pub fn give_up(&mut self, cx: &mut Context, on: impl Fn(HostId) -> bool) {
        for (host, _) in self.awaited.extract_if(.., |&host, _| on(host)) {
            cx.rewatch(Some(host), None, Watch::Loose);
        }
    }

    /// The steward gives its own host's calls as long to come in as any other host does.
    pub fn earliest_end(&self) -> Nanos {
        self.began + ANSWER_PAUSE
    }

    /// How much later than that its answers came, once it waits for no more.
    pub fn took(&mut self, cx: &Context, term: &Term, crew: &Crew) -> Option<Nanos> {
        if (self.write.take_if(|write| *write <= term.chosen.number)).is_some() {
            self.heard_at = cx.now();
        }
        let is_over = self.write.is_none()
            && self
                .awaited
                .keys()
                .all(|&host| is_excused(cx, term, crew, host));
        (is_over && self.earliest_end() <= cx.now())
            .then(|| self.heard_at.saturating_sub(self.earliest_end()))
    }

    /// Whether even its first answers still say who is reading.
    pub fn is_recent(&self, now: Nanos, slack: Nanos) -> bool {
        now <= self.earliest_end() + slack.max(self.excused.unwrap_or(0))
    }
}
