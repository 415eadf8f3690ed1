//! The upgrade from host lists, under which each coflow had keepers of its own.
//!
//! A new cluster's ballots are those of the lists, so its records serve: they are dealt out again by
//! ID, with as few and as stale copies as the lists allowed. `tests/faults` has the real disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fastrand::Rng;
use tagflow_protocol::control::Config;
use tagflow_protocol::control::membership::{Chain, Change, GroupId, HostList, Machine, Proposal};
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND, Ticket};

use crate::cluster::*;
use crate::founding::root_voters;
use crate::lost_quorums::accept;
use crate::membership::change_list;
use crate::moves::ask;
use crate::restored::submit_issued;

type Records = BTreeMap<Vec<u8>, Vec<u8>>;

/// The second bytes of the keys of format 4.
const MARK: u8 = 2;
const REGISTER: std::ops::RangeInclusive<u8> = 3..=5;
const TOMBSTONES: u8 = 10;
const MEMBERS: [u8; 6] = [6, 7, 8, 9, 13, 14];

/// Where a coflow stood when the cluster was stopped.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Buried,
    Released,
    Complete,
    Cancelled,
    Open,
    /// Sealed, and waiting for its source.
    Unfinished,
}

const STAGES: [Stage; 6] = {
    use Stage::*;
    [Buried, Released, Complete, Cancelled, Open, Unfinished]
};

/// One coflow's records on a keeper that had heard all of it, and on one that saw only its admission.
struct Coflow {
    id: CoflowId,
    stage: Stage,
    ticket: Ticket,
    latest: Records,
    stale: Records,
}

struct Old {
    cluster: Cluster,
    coflows: Vec<Coflow>,
    rng: Rng,
}

fn is_of_register(key: &[u8], id: CoflowId) -> bool {
    REGISTER.contains(&key[1]) && key[2..].starts_with(&id.0)
}

fn records_of(cluster: &Cluster, id: CoflowId) -> Records {
    let all = cluster.disks.values().flat_map(|disk| &disk.records);
    let its = all.filter(|(key, _)| is_of_register(key, id));
    its.map(|(key, it)| (key.clone(), it.clone())).collect()
}

fn stored(value: impl minicbor::Encode<()>) -> Vec<u8> {
    minicbor::to_vec((value,)).unwrap()
}

impl Old {
    /// A stopped cluster, whose disks have only what members keep. Flows go from the last host to host 0.
    fn new(hosts: HostId, rack_size: Option<HostId>, seed: u64) -> Self {
        let limits = Config {
            retention: 20 * SECOND,
            ..Config::default()
        };
        let mut cluster = Cluster::with(0, limits);
        cluster.rack_size = rack_size;
        cluster.found(hosts);
        cluster.sleep(SECOND + seed * MILLISECOND);
        let mut coflows = Vec::new();
        for stage in STAGES {
            coflows.extend((0..6).map(|_| Self::coflow(&mut cluster, stage)));
            cluster.sleep(if stage == Stage::Buried { 30 } else { 1 } * SECOND);
        }
        for coflow in &mut coflows {
            coflow.latest = records_of(&cluster, coflow.id);
            assert_eq!(coflow.latest.is_empty(), coflow.stage == Stage::Buried);
        }
        (0..hosts).for_each(|host| cluster.kill(host));
        for disk in cluster.disks.values_mut() {
            disk.records.retain(|key, _| MEMBERS.contains(&key[1]));
        }
        cluster.hung.clear();
        cluster.limits.retention = Config::default().retention;
        let rng = Rng::with_seed(seed);
        Self {
            cluster,
            coflows,
            rng,
        }
    }

    fn coflow(cluster: &mut Cluster, stage: Stage) -> Coflow {
        let (id, sender) = (cluster.id(), cluster.list[cluster.list.len().min(2) - 1]);
        cluster.ok(0, id, open());
        cluster.sleep(10 * MILLISECOND);
        let stale = records_of(cluster, id);
        cluster
            .hung
            .extend((stage == Stage::Unfinished).then_some(sender));
        let (number, batch) = (0, shuffle(&[sender], &[0]));
        let ticket = cluster
            .ok_unbound(0, id, Call::Add { number, batch })
            .ticket;
        let calls = match stage {
            Stage::Buried | Stage::Released => vec![Call::Seal, Call::Wait, Call::Release],
            Stage::Complete => vec![Call::Seal, Call::Wait],
            Stage::Cancelled => vec![Call::Cancel],
            Stage::Open => vec![],
            Stage::Unfinished => vec![Call::Seal],
        };
        for call in calls {
            cluster.ok(0, id, call);
        }
        let latest = Records::new();
        Coflow {
            id,
            stage,
            ticket,
            latest,
            stale,
        }
    }

    /// The usual case: every host has stored the one list, and has it in its file.
    fn settled(hosts: HostId, rack_size: Option<HostId>, seed: u64) -> Self {
        let (mut old, list) = (Self::new(hosts, rack_size, seed), Vec::from_iter(0..hosts));
        old.deal(&list, |_| true);
        old.store_lists(&list, &list, None);
        old.give_file(&list, &list);
        old
    }

    fn host_list(&self, hosts: &[HostId]) -> HostList {
        HostList::new(
            hosts
                .iter()
                .map(|&host| (host, self.cluster.machine(host).rack)),
        )
    }

    fn put(&mut self, host: HostId, records: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) {
        let disk = self.cluster.disks.entry(host).or_default();
        disk.records.extend(records);
    }

    fn bury(&mut self, host: HostId, at: usize) {
        let Coflow { id, ticket, .. } = self.coflows[at];
        self.put(
            host,
            [(vec![0x40, TOMBSTONES, at as u8], stored([(id, ticket)]))],
        );
    }

    /// Gives each chosen coflow to a bare quorum of its keepers under the list. The others have less, or nothing.
    fn deal(&mut self, list: &[HostId], is_chosen: impl Fn(usize) -> bool) {
        let list = self.host_list(list);
        for at in (0..self.coflows.len()).filter(|&at| is_chosen(at)) {
            let mut keepers = list.keepers(self.coflows[at].id);
            self.rng.shuffle(&mut keepers);
            for (place, host) in keepers.into_iter().enumerate() {
                if place >= list.quorum() {
                    let stale = self.rng.bool().then(|| self.coflows[at].stale.clone());
                    self.put(host, stale.unwrap_or_default());
                } else if self.coflows[at].stage == Stage::Buried {
                    self.bury(host, at);
                } else {
                    self.put(host, self.coflows[at].latest.clone());
                }
            }
        }
    }

    /// Writes the record of the lists, in format 3.
    fn store_lists(&mut self, on: &[HostId], current: &[HostId], previous: Option<&[HostId]>) {
        let size = self.cluster.rack_size.unwrap_or(1);
        let roster = |hosts: &[HostId]| {
            let lowest = |host| *hosts.iter().find(|&&it| it / size == host / size).unwrap();
            let racks = hosts.iter().map(|&host| (host, lowest(host)));
            (
                hosts.to_vec(),
                BTreeMap::from_iter(racks.filter(|it| it.0 != it.1)),
            )
        };
        let value = postcard::to_extend(&(roster(current), previous.map(roster)), Vec::new());
        for &host in on {
            self.put(host, [(vec![0x30, 0], value.clone().unwrap())]);
        }
    }

    fn give_file(&mut self, on: &[HostId], list: &[HostId]) {
        let machines = list.iter().map(|&host| (host, self.cluster.machine(host)));
        let first = Arc::new(Chain::found_with(self.cluster.groups, machines));
        (self.cluster.listed).extend(on.iter().map(|&host| (host, first.clone())));
        self.cluster.list = list.into();
    }

    /// Starts the listed hosts but the dead, in any order and a little apart.
    fn start(&mut self, dead: &[HostId]) {
        let mut hosts = self.cluster.list.to_vec();
        self.rng.shuffle(&mut hosts);
        for host in hosts.into_iter().filter(|host| !dead.contains(host)) {
            self.cluster.boot(host);
            self.cluster.sleep(self.rng.u64(..3 * MILLISECOND));
        }
    }

    fn ids(&self, stage: Stage) -> Vec<CoflowId> {
        let of_stage = self.coflows.iter().filter(|it| it.stage == stage);
        of_stage.map(|it| it.id).collect()
    }

    /// Any host that knows of a release may say so, whatever else waits.
    fn unreleased(&self) -> usize {
        self.coflows.len() - self.ids(Stage::Buried).len() - self.ids(Stage::Released).len()
    }

    /// Submits each coflow again, as a client would that missed the answer. None may be admitted anew or
    /// have gone back. Returns the messages of the calls that had to wait.
    #[track_caller]
    fn probe(&mut self, at: HostId) -> BTreeMap<CoflowId, String> {
        let cluster = &mut self.cluster;
        let requests = Vec::from_iter(
            self.coflows
                .iter()
                .map(|it| cluster.start(at, it.id, open())),
        );
        let mut waiting = BTreeMap::new();
        for (coflow, request) in self.coflows.iter().zip(requests) {
            let response = cluster.finish(request);
            let is_right = match (&response, coflow.stage) {
                (Response::Error(error), _) if error.code == Code::Unavailable => {
                    waiting.insert(coflow.id, error.message.clone());
                    true
                }
                (Response::Error(error), stage) => {
                    stage == Stage::Buried && error.code == Code::Expired
                }
                (Response::Status(status), stage) => {
                    let is_complete = status.verdict == Some(Verdict::Complete);
                    (status.ticket, status.flows) == (coflow.ticket, 1)
                        && status.released == (stage == Stage::Released)
                        && match stage {
                            Stage::Buried => false,
                            Stage::Released | Stage::Complete => is_complete,
                            Stage::Cancelled => {
                                matches!(&status.verdict, Some(Verdict::Failed(it)) if it.code == Code::Cancelled)
                            }
                            Stage::Open => status.verdict.is_none() && !status.sealed,
                            Stage::Unfinished => {
                                status.sealed && (is_complete || status.verdict.is_none())
                            }
                        }
                }
                _ => false,
            };
            assert!(is_right, "{:?}: {response:?}", coflow.stage);
        }
        waiting
    }

    #[track_caller]
    fn await_end(&mut self) {
        let cluster = &mut self.cluster;
        let has_ended = (0..120).any(|_| {
            cluster.sleep(SECOND);
            let mut chains = cluster.hosts.values().map(|host| host.chain());
            chains.all(|it| it.forebears().is_none()) && cluster.total(|it| it.handovers_left) == 0
        });
        assert!(
            has_ended,
            "{} handovers are left",
            cluster.total(|it| it.handovers_left)
        );
    }

    /// The upgrade ends by itself, only voters then hold registers, and everything has come through.
    #[track_caller]
    fn finish(mut self) {
        self.await_end();
        assert_eq!(self.probe(0), BTreeMap::new());
        for id in [Stage::Complete, Stage::Open]
            .map(|it| self.ids(it))
            .concat()
        {
            let group = self.cluster.groups.of(id);
            let voters = &self.cluster.hosts[&0].chain().voters(group).unwrap().hosts;
            let holds = |host: &&HostId| {
                let mut keys = self.cluster.disks[host].records.keys();
                keys.any(|key| is_of_register(key, id))
            };
            let holders = BTreeSet::from_iter(self.cluster.hosts.keys().filter(holds));
            assert_eq!(holders, BTreeSet::from_iter(voters));
        }
        let ids = [Stage::Complete, Stage::Open, Stage::Unfinished]
            .map(|it| self.ids(it))
            .concat();
        ask(&mut self.cluster, 0, &ids, Call::Seal);
        let verdicts = ask(&mut self.cluster, 0, &ids, Call::Wait);
        assert_eq!(verdicts, vec![Ok(Some(Verdict::Complete)); ids.len()]);
        for id in ids {
            let read = self.cluster.call(0, id, locate(0, 0));
            assert!(matches!(read, Response::Located { .. }), "{read:?}");
        }
    }
}

/// `TAGFLOW_SEEDS` asks for more than CI runs.
fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("TAGFLOW_SEEDS").map_or(usual, |it| it.parse().unwrap())
}

#[track_caller]
fn assert_names(waiting: &BTreeMap<CoflowId, String>, host: HostId) {
    assert!(!waiting.is_empty());
    for message in waiting.values() {
        let is_named = [",", " "]
            .iter()
            .any(|end| message.contains(&format!("host {host}{end}")));
        assert!(
            is_named && message.contains("tagflow hosts destroyed"),
            "{message}"
        );
    }
}

#[test]
fn everything_comes_through_in_clusters_of_any_size() {
    let sizes = [1, 2, 3, 4, 5, 6, 7, 30].map(|hosts| (hosts, None));
    let racked = [(4, Some(2)), (8, Some(6)), (13, Some(4))];
    for (hosts, rack_size) in sizes.into_iter().chain(racked) {
        let mut old = Old::settled(hosts, rack_size, hosts.into());
        old.start(&[]);
        assert_eq!(old.probe(hosts - 1), BTreeMap::new());
        old.finish();
    }
}

#[test]
fn a_dead_host_holds_up_only_what_it_may_know_until_it_returns_or_is_destroyed() {
    for (hosts, returns) in [(2, false), (3, true), (6, false), (20, true), (20, false)] {
        let (mut old, dead) = (Old::settled(hosts, None, 1), hosts - 1);
        if hosts == 2 {
            // The dead host is the sender.
            old.coflows
                .retain(|it| ![Stage::Open, Stage::Unfinished].contains(&it.stage));
        }
        old.start(&[dead]);
        let waiting = old.probe(0);
        if hosts > 2 {
            assert_names(&waiting, dead);
        }
        if hosts == 20 {
            assert!(waiting.len() < old.coflows.len());
            let id = submit_issued(&mut old.cluster, 0, shuffle(&[1], &[2]));
            assert_eq!(
                old.cluster.ok(0, id, Call::Wait).verdict,
                Some(Verdict::Complete)
            );
        }
        // Time excuses nothing.
        old.cluster.sleep(200 * SECOND);
        assert_eq!(old.probe(0).len(), waiting.len());
        match returns {
            true => old.cluster.boot(dead),
            false => {
                let declaration = Call::Propose(Proposal::Change(Change::Destroyed(dead)));
                let answer = old.cluster.call(0, CoflowId([0; 16]), declaration);
                assert!(matches!(answer, Response::Chain(_)), "{answer:?}");
            }
        }
        old.finish();
    }
}

#[test]
fn groups_move_beside_a_dead_forebear_and_still_take_what_only_it_has() {
    for seed in seeds(4) {
        let mut old = Old::settled(14, None, seed);
        let (list, first) = (
            old.host_list(&old.cluster.list),
            old.cluster.listed[&0].clone(),
        );
        let root = first.wanted(GroupId::ROOT);
        let dead = (2..14)
            .filter(|it| !root.contains(it))
            .nth(seed as usize % 6)
            .unwrap();
        for id in [Stage::Complete, Stage::Cancelled]
            .map(|it| old.ids(it))
            .concat()
        {
            if list.keepers(id).contains(&dead) {
                for disk in old.cluster.disks.values_mut() {
                    disk.records.retain(|key, _| !is_of_register(key, id));
                }
                let coflow = old.coflows.iter().find(|it| it.id == id).unwrap();
                old.put(dead, coflow.latest.clone());
            }
        }
        old.cluster.limits.evict_after = 30 * SECOND;
        old.start(&[dead]);
        let waiting = old.probe(0).len();
        old.cluster.sleep(seed % 2 * 60 * SECOND);
        (14..20).for_each(|host| old.cluster.join(host, true));
        (14..20).for_each(|host| old.cluster.boot(host));
        old.cluster.sleep(old.rng.u64(..60 * MILLISECOND));
        match old.rng.u32(2..20) {
            host if host == dead => {}
            host if old.rng.bool() => old.cluster.replace(host),
            host => old.cluster.boot(host),
        }
        old.cluster.sleep(100 * SECOND);
        let chain = old.cluster.hosts[&0].chain().clone();
        for group in chain.groups().all() {
            // After the upgrade's stop, a group cannot do without a voter of its own.
            let voters = BTreeSet::from_iter(chain.voters(group).unwrap().hosts.clone());
            assert!(voters.contains(&dead) || voters == BTreeSet::from_iter(chain.wanted(group)));
        }
        assert!(chain.votes_of(14) > 0);
        assert_eq!(old.probe(0).len(), waiting);
        old.cluster.boot(dead);
        old.cluster.sleep(old.rng.u64(..40 * MILLISECOND));
        old.cluster.boot(old.rng.u32(2..20));
        old.finish();
    }
}

#[test]
fn a_release_during_the_upgrade_reaches_the_old_keepers() {
    let mut old = Old::settled(20, None, 1);
    old.start(&[19]);
    let (waiting, mut ids) = (old.probe(0), old.ids(Stage::Complete));
    ids.retain(|id| !waiting.contains_key(id));
    assert!(!ids.is_empty());
    ask(&mut old.cluster, 0, &ids, Call::Release);
    old.cluster.sleep(SECOND);
    for id in ids {
        assert_eq!(
            records_of(&old.cluster, id).len(),
            1,
            "only the last record"
        );
    }
}

#[test]
fn the_one_keeper_that_remembers_is_awaited_though_it_is_evicted_or_removed() {
    for seed in seeds(2) {
        let mut old = Old::settled(16, None, seed);
        let (list, first) = (
            old.host_list(&old.cluster.list),
            old.cluster.listed[&0].clone(),
        );
        // Neither the root nor the coflow's group needs this keeper.
        let candidate = |at: usize| {
            let id = old.coflows[at].id;
            let needed = [
                first.wanted(GroupId::ROOT),
                first.wanted(old.cluster.groups.of(id)),
                vec![0, 1],
            ];
            let spare = list
                .keepers(id)
                .into_iter()
                .find(|it| !needed.concat().contains(it));
            Some((at, id, spare?))
        };
        let candidates = Vec::from_iter((0..old.coflows.len()).filter_map(candidate));
        let (at, id, dead) = old.rng.choice(candidates).unwrap();
        for disk in old.cluster.disks.values_mut() {
            disk.records.retain(|key, _| !is_of_register(key, id));
            disk.records.remove(&vec![0x40, TOMBSTONES, at as u8]);
        }
        match old.coflows[at].stage {
            Stage::Buried => old.bury(dead, at),
            _ => old.put(dead, old.coflows[at].latest.clone()),
        }
        old.start(&[dead]);
        assert!(old.probe(0).contains_key(&id));
        let is_removed = seed % 2 == 1;
        match is_removed {
            true => change_list(&mut old.cluster, (0..18).filter(|&host| host != dead)),
            false => old.cluster.sleep(2 * old.cluster.limits.evict_after),
        }
        old.cluster.sleep(30 * SECOND);
        assert!(!old.cluster.hosts[&0].chain().is_active(dead));
        assert!(old.probe(0).contains_key(&id));
        old.cluster.boot(dead);
        if is_removed {
            old.cluster.sleep(60 * SECOND);
            old.cluster.kill(dead);
        }
        old.finish();
    }
}

#[test]
fn a_lone_host_may_crash_after_any_write() {
    let mut old = Old::settled(1, None, 0);
    let disks = old.cluster.disks.clone();
    // Each of its 1,024 groups takes the same few steps, so a stride that is prime meets them all.
    for writes in (0..8).chain((8..6_000).step_by(397)) {
        old.cluster.kill(0);
        old.cluster.disks = disks.clone();
        old.cluster.writes_left.insert(0, writes);
        old.start(&[]);
        old.cluster.sleep(SECOND);
        old.cluster.writes_left.clear();
        old.start(&[]);
        old.await_end();
        assert_eq!(old.probe(0), BTreeMap::new());
    }
    old.finish();
}

#[test]
fn hosts_crash_at_any_point_and_lose_what_they_had_not_synced() {
    for seed in seeds(6) {
        let hosts = [3, 4, 6, 9, 12, 2][seed as usize % 6];
        let mut old = Old::settled(hosts, (seed % 4 == 0).then_some(3), seed);
        for _ in 0..12 {
            let (cluster, rng) = (&mut old.cluster, &mut old.rng);
            let is_power_cut = rng.u8(..3) == 0;
            let crashing = Vec::from_iter((0..hosts).filter(|_| is_power_cut || rng.u8(..3) == 0));
            for &host in &crashing {
                let most = 1 << rng.u8(..12);
                cluster.writes_left.insert(host, rng.usize(..most));
            }
            for host in 0..hosts {
                if !cluster.hosts.contains_key(&host) {
                    cluster.boot(host);
                }
            }
            for coflow in old.coflows.iter().filter(|_| rng.u8(..8) == 0) {
                cluster.start(0, coflow.id, open());
            }
            let longest = MILLISECOND << rng.u8(..11);
            cluster.sleep(rng.u64(..longest));
            crashing.into_iter().for_each(|host| cluster.kill(host));
            cluster.writes_left.clear();
        }
        old.start(&[]);
        old.probe(0);
        old.finish();
    }
}

#[test]
fn fewer_than_a_quorum_may_be_wiped_or_restored_before_or_during_it() {
    for seed in seeds(6) {
        let (hosts, most) = [(3, 1), (5, 2), (6, 3), (10, 3)][seed as usize % 4];
        let mut old = Old::settled(hosts, None, seed);
        let backups = old.cluster.disks.clone();
        let mut losers = Vec::from_iter(2.min(hosts - 1)..hosts);
        old.rng.shuffle(&mut losers);
        let mut before = old.rng.usize(..=most);
        for host in &losers[..before] {
            old.cluster.disks.remove(host);
        }
        old.start(&[]);
        while before < most {
            let longest = MILLISECOND << old.rng.u8(..13);
            old.cluster.sleep(old.rng.u64(..longest));
            let host = losers[before];
            let disk = old.rng.bool().then(|| backups[&host].clone());
            old.cluster.disks.insert(host, disk.unwrap_or_default());
            old.cluster.boot(host);
            before += 1;
        }
        old.probe(0);
        old.finish();
    }
}

#[test]
fn an_empty_disk_that_may_found_a_cluster_joins_the_upgraded_one() {
    let mut old = Old::settled(6, None, 0);
    old.cluster.disks.remove(&5);
    old.cluster.unstarted.insert(5);
    old.start(&[]);
    old.finish();
}

#[test]
fn backups_from_before_it_give_no_second_verdict() {
    let mut old = Old::settled(9, None, 0);
    let (backups, ids) = (old.cluster.disks.clone(), old.ids(Stage::Open));
    old.start(&[]);
    old.await_end();
    let cancelled = ask(&mut old.cluster, 0, &ids, Call::Cancel);
    (0..9).for_each(|host| old.cluster.kill(host));
    for host in [0, 1, 2] {
        old.cluster.disks.insert(host, backups[&host].clone());
        old.cluster.boot(host);
    }
    assert_eq!(
        ask(&mut old.cluster, 0, &ids, Call::Seal),
        vec![Err(Code::Unavailable); 6]
    );
    (3..9).for_each(|host| old.cluster.boot(host));
    assert_eq!(ask(&mut old.cluster, 0, &ids, Call::Wait), cancelled);
    old.await_end();
}

#[test]
fn a_cluster_may_be_stopped_in_the_middle_of_a_change_of_its_list() {
    let changes = [(0..3, 0..30), (0..1, 0..4), (0..12, 0..10), (0..8, 0..9)];
    for seed in seeds(4) {
        let (before, after) = changes[seed as usize % 4].clone();
        let mut old = Old::new(before.end, (seed % 3 == 2).then_some(3), seed);
        let (before, after) = (Vec::from_iter(before), Vec::from_iter(after));
        // No register has moved yet.
        old.deal(&before, |_| true);
        let mut behind = 0;
        for &host in &after {
            if host > 0 && before.contains(&host) && old.rng.bool() {
                old.store_lists(&[host], &before, None);
                behind += 1;
            } else {
                old.store_lists(&[host], &after, Some(&before));
            }
        }
        old.give_file(&after, &after);
        if after.len() < before.len() && 2 * behind >= after.len() {
            // Too few have seen the removal, so the operator is told to put the lines back.
            old.start(&[]);
            let waiting = old.probe(0);
            assert!(waiting.len() >= old.unreleased());
            old.give_file(&before, &before);
            old.start(&[]);
            old.finish();
            continue;
        }
        // Among many new hosts, some IDs have no old one for a voter, or for a keeper under the new list.
        let late = if before.len() == 3 {
            &before
        } else {
            &before[..1]
        };
        old.start(late);
        assert!(old.probe(*after.last().unwrap()).len() >= old.unreleased());
        late.iter().for_each(|&host| old.cluster.boot(host));
        old.finish();
    }
}

#[test]
fn a_list_that_lacks_hosts_which_every_disk_ran_with_founds_nothing() {
    let (mut old, all) = (Old::settled(12, None, 0), Vec::from_iter(0..12));
    old.give_file(&all, &all[..6]);
    old.start(&[]);
    let waiting = old.probe(0);
    assert_eq!(waiting.len(), old.coflows.len());
    assert!(
        waiting
            .values()
            .all(|it| it.contains("hosts [6, 7, 8, 9, 10, 11]")),
        "{waiting:?}"
    );
    old.give_file(&all, &all);
    old.start(&[]);
    old.finish();
}

#[test]
fn a_host_that_starts_with_another_list_is_mended_by_a_restart() {
    for odd in [vec![5], vec![0, 1, 2]] {
        let (mut old, all) = (Old::settled(6, None, 0), Vec::from_iter(0..7));
        old.give_file(&odd, &all);
        old.cluster.list = all[..6].into();
        old.start(&[]);
        let waiting = old.probe(odd[0]);
        assert!(waiting.len() >= old.unreleased());
        assert!(
            waiting.values().all(|it| it.contains("same list")),
            "{waiting:?}"
        );
        old.give_file(&odd, &all[..6]);
        odd.iter().for_each(|&host| old.cluster.boot(host));
        old.finish();
    }
}

#[test]
fn hosts_that_may_be_a_quorum_of_some_coflow_are_not_declared_destroyed() {
    for (rack_size, refused) in [(None, 4), (Some(5), 7)] {
        let machine = |host: HostId| {
            let rack = rack_size.map(|size: HostId| format!("{}", host / size));
            (host, Machine::imagined(host, rack))
        };
        let (chain, hosts) = (Chain::found((0..200).map(machine)), Vec::from_iter(0..7));
        assert!(chain.check_destroyed(&hosts, 1).is_ok());
        let chain = chain.upgraded();
        assert!(chain.check_destroyed(&hosts[..refused - 1], 1).is_ok());
        assert!(chain.check_destroyed(&hosts[..refused], 1).is_err());
    }
}

/// The record of a keeper that has dropped the tombstones of all IDs up to this one.
fn mark_after(id: CoflowId) -> [(Vec<u8>, Vec<u8>); 1] {
    let ms = id.created_ms() + 1;
    [(vec![0x40, MARK], stored((0, 1, ms, ms, 0)))]
}

#[test]
fn a_release_whose_tombstones_are_gone_is_not_undone() {
    // The keeper that missed the release has the coflow, or only a promise. The list may have just grown.
    for (has_value, hosts_before) in [(true, 24), (false, 24), (true, 3)] {
        let (mut old, all) = (Old::new(3, None, 0), Vec::from_iter(0..24));
        let before = &all[..hosts_before];
        old.store_lists(before, &all, Some(before).filter(|it| *it != all));
        old.give_file(&all, &all);
        old.cluster.limits.retention = 20 * SECOND;
        // No voter of this ID kept it, nor does any of its keepers under a new list.
        let is_apart = |id: CoflowId| {
            let mut strangers = old.cluster.listed[&0].wanted(old.cluster.groups.of(id));
            strangers.extend(
                old.host_list(&all)
                    .keepers(id)
                    .into_iter()
                    .filter(|_| before != all),
            );
            (old.host_list(before).keepers(id).iter()).all(|it| !strangers.contains(it))
        };
        let first = old.coflows[0].id;
        let nearby =
            |last: u16| CoflowId((u128::from_be_bytes(first.0) ^ u128::from(last)).to_be_bytes());
        let id = (1..).map(nearby).find(|&id| is_apart(id)).unwrap();
        let (keepers, slot) = (
            old.host_list(before).keepers(id),
            [&[0x40, 4], &id.0[..]].concat(),
        );
        let value = match has_value {
            true => old.coflows[0].stale.values().next().unwrap().clone(),
            false => stored((((0, 1, 0, 0), None::<()>, false),)),
        };
        old.put(keepers[0], [(slot, value)]);
        keepers[1..]
            .iter()
            .for_each(|&host| old.put(host, mark_after(id)));
        old.start(&keepers[1..]);
        old.cluster.sleep(5 * SECOND);
        keepers[1..].iter().for_each(|&host| old.cluster.boot(host));
        // The hosts that the list has just gained have empty disks, and are all of the root's voters.
        if hosts_before == 3 {
            let root = root_voters(&old.cluster);
            assert!(root.iter().all(|it| !before.contains(it)), "{root:?}");
            assert_eq!(old.cluster.refusal(0, id, open()).code, Code::Unavailable);
            assert!(!old.cluster.hosts[&root[0]].is_confirmed());
            accept(&mut old.cluster, root[0]);
        }
        let refusal = if has_value {
            Code::Unavailable
        } else {
            Code::Expired
        };
        assert_eq!(old.cluster.refusal(0, id, open()).code, refusal);
        old.cluster.sleep(30 * SECOND);
        assert!(old.cluster.hosts[&0].chain().forebears().is_none());
        assert_eq!(old.cluster.refusal(0, id, open()).code, refusal);
    }
}

#[test]
fn coflows_older_than_every_tombstone_come_through() {
    // With racks that only the file names, its keepers are not those that the disks ran with.
    for rack_size in [None, Some(4)] {
        let (mut old, all) = (Old::new(12, None, 0), Vec::from_iter(0..12));
        old.coflows.retain(|it| it.stage != Stage::Buried);
        old.store_lists(&all, &all, None);
        for at in 0..old.coflows.len() {
            for host in old.host_list(&all).keepers(old.coflows[at].id) {
                old.put(host, old.coflows[at].latest.clone());
            }
        }
        old.cluster.sleep(2 * old.cluster.limits.retention);
        let latest = old.coflows.last().unwrap().id;
        all.iter()
            .for_each(|&host| old.put(host, mark_after(latest)));
        old.cluster.rack_size = rack_size;
        old.give_file(&all, &all);
        old.start(&[]);
        assert_eq!(old.probe(0), BTreeMap::new());
        old.finish();
    }
}

#[test]
fn stale_lists_and_one_stale_disk_leave_out_no_newer_host() {
    for (listed, stale) in [(6, 5), (6, 0), (3, 2), (2, 1)] {
        let (mut old, all) = (Old::settled(12, None, 0), Vec::from_iter(0..12));
        old.store_lists(&[stale], &all[..listed], None);
        old.give_file(&all, &all[..listed]);
        old.start(&[]);
        old.cluster.sleep(30 * SECOND);
        assert!(!old.cluster.hosts.values().any(|it| it.is_confirmed()));
        assert!(old.probe(stale).len() >= old.unreleased());
        old.give_file(&all, &all);
        old.start(&[]);
        old.finish();
    }
}

#[test]
fn a_disk_from_before_a_removal_follows_the_hosts_that_have_seen_it() {
    let (mut old, longer) = (Old::settled(6, None, 0), Vec::from_iter(0..12));
    old.store_lists(&[5], &longer, None);
    old.start(&[5]);
    old.cluster.sleep(10 * SECOND);
    old.cluster.boot(5);
    old.finish();
}
