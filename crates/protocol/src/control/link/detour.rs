//! Reaches a peer by way of a third host, while the direct path does not work.
//!
//! Two live hosts that cannot hear each other would each take the other for dead, and take over its
//! coflows in turn. So a repeat that goes unanswered is also sent through another host, and the
//! answer comes back that way. An end keeps to that way only if it has **brought news**: a peer that is merely
//! slow gets the direct datagram first. Such an end knocks on the direct path until that works again.
//!
//! `journal/records-and-leases.md` has the measurements behind its numbers.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Link, Peer};
use crate::control::chain::Chain;
use crate::control::positional;
use crate::ids::hash_host;
use crate::io::kind;
use crate::{HostId, Nanos};

/// Stands where other datagrams have the wire version.
const MARK: u8 = 0;
/// The most that a hop adds to a datagram.
pub const HOP_BYTES: u64 = 9;
/// Datagrams past this many are lost, as at any full queue.
const MAX_QUEUED: usize = 1_024;
/// A detour is tried after this many repeats, and then once a tick. For a peer that seems to be gone,
/// it is tried once in this many ticks.
const REPEATS_BEFORE: u32 = 3;
const TICKS_IF_GONE: u32 = 4;
/// For this many ticks after the direct path has worked, no detour starts. Datagrams that were on
/// their way round would otherwise bring each end back to it in turn, for as long as there is traffic.
const TICKS_PROVEN: u32 = 2;
/// The most that are tried in a tick for all such peers together, on average.
const TRIES_FOR_GONE: u32 = 16;
/// Where hosts have no companions, so many relay to each one, which then needs few handshakes.
const RELAYS_PER_HOST: usize = 8;
/// So many handshakes cost a slow host little, so any host of a list this short may relay from the start.
const FEW_HOSTS: usize = 32;
/// A search takes one more host at a time with each quarter of the host timeout, up to so many. Among few hosts it starts there.
const WIDEST_SEARCH: u64 = 3;
/// While acknowledgements and messages wait, one datagram in so many is for a detour.
const TURNS: u8 = 4;

/// `listed` is whether the first host has the last in its host list.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Hop {
    To { host: HostId, listed: bool },
    From { host: HostId, listed: bool },
    Knock,
    Answer,
}

impl Hop {
    pub fn before(self, datagram: &[u8]) -> Vec<u8> {
        let mut bytes = positional::encode(&(kind::CONTROL, MARK, self));
        bytes.extend(datagram);
        bytes
    }

    pub fn of(datagram: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(datagram.strip_prefix(&[kind::CONTROL, MARK])?).ok()
    }
}

/// The way to one peer.
#[derive(Default)]
pub struct Path {
    pub via: Option<HostId>,
    /// The next datagram also goes this way, in case the peer has repeated itself for lack of answers.
    reply_via: Option<HostId>,
    knocked_at: Nanos,
    /// The last repeat went only by a third host.
    went_round: bool,
    /// For how long the direct path has been known not to work.
    pub cut_ticks: u32,
    /// At the last detour, one end did not list the other. A host list on its way is no cut.
    awaits_list: bool,
    /// Ticks until another host may be tried, and how many have been.
    rest: u32,
    tries: u32,
    /// The last that a [search](Link::search) took of the sound peers, and of the other hosts.
    searched: [Option<HostId>; 2],
    /// Ticks left in which the direct path is trusted.
    proven: u32,
}

#[derive(Default)]
pub struct Detours {
    own: HostId,
    hosts: Arc<[HostId]>,
    /// The companions of all hosts, or else the stable ones.
    relays: Arc<[HostId]>,
    are_companions: bool,
    /// Peers that answered directly at the last tick, in order.
    sound: Vec<HostId>,
    /// How many had then been silent for a whole tick.
    silent: u32,
    ticks: u64,
    queue: VecDeque<(HostId, Vec<u8>)>,
    /// One knock or answer stands for all that a peer is owed.
    knocks: BTreeSet<HostId>,
    answers: BTreeSet<HostId>,
    turn: u8,
}

impl Detours {
    fn lists(&self, host: HostId) -> bool {
        self.hosts.binary_search(&host).is_ok()
    }

    /// Those that are likely to have a session with `to`.
    fn relays_to(&self, to: HostId) -> &[HostId] {
        match self.relays.len().checked_sub(RELAYS_PER_HOST) {
            Some(last) if !self.are_companions => {
                &self.relays[hash_host(to, 0) as usize % (last + 1)..][..RELAYS_PER_HOST]
            }
            _ => &self.relays,
        }
    }

    pub fn has_work(&self) -> bool {
        !(self.queue.is_empty() && self.knocks.is_empty() && self.answers.is_empty())
    }

    pub fn poll(&mut self, others_wait: bool) -> Option<(HostId, Vec<u8>)> {
        self.turn = (self.turn + 1) % TURNS * u8::from(others_wait && self.has_work());
        (self.turn == 0).then_some(())?;
        let bare = |to: Option<HostId>, hop: Hop| Some((to?, hop.before(&[])));
        (bare(self.answers.pop_first(), Hop::Answer))
            .or_else(|| bare(self.knocks.pop_first(), Hop::Knock))
            .or_else(|| self.queue.pop_front())
    }

    fn push(&mut self, to: HostId, hop: Hop, datagram: &[u8]) {
        if self.queue.len() < MAX_QUEUED {
            self.queue.push_back((to, hop.before(datagram)));
        }
    }
}

impl Link {
    pub fn set_chain(&mut self, own: HostId, chain: &Chain) {
        self.set_hosts(own, chain.active().into());
        let common = chain.common_companions();
        self.detours.are_companions = common.is_some();
        self.detours.relays = common.unwrap_or(chain.stable()).into();
    }

    pub fn set_hosts(&mut self, own: HostId, hosts: Arc<[HostId]>) {
        (self.detours.own, self.detours.hosts) = (own, hosts);
    }

    /// A peer that is behind has had no time to answer the last knock.
    pub(super) fn knock_if_detoured(&mut self, now: Nanos, host: HostId) {
        if let Some(peer) = self.peers.get_mut(&host)
            && peer.path.via.is_some()
            && !(peer.lateness.is_behind(now)
                && now < peer.path.knocked_at + peer.lateness.told / 2)
        {
            peer.path.knocked_at = now;
            self.detours.knocks.insert(host);
        }
    }

    /// For how long nothing has come back on the direct path, which is the only one for flows.
    pub fn direct_silence(&self, host: HostId) -> Nanos {
        let cut = self.peers.get(&host).map_or(0, |peer| peer.path.cut_ticks);
        self.silence(host).max(u64::from(cut) * self.tick)
    }

    /// Returns the clock reading of the host that made the datagram, if it is for this one.
    pub(super) fn on_hop(&mut self, now: Nanos, by: HostId, hop: Hop, rest: &[u8]) -> Option<u32> {
        match hop {
            Hop::To { host, listed } => {
                self.detours
                    .push(host, Hop::From { host: by, listed }, rest)
            }
            Hop::From { host, listed } if host != self.detours.own => {
                let state = |it: &Peer| (it.boot, it.inbound.expected, it.outbound.acked);
                let before = self.peers.get(&host).map(state);
                let reading = self.take(now, host, rest)?;
                let peer = self.peers.get_mut(&host)?;
                let (is_news, path) = (before != Some(state(peer)), &mut peer.path);
                path.awaits_list = !listed || !self.detours.lists(host);
                if path.awaits_list {
                    path.cut_ticks = 0;
                }
                if path.proven > 0 || !(is_news || path.via.is_some()) {
                    path.reply_via = super::has_segment(rest).then_some(by).or(path.reply_via);
                } else if path.via.replace(by).is_none() {
                    self.knock_if_detoured(now, host);
                }
                return Some(reading);
            }
            Hop::From { .. } => {}
            Hop::Knock => _ = self.detours.answers.insert(by),
            Hop::Answer => {
                self.peers.get_mut(&by)?.path = Path {
                    proven: TICKS_PROVEN,
                    ..Path::default()
                }
            }
        }
        None
    }

    /// Where a datagram for `host` goes, and as what. A repeat may go a second way too.
    pub(super) fn route(
        &mut self,
        now: Nanos,
        host: HostId,
        bytes: Vec<u8>,
        repeat: bool,
    ) -> (HostId, Vec<u8>) {
        let path = &mut self.peers.get_mut(&host).expect("it has a datagram").path;
        let reply_via = path.reply_via.take();
        let went_round = repeat && std::mem::take(&mut path.went_round);
        let (peer, gone) = (&self.peers[&host], self.is_gone(host));
        let (via, tries) = (peer.path.via, peer.path.tries);
        let due = repeat && !went_round && peer.path.rest == 0 && peer.path.proven == 0;
        // Under strain, a few repeats are no sign of a cut.
        let were_held = peer.retries >= REPEATS_BEFORE - 1 && now >= peer.moved_at + self.tick;
        let missed = (peer.retries >= REPEATS_BEFORE || were_held) && !self.is_strained();
        let due = due && (missed || peer.silent >= 2) && !self.is_behind(now, host);
        if via.is_none() && reply_via.is_none() && !due {
            return (host, bytes);
        }
        let hop = Hop::To {
            host,
            listed: self.detours.lists(host),
        };
        if let Some(other) = reply_via.filter(|_| via.is_none()) {
            self.detours.push(other, hop, &bytes);
        }
        if due && let Some(peer) = self.peers.get_mut(&host) {
            let long_rest = TICKS_IF_GONE.max(self.detours.silent / TRIES_FOR_GONE);
            peer.path.rest = if gone { long_rest } else { 1 };
            peer.path.tries = tries.wrapping_add(1);
            // By now a queue is likelier than loss, so repeats take the two ways in turn.
            let is_long = peer.silent > 2 && via.is_none();
            let known = tries.is_multiple_of(2);
            let mut others = match peer.is_casual || self.detours.silent > TRIES_FOR_GONE {
                true => Vec::new(),
                false => self.search(host, [known || is_long, !known || is_long]),
            };
            if others.is_empty() {
                others.extend(self.third_host(host, known));
            }
            let instead = others.pop_if(|_| is_long);
            (others.into_iter()).for_each(|other| self.detours.push(other, hop, &bytes));
            if let Some((other, peer)) = instead.zip(self.peers.get_mut(&host)) {
                peer.path.went_round = true;
                return (other, hop.before(&bytes));
            }
        }
        // Repeats show that the detour may have failed too. That causes strain, which puts off the
        // tick, so the knock must not wait for one.
        if via.is_some() && self.is_strained() && (repeat || self.peers[&host].got_repeat) {
            self.knock_if_detoured(now, host);
        }
        match via {
            Some(via) => (via, hop.before(&bytes)),
            None => (host, bytes),
        }
    }

    fn may_relay(&self, host: HostId, to: HostId) -> bool {
        let direct = self.peers.get(&host).is_none_or(|p| p.path.via.is_none());
        let is_third = host != to && host != self.detours.own;
        is_third && direct && !self.is_suspect(host) && !self.is_late(host)
    }

    /// The next relays for a peer that may be blamed if none is found: of the sound peers, and of all hosts.
    /// Repeats are few, so **each list is taken in turn**, and faster as the host timeout nears.
    fn search(&mut self, to: HostId, [of_sound, of_all]: [bool; 2]) -> Vec<HostId> {
        let (all, mut found) = (&self.detours, Vec::new());
        let quarters = 4 * self.silence(to) / self.host_timeout().max(1);
        let is_open = |hosts: &&[HostId]| quarters > 0 || hosts.len() <= FEW_HOSTS;
        let sound = Some(&all.sound[..]).filter(is_open).unwrap_or_default();
        let hosts = (Some(&all.hosts[..]).filter(is_open)).unwrap_or(all.relays_to(to));
        let width = match all.hosts.len() <= FEW_HOSTS && of_sound && of_all {
            true => WIDEST_SEARCH,
            false => (1 + quarters).min(WIDEST_SEARCH),
        };
        let draw = xxh3_64_with_seed(&self.boot, all.ticks) as usize;
        let mut searched = self.peers[&to].path.searched;
        let lists = [(sound, of_sound), (hosts, of_all)];
        for ((list, is_asked), last) in lists.into_iter().zip(&mut searched) {
            let (before, after) = list.split_at(match *last {
                Some(last) => list.partition_point(|&host| host <= last),
                None => draw % list.len().max(1),
            });
            let next = (after.iter().chain(before).copied())
                .filter(|&host| !found.contains(&host) && self.may_relay(host, to));
            let next = Vec::from_iter(next.take(width as usize * usize::from(is_asked)));
            *last = next.last().copied().or(*last);
            found.extend(next);
        }
        (self.peers.entry(to)).and_modify(|peer| peer.path.searched = searched);
        found
    }

    /// One that is likely to have a session with `to`, since a handshake costs a slow host more than many datagrams.
    /// After a long silence any will do. A peer that is `known` to answer costs this host none either, but may be
    /// cut off in the same way. The choice changes with each tick, so that a host with many silent peers troubles few others.
    fn third_host(&self, to: HostId, known: bool) -> Option<HostId> {
        let all = &self.detours;
        let draw = xxh3_64_with_seed(&self.boot, all.ticks) as usize;
        let among = |hosts: &[HostId], wanted: &dyn Fn(&HostId) -> bool| {
            let (before, after) = hosts.split_at(draw.checked_rem(hosts.len())?);
            let mut all = after.iter().chain(before).copied();
            all.find(|host| wanted(host) && self.may_relay(*host, to))
        };
        let relays = all.relays_to(to);
        let is_any_good = self.silence(to) >= self.host_timeout() / 4;
        let is_good = |host: &HostId| is_any_good || relays.binary_search(host).is_ok();
        (known.then(|| among(&all.sound, &is_good)).flatten())
            .or_else(|| among(relays, &|_| !is_any_good))
            .or_else(|| among(&all.hosts, &|_| true))
    }

    pub(super) fn tick_paths(&mut self, now: Nanos) {
        let all = &mut self.detours;
        let mut detoured = Vec::new();
        all.ticks += 1;
        (all.sound, all.silent) = (Vec::new(), 0);
        for (&host, peer) in &mut self.peers {
            all.silent += u32::from(peer.silent >= 2);
            peer.path.rest = peer.path.rest.saturating_sub(1);
            peer.path.proven = peer.path.proven.saturating_sub(1);
            if peer.path.via.is_some() {
                let is_cut = !peer.path.awaits_list && !peer.lateness.is_behind(now);
                peer.path.cut_ticks = peer.path.cut_ticks.saturating_add(is_cut.into());
                detoured.push(host);
            } else if peer.boot.is_some() && peer.misses == 0 && peer.lateness.told == 0 {
                all.sound.push(host);
            }
        }
        all.sound.sort_unstable();
        (detoured.into_iter()).for_each(|host| self.knock_if_detoured(now, host));
    }
}

#[test]
fn a_detour_that_leads_nowhere_is_left_though_strain_puts_off_every_tick() {
    use crate::control::link::clock::Clock;
    use crate::{MILLISECOND, SECOND};
    let mut links = [0, 1].map(|host| {
        let mut link = Link::new(0, host, 1 << 30, 1_200, 60 * SECOND);
        link.set_hosts(host, [0, 1, 2].into());
        link
    });
    links[0].peer(0, 1).path.via = Some(2);
    links[0].strained_tick = 16 * SECOND;
    links[1].send(0, 0, b"message");
    for now in (0..2_000).map(|ms| ms * MILLISECOND) {
        links[1].handle_timeout(now);
        links[0].schedule(now, 1);
        for from in [0, 1] {
            while let Some((to, bytes)) = links[from].poll_transmit(now, &Clock::new(0, 0)) {
                let to = links.get_mut(to as usize);
                to.and_then(|link| link.receive(now, from as HostId, &bytes));
            }
        }
    }
    assert_eq!(links[1].backlog, 0);
}

#[test]
#[should_panic(expected = "the relay can read it")] // Expected to fail
fn a_relay_cannot_read_what_it_passes_on() {
    use crate::control::link::clock::Clock;
    use crate::{MILLISECOND, SECOND};
    let mut link = Link::new(0, 0, 1 << 30, 1_200, 60 * SECOND);
    link.set_hosts(0, [0, 1, 2].into());
    link.send(0, 1, b"secret");
    for now in (0..2_000).map(|ms| ms * MILLISECOND) {
        link.handle_timeout(now);
        while let Some((to, bytes)) = link.poll_transmit(now, &Clock::new(0, 0)) {
            let has_it = bytes.windows(6).any(|it| it == b"secret");
            assert!(to == 1 || !has_it, "the relay can read it");
        }
    }
}
