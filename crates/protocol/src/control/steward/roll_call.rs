//! What a steward does before it lets a lease lapse: it shows that it still leads, and asks the coflow's
//! own hosts. A host renews for the calls that it has, ahead of its answer. The owner may call at any other
//! host too, and **each of those is either asked, or given a host timeout** for its calls to arrive.
//!
//! A host's answer gives up its [permit](super::lease) to serve reads, so it stays true however long the others take.
//!
//! **A host with a recorded hold is waited for until it answers or has left the cluster.** So is one that may have
//! a permit, until a lease has passed since that ran out.

use std::collections::{BTreeMap, BTreeSet};

use super::crew::Crew;
use super::term::Term;
use crate::control::context::{Context, Stewardship};
use crate::control::link::Watch;
use crate::control::message::Message;
use crate::control::record::Record;
use crate::control::record::payer::Payer;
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

/// The hosts that may have flows and a permit.
fn servers(cx: &Context, term: &Term, crew: &Crew) -> BTreeSet<HostId> {
    // The crew follows the chosen record, so it may not know of a host that a later write lists again.
    let records = || [&term.value, &term.chosen.value].into_iter().flatten();
    // Such a record may not name all the holders.
    match records().any(|it| it.has_gone_back()) {
        true => cx.chain().peers().collect(),
        false => records().flat_map(|it| crew.servers(it)).collect(),
    }
}

/// What says whom a roll call must wait for.
#[derive(Clone, Copy)]
pub struct Claims<'a> {
    pub term: &'a Term,
    /// Until then, a read under a permit may be less than a lease old.
    pub reads_until: Nanos,
}

impl Claims<'_> {
    /// Whether flows could be deleted under a reader, if the lease lapsed without this host's answer.
    fn has_any(self, cx: &Context, host: HostId, may_serve: bool) -> bool {
        let deletes = self
            .term
            .value
            .as_deref()
            .is_some_and(Record::lapse_deletes);
        let serves = may_serve && cx.now() < self.reads_until;
        cx.chain().is_peer(host) && (has_hold(self.term, host) || (deletes && serves))
    }
}

pub struct RollCall {
    id: CoflowId,
    pub began: Nanos,
    /// When the latest answer came.
    heard_at: Nanos,
    /// Until it is chosen.
    write: Option<u32>,
    /// Each with how often its link has been reset since. Those links are watched, so that none is
    /// forgotten with the question in it, and one that is lost is not waited for twice.
    awaited: BTreeMap<HostId, u32>,
    /// As it began. A host can get a first permit only by renewing the lease, or with the verdict, which does that.
    pub servers: BTreeSet<HostId>,
}

impl RollCall {
    /// Starts none while this host's earlier ones have yet to be paid for.
    pub fn start(
        cx: &mut Context,
        id: CoflowId,
        term: &mut Term,
        crew: &Crew,
    ) -> Option<Box<Self>> {
        let servers = servers(cx, term, crew);
        let mut hosts = &servers | &BTreeSet::from([cx.host()]);
        if asks_all(cx) {
            hosts.extend(cx.chain().peers());
        } else if let Some(record) = &term.value {
            hosts.extend(record.hosts_with_holds().chain(crew.hosts()));
        }
        let now = cx.now();
        let payer = (term.value.as_ref()).map_or_else(Payer::default, |it| Payer::of(&it.tenant));
        let (turns, pace) = cx.turns();
        turns
            .take_roll_call(now, pace, payer, hosts.len())
            .then_some(())?;
        hosts.retain(|&it| {
            it == cx.host() || !is_gone(cx, it) || has_hold(term, it) || servers.contains(&it)
        });
        for &host in &hosts {
            cx.rewatch(None, Some(host), Watch::Loose);
            cx.send(host, Message::RollCall(id, term.ballot()));
        }
        Some(Box::new(Self {
            id,
            began: now,
            heard_at: now,
            write: Some(term.touch()),
            awaited: hosts.into_iter().map(|it| (it, 0)).collect(),
            servers,
        }))
    }

    pub fn on_answer(&mut self, cx: &mut Context, host: HostId) {
        if self.awaited.remove(&host).is_some() {
            cx.rewatch(Some(host), None, Watch::Loose);
            self.heard_at = cx.now();
        }
    }

    /// The question or its answer may be lost.
    pub fn on_reset(&mut self, cx: &mut Context, term: &Term, host: HostId) {
        if let Some(resets) = self.awaited.get_mut(&host) {
            *resets += 1;
            cx.send(host, Message::RollCall(self.id, term.ballot()));
        }
    }

    pub fn end(self, cx: &mut Context) {
        for host in self.awaited.into_keys() {
            cx.rewatch(Some(host), None, Watch::Loose);
        }
    }

    /// How late its answers came, once it waits for no more.
    pub fn took(&mut self, cx: &Context, claims: Claims) -> Option<Nanos> {
        if (self
            .write
            .take_if(|write| *write <= claims.term.chosen.number))
        .is_some()
        {
            self.heard_at = cx.now();
        }
        // A host that never stays up for long enough to answer is never silent for long either, but gets no
        // more time than one that is.
        let is_overdue = self.began + cx.config().host_timeout <= cx.now();
        let is_excused = |(&host, &resets): (&HostId, &u32)| {
            let is_absent = is_gone(cx, host) || (is_overdue && resets > 1);
            host != cx.host()
                && is_absent
                && !claims.has_any(cx, host, self.servers.contains(&host))
        };
        (self.write.is_none() && self.awaited.iter().all(is_excused))
            .then(|| self.heard_at.saturating_sub(self.began + ANSWER_PAUSE))
    }
}
