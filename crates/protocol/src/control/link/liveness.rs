//! Whether a peer is alive: probes, silence, and forgetting a link that is idle or dead.
//!
//! This is the only failure detector: the transport hands it each peer that leaves flows unanswered.
//!
//! Liveness is per peer, however many coflows depend on it. Silence is counted in this host's own
//! ticks, so a host that was paused does not wake to find everyone else dead. Under overload the
//! ticks grow longer: see [`super::strain`]. A host that alone is short of CPU causes its peers no
//! strain, so it tells them its own, and that excuses its silence for as long.
//!
//! `journal/collapse-at-4000-hosts.md` has the measurements behind its numbers.

use std::collections::BTreeSet;

use super::{EAGER_REPEATS, Event, Link, PROBE, Peer};
use crate::{HostId, MILLISECOND, Nanos, SECOND};

/// Ticks between probes for each kind of [`Watch`].
const PROBE_TICKS: [u32; 3] = [1, 2, 10];
const LINGER_TICKS: u32 = 12;
/// For so many ticks a peer is tried with messages that may be lost. That is time to find a detour.
const CASUAL_TICKS: u32 = 4;
/// With fewer silent peers than this, detours to all of them are found within seconds.
const MANY_PEERS: usize = 16;
/// The most silent peers that a host tells others of.
const MOST_RUMOURS: usize = 16;
/// A role's timer outlasts the strain that it was set under, so it follows the tick only this far.
const LONGEST_TICK_FOR_TIMERS: Nanos = SECOND;

/// How soon a peer's death must be noticed.
#[derive(Clone, Copy, Debug)]
pub enum Watch {
    Keen,
    Close,
    Loose,
}

impl Link {
    pub fn set_host_timeout(&mut self, host_timeout: Nanos) {
        let tick = (host_timeout / 30).clamp(10 * MILLISECOND, 500 * MILLISECOND);
        let before = std::mem::replace(&mut self.tick, tick);
        for peer in self.peers.values_mut() {
            for ticks in [
                &mut peer.silent,
                &mut peer.unexcused,
                &mut peer.path.cut_ticks,
            ] {
                *ticks = (u64::from(*ticks) * before / tick)
                    .try_into()
                    .unwrap_or(u32::MAX);
            }
        }
        self.list_doubted();
        self.strained_tick = self.tick;
        self.forget_ticks = (2 * host_timeout / self.tick) as u32;
    }

    /// How long a live peer can take to answer, through full queues and under the present strain.
    pub fn patience(&self) -> Nanos {
        2 * self.strained_tick.min(LONGEST_TICK_FOR_TIMERS) + self.pace.queue_time()
    }

    /// The silence after which a peer is suspect.
    pub fn suspect_after(&self) -> Nanos {
        2 * self.tick + self.pace.queue_time()
    }

    /// How long flows should wait for an answer under the present strain, or 0 if there is none.
    /// Like a role's timer, such a wait outlasts the strain, so it is capped.
    pub fn strained_timeout(&self) -> Nanos {
        if self.is_strained() {
            self.longest_timeout().min(2 * self.patience())
        } else {
            0
        }
    }

    pub(super) fn is_strained(&self) -> bool {
        self.strained_tick > self.tick
    }

    /// For how long the peer has left something unacknowledged, to within a tick. Under strain
    /// this runs slower than the clock.
    pub(super) fn unanswered(&self, host: HostId) -> Nanos {
        let ticks = self.peers.get(&host).map_or(0, |peer| peer.silent);
        u64::from(ticks.saturating_sub(1)) * self.tick
    }

    /// The same, since the peer last said that it is behind and the time that it asked for ran out.
    pub fn silence(&self, host: HostId) -> Nanos {
        let ticks = self.peers.get(&host).map_or(0, |peer| peer.unexcused);
        u64::from(ticks.saturating_sub(1)) * self.tick
    }

    /// Whether the peer runs, by its own recent word, and answers late for lack of time.
    pub fn is_behind(&self, now: Nanos, host: HostId) -> bool {
        (self.peers.get(&host)).is_some_and(|peer| peer.lateness.is_behind(now))
    }

    pub fn is_suspect(&self, host: HostId) -> bool {
        // To the nearest tick, or a queue of microseconds would add a whole one.
        self.unanswered(host) + self.tick / 2 >= self.suspect_after()
    }

    /// Whether to tell a client that the peer is silent. If others have waited for it, this host need
    /// not wait as long again. That is hearsay, so no verdict rests on it.
    pub fn is_silent(&self, host: HostId) -> bool {
        self.is_suspect(host) || (self.is_rumoured(host) && self.is_doubtful(host))
    }

    pub fn is_rumoured(&self, host: HostId) -> bool {
        self.peers.get(&host).is_some_and(|peer| peer.rumoured)
    }

    /// Another host has found this one silent.
    pub fn hear_rumour(&mut self, host: HostId) {
        if let Some(peer) = self.peers.get_mut(&host) {
            peer.rumoured = true;
            self.doubted.insert(host);
        }
    }

    /// At least the peers that are doubtful, rumoured or suspect, or have any silence. So a role need not ask
    /// about each of its thousands.
    pub fn doubted(&self) -> &BTreeSet<HostId> {
        &self.doubted
    }

    fn list_doubted(&mut self) {
        let doubted = self.peers.iter().filter(|(_, peer)| peer.is_doubted());
        self.doubted = doubted.map(|(&host, _)| host).collect();
    }

    /// Returns how many things it looked at.
    pub fn audit(&self) -> usize {
        for (host, peer) in &self.peers {
            assert!(peer.unexcused <= peer.silent);
            assert!(!peer.is_doubted() || self.doubted.contains(host));
        }
        self.peers.len()
    }

    /// Some peers that this host has found silent, and not heard from since.
    pub fn rumours(&self) -> Vec<HostId> {
        let suspects = self.suspects.iter().filter(|&&host| self.is_suspect(host));
        suspects
            .chain(&self.wronged)
            .take(MOST_RUMOURS)
            .copied()
            .collect()
    }

    /// Whether the peer has missed a few repeats. That is reason to ask another, not to blame it.
    pub fn is_doubtful(&self, host: HostId) -> bool {
        self.peers.get(&host).is_some_and(|peer| peer.misses >= 2)
    }

    /// For how long the peer has had bytes to acknowledge, and has acknowledged none. A backlog that
    /// moves is no stall.
    pub fn stall(&self, now: Nanos, host: HostId) -> Nanos {
        let waiting = self.peers.get(&host).filter(|peer| peer.outbound.len() > 0);
        waiting.map_or(0, |peer| now.saturating_sub(peer.moved_at))
    }

    /// Whether the peer has acknowledged nothing since then, and has been given nothing new.
    pub fn is_quiet_since(&self, since: Nanos, host: HostId) -> bool {
        (self.peers.get(&host)).is_none_or(|peer| peer.moved_at <= since)
    }

    pub fn boot(&self) -> u32 {
        u32::from_le_bytes(self.boot)
    }

    /// The one in which the peer was last heard.
    pub fn boot_of(&self, host: HostId) -> Option<u32> {
        self.peers.get(&host)?.boot.map(u32::from_le_bytes)
    }

    /// By when a peer that does not answer will be doubtful.
    pub fn doubt_time(&self) -> Nanos {
        self.timeout(2)
    }

    /// How many of the peers that some role waits for are suspect.
    pub fn suspects(&self) -> usize {
        let watched = self
            .peers
            .iter()
            .filter(|(_, peer)| peer.watchers != [0; 3]);
        watched.filter(|(host, _)| self.is_suspect(**host)).count()
    }

    /// A peer that is only busy with a huge manifest must not be made to start again.
    pub(super) fn is_gone(&self, host: HostId) -> bool {
        self.unanswered(host) >= 4 * self.suspect_after()
    }

    /// Probes the peer whenever it is quiet, until as many calls to [`Self::unwatch`].
    pub fn watch(&mut self, now: Nanos, host: HostId, watch: Watch) {
        self.peer(now, host).watchers[watch as usize] += 1;
    }

    pub fn unwatch(&mut self, host: HostId, watch: Watch) {
        if let Some(peer) = self.peers.get_mut(&host) {
            peer.watchers[watch as usize] -= 1;
        }
    }

    pub fn probe(&mut self, now: Nanos, host: HostId) {
        self.insist(now, host);
        self.keep_asking(now, host);
    }

    /// A probe that is no reason to hurry a repeat.
    fn keep_asking(&mut self, now: Nanos, host: HostId) {
        let peer = self.peer(now, host);
        (peer.is_casual, peer.held_until) = (false, None);
        if self.peer(now, host).outbound.len() == 0 {
            self.queue(now, host, PROBE, None);
        }
        // A link that is made again may begin with news of a gap, which then serves as the probe.
        self.schedule(now, host);
    }

    /// Probes a peer that has left flows unanswered. An [`Event::Heard`] follows when a datagram comes
    /// straight from it, unless the link is forgotten first.
    pub fn listen_for(&mut self, now: Nanos, host: HostId) {
        self.peer(now, host).awaited.get_or_insert(now);
        self.keep_asking(now, host);
        self.knock_if_detoured(now, host);
    }

    /// The flows' last question may still be in the queue of a peer that is behind.
    pub(super) fn on_direct(&mut self, now: Nanos, from: HostId) {
        let Some(Peer {
            awaited, lateness, ..
        }) = self.peers.get_mut(&from)
        else {
            return;
        };
        if awaited
            .take_if(|since| *since + lateness.told <= now)
            .is_some()
        {
            self.events.push_back(Event::Heard(from));
        }
    }

    /// If many peers have never answered and then one does, this host was probably shut out, as by a
    /// host list that lacked it. Finding detours to the others takes time, so their silence starts again.
    pub(super) fn recount_if_let_in(&mut self, by: HostId) {
        let is_unmet = |host: &HostId| self.is_gone(*host) && self.peers[host].boot.is_none();
        if self.recounted || !is_unmet(&by) {
            return;
        }
        let unmet = Vec::from_iter(self.peers.keys().copied().filter(is_unmet));
        if unmet.len() >= MANY_PEERS {
            self.recounted = true;
            for host in unmet {
                self.peers
                    .entry(host)
                    .and_modify(|peer| (peer.silent, peer.unexcused) = (0, 0));
            }
        }
    }

    /// A silent peer that is heard from is alive, and its answer is late. When nearly everything is
    /// lost, this is the only sign of overload.
    pub(super) fn on_heard(&mut self, now: Nanos, from: HostId) {
        let may_repeat = !self.is_late(from) || self.held_until(now, from) <= now;
        let Some(peer) = self.peers.get_mut(&from) else {
            return;
        };
        let is_silent = peer.silent >= 2;
        if let Some((_, sent_at)) = peer.timed.filter(|_| is_silent) {
            self.strain.on_answer(now, from, now - sent_at);
        }
        // A repeat that rides on the acknowledgement costs no datagram. Under strain, the ticks of
        // silence are as slow to come as the next repeat.
        let is_put_off = self.strained_tick > self.tick && peer.retries > EAGER_REPEATS;
        if peer.ack_at.is_some() && (is_silent || is_put_off) && may_repeat {
            peer.outbound.rewind();
        }
    }

    #[inline]
    pub(super) fn review_deadline(&self) -> Option<Nanos> {
        let rest = u64::from(self.resting) * u64::from(LINGER_TICKS) * self.tick;
        self.review_at.map(|at| at + rest)
    }

    pub(super) fn make_up_ticks(&mut self, now: Nanos) {
        while let Some(at) = self.review_at.filter(|&at| self.resting && at <= now) {
            self.review(at);
        }
    }

    pub(super) fn review_if_due(&mut self, now: Nanos) {
        self.make_up_ticks(now);
        if self.review_at.is_some_and(|at| at <= now) {
            self.review(now);
        }
    }

    fn review(&mut self, now: Nanos) {
        self.resting = false;
        self.review_strain(now);
        if !self.is_strained() || now >= self.ticked_at + self.strained_tick {
            self.ticked_at = now;
            self.on_tick(now);
        }
        self.review_at = (!self.peers.is_empty()).then_some(now + self.tick);
        let lingers = |peer: &Peer| {
            let owes_nothing = peer.outbound.len() == 0 && peer.lateness.said < 2 * self.tick;
            peer.watchers == [0; 3] && owes_nothing && peer.path.via.is_none()
        };
        self.resting = !self.is_strained() && self.peers.values().all(lingers);
    }

    fn review_strain(&mut self, now: Nanos) {
        // Full queues are normal, and patience already allows for them.
        let queue_time = self.pace.queue_time();
        let excess = self.strain.delay(now).saturating_sub(queue_time);
        let before = std::mem::replace(&mut self.strained_tick, self.tick.max(2 * excess));
        let queued_tick = 2 * self.queues.delay(now).saturating_sub(queue_time);
        self.queued_tick = match queued_tick.min(self.strained_tick) {
            tick if tick > self.tick => tick,
            _ => 0,
        };
        if self.is_strained() {
            // The end of a partition also brings late answers. Asking again tells the two apart.
            for host in self.strain.to_ask_again(now, queue_time + self.tick / 2) {
                self.probe(now, host);
            }
        }
        if self.strained_tick < before {
            // Silence now counts faster, so peers must be tried sooner too.
            let latest = now + self.longest_timeout();
            for (&host, peer) in self.peers.iter_mut().filter(|(_, peer)| !peer.rationed) {
                if let Some(at) = peer.retry_at.as_mut().filter(|at| **at > latest) {
                    *at = latest;
                    self.timers.hasten(host, latest);
                }
            }
        }
    }

    fn on_tick(&mut self, now: Nanos) {
        let (mut quiet, mut longest_silence) = (Vec::new(), (0, 0));
        let (stretch, tick) = (self.stretcher(), self.strained_tick);
        self.peers.retain(|&host, peer| {
            peer.idle = peer.idle.saturating_add(1);
            peer.unconfirmed = peer.unconfirmed.saturating_add(1);
            peer.silent = peer.silent.saturating_add(peer.outbound.in_flight().into());
            let unexcused = peer.outbound.in_flight() && !peer.lateness.is_behind(now);
            peer.unexcused = peer.unexcused.saturating_add(unexcused.into());
            if let Some(kind) = peer.watchers.iter().position(|&count| count > 0) {
                // Hearing a peer does not show that it hears us, so it only defers the probe.
                let ticks = match kind == Watch::Loose as usize {
                    true => stretch(PROBE_TICKS[kind], &peer.lateness)
                        .min(PROBE_TICKS[kind].max((peer.lateness.credit() / tick) as u32)),
                    false => PROBE_TICKS[kind],
                };
                if peer.idle >= ticks || peer.unconfirmed >= 2 * ticks {
                    quiet.push(host);
                }
                longest_silence = longest_silence.max((peer.silent, host));
                return true;
            }
            // A detour takes time to find, and flows fail by how long it has been needed.
            let linger = peer
                .path
                .via
                .map_or(stretch(LINGER_TICKS, &peer.lateness), |_| self.forget_ticks);
            let done = peer.outbound.len() == 0 && peer.idle > linger;
            let is_futile = peer.is_casual && peer.silent.min(peer.idle) > CASUAL_TICKS;
            let keep = !done && !is_futile && peer.silent <= self.forget_ticks;
            if !keep {
                self.fresh_offset = self.fresh_offset.max(peer.outbound.end());
                self.wronged.extend((!done).then_some(host));
                self.backlog -= peer.outbound.len();
                self.timers.set(host, None);
            }
            keep
        });
        if self.peers.len() < self.peers.capacity() / 4 {
            self.peers.shrink_to_fit();
        }
        self.list_doubted();
        let silent = self.peers.iter().filter(|(_, peer)| peer.silent > 1);
        let suspects = silent
            .map(|(&host, _)| host)
            .filter(|&host| self.is_suspect(host));
        self.suspects = suspects.take(MOST_RUMOURS).collect();
        self.tick_paths(now);
        self.retract_excuses(now);
        quiet
            .into_iter()
            .for_each(|host| self.keep_asking(now, host));
        if longest_silence.0 > 0 && self.is_suspect(longest_silence.1) {
            self.events.push_back(Event::Silence);
        }
    }
}

#[test]
fn links_that_only_linger_are_forgotten_after_one_sleep() {
    use crate::control::link::clock::Clock;
    let mut links = [0, 1].map(|boot| Link::new(0, boot, 1 << 30, 1_200, 60 * SECOND));
    links[0].send(0, 1, b"message");
    let mut wakes = Vec::new();
    while let Some(now) = links.iter().filter_map(Link::next_deadline).min() {
        for from in [0, 1] {
            links[from].handle_timeout(now);
            while let Some((_, bytes)) = links[from].poll_transmit(now, &Clock::new(0, 0)) {
                links[1 - from].receive(now, from as HostId, &bytes);
            }
        }
        wakes.extend((now > SECOND).then_some(now));
    }
    wakes.dedup();
    assert_eq!(wakes, [7 * SECOND]);
    assert!(links.iter().all(|link| link.peers.is_empty()));
}

#[test]
fn a_casual_message_to_a_peer_that_was_given_up_on_is_repeated_once() {
    use crate::control::link::clock::Clock;
    let mut link = Link::new(0, 0, 1 << 30, 1_200, 60 * SECOND);
    link.set_hosts(0, [0, 1, 2].into());
    let mut sent_in = |from: Nanos, insists: bool| {
        link.send_casually(from, 1, b"beat");
        let mut sent = [0; 2];
        for now in (0..10_000).map(|ms| from + ms * MILLISECOND) {
            if insists && now == from + 10 * MILLISECOND {
                link.send(now, 1, b"vote");
            }
            link.handle_timeout(now);
            while let Some((to, _)) = link.poll_transmit(now, &Clock::new(0, 0)) {
                sent[to as usize - 1] += 1;
            }
            if insists && link.is_doubtful(1) {
                assert!(now < from + 100 * MILLISECOND);
                break;
            }
        }
        sent
    };
    assert!(sent_in(0, false).iter().sum::<u32>() > 8);
    assert_eq!(sent_in(30 * SECOND, false), [1, 1]);
    sent_in(60 * SECOND, true);
}
