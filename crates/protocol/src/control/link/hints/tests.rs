//! Hints alone, among many hosts.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::board::Word;
use super::*;
use crate::control::chain::Machine;
use crate::io::ENVELOPE_BYTES;

const HOP: Nanos = 200 * MICROSECOND;
const RACK: HostId = 10;
const FAST: u64 = 25_000_000_000 / 8;
const MS: Nanos = MILLISECOND;

struct Fleet {
    now: Nanos,
    chain: Chain,
    bytes_per_s: u64,
    hosts: BTreeMap<HostId, Hints>,
    wakes: Timers<HostId>,
    /// Each datagram's ends, by when it comes.
    flying: BTreeMap<(Nanos, u64), (HostId, HostId, Vec<u8>)>,
    sent: u64,
    bytes: BTreeMap<HostId, u64>,
    /// Hosts that run nothing until then. Their datagrams wait.
    frozen: BTreeMap<HostId, Nanos>,
    is_cut: Box<dyn FnMut(HostId, HostId) -> bool>,
    /// Who has ever taken whom for silent, and whom for anything.
    suspicions: BTreeSet<(HostId, HostId)>,
    ailing: BTreeSet<HostId>,
    boots: u32,
}

impl Fleet {
    fn new(count: HostId) -> Self {
        Self::at_rate(count, FAST)
    }

    fn at_rate(count: HostId, bytes_per_s: u64) -> Self {
        let seat = |host| {
            (
                host,
                Machine::imagined(host, Some(format!("r{}", host / RACK))),
            )
        };
        let mut fleet = Self {
            now: 0,
            chain: Chain::found_with(crate::control::chain::Groups::few(1), (0..count).map(seat)),
            bytes_per_s,
            hosts: BTreeMap::new(),
            wakes: Timers::default(),
            flying: BTreeMap::new(),
            sent: 0,
            bytes: BTreeMap::new(),
            frozen: BTreeMap::new(),
            is_cut: Box::new(|_, _| false),
            suspicions: BTreeSet::new(),
            ailing: BTreeSet::new(),
            boots: 0,
        };
        (0..count).for_each(|host| fleet.boot(host));
        fleet.sleep(2 * SECOND);
        fleet
    }

    fn boot(&mut self, host: HostId) {
        self.boots += 1;
        let mut hints = Hints::new(self.now, self.boots, &Pace::new(self.bytes_per_s), 1_100);
        hints.host = host;
        self.hosts.insert(host, hints);
        self.on(host, |it, now, chain| it.on_epoch(now, chain, None));
    }

    fn kill(&mut self, host: HostId) {
        self.hosts.remove(&host);
    }

    fn on(&mut self, host: HostId, event: impl FnOnce(&mut Hints, Nanos, &Chain)) {
        let Some(hints) = self.hosts.get_mut(&host) else {
            return;
        };
        event(hints, self.now, &self.chain);
        for other in std::mem::take(&mut hints.changed) {
            let ailment = hints.ailment(other);
            self.ailing.extend(ailment.map(|_| other));
            (self.suspicions).extend((ailment == Some(Ailment::Silent)).then_some((host, other)));
        }
        while let Some((to, datagram)) = hints.outbox.pop_front() {
            self.sent += 1;
            *self.bytes.entry(host).or_default() += (datagram.len() + ENVELOPE_BYTES) as u64;
            if !(self.is_cut)(host, to) {
                (self.flying).insert((self.now + HOP, self.sent), (host, to, datagram));
            }
        }
        self.wakes.set(host, hints.deadline());
    }

    fn thaws_at(&self, host: HostId) -> Option<Nanos> {
        self.frozen.get(&host).copied().filter(|&at| at > self.now)
    }

    fn sleep(&mut self, span: Nanos) {
        let until = self.now + span;
        loop {
            let next = earlier(
                self.wakes.earliest(),
                self.flying.keys().next().map(|it| it.0),
            );
            let Some(next) = next.filter(|&at| at <= until) else {
                return self.now = until;
            };
            self.now = self.now.max(next);
            // A host that thaws runs its timers before it reads, which is the worse order.
            if let Some(host) = self.wakes.pop_due(self.now) {
                match self.thaws_at(host) {
                    Some(at) => self.wakes.set(host, at),
                    None => self.on(host, |it, now, chain| {
                        it.handle_timeout(now, chain, |_| true)
                    }),
                }
            } else if let Some(((_, number), (from, to, bytes))) = self.flying.pop_first() {
                let note = Note::decode(&bytes).unwrap();
                match self.thaws_at(to) {
                    Some(at) => _ = self.flying.insert((at, number), (from, to, bytes)),
                    None => self.on(to, |it, now, chain| it.receive(now, chain, from, note)),
                }
            }
        }
    }

    fn look_out(&mut self, by: HostId, hosts: impl IntoIterator<Item = HostId>) {
        for host in hosts {
            self.on(by, |it, now, _| it.look_out_for(now, host));
        }
    }

    fn set_room(&mut self, host: HostId, room: u64) {
        let is_closed = false;
        self.on(host, |it, now, _| {
            it.set_condition(now, Condition { is_closed, room })
        });
    }

    /// Whether every other running host has this for the host.
    fn all_say(&self, host: HostId, ailment: Option<Ailment>) -> bool {
        (self.hosts.iter()).all(|(&by, it)| by == host || it.ailment(host) == ailment)
    }

    fn available(&self, by: HostId) -> Vec<HostId> {
        let all = self.hosts[&by].list(self.now, &self.chain).into_iter();
        all.filter(|it| it.ailment.is_none())
            .map(|it| it.host)
            .collect()
    }

    fn time_until(&mut self, holds: impl Fn(&Self) -> bool) -> Nanos {
        let start = self.now;
        while !holds(self) {
            assert!(self.now < start + 60 * SECOND, "it never came");
            self.sleep(5 * MS);
        }
        self.now - start
    }

    /// The most that any host sends in a second, over this span.
    fn most_bytes_per_s(&mut self, span: Nanos, mut each_second: impl FnMut(&mut Self)) -> u64 {
        self.bytes.clear();
        for _ in 0..span / SECOND {
            each_second(self);
            self.sleep(SECOND);
        }
        self.bytes.values().max().unwrap() / (span / SECOND)
    }
}

#[test]
fn every_host_knows_of_a_death_within_two_seconds_and_of_a_return_at_once() {
    for count in [2, 3, 7, 300] {
        let mut fleet = Fleet::new(count);
        fleet.kill(1);
        assert!(fleet.time_until(|it| it.all_say(1, Some(Ailment::Silent))) <= 2 * SECOND);
        fleet.sleep(30 * SECOND);
        fleet.boot(1);
        fleet.set_room(1, 1 << 30);
        assert!(fleet.time_until(|it| it.all_say(1, None)) <= 10 * MS);
        assert_eq!(Vec::from_iter(fleet.ailing), [1]);
    }
}

#[test]
fn a_host_that_is_looked_out_for_is_silent_within_130_ms() {
    for after in [0, 37, 111, 2_000] {
        let mut fleet = Fleet::new(30);
        fleet.look_out(0, 10..20);
        fleet.sleep(after * MS);
        fleet.kill(15);
        assert!(fleet.time_until(|it| it.hosts[&0].ailment(15).is_some()) <= 130 * MS);
    }
}

#[test]
fn a_short_lookout_sends_nothing_and_a_host_at_rest_asks_once_a_second() {
    let sent = |looks_out: bool| {
        let mut fleet = Fleet::new(30);
        let before = fleet.sent;
        for _ in 0..1_000 {
            fleet.look_out(0, (10..20).filter(|_| looks_out));
            fleet.sleep(30 * MS);
            for host in (10..20).filter(|_| looks_out) {
                fleet.on(0, |it, now, _| it.stop_looking_out_for(now, host));
            }
        }
        fleet.sent - before
    };
    assert_eq!(sent(true), sent(false));
    assert!(sent(false) <= 2 * 30 * 31);
}

#[test]
fn the_rings_close_over_half_the_hosts() {
    let mut fleet = Fleet::new(200);
    (0..200).step_by(2).for_each(|host| fleet.kill(host));
    let odd = Vec::from_iter((1..200).step_by(2));
    let took = fleet.time_until(|it| odd.iter().all(|&by| it.available(by) == odd));
    assert!(took <= 5 * SECOND, "{took}");
    assert!(fleet.ailing.iter().all(|host| host % 2 == 0));
}

#[test]
fn a_host_or_a_rack_that_is_cut_off_suspects_nobody() {
    for cut in [0..1, 0..RACK] {
        let mut fleet = Fleet::new(200);
        fleet.look_out(0, 20..60);
        let inside = cut.clone();
        fleet.is_cut = Box::new(move |a, b| inside.contains(&a) != inside.contains(&b));
        fleet.sleep(20 * SECOND);
        assert!(
            cut.clone()
                .all(|host| fleet.hosts[&100].ailment(host).is_some())
        );
        assert!(fleet.available(0).iter().all(|host| cut.contains(host)));
        fleet.is_cut = Box::new(|_, _| false);
        let took = fleet.time_until(|it| (0..200).all(|by| it.available(by).len() == 200));
        assert!(took <= 2 * SECOND, "{took}");
        assert!(fleet.ailing.iter().all(|host| cut.contains(host)));
    }
}

#[test]
fn two_halves_that_meet_again_withdraw_their_suspicions() {
    let mut fleet = Fleet::new(100);
    fleet.is_cut = Box::new(|a, b| a % 2 != b % 2);
    fleet.sleep(60 * SECOND);
    assert_eq!(fleet.available(0), Vec::from_iter((0..100).step_by(2)));
    fleet.is_cut = Box::new(|_, _| false);
    let took = fleet.time_until(|it| (0..100).all(|by| it.available(by).len() == 100));
    assert!(took <= 3 * SECOND, "{took}");
}

#[test]
fn a_host_that_is_long_dead_is_asked_once_in_four_seconds() {
    let mut fleet = Fleet::new(30);
    fleet.kill(7);
    fleet.sleep(30 * SECOND);
    let asked = Rc::new(Cell::new(0));
    let count = asked.clone();
    fleet.is_cut = Box::new(move |_, to| {
        count.set(count.get() + u32::from(to == 7));
        false
    });
    fleet.sleep(100 * SECOND);
    assert!((23..=27).contains(&asked.get()), "{asked:?}");
}

#[test]
fn a_long_cut_of_few_hosts_is_forgiven_within_five_seconds_and_of_one_within_two() {
    for (count, cut, limit) in [(2, 1, 2), (3, 1, 2), (30, 1, 2), (4, 2, 5), (6, 2, 5)] {
        let mut fleet = Fleet::new(count);
        fleet.is_cut = Box::new(move |a, b| (a < cut) != (b < cut));
        fleet.sleep(60 * SECOND);
        assert!(fleet.hosts[&cut].ailment(0).is_some());
        fleet.is_cut = Box::new(|_, _| false);
        let took = fleet.time_until(|it| (0..count).all(|host| it.all_say(host, None)));
        assert!(took <= limit * SECOND, "{cut} of {count}: {took}");
    }
}

#[test]
fn hearsay_counts_for_nothing_against_a_peer_that_answers_its_lookout() {
    let mut fleet = Fleet::new(50);
    fleet.look_out(0, [20]);
    fleet.sleep(100 * MS);
    let (ailment, word) = (Some(Ailment::Silent), Word::default());
    fleet.on(30, |it, now, chain| {
        it.take_word(now, chain, 20, Word { ailment, ..word })
    });
    fleet.on(0, |it, now, chain| {
        it.take_word(now, chain, 20, Word { ailment, ..word })
    });
    assert!(fleet.suspicions.contains(&(30, 20)));
    assert!(fleet.time_until(|it| it.all_say(20, None)) <= 10 * MS);
    assert!(!fleet.suspicions.contains(&(0, 20)));
}

#[test]
fn neighbours_that_cannot_reach_each_other_tell_nobody() {
    let mut fleet = Fleet::new(50);
    let pair = [0, fleet.hosts[&0].ring.neighbours[0].host];
    fleet.is_cut = Box::new(move |a, b| pair.contains(&a) && pair.contains(&b));
    fleet.sleep(60 * SECOND);
    assert!(fleet.suspicions.iter().all(|it| pair.contains(&it.0)));
    assert!(pair.iter().all(|&host| fleet.all_say(host, None)));
}

#[test]
fn a_host_that_stutters_is_known_for_it_and_suspects_nobody() {
    let mut fleet = Fleet::new(50);
    fleet.look_out(7, 20..40);
    for turn in 0..40 {
        fleet.frozen.insert(7, fleet.now + 450 * MS);
        fleet.sleep(500 * MS);
        let is_known = fleet.hosts[&30].ailment(7) >= Some(Ailment::Stuttering);
        assert!(is_known || turn < 6, "{turn}");
    }
    assert!(fleet.time_until(|it| it.all_say(7, None)) <= 5 * SECOND);
    assert_eq!(Vec::from_iter(fleet.ailing), [7]);
}

#[test]
fn a_host_whose_link_flaps_has_nobody_shunned() {
    for (down, up) in [(500, 200), (300, 60), (1_500, 400)] {
        let mut fleet = Fleet::new(50);
        fleet.look_out(7, 20..40);
        for _ in 0..30 {
            fleet.is_cut = Box::new(|a, b| a == 7 || b == 7);
            fleet.sleep(down * MS);
            fleet.is_cut = Box::new(|_, _| false);
            fleet.sleep(up * MS);
        }
        assert!(
            fleet.ailing.iter().all(|&it| it == 7),
            "{down}: {:?}",
            fleet.ailing
        );
    }
}

#[test]
fn loss_of_a_twentieth_is_never_told_as_silence() {
    let (mut fleet, mut rng) = (Fleet::new(100), fastrand::Rng::with_seed(1));
    fleet.is_cut = Box::new(move |_, _| rng.u32(..20) == 0);
    fleet.sleep(100 * SECOND);
    assert!(fleet.hosts.values().all(|it| it.board.len() == 0));
}

#[test]
fn where_hosts_are_often_late_silence_takes_longer() {
    let mut fleet = Fleet::new(50);
    fleet.look_out(0, 10..30);
    for host in 10..30 {
        fleet.frozen.insert(host, fleet.now + 200 * MS);
        fleet.sleep(SECOND);
    }
    let suspected = fleet.suspicions.iter().filter(|it| it.0 == 0);
    assert_eq!(Vec::from_iter(suspected.map(|it| it.1)), [10, 11]);
}

#[test]
fn room_and_fullness_reach_every_host_and_one_that_restarts() {
    let mut fleet = Fleet::new(200);
    (0..200).for_each(|host| fleet.set_room(host, 1 << 30));
    fleet.sleep(10 * SECOND);
    fleet.set_room(5, 0);
    assert!(fleet.time_until(|it| it.all_say(5, Some(Ailment::Full))) <= 10 * MS);
    fleet.set_room(6, 1 << 20);
    fleet.time_until(|it| it.hosts.values().all(|it| it.room(6) == Some(1 << 20)));
    // Its earlier boot's word is of a later version.
    fleet.boot(5);
    fleet.set_room(5, 1 << 25);
    fleet.sleep(100 * MS);
    assert!(fleet.all_say(5, None) && fleet.hosts[&9].room(5) == Some(1 << 25));
    assert!((0..200).all(|host| fleet.hosts[&5].room(host).is_some()));
}

#[test]
fn an_answer_to_an_earlier_boot_is_dropped() {
    let mut fleet = Fleet::new(3);
    (1..3).for_each(|host| fleet.on(0, |it, now, _| it.ask(now, host)));
    let mut later = Hints::new(0, 9, &Pace::new(FAST), 1_100);
    for (_, (_, to, bytes)) in std::mem::take(&mut fleet.flying) {
        let purpose = Purpose::Answer { pause_ms: 0 };
        let answer = Note {
            purpose,
            ..Note::decode(&bytes).unwrap()
        };
        later.receive(MS, &fleet.chain, to, answer);
    }
    assert!(later.witnesses.iter().all(|it| it.answered.is_none()));
}

#[test]
fn a_slow_host_is_known_for_a_few_seconds() {
    let mut fleet = Fleet::new(50);
    fleet.on(0, |it, now, chain| {
        it.complain(now, chain, 9, Ailment::Slow)
    });
    assert!(fleet.time_until(|it| it.all_say(9, Some(Ailment::Slow))) <= 10 * MS);
    assert!((5 * SECOND..7 * SECOND).contains(&fleet.time_until(|it| it.all_say(9, None))));
}

#[test]
fn churn_changing_room_and_many_lookouts_take_under_a_hundredth_of_a_slow_link() {
    let (rate, mut rng) = (50_000_000 / 8, fastrand::Rng::with_seed(1));
    let mut fleet = Fleet::at_rate(120, rate);
    (20..120).for_each(|by| fleet.look_out(by, 0..10));
    fleet.sleep(5 * SECOND);
    let most = fleet.most_bytes_per_s(10 * SECOND, |fleet| {
        fleet.kill(rng.u32(20..120));
        (0..120).for_each(|host| fleet.set_room(host, 1 << rng.u32(20..40)));
    });
    assert!(most < rate / 100, "{most}");
}

#[test]
fn among_thousands_a_stream_of_news_takes_few_datagrams() {
    let (mut fleet, mut rng) = (Fleet::new(2_000), fastrand::Rng::with_seed(1));
    let mut second_of_news = |fleet: &mut Fleet| {
        let before = fleet.sent;
        for _ in 0..50 {
            let host = rng.u32(..2_000);
            fleet.on(host, |it, now, chain| {
                it.complain(now, chain, host, Ailment::Slow)
            });
            fleet.sleep(20 * MS);
        }
        (fleet.sent - before) / 2_000
    };
    let last = (0..3).map(|_| second_of_news(&mut fleet)).last();
    assert!(last <= Some(24), "{last:?}");
}

/// For the journal. It takes minutes.
#[test]
#[ignore]
fn a_tenth_of_ten_thousand_hosts_is_lost_within_three_minutes() {
    let (mut fleet, mut rng) = (Fleet::new(10_000), fastrand::Rng::with_seed(1));
    println!(
        "at rest: {} bytes a second",
        fleet.most_bytes_per_s(10 * SECOND, |_| {})
    );
    (0..200).for_each(|host| fleet.set_room(host, 1 << 40));
    let most = fleet.most_bytes_per_s(180 * SECOND, |fleet| {
        (0..6).for_each(|_| fleet.kill(rng.u32(200..10_000)));
        (0..20).for_each(|_| fleet.set_room(rng.u32(..200), 1 << rng.u32(30..40)));
        fleet.suspicions.clear();
    });
    let live = Vec::from_iter(fleet.hosts.keys().copied());
    let took = fleet.time_until(|it| live.iter().step_by(500).all(|&by| it.available(by) == live));
    let words = fleet.hosts[&0].board.len();
    println!("in the loss: {most} bytes a second, {words} words, all known after {took} ns");
    assert!(most < FAST / 100 && fleet.ailing.iter().all(|it| !fleet.hosts.contains_key(it)));
}
