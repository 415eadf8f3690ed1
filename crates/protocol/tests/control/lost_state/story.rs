//! One case of the search. The stable hosts only keep records, and three workers have all the flows.

use std::collections::{BTreeMap, BTreeSet};

use tagflow_protocol::control::membership::{Change, GroupId, Groups};
use tagflow_protocol::request::{Call, Caller, Code, Error, Response, Verdict};
use tagflow_protocol::{CoflowId, FlowId, HostId, SECOND, Ticket};

use crate::behind::declare;
use crate::cluster::*;
use crate::membership::await_handovers;
use crate::moves::{ask, isolate};
use crate::overload::dated;
use crate::reroutes::reroute;
use crate::restored::issue;

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Fate {
    Intact,
    /// It goes back to its backup.
    Copy,
    Empty,
    Destroyed,
}

impl Fate {
    pub const ALL: [Self; 4] = [Self::Intact, Self::Copy, Self::Empty, Self::Destroyed];

    pub fn has_disk(self) -> bool {
        self <= Self::Copy
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Moves {
    None,
    /// The last stable host gets its votes only after the backup.
    BeforeLoss,
    /// The workers take over all votes after the recovery.
    AfterLoss,
}

#[derive(Debug)]
pub struct Case {
    /// Of the stable hosts.
    pub fates: Vec<Fate>,
    /// The first so many are cut off before the loss.
    pub minority: HostId,
    pub moves: Moves,
    /// Otherwise their stewards outlive the loss.
    pub workers_restart: bool,
}

#[derive(Default)]
pub struct Ending {
    /// The promises that were broken, each with its first instance.
    pub broken: BTreeMap<&'static str, String>,
    /// What was refused, and rightly.
    pub costs: BTreeMap<&'static str, usize>,
}

impl Ending {
    pub fn panicked() -> Self {
        let mut ending = Self::default();
        ending.expect(false, "panic", String::new);
        ending
    }

    fn expect(&mut self, holds: bool, breach: &'static str, instance: impl FnOnce() -> String) {
        if !holds {
            self.broken.entry(breach).or_insert_with(instance);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Plain,
    TwoCopies,
    Independent,
    /// Its receiver is replaced during the cut.
    Rerouted,
}

/// How far a coflow has come at the backup. Each is complete by the loss.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Complete,
    Open,
    /// Open, and its steward then writes a cancellation to the minority alone.
    Cancelled,
    /// The same with a release.
    Released,
    Unborn,
    /// Unborn, and its ID is then dated past the recovery.
    Postdated,
}

#[derive(Clone, Copy, Debug)]
struct Coflow {
    id: CoflowId,
    kind: Kind,
    stage: Stage,
}

struct Play<'a> {
    c: Cluster,
    case: &'a Case,
    /// The sender, the receiver and its stand-in.
    workers: [HostId; 3],
    coflows: Vec<Coflow>,
    ending: Ending,
}

impl Case {
    fn hosts(&self, wanted: impl Fn(Fate) -> bool) -> Vec<HostId> {
        let all = (0..).zip(&self.fates);
        all.filter(|it| wanted(*it.1)).map(|it| it.0).collect()
    }

    fn size(&self) -> HostId {
        self.fates.len() as HostId
    }

    fn is_within_table(&self) -> bool {
        self.hosts(|it| it != Fate::Intact).len() < (self.size().min(6) - self.minority) as usize
    }

    pub fn play(&self) -> Ending {
        let mut play = Play::new(self);
        let backups = play.run_until_backup();
        play.run_until_loss();
        let saved = play.saved_flows();
        play.lose(backups);
        play.recover();
        play.judge_end();
        for (id, flow) in saved.difference(&play.saved_flows()) {
            let Coflow { kind, stage, .. } = play.coflows.iter().find(|it| it.id == *id).unwrap();
            let instance = || format!("{kind:?} {stage:?} {flow:?}");
            play.ending.expect(false, "flow deleted", instance);
        }
        play.ending
    }
}

impl<'a> Play<'a> {
    fn new(case: &'a Case) -> Self {
        let size = case.size();
        let mut c = Cluster::with_groups(size, Groups::few(if size > 6 { 8 } else { 2 }));
        let workers = [size, size + 1, size + 2];
        for host in workers {
            c.join(host, false);
            c.boot(host);
        }
        for host in 0..=size {
            c.capacities.insert(host, FLOW_BYTES / 2);
            c.report_space(host);
        }
        let mut play = Self {
            c,
            case,
            workers,
            coflows: Vec::new(),
            ending: Ending::default(),
        };
        if case.moves == Moves::BeforeLoss {
            play.set_stable(&[size - 1], false);
        }
        play.c.sleep(SECOND);
        play
    }

    fn set_stable(&mut self, hosts: &[HostId], stable: bool) {
        let change = |&host| Change::SetStable { host, stable };
        self.c.propose_all(hosts.iter().map(change));
        await_handovers(&mut self.c);
    }

    fn ids(&self, wanted: impl Fn(&Coflow) -> bool) -> Vec<CoflowId> {
        let coflows = self.coflows.iter().filter(|it| wanted(it));
        coflows.map(|it| it.id).collect()
    }

    /// Admits a coflow of each kind, with one flow.
    fn admit(&mut self, stage: Stage, at: HostId) {
        use Kind::*;
        for kind in [Plain, TwoCopies, Independent, Rerouted] {
            let id = match stage {
                Stage::Postdated => dated(&mut self.c, 23 * 3_600_000),
                _ if self.coflows.len().is_multiple_of(3) => issue(&mut self.c, at),
                _ => self.c.id(),
            };
            self.c.caller.spare_copies = u8::from(kind == TwoCopies);
            self.c.caller.is_independent = kind == Independent;
            self.c.ok(at, id, open());
            self.c.caller = Caller::default();
            self.c.ok(at, id, self.batch(0));
            self.coflows.push(Coflow { id, kind, stage });
        }
    }

    fn batch(&self, number: u32) -> Call {
        let batch = shuffle(&self.workers[..1], &self.workers[1..2]);
        Call::Add { number, batch }
    }

    fn call_all(&mut self, ids: &[CoflowId], call: Call) -> Vec<Option<Verdict>> {
        let answers = ask(&mut self.c, self.workers[0], ids, call);
        answers.into_iter().map(Result::unwrap).collect()
    }

    fn complete(&mut self, ids: &[CoflowId]) {
        self.call_all(ids, Call::Seal);
        let verdicts = self.call_all(ids, Call::Wait);
        assert_eq!(verdicts, vec![Some(Verdict::Complete); ids.len()]);
    }

    fn run_until_backup(&mut self) -> BTreeMap<HostId, Disk> {
        self.admit(Stage::Complete, self.workers[0]);
        self.complete(&self.ids(|_| true));
        self.admit(Stage::Open, self.workers[0]);
        if self.case.minority > 0 {
            self.admit(Stage::Cancelled, 0);
            self.admit(Stage::Released, 0);
        }
        self.c.sleep(2 * SECOND);
        self.c.disks.clone()
    }

    fn run_until_loss(&mut self) {
        let (last, [sender, receiver, stand_in]) = (self.case.size() - 1, self.workers);
        if self.case.moves == Moves::BeforeLoss {
            self.set_stable(&[last], true);
        }
        isolate(&mut self.c, &Vec::from_iter(0..self.case.minority));
        for Coflow { id, stage, .. } in self.coflows.clone() {
            match stage {
                Stage::Cancelled => _ = self.c.start(0, id, Call::Cancel),
                Stage::Released => _ = self.c.start(0, id, Call::Release),
                _ => {}
            }
        }
        self.admit(Stage::Unborn, sender);
        self.admit(Stage::Postdated, last);
        let open = self.ids(|it| it.stage != Stage::Complete);
        self.call_all(&open, self.batch(1));
        let rerouted = self.ids(|it| it.kind == Kind::Rerouted);
        self.call_all(&rerouted, reroute(0, &[], &[(receiver, stand_in)]));
        self.c.sleep(5 * SECOND);
        self.complete(&open);
    }

    fn saved_flows(&self) -> BTreeSet<(CoflowId, FlowId)> {
        let flows_of = |disk: &'_ Disk| {
            let name = |ticket: Ticket| disk.names[&ticket];
            Vec::from_iter((disk.flows.keys()).map(|it| (name(it.ticket), it.with_copy(0).flow)))
        };
        let disks = self.workers.iter().map(|host| &self.c.disks[host]);
        disks.flat_map(flows_of).collect()
    }

    fn lose(&mut self, backups: BTreeMap<HostId, Disk>) {
        let (c, case) = (&mut self.c, self.case);
        c.files.insert(format!("data-{}", self.workers[0]), None);
        let mut stopped = case.hosts(|_| true);
        stopped.extend(self.workers.iter().filter(|_| case.workers_restart));
        stopped.iter().for_each(|&host| c.kill(host));
        c.sleep(2 * SECOND);
        c.network.cuts.clear();
        c.copies = case.hosts(|it| it == Fate::Copy);
        for &host in &c.copies {
            c.disks.insert(host, backups[&host].clone());
        }
        let lost = case.hosts(|it| !it.has_disk());
        c.disks.retain(|host, _| !lost.contains(host));
        let destroyed = case.hosts(|it| it == Fate::Destroyed);
        stopped.retain(|host| !destroyed.contains(host));
        stopped.iter().for_each(|&host| c.boot(host));
        c.list = c.hosts.keys().copied().collect();
        c.sleep(5 * SECOND);
    }

    /// A voter of the root, with the best disk.
    fn operators_host(&self) -> HostId {
        let chains = self.c.hosts.values().map(|it| it.chain());
        let chain = chains.max_by_key(|it| it.epoch()).unwrap();
        let voters = &chain.voters(GroupId::ROOT).unwrap().hosts;
        let best = [Fate::Intact, Fate::Copy].map(|fate| self.case.hosts(|it| it == fate));
        (best.concat().into_iter().find(|it| voters.contains(it))).unwrap()
    }

    fn accept(&mut self, host: HostId) {
        self.c.on(host, |it, now| it.handle_restore_accepted(now));
        self.c.sleep(5 * SECOND);
    }

    fn recover(&mut self) {
        let (at, destroyed) = (
            self.operators_host(),
            self.case.hosts(|it| it == Fate::Destroyed),
        );
        let unaided = self.judge(at, Call::Status);
        let has_all = unaided.iter().all(Result::is_ok);
        let is_power_cut = self.case.hosts(|it| it != Fate::Intact).is_empty();
        (self.ending).expect(has_all || !is_power_cut, "power cut withholds", String::new);
        if unaided.contains(&Err(Code::Unavailable)) {
            self.ending.costs.insert("need an operator", 1);
            self.accept(at);
        }
        if !declare(&mut self.c, at, &destroyed) {
            self.accept(at);
            declare(&mut self.c, at, &destroyed);
        }
        self.c.sleep(30 * SECOND);
        self.judge(self.workers[0], Call::Status);
        if self.case.moves == Moves::AfterLoss {
            self.set_stable(&self.workers.clone(), true);
            self.set_stable(&self.case.hosts(|it| it != Fate::Destroyed), false);
        }
    }

    fn judge(&mut self, at: HostId, call: Call) -> Vec<Result<Option<Verdict>, Code>> {
        let (ids, is_submission) = (self.ids(|_| true), matches!(call, Call::Submit { .. }));
        let answers = ask(&mut self.c, at, &ids, call);
        for (answer, coflow) in answers.iter().zip(&self.coflows) {
            let breach = match answer {
                Ok(Some(Verdict::Complete)) | Err(Code::Unavailable | Code::Conflict) => continue,
                Err(_) => "denied",
                Ok(None) if is_submission => "admitted twice",
                Ok(None) => "open again",
                Ok(Some(_)) => "second verdict",
            };
            let instance = || format!("{:?} {:?} {answer:?}", coflow.kind, coflow.stage);
            self.ending.expect(false, breach, instance);
        }
        answers
    }

    /// The error, if a host does not admit a new ID.
    fn refusal(&mut self, at: HostId, is_issued: bool) -> Option<Error> {
        let id = self.c.id();
        let issued = is_issued.then(|| self.c.call(at, id.as_issued(), Call::Issue));
        let response = match issued {
            Some(Response::Issued(id)) => self.c.call(at, id, open()),
            Some(other) => other,
            None => self.c.call(at, id, open()),
        };
        match response {
            Response::Error(error) => Some(error),
            _ => None,
        }
    }

    fn judge_end(&mut self) {
        let live = Vec::from_iter(self.c.hosts.keys().copied());
        // A worker leaves a branch that a restore has given up at its next handshake, and this network has none.
        let restored_ms = |host: &HostId| self.c.hosts[host].progress().map(|it| it.restored_ms);
        let latest = live.iter().map(restored_ms).max();
        let is_current =
            |host: &HostId| Some(restored_ms(host)) == latest || !self.workers.contains(host);
        for host in Vec::from_iter(live.iter().copied().filter(is_current)) {
            let refusal = self.refusal(host, true);
            let instance = || format!("at {host}: {refusal:?}");
            (self.ending).expect(refusal.is_none(), "issued ID refused", instance);
        }
        let (at, c) = (self.workers[0], &mut self.c);
        c.copies.retain(|host| c.hosts[host].is_copy());
        live.iter().for_each(|&host| c.boot(host));
        c.sleep(5 * SECOND);
        let answers = self.judge(at, Call::Cancel);
        self.judge(at, open());
        let is_within_table = self.case.is_within_table();
        for (answer, coflow) in answers.iter().zip(self.coflows.clone()) {
            let instance = || format!("{:?} {:?} {answer:?}", coflow.kind, coflow.stage);
            // A backup from before a move may be of a host that had no vote in the group.
            let is_kept = coflow.stage == Stage::Complete
                && (self.case.moves != Moves::BeforeLoss
                    || self.case.fates.contains(&Fate::Intact) && self.case.size() <= 6);
            let is_right = answer.is_ok() || !(is_kept || is_within_table);
            (self.ending).expect(is_right, "verdict withheld", instance);
            (self.ending).expect(*answer != Err(Code::Unavailable), "stuck", instance);
            let cost = answer
                .as_ref()
                .map_or("verdicts withheld", |_| "verdicts given");
            *self.ending.costs.entry(cost).or_default() += 1;
            self.judge_reads(coflow, answer.is_ok());
        }
        if self.refusal(at, false).is_some() {
            self.ending.costs.insert("refuse own IDs", 1);
            (self.ending).expect(!is_within_table, "own ID refused", String::new);
        }
    }

    /// `None` if the read still waits for its flow after some seconds.
    fn read(&mut self, at: HostId, id: CoflowId, batch: u32) -> Option<Response> {
        let (request, until) = (
            self.c.start(at, id, locate(batch, 0)),
            self.c.now + 5 * SECOND,
        );
        let mut reply = self.c.take_reply(request);
        while reply.is_none() && self.c.step(until) {
            reply = self.c.take_reply(request);
        }
        reply
    }

    /// The flows of a complete coflow can be read. Those of any other are not called lost.
    fn judge_reads(&mut self, coflow: Coflow, is_complete: bool) {
        let batches = 2 - u32::from(coflow.stage == Stage::Complete);
        for batch in 0..batches {
            let mut read = self.read(self.workers[1], coflow.id, batch);
            if let Some(Response::Error(error)) = &read
                && let (Code::WrongHost, Some(host)) = (error.code, error.host)
            {
                read = self.read(host, coflow.id, batch);
            }
            let is_refusal = |code| matches!(code, Code::Conflict | Code::Unavailable);
            let (is_right, breach) = match &read {
                Some(Response::Located { .. }) => continue,
                _ if is_complete => (false, "unreadable"),
                Some(Response::Error(error)) => (is_refusal(error.code), "flow denied"),
                _ => continue,
            };
            let instance = || format!("{:?} {:?} {batch} {read:?}", coflow.kind, coflow.stage);
            self.ending.expect(is_right, breach, instance);
        }
    }
}
