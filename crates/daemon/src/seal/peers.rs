//! Which keys to use with each peer, and when to agree on new ones.
//!
//! A handshake has no timer. The protocol repeats whatever gets no answer, and each repeat also
//! repeats the `Hello` that it waits behind.
//!
//! `journal/sealing.md` has the measurements behind its numbers.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxHashMap;
use tagflow_protocol::control::membership::Machine;
use tagflow_protocol::{HostId, MILLISECOND, Nanos, SECOND};

use super::budget::{Budget, Cause};
use super::companions::{self, Rounds};
use super::contest::{Contest, Ruling};
use super::crossing::{Crossing, Reply};
use super::directory::Directory;
use super::envelope::Kind;
use super::handshake::{Agreed, Dismissal, Identity, Initiation, Message, Refusal};
use super::inbound::Signal;
use super::keyring::Keyring;
use super::refusals::{Refusals, describe};
use super::runs::{Finding, Runs};
use super::session::{ROTATE_AGE, Session};
use super::settings::Settings;
use super::way::Way;
use crate::config::{HostEntry, HostList, PrivateKeys};
use crate::latch::Latch;

/// A peer that has been sent nothing for this long is forgotten, unless it is a [companion](companions).
const IDLE: Nanos = 600 * SECOND;
const HELLO_INTERVAL: Nanos = 5 * MILLISECOND;
/// Datagrams under lost keys are still on their way for a while after new ones are agreed.
const SETTLE: Nanos = 100 * MILLISECOND;
/// A peer that repeats its `Hello` for this long is not getting the answers.
const UNHEARD: Nanos = SECOND;
/// Sessions kept for each peer: in use or just replaced, and offered but not confirmed.
const MAX_SESSIONS: usize = 3;
const MAX_OFFERS: usize = 2;
/// What may wait for a handshake: for one peer, for all of them, and for how long.
const MAX_HELD: usize = 256;
const MAX_HELD_IN_ALL: usize = 32_768;
const HOLD: Nanos = 2 * SECOND;

/// What a handshake has shown of the membership.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// It named a host or a key that the chain lacks, and that a later epoch may have.
    Stranger,
    /// A host that the operator has listed has shown its key.
    Newcomer(HostId, Machine),
    /// A peer says that this host has left.
    Dismissed,
    /// A peer says that another machine answers it as this host.
    Twinned,
    /// This peer has met another daemon with this host's key since this one started.
    Overlapped(HostId),
    /// A [call](super::call), not yet read.
    Call(Message),
    /// Datagrams of the [gate](super::gate), not yet opened.
    Knock(Message),
    Answer(Message),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SealingCounters {
    /// Peers with a session.
    pub peers: u64,
    /// Those of them that do not speak this host's newest wire version.
    pub older_peers: u64,
    pub handshakes: u64,
    /// Datagrams dropped as malformed, forged or from an unknown session.
    pub rejected: u64,
    pub replayed: u64,
    pub wrong_version: u64,
    /// Messages to or from this host whose receiver did not know them.
    pub unknown_messages: u64,
}

#[derive(Default)]
struct Peer {
    /// Oldest first. The last one seals, and all of them open.
    sessions: Vec<Arc<Session>>,
    agreed_at: Nanos,
    offers: Vec<Offer>,
    initiation: Option<Box<Initiation>>,
    next_hello: Nanos,
    crossing: Crossing,
    contest: Option<Box<Contest>>,
    held: VecDeque<(Nanos, Vec<u8>)>,
    used_at: Nanos,
    way: Arc<Latch<Way>>,
}

/// A session from a `Hello`, which may have been a replay.
struct Offer {
    session: Arc<Session>,
    hello: Message,
    welcome: Message,
}

pub struct Peers {
    settings: Settings,
    keys: PrivateKeys,
    identity: Identity,
    directory: Directory,
    peers: FxHashMap<HostId, Peer>,
    runs: FxHashMap<HostId, Runs>,
    keyring: Keyring,
    next_id: u32,
    ready: VecDeque<(SocketAddr, Vec<u8>)>,
    held: usize,
    budget: Budget,
    rounds: Rounds,
    next_sweep: Nanos,
    next_dismissal: Nanos,
    counters: SealingCounters,
    refusals: Refusals,
    events: VecDeque<Event>,
    is_unheard: bool,
}

impl Peers {
    /// `seed` is random, so that session numbers from before a restart are not reused. It also names this run.
    pub fn new(settings: Settings, keys: PrivateKeys, hosts: HostList, seed: u32) -> Self {
        let (host, directory) = (settings.host, Directory::new(hosts));
        Self {
            settings,
            events: VecDeque::new(),
            is_unheard: false,
            identity: settings.identity(keys.clone(), &directory, seed),
            keys,
            directory,
            peers: FxHashMap::default(),
            runs: FxHashMap::default(),
            keyring: Keyring {
                host,
                sessions: Arc::default(),
            },
            next_id: seed,
            ready: VecDeque::new(),
            held: 0,
            budget: Budget::default(),
            rounds: Rounds::default(),
            next_sweep: 0,
            next_dismissal: 0,
            counters: SealingCounters::default(),
            refusals: Refusals::default(),
        }
    }

    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Changes what is known of the hosts. One that is out, or has a new key, loses its sessions. So
    /// does one that has a new address, unless its sessions are already there, and one that is or may be on
    /// another branch of the chain.
    pub fn edit(&mut self, edit: impl FnOnce(&mut Directory)) {
        let known = |directory: &Directory, host| (host, directory.get(host));
        let before = FxHashMap::from_iter(self.peers.keys().map(|&it| known(&self.directory, it)));
        let own = known(&self.directory, self.settings.host);
        edit(&mut self.directory);
        let chain = self.directory.chain.clone();
        let earlier = std::mem::replace(&mut self.identity.chain, chain.clone());
        let is_restored =
            earlier.epoch() > 0 && earlier.branch().last_restore != chain.branch().last_restore;
        let has_parted = |peer: &Peer| {
            let offered = peer.offers.iter().map(|offer| &offer.session);
            (peer.sessions.last().into_iter().chain(offered))
                .any(|it| chain.has_parted_from(it.branch))
        };
        let is_stale = |host: HostId, peer: &Peer| match (before[&host], self.directory.get(host)) {
            _ if is_restored || has_parted(peer) => true,
            (Some(old), Some(new)) if old.key == new.key => {
                let is_there = |session: &Arc<Session>| session.address == new.address;
                old.address != new.address && !peer.sessions.last().is_some_and(is_there)
            }
            _ => true,
        };
        let stale = self
            .peers
            .iter()
            .filter(|(host, peer)| is_stale(**host, peer));
        let stale = BTreeSet::from_iter(stale.map(|(&host, _)| host));
        self.retain(|host, _| !stale.contains(&host));
        if self.directory.cluster == 0 {
            self.rounds = Rounds::default();
        }
        if own != known(&self.directory, own.0) || self.identity.cluster != self.directory.cluster {
            self.set_keys(self.keys.clone());
        }
    }

    pub fn set_keys(&mut self, keys: PrivateKeys) {
        self.keys = keys.clone();
        self.identity = self
            .settings
            .identity(keys, &self.directory, self.identity.run);
        for peer in self.peers.values_mut() {
            peer.initiation = None;
        }
    }

    pub fn counters(&self) -> SealingCounters {
        let known = self.peers.values().filter_map(|peer| peer.sessions.last());
        let is_older = |session: &&Arc<Session>| session.version < self.settings.versions.newest;
        SealingCounters {
            peers: known.clone().count() as u64,
            older_peers: known.filter(is_older).count() as u64,
            ..self.counters
        }
    }

    /// Says why, if handshakes with some peers keep failing.
    pub fn complaint(&self, now: Nanos) -> Option<String> {
        let mut refused = self.refusals.current(now);
        let (peer, cause) = refused.next()?;
        let first = describe(peer, cause, self.settings.versions);
        Some(match refused.count() {
            0 => first,
            more => format!("{first}. Handshakes fail with {more} other hosts too"),
        })
    }

    /// A datagram that can now be sent, and its destination.
    pub fn poll(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        self.ready.pop_front()
    }

    pub fn next_deadline(&self) -> Option<Nanos> {
        let sweep = (!self.peers.is_empty()).then_some(self.next_sweep);
        sweep.into_iter().chain(self.rounds.deadline()).min()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Sends a datagram of the gate.
    pub fn send_raw(&mut self, to: SocketAddr, datagram: Message) {
        self.ready.push_back((to, datagram));
    }

    pub fn count_rejected(&mut self) {
        self.counters.rejected += 1;
    }

    /// Whether a peer has been heard that does not hear this host, since this was last asked.
    pub fn take_unheard(&mut self) -> bool {
        std::mem::take(&mut self.is_unheard)
    }

    pub fn handle_timeout(&mut self, now: Nanos) {
        if now >= self.next_sweep {
            self.next_sweep = now + IDLE / 10;
            let (chain, own) = (self.directory.chain.clone(), self.settings.host);
            let companions = chain.companions_of(own);
            self.retain(|host, peer| {
                let patience = match peer.sessions.is_empty() {
                    true => HOLD,
                    false if companions.binary_search(&host).is_ok() => ROTATE_AGE,
                    false => IDLE,
                };
                let sealed_at = peer.sessions.last().map(|last| last.used_at.load(Relaxed));
                now < peer.used_at.max(sealed_at.unwrap_or(0)) + patience
            });
        }
        self.greet_companion(now);
    }

    /// Their keys are renewed before use finds them worn, or a wide stage would renew them all.
    fn greet_companion(&mut self, now: Nanos) {
        let is_fresh = |it: &Arc<Session>| !it.is_worn(now + 2 * companions::LONGEST_PAUSE);
        let has_keys = |peer: &Peer| peer.sessions.last().is_some_and(is_fresh);
        let lacks_keys = |host| !self.peers.get(&host).is_some_and(has_keys);
        let place = (&*self.directory.chain, self.settings.host);
        if self.directory.cluster != 0
            && let Some(host) = self.rounds.poll(now, place, lacks_keys)
        {
            self.greet(now, host);
        }
    }

    fn retain(&mut self, keep: impl Fn(HostId, &Peer) -> bool) {
        for (host, peer) in self.peers.extract_if(|&host, peer| !keep(host, peer)) {
            self.held -= peer.held.len();
            let mut shared = self.keyring.sessions.lock();
            shared.sealing.remove(&host);
            for session in
                (peer.sessions.iter()).chain(peer.offers.iter().map(|offer| &offer.session))
            {
                shared.opening.remove(&session.id);
            }
        }
    }

    /// The keys for a peer, if there are any. It asks for new ones where they are missing or worn.
    pub fn session(&mut self, now: Nanos, to: HostId) -> Option<Arc<Session>> {
        if !self.peers.contains_key(&to) {
            self.directory.get(to)?;
        }
        let peer = self.peers.entry(to).or_default();
        peer.used_at = now;
        let session = peer.sessions.last().cloned();
        if session.as_ref().is_none_or(|session| session.is_worn(now)) {
            self.greet(now, to);
        }
        session
    }

    /// Seals a message, or holds it until there are keys.
    pub fn send(&mut self, now: Nanos, to: HostId, bytes: Vec<u8>) {
        if let Some(session) = self.session(now, to) {
            self.seal(&session, Kind::Message, &bytes);
        } else if let Some(peer) = self.peers.get_mut(&to) {
            let full = peer.held.len() >= MAX_HELD || self.held >= MAX_HELD_IN_ALL;
            if !full || peer.held.pop_front().is_none() {
                self.held += 1;
            }
            peer.held.push_back((now, bytes));
        }
    }

    fn seal(&mut self, session: &Session, kind: Kind, body: &[u8]) {
        let sealed = session.seal(kind, 0, body);
        let ready = sealed.map(|bytes| (session.address, bytes));
        self.ready.extend(ready);
    }

    pub fn handle(&mut self, now: Nanos, signal: Signal) {
        match signal {
            Signal::Handshake(header, message) => {
                let accepted = match header.kind {
                    _ if self.directory.is_closed => None,
                    Kind::Hello => self.handle_hello(now, header.from, message),
                    Kind::Welcome => {
                        self.handle_welcome(now, header.from, header.session, &message)
                    }
                    Kind::Dismissal => self.handle_dismissal(now, header.from, &message),
                    _ if !self.budget.spend(now, Cause::Cheap) => None,
                    Kind::Knock => self.note(Event::Knock(message)),
                    Kind::Call => self.note(Event::Call(message)),
                    _ => self.note(Event::Answer(message)),
                };
                self.counters.rejected += u64::from(accepted.is_none());
            }
            Signal::Wanted(to) => drop(self.session(now, to)),
            Signal::Unsent(to, bytes) => self.send(now, to, bytes),
            Signal::Confirmed(session) => self.handle_confirmed(now, session),
            Signal::UnknownSession(low_half) => {
                self.counters.rejected += 1;
                for from in self.directory.ending_in(low_half) {
                    self.handle_unknown_keys(now, from);
                }
            }
            Signal::Refused { replayed: true } => self.counters.replayed += 1,
            Signal::Refused { replayed: false } => self.counters.rejected += 1,
        }
    }

    pub fn has_session(&self, host: HostId) -> bool {
        (self.peers.get(&host)).is_some_and(|peer| !peer.sessions.is_empty())
    }

    fn handle_unknown_keys(&mut self, now: Nanos, from: HostId) {
        let cause = match self.peers.get(&from) {
            _ if self.directory.get(from).is_none() => return self.dismiss(now, from, None),
            _ if from == self.settings.host => return,
            Some(peer) if now < peer.next_hello => return,
            Some(peer) if !peer.sessions.is_empty() && now < peer.agreed_at + SETTLE => return,
            Some(peer) if peer.initiation.is_some() => Cause::Cheap,
            Some(peer) if !peer.sessions.is_empty() => Cause::OtherKeys,
            _ => Cause::LostKeys,
        };
        if self.budget.spend(now, cause) {
            self.greet(now, from);
        }
    }

    /// Whether the first message of a handshake is worth the work of opening it.
    fn affords(&mut self, now: Nanos, from: &HostEntry, message: &[u8]) -> bool {
        self.identity.key_for(from, message).is_some() && self.budget.spend(now, Cause::Greeting)
    }

    fn fresh_id(&mut self) -> u32 {
        loop {
            self.next_id = self.next_id.wrapping_add(1);
            if self.keyring.opening(self.next_id).is_none() {
                return self.next_id;
            }
        }
    }

    /// Starts a handshake, or repeats its `Hello` and adds one under this host's other key.
    pub fn greet(&mut self, now: Nanos, to: HostId) {
        let Some(entry) = self.directory.get(to) else {
            return;
        };
        let id = self.fresh_id();
        let peer = self.peers.entry(to).or_default();
        if now < peer.next_hello || to == self.settings.host {
            return;
        }
        peer.next_hello = now + HELLO_INTERVAL;
        peer.used_at = now;
        let begun = (peer.initiation).get_or_insert_with(|| Box::new(Initiation::new(id, now)));
        self.identity.try_next_key(&entry, begun);
        let hint = self.directory.hints.get(&to).copied();
        for address in [entry.address].into_iter().chain(hint) {
            (self.ready).extend(begun.hellos().map(|hello| (address, hello.clone())));
        }
    }

    fn refuse<T>(&mut self, now: Nanos, peer: HostId, cause: Refusal) -> Option<T> {
        self.refusals.note(now, peer, cause, self.settings.versions);
        None
    }

    fn handle_hello(&mut self, now: Nanos, from: HostId, hello: Message) -> Option<()> {
        let Some(entry) = self.directory.get(from) else {
            return self.handle_outsider(now, from, &hello);
        };
        if self.identity.key_for(&entry, &hello).is_none() {
            return self.refuse_keys(now, from);
        }
        let offers = self.peers.get(&from).map_or(&[][..], |peer| &peer.offers);
        let answer = match offers.iter().find(|offer| offer.hello == hello) {
            Some(offer) => {
                self.is_unheard |= now >= offer.session.begun_at + UNHEARD;
                (offer.session.address, offer.welcome.clone())
            }
            None => {
                if self.passes_over(now, from, &hello) {
                    return Some(());
                }
                self.budget.spend(now, Cause::Greeting).then_some(())?;
                let id = self.fresh_id();
                let (agreed, welcome) = match self.identity.respond(&entry, id, &hello) {
                    Some((Ok(agreed), welcome)) => (agreed, welcome),
                    Some((Err(cause), welcome)) => {
                        self.ready.push_back((entry.address, welcome));
                        return self.refuse(now, from, cause);
                    }
                    None => return self.refuse_keys(now, from),
                };
                if !self.may_be_at(now, &entry, agreed.address) {
                    return Some(());
                }
                let session = self.begin_session(now, &entry, id, agreed);
                let peer = self.peers.entry(from).or_default();
                peer.used_at = now;
                if peer.offers.len() == MAX_OFFERS {
                    let oldest = peer.offers.remove(0).session;
                    self.keyring.sessions.lock().opening.remove(&oldest.id);
                }
                let address = session.address;
                peer.offers.reserve_exact(1);
                peer.offers.push(Offer {
                    session,
                    hello,
                    welcome: welcome.clone(),
                });
                (address, welcome)
            }
        };
        self.ready.push_back(answer);
        Some(())
    }

    fn refuse_keys(&mut self, now: Nanos, from: HostId) -> Option<()> {
        self.note(Event::Stranger);
        self.refuse(now, from, Refusal::Keys)
    }

    /// Whether this host's own handshake takes the place of one that has [crossed](super::crossing) it. In a
    /// contest the two are with different machines.
    fn passes_over(&mut self, now: Nanos, from: HostId, hello: &Message) -> bool {
        let leads = |peer: &&mut Peer| self.settings.host < from && peer.contest.is_none();
        let Some(peer) = self.peers.get_mut(&from).filter(leads) else {
            return false;
        };
        let greeted_at = peer.initiation.as_ref().map(|it| it.begun_at);
        match (
            peer.crossing.reply(now, greeted_at, hello),
            peer.sessions.last().cloned(),
        ) {
            (Reply::GreetAgain, _) => self.greet(now, from),
            (Reply::Confirm, Some(session)) => self.seal(&session, Kind::Padding, &[]),
            _ => return false,
        }
        true
    }

    /// Whether the host gets a session at the address that its `Hello` has named.
    fn may_be_at(&mut self, now: Nanos, entry: &HostEntry, address: SocketAddr) -> bool {
        if address == entry.address || self.directory.hints.get(&entry.host) == Some(&address) {
            return true;
        }
        let peer = self.peers.entry(entry.host).or_default();
        let ruling = peer.contest.get_or_insert_default().claim(now);
        if ruling == Ruling::Twin {
            self.refuse::<()>(now, entry.host, Refusal::Twin(address));
            let notice = (self.identity).dismissal(entry, Dismissal::Twin(address));
            self.ready.extend(notice.map(|it| (address, it)));
        }
        if ruling != Ruling::Moved {
            self.greet(now, entry.host);
        }
        ruling == Ruling::Moved
    }

    /// A `Hello` that names a host which may have no session.
    fn handle_outsider(&mut self, now: Nanos, from: HostId, hello: &[u8]) -> Option<()> {
        self.dismiss(now, from, Some(hello));
        let Some(entry) = self.directory.newcomer(from) else {
            self.note(Event::Stranger);
            return None;
        };
        self.affords(now, &entry, hello).then_some(())?;
        self.identity.open_first(&entry, hello)?;
        self.note(Event::Newcomer(from, self.directory.list.machine(from)?))
    }

    /// Tells the host if it has left. Only its key can read that. It may have a newer address than the chain.
    fn dismiss(&mut self, now: Nanos, host: HostId, hello: Option<&[u8]>) {
        if let Some(entry) = self.directory.departed(host)
            && now >= self.next_dismissal
        {
            self.next_dismissal = now + HELLO_INTERVAL;
            let dismissal = self.identity.dismissal(&entry, Dismissal::Left);
            let named = hello.and_then(|it| self.identity.address_in(&entry, it));
            (self.ready).extend(dismissal.map(|it| (named.unwrap_or(entry.address), it)));
        }
    }

    fn handle_dismissal(&mut self, now: Nanos, from: HostId, message: &[u8]) -> Option<()> {
        let entry = self.directory.get(from)?;
        self.affords(now, &entry, message).then_some(())?;
        match serde_json::from_slice(&self.identity.open_first(&entry, message)?).ok()? {
            Dismissal::Left => self.note(Event::Dismissed),
            Dismissal::Overlapped(run) if run == self.identity.run => {
                self.note(Event::Overlapped(from))
            }
            // It may be a replay, so by itself it only warns.
            Dismissal::Twin(address) if address == self.identity.address => {
                self.note(Event::Twinned);
                self.refuse(now, from, Refusal::OwnTwin)
            }
            _ => None,
        }
    }

    fn note(&mut self, event: Event) -> Option<()> {
        self.events.push_back(event);
        Some(())
    }

    fn handle_welcome(&mut self, now: Nanos, from: HostId, id: u32, welcome: &[u8]) -> Option<()> {
        let peer = self.peers.get_mut(&from)?;
        let initiation = peer.initiation.as_mut().filter(|begun| begun.id == id)?;
        let outcome = self.identity.finish(initiation, welcome);
        let asked_at = initiation.begun_at;
        if let Err(Refusal::Keys) = outcome {
            return None;
        }
        peer.initiation = None;
        let agreed = match outcome {
            Ok(agreed) => agreed,
            Err(cause) => return self.refuse(now, from, cause),
        };
        let entry = self.directory.get(from)?;
        if let Some(contest) = &mut self.peers.get_mut(&from)?.contest
            && agreed.address == entry.address
        {
            contest.defend();
        }
        let session = self.begin_session(now, &entry, id, agreed);
        session.confirmed.store(true, Relaxed);
        if !self.is_of_current_run(now, &session, asked_at) {
            return Some(());
        }
        self.adopt(now, session.clone());
        // The peer does not use the keys until something arrives under them.
        if session.datagrams_sealed() == 0 {
            self.seal(&session, Kind::Padding, &[]);
        }
        Some(())
    }

    /// Opens datagrams under new keys from now on.
    fn begin_session(
        &mut self,
        now: Nanos,
        peer: &HostEntry,
        id: u32,
        agreed: Agreed,
    ) -> Arc<Session> {
        let way = self.peers.entry(peer.host).or_default().way.clone();
        let session = Arc::new(Session::new(now, &self.settings, peer, id, agreed, way));
        (self.keyring.sessions.lock().opening).insert(id, session.clone());
        session
    }

    fn handle_confirmed(&mut self, now: Nanos, session: Arc<Session>) {
        if let Some(peer) = self.peers.get_mut(&session.peer)
            && let Some(at) = peer.offers.iter().position(|o| o.session.id == session.id)
        {
            peer.offers.remove(at);
            peer.offers.shrink_to_fit();
            if session.peer < self.settings.host {
                // The peer has passed over a greeting that crossed its own.
                (peer.initiation).take_if(|own| own.begun_at <= session.begun_at);
            }
            if self.is_of_current_run(now, &session, session.begun_at) {
                self.adopt(now, session);
            }
        }
    }

    /// Ends the sessions of the peer's runs that have been replaced. Returns whether this new one is left.
    fn is_of_current_run(&mut self, now: Nanos, session: &Session, asked_at: Nanos) -> bool {
        let runs = self.runs.entry(session.peer).or_default();
        let finding = runs.meet(now, session.run, asked_at);
        let held = &mut self.peers.entry(session.peer).or_default().sessions;
        for ended in held.extract_if(.., |it| runs.is_replaced(it.run)) {
            self.keyring.sessions.lock().opening.remove(&ended.id);
        }
        if finding == Finding::Current {
            return true;
        }
        self.keyring.sessions.lock().opening.remove(&session.id);
        if finding == Finding::Overlapped
            && let Some(entry) = self.directory.get(session.peer)
        {
            let notice = (self.identity).dismissal(&entry, Dismissal::Overlapped(session.run));
            self.ready.extend(notice.map(|it| (session.address, it)));
        }
        false
    }

    /// Seals with `session` from now on, starting with what was held.
    fn adopt(&mut self, now: Nanos, session: Arc<Session>) {
        self.counters.handshakes += 1;
        let to = session.peer;
        self.refusals.clear(to);
        if self
            .directory
            .get(to)
            .is_some_and(|it| it.address != session.address)
        {
            self.directory.hints.insert(to, session.address);
        }
        let peer = self.peers.entry(to).or_default();
        if peer.sessions.len() == MAX_SESSIONS {
            let oldest = peer.sessions.remove(0);
            self.keyring.sessions.lock().opening.remove(&oldest.id);
        }
        (self.keyring.sessions.lock().sealing).insert(to, session.clone());
        peer.sessions.push(session);
        (peer.agreed_at, peer.used_at) = (now, now);
        let held = std::mem::take(&mut peer.held);
        self.held -= held.len();
        for (_, bytes) in held.into_iter().filter(|(since, _)| now < since + HOLD) {
            self.send(now, to, bytes);
        }
    }
}
