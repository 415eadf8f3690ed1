//! Keeps the host's sessions in step with its chain, lets machines in, and finds the cluster again
//! when the host has lost touch.

use std::net::SocketAddr;
use std::sync::Arc;

use tagflow_protocol::control::membership::{
    Chain, Change, Epoch, Proposal, Seat, TokenId, has_left,
};
use tagflow_protocol::request::{Code, Error, Response, SEE_RECOVERY};
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use super::Mail;
use super::calling::Calling;
use super::identity::Identity;
use super::node::Node;
use super::witness::Witness;
use crate::config::{HostEntry, HostList, JoinToken, founder, resolve_seeds};
use crate::seal::gate::{self, Answer, Knock, Purpose, Visit};
use crate::seal::{Event, call};

/// The pause between two searches for the cluster doubles from the first to the longest.
const FIRST_PAUSE: Nanos = SECOND;
const LONGEST_PAUSE: Nanos = 30 * SECOND;
/// One search knocks at no more seeds than this.
const SEEDS_AT_ONCE: usize = 16;

/// What the host's other threads know of its cluster.
#[derive(Clone, Default)]
pub struct View {
    pub chain: Arc<Chain>,
    /// Why the host takes no more part in it.
    pub dismissal: Option<String>,
    /// That is because the cluster no longer has it, and so needs nothing on its disks.
    pub has_left: bool,
    /// Why its founder's file could not be emptied.
    pub may_found_again: Option<String>,
    /// An operator has accepted this host's state, and the root has yet to record that.
    pub is_accepting: bool,
    pub may_give_up: bool,
}

pub struct Belonging {
    grant: Option<founder::Grant>,
    pub witness: Witness,
    calling: Calling,
    /// The address in the last call that this host has had.
    caller: Option<SocketAddr>,
    visits: Vec<(TokenId, Visit)>,
    reclaimed_in: Epoch,
    search_at: Nanos,
    pause: Nanos,
}

impl Belonging {
    pub fn new(now: Nanos, grant: Option<founder::Grant>, witness: Witness) -> Self {
        Self {
            grant,
            witness,
            calling: Calling::new(now),
            caller: None,
            visits: Vec::new(),
            reclaimed_in: 0,
            search_at: now + FIRST_PAUSE,
            pause: FIRST_PAUSE,
        }
    }

    pub fn deadline(&self) -> Nanos {
        let others = [self.calling.deadline(), self.witness.deadline()];
        others
            .into_iter()
            .flatten()
            .fold(self.search_at, Nanos::min)
    }
}

impl Node {
    /// Call it before sending anything that the control plane has said since its chain changed.
    pub fn follow_chain(&mut self) {
        let (chain, host) = (self.plane.chain().clone(), self.environment.host);
        let cluster = if self.plane.is_confirmed() {
            chain.cluster()
        } else {
            0
        };
        let known = self.peers.directory();
        if (known.chain.tip(), known.cluster) != (chain.tip(), cluster) {
            self.peers.edit(|it| it.follow(chain.clone(), cluster));
            self.environment.view.write().unwrap().chain = chain.clone();
            self.belonging.calling.review();
            self.belonging.witness.on_epoch();
            if chain.seat(host).is_some_and(Seat::has_left) {
                let last_search = self.belonging.search_at - self.belonging.pause;
                (self.belonging.search_at, self.belonging.pause) =
                    (last_search + FIRST_PAUSE, FIRST_PAUSE);
            }
        }
        for (host, machine) in self.plane.take_leads() {
            self.peers
                .edit(|it| it.take_in(&[HostEntry::of(host, &machine)], true));
        }
        let words = (self.plane.is_accepting(), self.plane.may_give_up());
        let of = |view: &View| (view.is_accepting, view.may_give_up);
        if of(&self.environment.view.read().unwrap()) != words {
            let view = &mut *self.environment.view.write().unwrap();
            (view.is_accepting, view.may_give_up) = words;
        }
        if chain.seat(host).is_some() && !chain.is_peer(host) {
            self.depart(has_left(host).message);
        }
    }

    /// The seat may have gone to an earlier boot at another address, whose proposal came late. So the host
    /// claims it back. If another machine does run there, peers refuse this one and say so.
    fn reclaim_seat(&mut self, now: Nanos) {
        let epoch = self.plane.chain().epoch();
        if self.belonging.reclaimed_in < epoch && self.plane.displaced_by().is_some() {
            self.belonging.reclaimed_in = epoch;
            let Identity { host, machine, .. } = self.environment.identity.read().unwrap().clone();
            self.plane
                .propose(now, Proposal::Change(Change::Update { host, machine }));
        }
    }

    fn yield_to_twin(&mut self) {
        if let Some(address) = self.plane.displaced_by() {
            let host = self.environment.host;
            self.dismiss(format!(
                "another machine, at {address}, has started as host {host}. Stop one of the two, and \
                 restart the other"
));
        }
    }

    /// Call it when records have been synced. The chain is the first of them, so the `founder` file has done its
    /// work. It is emptied by another thread, since its disk may hang.
    pub fn stop_founding(&mut self) {
        if self.plane.chain().epoch() == 0 || self.belonging.grant.take().is_none() {
            return;
        }
        let environment = self.environment.clone();
        let key_file = environment.config().key_file.clone();
        let revoke = move || {
            if let Err(error) = founder::revoke(&key_file) {
                let path = founder::path(&key_file);
                environment.view.write().unwrap().may_found_again = Some(format!(
                    "delete {}, or an empty disk here could found a second cluster: the daemon \
                     cannot empty it ({error})",
                    path.display()
                ));
            }
        };
        spawn(revoke);
    }

    fn depart(&mut self, why: String) {
        self.dismiss(why);
        self.environment.view.write().unwrap().has_left = true;
    }

    fn dismiss(&mut self, why: String) {
        if !self.peers.directory().is_closed {
            tracing::warn!("{why}");
            self.peers.edit(|it| it.is_closed = true);
            let refusal = Response::Error(Error::new(Code::Unavailable, &why));
            self.environment.view.write().unwrap().dismissal = Some(why);
            // No peer will answer the calls about coflows that are under way.
            for (id, (_, caller)) in self.calls.extract_if(|_, call| call.0.0 != [0; 16]) {
                self.plane.abandon_request(id);
                let _ = caller.send(refusal.clone());
            }
        }
    }

    /// Acts on what handshakes have brought, and searches for the cluster if that is due.
    pub fn tend_belonging(&mut self, now: Nanos) {
        while let Some(event) = self.peers.poll_event() {
            match event {
                Event::Stranger => self.plane.handle_stranger(now),
                Event::Newcomer(host, machine) => {
                    let join = Change::Join {
                        host,
                        machine,
                        stable: true,
                    };
                    self.plane.propose(now, Proposal::Change(join));
                }
                Event::Dismissed => self.depart(has_left(self.environment.host).message),
                Event::Twinned => self.yield_to_twin(),
                Event::Overlapped(peer) => self.dismiss(format!(
                    "host {peer} has met another machine with this host's key since this one started. \
                     Stop one of the two, and restart the other"
                )),
                Event::Call(datagram) => {
                    let key = self.environment.identity.read().unwrap().machine.key;
                    if let Some(call) = call::read(&datagram, key) {
                        self.belonging.caller = Some(call.address);
                        if let Some(voter) = call.unknown_voter(self.plane.chain()) {
                            self.plane.handle_call(now, voter);
                        }
                    }
                }
                Event::Knock(datagram) => self.answer_knock(now, &datagram),
                Event::Answer(datagram) => self.take_answer(now, &datagram),
            }
        }
        self.reclaim_seat(now);
        self.call_if_due(now);
        if now >= self.belonging.search_at {
            self.search_if_lost(now);
        }
    }

    fn call_if_due(&mut self, now: Nanos) {
        let (chain, own) = (self.plane.chain(), self.environment.host);
        if self.belonging.calling.deadline().is_none_or(|at| now < at) {
            return;
        }
        let evict_after = self.environment.config().limits.evict_after_ms * MILLISECOND;
        for host in self.belonging.calling.round(now, chain, own, evict_after) {
            if let Some((to, call)) = chain.seat(host).zip(call::write(chain, own, host)) {
                self.peers.send_raw(to.machine.address, call);
            }
        }
    }

    fn answer_knock(&mut self, now: Nanos, datagram: &[u8]) {
        let Identity { host, machine, .. } = &self.environment.identity.read().unwrap().clone();
        let own = HostEntry::of(*host, machine);
        let wall_ms = self.wall.unix_nanos(now) / MILLISECOND;
        let chain = self.plane.chain().clone();
        let refused = |admit: &Proposal| self.plane.take_refusal(admit);
        let Some(reception) = gate::receive(&chain, own, wall_ms, datagram, refused) else {
            // The token may be of a later epoch.
            self.peers.count_rejected();
            return self.plane.handle_stranger(now);
        };
        self.peers.send_raw(reception.to, reception.datagram);
        if let Some(proposal) = reception.proposal {
            self.plane.propose(now, proposal);
        }
    }

    /// A host that the root does not answer may have old addresses for its peers.
    fn search_if_lost(&mut self, now: Nanos) {
        let (this, join) = (&mut self.belonging, self.environment.config().join.clone());
        let is_lost = !self.plane.is_in_touch() && !self.peers.directory().is_closed;
        this.pause = (2 * this.pause).min(LONGEST_PAUSE);
        let chain = self.plane.chain();
        if chain
            .seat(self.environment.host)
            .is_some_and(Seat::has_left)
            && !self.peers.directory().is_closed
        {
            // Once no group needs this host, a peer answers a handshake by saying so.
            this.pause = FIRST_PAUSE;
            let stable = chain.stable().iter();
            if let Some(&peer) = stable.min_by_key(|_| crate::random::random()) {
                self.peers.greet(now, peer);
            }
        }
        this.search_at = now + this.pause;
        this.visits.clear();
        if !is_lost {
            // The root has answered, so the chain is current.
            if !self.peers.directory().contacts.is_empty() {
                self.peers.edit(|it| it.contacts.clear());
            }
            return;
        }
        let Some(join) = join else {
            self.try_caller(now);
            return self.try_host_list(now);
        };
        let mailer = self.environment.mailer.clone();
        spawn(move || {
            match join
                .token()
                .and_then(|it| Ok((it, resolve_seeds(&join.seeds)?)))
            {
                Ok((token, seeds)) => mailer.send(Mail::Seeds(token, seeds)),
                Err(error) => tracing::warn!("{error:#}"),
            }
        });
    }

    /// Every host that this one knows may have left. A caller is believed if it has a token that
    /// would let it join anyway.
    fn try_caller(&mut self, now: Nanos) {
        let wall_ms = self.wall.unix_nanos(now) / MILLISECOND;
        let mut tokens = self.plane.chain().tokens().iter();
        let token = tokens.rfind(|token| token.check(false, wall_ms).is_ok());
        if let Some((token, caller)) = token.map(JoinToken::of).zip(self.unknown_caller()) {
            self.knock_at(&token, vec![caller]);
        }
    }

    /// Where its cluster calls from, if this host has no seeds and reaches nobody.
    fn unknown_caller(&self) -> Option<SocketAddr> {
        let is_lost = !self.plane.is_in_touch() && self.environment.config().join.is_none();
        let is_alone = self.peers.counters().peers == 0 || self.plane.hears_no_neighbour();
        self.belonging.caller.filter(|_| is_lost && is_alone)
    }

    /// The operator may have replaced keys or addresses while this host was down.
    fn try_host_list(&mut self, now: Nanos) {
        let mut lines = self.peers.directory().differing_lines();
        lines.retain(|it| it.host != self.environment.host && !self.peers.has_session(it.host));
        // A host that has yet to join is no help while any that the chain has is in reach.
        let chain = self.plane.chain();
        if !self.plane.is_confirmed() || chain.active().iter().any(|&it| self.peers.has_session(it))
        {
            lines.retain(|it| chain.has_used(it.host));
        }
        if lines.is_empty() {
            return;
        }
        self.peers
            .edit(|it| lines.iter().for_each(|&line| it.alternate(line)));
        let mut hosts = Vec::from_iter(lines.iter().map(|line| line.host));
        hosts.sort_by_cached_key(|_| crate::random::random());
        hosts.truncate(SEEDS_AT_ONCE);
        self.plane.add_contacts(now, &hosts);
    }

    pub fn knock_at(&mut self, token: &JoinToken, mut seeds: Vec<SocketAddr>) {
        let Identity {
            host, mut machine, ..
        } = self.environment.identity.read().unwrap().clone();
        let seat = self.plane.chain().seat(host);
        // Seeds know a newer key only once the root has recorded it.
        machine.key = seat.map_or(machine.key, |it| it.machine.key);
        let joined = seat.map(|it| it.joined);
        let mut knock = Knock::new(&machine, Purpose::Find { host, joined });
        knock.cluster = self.peers.directory().cluster;
        seeds.retain(|&seed| seed != machine.address);
        seeds.sort_by_cached_key(|_| crate::random::random());
        self.belonging.visits.clear();
        for seed in seeds.into_iter().take(SEEDS_AT_ONCE) {
            if let Some(visit) = Visit::new(token, &knock) {
                self.peers.send_raw(seed, visit.datagram.clone());
                self.belonging.visits.push((token.id(), visit));
            }
        }
    }

    fn take_answer(&mut self, now: Nanos, datagram: &[u8]) {
        let mut visits = self.belonging.visits.iter_mut();
        match visits.find_map(|(token, visit)| Some((*token, visit.take(datagram)?))) {
            Some((token, Answer::Member(list))) => {
                let list = list.parse::<HostList>().unwrap_or_default();
                self.peers.edit(|it| it.meet(token, list.entries()));
                let mut hosts = list.ids().to_vec();
                hosts.retain(|&host| self.peers.directory().get(host).is_some());
                self.plane.add_contacts(now, &hosts);
            }
            Some((token, Answer::Refused(why))) if self.plane.chain().may_have_revoked(token) => {
                tracing::warn!(
                    ?why,
                    "a seed has refused this host, but under a revoked token"
                );
            }
            Some((_, Answer::Refused(why))) => self.depart(why),
            Some((_, Answer::Wait)) => {}
            None => self.peers.count_rejected(),
        }
    }

    /// What to say once several searches have found no host of its cluster.
    fn solitude(&self) -> Option<String> {
        let has_peers = self
            .plane
            .chain()
            .active()
            .iter()
            .any(|&it| it != self.environment.host);
        let is_alone = !self.plane.is_in_touch() && self.peers.counters().peers == 0;
        (has_peers && is_alone && self.belonging.pause > LONGEST_PAUSE / 2).then(|| {
            "no host of this host's cluster answers, and no seed knows it. If the cluster has been founded anew, \
             or restored from before this host joined, delete this host's key and its data, and restart it. Before \
             that, `tagflow rescue` can copy out its flows, unconfirmed"
                .into()
        })
    }

    /// What an operator should know of the host's place in its cluster.
    pub fn belonging_warnings(&self) -> impl Iterator<Item = String> {
        let view = self.environment.view.read().unwrap().clone();
        let no_answer = || {
            format!(
                "this host's disk is empty, and no host of its cluster has answered. Start them, and \
             if this host was added to the host list, roll that out, and see in `tagflow hosts` \
             that no other machine has had its number. If its list names no host that runs, \
             replace `host` and `hosts_file` with a `[join]` section, and restart. If no host has its \
             disk, the cluster must be founded again. {SEE_RECOVERY}"
            )
        };
        let waiting =
            (!self.plane.is_confirmed()).then(|| self.plane.awaited().unwrap_or_else(no_answer));
        let is_stale =
            |it: &founder::Grant| it.kind == founder::Kind::Expired && view.chain.epoch() == 0;
        let called = self.unknown_caller().map(|caller| {
            format!(
                "no host that this one knows answers, but its cluster seems to run at {caller}. Run `tagflow \
                 token create` there, replace `host` and `hosts_file` here with a `[join]` section that has \
                 that seed and token, and restart. The host keeps its number and its flows"
            )
        });
        let stale = self.belonging.grant.filter(is_stale);
        let identity = self.environment.identity.read().unwrap();
        let all = [
            stale.map(|it| founder::advice(&self.environment.config().key_file, it.last)),
            view.dismissal.or(called).or(waiting).or(self.solitude()),
            view.may_found_again,
            self.plane.while_bare(),
            self.plane.loss_advice(),
            (identity.check_keys(&view.chain).err()).map(|error| error.to_string()),
        ];
        all.into_iter().flatten()
    }
}

pub fn spawn(work: impl FnOnce() + Send + 'static) {
    let work = || {
        crate::tuning::be_prompt(false);
        work();
    };
    if let Err(error) = std::thread::Builder::new()
        .name("belonging".into())
        .spawn(work)
    {
        tracing::warn!(%error, "cannot start a thread");
    }
}
