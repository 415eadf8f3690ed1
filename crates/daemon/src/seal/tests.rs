//! Two hosts joined by a wire that the test controls.

use std::iter::from_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use proptest::prelude::*;
use tagflow_protocol::control::membership::{Chain, Change, Entry, Proposal, Token};
use tagflow_protocol::transport::{DataHeader, News};
use tagflow_protocol::{HostId, MILLISECOND, Nanos, SECOND};

use super::envelope::{HEADER_BYTES, SALT_BYTES, TAG_BYTES};
use super::*;
use crate::config::{HostEntry, HostList, JoinToken, PrivateKey, PrivateKeys};

const DATAGRAM_BYTES: usize = 8_972;

fn key(number: u32) -> PrivateKey {
    PrivateKey::from([8 * (number as u8 + 1); 32])
}

/// The wire delivers by the port alone.
fn address(host: HostId) -> SocketAddr {
    ([127, 0, 0, 1], 1 + host as u16).into()
}

fn chain(keys: [u32; 2]) -> Chain {
    Chain::found([0, 1].map(|host| (host, hosts(keys).machine(host).unwrap())))
}

fn changed(mut chain: Chain, change: Change) -> Chain {
    let (parent, id, changes) = (chain.tip(), 0, vec![change]);
    chain.apply(&Entry {
        parent,
        id,
        changes,
    });
    chain
}

impl Peers {
    fn follow(&mut self, chain: Chain) {
        self.edit(|directory| directory.follow(Arc::new(chain), 0));
    }

    fn reload(&mut self, keys: PrivateKeys, listed: [u32; 2]) {
        self.set_keys(keys);
        self.follow(chain(listed));
    }

    fn events(&mut self) -> Vec<Event> {
        from_fn(|| self.poll_event()).collect()
    }
}

fn hosts(keys: [u32; 2]) -> HostList {
    let line = |host: HostId| HostEntry {
        host,
        address: address(host),
        key: key(keys[host as usize]).public(),
    };
    format!("{}\n{}", line(0), line(1)).parse().unwrap()
}

fn boot(host: HostId, seed: u32, rotate_datagrams: u64) -> Peers {
    let settings = Settings {
        rotate_datagrams,
        ..Settings::new((host, address(host)), DATAGRAM_BYTES, 1_000_000)
    };
    Peers::new(settings, key(host).into(), hosts([0, 1]), seed)
}

/// That of a burst's first datagram.
fn seal_sevens<'a>(session: &Session, offset: u64, length: usize, out: &'a mut [u8]) -> &'a [u8] {
    let (header, sizes) = (data_header(offset), (length, DATAGRAM_BYTES));
    let sealed = session.seal_data((header, Kind::Data, 5), sizes, out, |bodies| {
        bodies.iter_mut().for_each(|body| body.fill(7));
        Ok::<_, ()>(())
    });
    sealed.unwrap().unwrap()
}

fn data_header(offset: u64) -> DataHeader {
    let mut bytes = [0; News::MOST_BYTES + DataHeader::BYTES];
    *bytes.last_mut().unwrap() = News::MOST_BYTES as u8;
    bytes[News::MOST_BYTES - 2] = 1;
    let mut header = DataHeader::decode(&bytes).unwrap().0;
    header.position = offset;
    header
}

struct Pair {
    now: Nanos,
    hosts: [Peers; 2],
    /// The largest datagram that the wire carries.
    mtu: usize,
    /// Everything that was ever sent, with its destination.
    recorded: Vec<(usize, Vec<u8>)>,
    messages: [Vec<Vec<u8>>; 2],
    /// The offset and length of each run of flow bytes that arrived.
    runs: Vec<(u64, usize)>,
    versions: Vec<u8>,
}

impl Pair {
    fn new(rotate_datagrams: u64) -> Self {
        Self {
            now: 0,
            hosts: [0, 1].map(|host| boot(host, 0, rotate_datagrams)),
            mtu: usize::MAX,
            recorded: Vec::new(),
            messages: Default::default(),
            runs: Vec::new(),
            versions: Vec::new(),
        }
    }

    fn queue(&mut self, from: usize, text: &[u8]) {
        let (to, bytes) = (1 - from as HostId, text.to_vec());
        self.hosts[from].send(self.now, to, bytes);
    }

    /// Sends a message after a pause, and says whether it arrived.
    fn say(&mut self, from: usize, text: &[u8]) -> bool {
        self.now += 200 * MILLISECOND;
        self.messages = Default::default();
        self.queue(from, text);
        self.settle();
        self.messages[1 - from] == [text]
    }

    fn burst(&mut self, offset: u64, length: u32) {
        self.hosts[0].handle(self.now, Signal::Wanted(1));
        let session = self.hosts[0].keyring().sealing(self.now, 1);
        self.settle();
        if let Some(session) = session {
            let mut out = vec![0; 2 * length as usize + DATAGRAM_BYTES];
            let sealed = seal_sevens(&session, offset, length as usize, &mut out);
            let datagrams: Vec<_> = sealed.chunks(DATAGRAM_BYTES).map(Vec::from).collect();
            self.carry(1, &datagrams);
        }
        self.settle();
    }

    /// Carries datagrams until there are no more.
    fn settle(&mut self) {
        while let Some((to, bytes)) = self.hosts.iter_mut().find_map(Peers::poll) {
            self.carry(usize::from(to.port() - 1), &[bytes]);
        }
    }

    fn carry(&mut self, to: usize, datagrams: &[Vec<u8>]) {
        self.recorded
            .extend(datagrams.iter().map(|d| (to, d.clone())));
        self.deliver(to, datagrams);
    }

    fn deliver(&mut self, to: usize, datagrams: &[Vec<u8>]) {
        let mut batch = Inbound::default();
        let carried = datagrams.iter().filter(|d| d.len() <= self.mtu);
        let mut places = Vec::<std::ops::Range<usize>>::new();
        for datagram in carried {
            let start = places.last().map_or(0, |last| last.end);
            batch.plain[start..][..datagram.len()].copy_from_slice(datagram);
            places.push(start..start + datagram.len());
        }
        (self.hosts[to].keyring()).open(places.into_iter(), &mut batch, |_, _| {});
        for item in batch.items {
            match item {
                Item::Message { bytes, .. } => self.messages[to].push(batch.plain[bytes].to_vec()),
                Item::Data { header, bytes, .. } => {
                    self.runs.push((header.position, bytes.len()));
                    assert!(batch.plain[bytes].iter().all(|&byte| byte == 7));
                }
                Item::Signal(signal) => self.hosts[to].handle(self.now, signal),
                Item::WrongVersion { version, .. } => self.versions.push(version),
            }
        }
    }
}

#[test]
fn the_first_message_waits_one_round_trip_and_is_unreadable_on_the_wire() {
    let mut pair = Pair::new(1_000);
    assert!(pair.say(0, b"secret text"));
    assert!(pair.say(1, b"secret reply"));
    assert_eq!(pair.recorded.len(), 4);
    for (_, datagram) in &pair.recorded {
        assert!(!datagram.windows(6).any(|window| window == b"secret"));
    }
}

#[test]
fn a_host_that_has_left_is_told_so_and_nothing_else() {
    for has_session in [false, true] {
        let mut pair = Pair::new(1_000);
        assert!(!has_session || pair.say(1, b"hello"));
        pair.hosts[0].follow(changed(chain([0, 1]), Change::Destroyed(1)));
        assert!(!pair.say(1, b"let me in") && !pair.say(0, b"secret"));
        assert_eq!(pair.hosts[1].events(), [Event::Dismissed]);
        assert_eq!(pair.hosts[0].counters().peers, 0);
    }
}

#[test]
fn a_host_that_the_chain_lacks_gets_nothing_and_is_proposed_only_with_its_listed_key() {
    for (listed, is_proposed) in [(1, true), (2, false)] {
        let mut pair = Pair::new(1_000);
        pair.hosts[0].edit(|directory| directory.list = hosts([0, listed]));
        pair.hosts[0].follow(Chain::found([(0, hosts([0, 1]).machine(0).unwrap())]));
        assert!(!pair.say(1, b"hello") && pair.recorded.iter().all(|(to, _)| *to == 0));
        let proposal = Event::Newcomer(1, hosts([0, 1]).machine(1).unwrap());
        assert_eq!(pair.hosts[0].events().contains(&proposal), is_proposed);
    }
}

#[test]
fn a_host_is_answered_at_its_new_address_and_keeps_that_session_when_the_chain_has_it() {
    let (mut pair, mut machine) = (Pair::new(1_000), hosts([0, 1]).machine(1).unwrap());
    machine.address.set_ip([127, 0, 0, 9].into());
    let settings = Settings::new((1, machine.address), DATAGRAM_BYTES, 1_000_000);
    pair.hosts[0].follow(chain([0, 1]));
    pair.hosts[1] = Peers::new(settings, key(1).into(), hosts([0, 1]), 9);
    // The wire goes by the port, so this machine also answers at the old address.
    assert!(pair.say(1, b"I have moved"));
    let (host, address) = (1, machine.address);
    pair.hosts[0].follow(changed(chain([0, 1]), Change::Update { host, machine }));
    assert_eq!(
        pair.hosts[0].keyring().sealing(0, 1).unwrap().address,
        address
    );
}

#[test]
fn hosts_of_two_clusters_say_so_unless_one_is_unsure_of_its_own() {
    for (clusters, meet) in [
        ([5, 5], true),
        ([5, 0], true),
        ([0, 5], true),
        ([5, 6], false),
    ] {
        let mut pair = Pair::new(1_000);
        for (host, cluster) in pair.hosts.iter_mut().zip(clusters) {
            host.edit(|directory| directory.cluster = cluster);
        }
        assert_eq!(pair.say(0, b"hello"), meet);
        let complains = |host: &Peers| host.complaint(pair.now).is_some();
        assert_eq!(pair.hosts.each_ref().map(complains), [!meet; 2]);
    }
}

#[test]
fn the_gate_answers_only_a_token_of_the_chain_and_only_its_holder_can_read_that() {
    let token = JoinToken::signing([1; 32]);
    let terms = Token {
        id: token.id(),
        secret: token.stored,
        expires_ms: Some(100),
        admits_voters: false,
        revoked: false,
    };
    let chain = changed(chain([0, 1]), Change::AddToken(terms));
    let (own, machine) = (
        *hosts([0, 1]).get(0).unwrap(),
        hosts([0, 5]).machine(1).unwrap(),
    );
    let knock = gate::Knock::new(&machine, gate::Purpose::Join { stable: false });
    let ask = |chain: &Chain, token: &JoinToken, wall_ms| {
        let mut visit = gate::Visit::new(token, &knock).unwrap();
        visit.datagram[6..10].copy_from_slice(&chain.tokens()[0].id.to_le_bytes());
        let reception = gate::receive(chain, own, wall_ms, &visit.datagram, |_| None)?;
        let mut other = gate::Visit::new(token, &knock).unwrap();
        assert!(reception.to == machine.address && other.take(&reception.datagram).is_none());
        Some((visit.take(&reception.datagram).unwrap(), reception.proposal))
    };
    assert_eq!(ask(&chain, &JoinToken::signing([2; 32]), 0), None);
    assert_eq!(ask(&chain, &JoinToken::of(&chain.tokens()[0]), 0), None);
    assert!(matches!(
        ask(&chain, &token, 100),
        Some((gate::Answer::Refused(_), None))
    ));
    let Some((gate::Answer::Wait, Some(admit @ Proposal::Admit { .. }))) = ask(&chain, &token, 0)
    else {
        panic!("it is not proposed");
    };
    let join = chain.judge(&admit, 2, 0).unwrap().unwrap();
    let chain = changed(chain, join);
    let Some((gate::Answer::Member(list), None)) = ask(&chain, &token, 100) else {
        panic!("it is not told its number");
    };
    assert_eq!(
        list.parse::<HostList>().unwrap().get(2).unwrap().key,
        key(5).public()
    );
    let found_by = |key, host| {
        let (machine, joined) = (hosts([0, key]).machine(1).unwrap(), chain.joined(2));
        let knock = gate::Knock::new(&machine, gate::Purpose::Find { host, joined });
        let mut visit = gate::Visit::new(&token, &knock).unwrap();
        visit.take(&gate::receive(&chain, own, 0, &visit.datagram, |_| None)?.datagram)
    };
    assert_eq!(found_by(6, 2), Some(gate::Answer::Wait), "a new key");
    assert!(matches!(found_by(6, 3), Some(gate::Answer::Refused(_))));
    let chain = changed(chain, Change::Leave(2));
    assert!(matches!(
        ask(&chain, &token, 0),
        Some((gate::Answer::Refused(_), None))
    ));
}

#[test]
fn a_seed_brings_back_no_removed_host_and_under_a_revoked_token_it_names_no_key() {
    for revoked in [false, true] {
        let token = Token {
            id: 7,
            secret: [1; 32],
            expires_ms: None,
            admits_voters: false,
            revoked,
        };
        let chain = changed(chain([0, 1]), Change::AddToken(token));
        let mut directory = super::directory::Directory::new(hosts([0, 1]));
        directory.follow(changed(chain, Change::Destroyed(1)).into(), 1);
        let mut named = hosts([5, 6]).entries().to_vec();
        named.push(named[0]);
        named[2].host = 9;
        directory.meet(7, &named);
        let is_taken = |at: usize| directory.get(named[at].host) == Some(named[at]);
        assert_eq!([0, 1, 2].map(is_taken), [!revoked, false, !revoked]);
    }
}

#[test]
fn hosts_that_greet_each_other_at_once_both_get_through() {
    let mut pair = Pair::new(1_000);
    pair.queue(0, b"a");
    pair.queue(1, b"b");
    pair.settle();
    assert_eq!(pair.messages, [[b"b"], [b"a"]]);
    assert!(pair.say(0, b"c") && pair.say(1, b"d"));
}

fn count_of(kind: Kind, pair: &Pair) -> usize {
    let is_it = |it: &&(_, Vec<u8>)| envelope::Header::decode(&it.1).unwrap().kind == kind;
    pair.recorded.iter().filter(is_it).count()
}

#[test]
fn greetings_that_cross_cost_one_handshake_however_they_are_repeated() {
    let mut pair = Pair::new(1_000);
    pair.queue(0, b"a");
    pair.queue(1, b"b");
    let hellos = [0, 1].map(|host| pair.hosts[host].poll().unwrap().1);
    for _ in 0..2 {
        pair.carry(0, &hellos[1..]);
        pair.carry(1, &hellos[..1]);
    }
    pair.settle();
    pair.carry(0, &hellos[1..]);
    pair.settle();
    assert_eq!(pair.messages, [[b"b"], [b"a"]]);
    // The second is a copy of the first.
    assert_eq!(count_of(Kind::Welcome, &pair), 2);
    assert!(pair.hosts.iter().all(|it| it.counters().handshakes == 1));
}

#[test]
fn a_host_that_starts_just_after_it_was_greeted_waits_for_no_repeat() {
    let mut pair = Pair::new(1_000);
    pair.queue(0, b"a");
    pair.hosts[0].poll();
    pair.now += 10 * MILLISECOND;
    pair.queue(1, b"b");
    pair.settle();
    assert_eq!(pair.messages, [[b"b"], [b"a"]]);
}

#[test]
fn a_host_whose_own_greetings_never_arrive_soon_answers_the_others() {
    let mut pair = Pair::new(1_000);
    pair.queue(0, b"a");
    let is_through = [0, 100, 250].map(|ms| {
        pair.now = ms * MILLISECOND;
        pair.queue(1, b"b");
        while let Some((to, bytes)) = pair.hosts.iter_mut().find_map(Peers::poll) {
            let to = usize::from(to.port() - 1);
            if (to, envelope::Header::decode(&bytes).unwrap().kind) != (1, Kind::Hello) {
                pair.carry(to, &[bytes]);
            }
        }
        !pair.messages[0].is_empty()
    });
    assert_eq!(is_through, [false, false, true]);
}

#[test]
fn adjacent_datagrams_open_as_one_run() {
    let mut pair = Pair::new(1_000);
    // With no keys yet, the first burst only starts the handshake.
    pair.burst(0, 5);
    pair.burst(5, 30_000);
    assert_eq!(pair.runs, [(5, 30_000)]);
}

#[test]
fn a_restart_costs_the_peer_one_message() {
    let mut pair = Pair::new(1_000);
    assert!(pair.say(0, b"before"));
    pair.hosts[1] = boot(1, 99, 1_000);
    assert!(!pair.say(0, b"lost"));
    assert!(pair.say(0, b"after"));
}

#[test]
fn a_host_that_restarts_in_the_same_state_uses_other_keys() {
    let sealed = || {
        let mut pair = Pair::new(1_000);
        assert!(pair.say(0, b"the same text"));
        pair.recorded.pop().unwrap().1
    };
    let (first, second) = (sealed(), sealed());
    assert_eq!(first[..HEADER_BYTES], second[..HEADER_BYTES]);
    assert_ne!(first[HEADER_BYTES..][..13], second[HEADER_BYTES..][..13]);
}

#[test]
fn a_host_that_resumes_from_a_snapshot_of_its_memory_repeats_no_key_stream() {
    let mut pair = Pair::new(1 << 20);
    assert!(pair.say(0, b"before"));
    let session = pair.hosts[0].session(pair.now, 1).unwrap();
    let snapshot = session.datagrams_sealed();
    let streams = [b'a', b'b'].map(|last| {
        session.sealed.store(snapshot, Relaxed);
        let datagram = session.seal(Kind::Message, 0, &[&[0; 16][..], &[last]].concat());
        datagram.unwrap()[HEADER_BYTES..][..16].to_vec()
    });
    assert_ne!(streams[0], streams[1]);
    let nonces = [0, 1].map(|offset| {
        session.sealed.store(snapshot, Relaxed);
        let datagram = seal_sevens(&session, offset, 100, &mut [0; 300]).to_vec();
        let salt = datagram.len() - TAG_BYTES - SALT_BYTES;
        let counter = envelope::Header::decode(&datagram).unwrap().counter;
        (counter, datagram[salt..][..SALT_BYTES].to_vec())
    });
    assert_eq!(nonces[0].0, nonces[1].0);
    assert_ne!(nonces[0].1, nonces[1].1);
}

#[test]
fn a_strangers_flood_delays_no_session() {
    let mut pair = Pair::new(1 << 20);
    let mut stranger = boot(0, 7, 1 << 20);
    stranger.reload(key(5).into(), [5, 6]);
    stranger.greet(0, 1);
    let (_, hello) = stranger.poll().unwrap();
    let header = envelope::Header::decode(&hello).unwrap();
    for _ in 0..5_000 {
        pair.hosts[1].handle(0, Signal::Handshake(header, hello.clone()));
    }
    assert!(pair.say(0, b"hello"), "the peer must wait");
}

#[test]
fn a_flood_of_any_other_kind_delays_neither_a_session_nor_the_mending_of_a_restart() {
    let flood = |pair: &mut Pair| {
        let kinds = [Kind::Knock, Kind::Call, Kind::Dismissal, Kind::Message];
        for (from, kind) in [1, 7]
            .into_iter()
            .flat_map(|it| kinds.map(|kind| (it, kind)))
        {
            let (to, stripe, session, counter) = (1, 0, 12_345, 0);
            let header = envelope::Header {
                from,
                to,
                kind,
                stripe,
                session,
                counter,
            };
            let datagram = [&header.encode()[..], &[0; 100]].concat();
            pair.deliver(1, &vec![datagram; 5_000]);
        }
    };
    let mut pair = Pair::new(1 << 20);
    flood(&mut pair);
    assert!(pair.say(0, b"hello"));
    pair.hosts[1] = boot(1, 99, 1 << 20);
    flood(&mut pair);
    assert!(!pair.say(0, b"lost") && pair.say(0, b"after") && pair.now < SECOND);
}

#[test]
fn keys_rotate_without_loss() {
    let mut pair = Pair::new(10);
    assert!((0..100).all(|n| pair.say(0, &[n])));
    assert!(pair.hosts[1].counters().handshakes >= 9);

    let before = pair.hosts[1].counters().handshakes;
    pair.now += 3_600 * SECOND;
    assert!(pair.say(1, b"old keys"));
    assert_eq!(pair.hosts[1].counters().handshakes, before + 1);
}

#[test]
fn a_worn_key_seals_nothing_more() {
    let mut pair = Pair::new(10);
    assert!(pair.say(0, b"first"));
    pair.mtu = 50; // Too small for a handshake.
    let arrived = (0..100).filter(|&n| pair.say(0, &[n])).count();
    assert_eq!(arrived, 19);
}

#[test]
fn replays_change_nothing_even_after_a_restart() {
    let mut pair = Pair::new(1_000);
    assert!(pair.say(0, b"a") && pair.say(1, b"b"));
    let recorded = pair.recorded.clone();
    for restart in [false, true] {
        if restart {
            pair.hosts[1] = boot(1, 0, 1_000);
        }
        pair.messages = Default::default();
        for (to, datagram) in recorded.iter().cycle().take(20) {
            pair.deliver(*to, std::slice::from_ref(datagram));
            pair.settle();
        }
        assert!(pair.messages.iter().all(Vec::is_empty));
        assert!(pair.say(1, b"c") && pair.say(0, b"d"));
    }
}

#[test]
fn a_host_without_the_listed_key_is_not_heard() {
    let mut pair = Pair::new(1_000);
    assert!(pair.say(0, b"listed"));
    pair.hosts[1].reload(key(1).into(), [2, 1]);
    assert!(!pair.say(0, b"with the old session"));
    assert!(!pair.say(1, b"to the old key"));
    assert_eq!(pair.hosts[1].counters().peers, 0);
}

#[test]
fn a_stale_key_is_named_by_both_hosts_until_it_is_put_right() {
    let mut pair = Pair::new(1_000);
    pair.hosts[1].reload(key(2).into(), [0, 2]);
    for _ in 0..5 {
        assert!(!pair.say(0, b"a") && !pair.say(1, b"b"));
    }
    for (host, peer) in [(0, 1), (1, 0)] {
        let complaint = pair.hosts[host].complaint(pair.now).unwrap();
        assert!(complaint.contains(&format!("host {peer} fail")) && complaint.contains("key"));
    }
    pair.hosts[0].reload(key(0).into(), [0, 2]);
    pair.now += 2 * SECOND;
    assert!(pair.say(0, b"c"));
    assert!(pair.hosts.iter().all(|h| h.complaint(pair.now).is_none()));
}

/// Host 0 goes from key 0 to key 2, and host 1 from 1 to 3.
#[test]
fn hosts_with_both_keys_meet_whichever_each_lists() {
    let lists = [[0, 1], [2, 1], [0, 3], [2, 3]];
    for (first, second) in lists.into_iter().flat_map(|a| lists.map(|b| (a, b))) {
        let mut pair = Pair::new(1_000);
        pair.hosts[0].reload([0, 2].map(key).into(), first);
        pair.hosts[1].reload([1, 3].map(key).into(), second);
        assert_eq!(pair.say(0, b"a"), first[0] == second[0]);
        pair.say(0, b"a repeat");
        assert!(pair.messages[1].contains(&b"a repeat".to_vec()));
        assert!(pair.say(1, b"b"));
        pair.now += 2 * SECOND;
        assert!(pair.hosts.iter().all(|h| h.complaint(pair.now).is_none()));
    }
}

fn speaking(versions: [(u8, u8); 2]) -> Pair {
    let boot = |host: HostId| {
        let (oldest, newest) = versions[host as usize];
        let settings = Settings {
            versions: Versions { oldest, newest },
            ..Settings::new((host, address(host)), DATAGRAM_BYTES, 1_000_000)
        };
        Peers::new(settings, key(host).into(), hosts([0, 1]), 0)
    };
    Pair {
        hosts: [0, 1].map(boot),
        ..Pair::new(1_000)
    }
}

#[test]
fn hosts_agree_on_the_newest_version_that_both_speak() {
    for (versions, agreed) in [
        ([(3, 3), (3, 4)], 3),
        ([(3, 4), (3, 3)], 3),
        ([(3, 4), (3, 4)], 4),
        ([(4, 5), (3, 4)], 4),
    ] {
        let mut pair = speaking(versions);
        assert!(pair.say(0, b"a") && pair.say(1, b"b"));
        for (host, peer) in [(0, 1), (1, 0)] {
            let peers = &pair.hosts[host];
            assert_eq!(peers.keyring().sealing(0, peer).unwrap().version, agreed);
            assert_eq!(
                peers.counters().older_peers,
                u64::from(versions[host].1 > agreed)
            );
        }
    }
}

#[test]
fn hosts_with_no_version_in_common_both_say_so() {
    let mut pair = speaking([(3, 3), (4, 5)]);
    assert!(!pair.say(0, b"a"));
    let [older, newer] = [0, 1].map(|host| pair.hosts[host].complaint(pair.now).unwrap());
    assert!(older.contains("host 1 fail: it speaks wire versions 4 to 5"));
    assert!(newer.contains("host 0 fail: it speaks wire version 3"));
}

#[test]
fn another_wire_version_is_named() {
    let mut pair = Pair::new(1_000);
    pair.deliver(1, &[vec![0, 0, 1, 0, 1]]);
    assert_eq!(pair.versions, [1]);
}

#[test]
fn idle_peers_are_forgotten_and_need_no_timer() {
    let mut pair = Pair::new(1_000);
    assert!(pair.say(0, b"a"));
    pair.now += 601 * SECOND;
    for host in &mut pair.hosts {
        host.handle_timeout(pair.now);
        assert_eq!(host.next_deadline(), None);
    }
    assert!(pair.say(1, b"b"));
}

proptest! {
    #![proptest_config(crate::seeded(128))]

    /// The originals are withheld, so that the replay window cannot be what refuses the copies.
    #[test]
    fn altered_datagrams_are_never_opened(
        edits in prop::collection::vec((any::<prop::sample::Index>(), 0usize..80, 1u8.., any::<bool>()), 1..40),
        noise in prop::collection::vec(any::<u8>(), 0..100),
    ) {
        let mut pair = Pair::new(1_000);
        prop_assert!(pair.say(0, b"first"));
        pair.mtu = 0;
        pair.say(0, b"withheld");
        pair.burst(0, 100);
        pair.mtu = usize::MAX;
        let recorded = pair.recorded.clone();
        for (which, at, bits, cut) in edits {
            let (to, mut datagram) = which.get(&recorded).clone();
            let at = at % datagram.len();
            match cut {
                true => datagram.truncate(at),
                false => datagram[at] ^= bits,
            }
            let noisy = [&datagram[..at.min(16)], &noise].concat();
            pair.deliver(to, &[datagram, noisy]);
            pair.settle();
        }
        prop_assert!(pair.messages.iter().all(Vec::is_empty) && pair.runs.is_empty());
        prop_assert!(pair.say(0, b"still") && pair.say(1, b"working"));
    }

    #[test]
    fn any_mix_of_loss_delay_and_restarts_heals(
        steps in prop::collection::vec((0u8..5, 0usize..2, any::<prop::sample::Index>()), 0..40),
    ) {
        let mut pair = Pair::new(4);
        for (n, (step, host, which)) in steps.into_iter().enumerate() {
            pair.now += 6 * MILLISECOND;
            match step {
                0 => pair.hosts[host] = boot(host as HostId, 1_000 * (n as u32 + 1), 4),
                1 => pair.queue(host, b"early"),
                // A datagram leaves its host, and a later step may deliver it.
                2 | 3 => if let Some((to, bytes)) = pair.hosts[host].poll() {
                    pair.recorded.push((usize::from(to.port() - 1), bytes.clone()));
                    if step == 3 {
                        pair.deliver(usize::from(to.port() - 1), &[bytes]);
                    }
                },
                _ if pair.recorded.is_empty() => {}
                _ => {
                    let (to, datagram) = which.get(&pair.recorded).clone();
                    pair.deliver(to, &[datagram]);
                }
            }
        }
        for from in [0, 1] {
            pair.say(from, b"may be lost");
            pair.say(from, b"may be lost");
            prop_assert!(pair.say(from, b"arrives"));
        }
    }
}

#[test]
fn a_congestion_mark_counts_only_beside_authentic_data_of_its_host() {
    let mut batch = Inbound::default();
    batch.mark(0, 100);
    assert_eq!(batch.marked, []);

    let mut pair = Pair::new(1_000);
    pair.burst(0, 5);
    let session = pair.hosts[0].keyring().sealing(pair.now, 1).unwrap();
    let length = seal_sevens(&session, 105, 100, &mut batch.plain).len();
    (pair.hosts[1].keyring()).open(std::iter::once(0..length), &mut batch, |_, _| {});
    batch.mark(0, 100);
    batch.mark(2, 100);
    assert_eq!(batch.marked, [(0, 100)]);

    let (from, header, bytes) = (65_538, data_header(0), 0..0);
    batch.items.push(Item::Data {
        from,
        header,
        bytes,
    });
    batch.mark(2, 50);
    assert_eq!(batch.marked, [(0, 100), (from, 50)]);
}

#[test]
fn an_overlong_greeting_is_dropped_before_it_is_copied_or_computed_on() {
    let mut pair = Pair::new(1_000);
    pair.queue(0, b"text");
    let (_, hello) = pair.hosts[0].poll().unwrap();
    for (length, is_taken) in [
        (hello.len(), true),
        (handshake::MAX_MESSAGE_BYTES + 1, false),
    ] {
        let mut batch = Inbound::default();
        batch.plain[..hello.len()].copy_from_slice(&hello);
        (pair.hosts[1].keyring()).open(std::iter::once(0..length), &mut batch, |_, _| {});
        let is_greeting = |item: &Item| matches!(item, Item::Signal(Signal::Handshake(..)));
        assert_eq!(batch.items.iter().any(is_greeting), is_taken);
    }
}

#[test]
fn a_hello_that_keeps_coming_shows_that_its_answers_are_lost() {
    let mut pair = Pair::new(1 << 20);
    pair.queue(0, b"message");
    let (_, hello) = pair.hosts[0].poll().unwrap();
    let unheard = [0, SECOND / 2, SECOND].map(|now| {
        pair.now = now;
        pair.deliver(1, std::slice::from_ref(&hello));
        pair.hosts[1].take_unheard()
    });
    assert_eq!(unheard, [false, false, true]);
}

/// Lets time pass for hosts whose chain is confirmed.
fn pass(pair: &mut Pair, span: Nanos) {
    let end = pair.now + span;
    loop {
        for host in &mut pair.hosts {
            host.handle_timeout(pair.now);
        }
        pair.settle();
        let next = pair.hosts.iter().filter_map(Peers::next_deadline).min();
        match next.filter(|&at| at < end) {
            Some(at) => pair.now = at,
            None => return pair.now = end,
        }
    }
}

#[test]
fn companions_have_fresh_keys_whenever_they_first_speak() {
    let (mut pair, chain) = (Pair::new(1_000), Arc::new(chain([0, 1])));
    for host in &mut pair.hosts {
        host.edit(|directory| directory.follow(chain.clone(), chain.cluster()));
    }
    // The first greetings are lost.
    pair.mtu = 0;
    pass(&mut pair, 2 * SECOND);
    pair.mtu = usize::MAX;
    for seconds in [10, 900, 2_700, 7_200, 3_000] {
        pass(&mut pair, seconds * SECOND);
        let before = pair.recorded.len();
        assert!(pair.say(0, b"offer") && pair.say(1, b"grant"));
        assert_eq!(pair.recorded.len(), before + 2, "after {seconds} s");
    }
    // One at the start, and one each 50 to 55 minutes.
    assert_eq!(pair.hosts[0].counters().handshakes, 5);
}
