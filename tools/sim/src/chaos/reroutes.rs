//! Clients that go on without a host: one that is down if there is one, and else one that is not.

use tagflow_measure::history::{Coflow, Event};
use tagflow_protocol::request::{Call, Code, Error, Response};
use tagflow_protocol::reroute::{Move, Reroute, SenderMove};
use tagflow_protocol::{HostId, Nanos};

use super::binding::LATER;
use super::job::{Attempt, File, Job};
use super::{Chaos, recorder};
use crate::world::World;

impl Job<'_> {
    /// The file of a sender entry, as a host that has or had the entry finds it.
    pub fn file_on(&self, host: HostId, entry: usize) -> File {
        let other = self.other_files.get(&(host, entry));
        other.copied().unwrap_or(self.files[entry])
    }

    /// Whether a reroute may have been chosen that the client has not heard of.
    pub fn may_be_rerouted(&self) -> bool {
        (self.attempt.as_ref()).is_some_and(|attempt| attempt.chosen.is_none())
    }

    fn added_entries(&self) -> impl Iterator<Item = usize> {
        let added = self.batches.iter().filter(|part| part.added);
        added.flat_map(|part| part.entries.clone())
    }
}

impl Chaos<'_> {
    /// Draws the job's next reroute, unless it is repeating one. Returns false if there can be none.
    pub(super) fn draw_reroute(&mut self, world: &World, number: usize) -> bool {
        let (job, rng) = (&mut self.jobs[number], &mut self.rng);
        if job.attempt.is_some() {
            return true;
        }
        let senders = job.added_entries().map(|entry| job.senders[entry]);
        let members = Vec::from_iter(senders.chain(job.receivers.iter().copied()));
        let down = members
            .iter()
            .filter(|&&host| world.node(host).running().is_none());
        let from = *(rng.choice(Vec::from_iter(down)).or(rng.choice(&members)))
            .expect("there are receivers");
        job.formers.insert(from);
        job.first_rerouted_at.get_or_insert(world.now);
        let spares = (0..self.operator.first_spare).filter(|host| !job.formers.contains(host));
        let Some(to) = rng.choice(Vec::from_iter(spares)) else {
            return false;
        };
        let (sides, hosts) = (
            rng.u8(1..=4).min(3),
            Move {
                from,
                to,
                flow: None,
            },
        );
        let sent = job
            .added_entries()
            .filter(|&entry| job.senders[entry] == from);
        let mut entries = Vec::from_iter(sent.filter(|_| sides & 1 > 0));
        let only = rng.choice(entries.clone()).filter(|_| rng.bool());
        entries.retain(|&entry| only.is_none_or(|only| only == entry));
        let sender = SenderMove {
            hosts: Move {
                flow: only.map(|entry| job.first_flow(entry)),
                ..hosts
            },
            source: None,
            late: false,
        };
        // The checkers must know which came first, so it always names a sender, which a verdict refuses.
        let mut idle = sender.clone();
        (idle.hosts.from, idle.hosts.flow) = (HostId::MAX, None);
        let reroute = Reroute {
            senders: vec![if sides & 1 > 0 { sender } else { idle }],
            receivers: Vec::from_iter((sides & 2 > 0).then_some(hosts)),
            user: None,
        };
        let differs = rng.u32(..3) == 0;
        let rerun = |entry: usize| {
            let File {
                version, growth, ..
            } = job.files[entry];
            // Versions on the two hosts may each change again, and must stay apart.
            let version = version % LATER + if differs { 1_000 } else { 0 };
            (
                entry,
                to,
                File {
                    version,
                    growth,
                    ..File::default()
                },
            )
        };
        let receiver = |&host: &HostId| {
            if host == from && sides & 2 > 0 {
                to
            } else {
                host
            }
        };
        let attempt = Attempt {
            call: Call::Reroute {
                number: job.phases_entered,
                reroute,
            },
            senders: entries.into_iter().map(rerun).collect(),
            receivers: job.receivers.iter().map(receiver).collect(),
            chosen: None,
        };
        for &(entry, host, file) in &attempt.senders {
            job.other_files.insert((host, entry), file);
        }
        if differs && !attempt.senders.is_empty() {
            // The verdict, if there is one, is of one sender's bytes, and that sender has them.
            let (coflow, flows) = (number as Coflow, Some(Vec::new()));
            (self.recorder).record(world.now, Event::SourceSpoiled { coflow, flows });
        }
        job.attempt = Some(attempt);
        self.record_routes(world.now, number);
        true
    }

    /// Whether this refuses the job's reroute of a receiver that was told to move its flows.
    pub(super) fn is_handed_over(&self, number: usize, error: &Error) -> bool {
        let attempt = self.jobs[number].attempt.as_ref().map(|it| &it.call);
        let Some(Call::Reroute { reroute, .. }) = attempt else {
            return false;
        };
        let is_named = |&Move { from, .. }: &Move| {
            self.operator.moved.contains(&from)
                && (error.message).starts_with(&format!("host {from} has handed its flows over"))
        };
        error.code == Code::Conflict && reroute.receivers.iter().any(is_named)
    }

    /// Takes an answer to the job's reroute, as far as it tells where the flows are.
    pub(super) fn note_reroute(
        &mut self,
        now: Nanos,
        number: usize,
        response: &Response,
    ) -> Result<(), String> {
        let is_refused = matches!(response, Response::Error(error)
            if self.names_leaver(error) || self.is_handed_over(number, error));
        let job = &mut self.jobs[number];
        let attempt = job.attempt.as_mut().expect("it was drawn");
        let chosen = match response {
            Response::Status(_) | Response::Unbound(..) => true,
            Response::Error(error) if error.code == Code::Decided || is_refused => false,
            _ => return Ok(()),
        };
        match attempt.chosen.replace(chosen) {
            Some(before) if before != chosen => return Err("the opposite of before".into()),
            Some(_) => return Ok(()),
            None if chosen => {
                job.receivers.clone_from(&attempt.receivers);
                for &(entry, host, file) in &attempt.senders {
                    let former = std::mem::replace(&mut job.senders[entry], host);
                    job.other_files.remove(&(host, entry));
                    let old = std::mem::replace(&mut job.files[entry], file);
                    job.other_files.insert((former, entry), old);
                    job.oldest_versions[entry] = file.version;
                }
            }
            None => {}
        }
        self.record_routes(now, number);
        Ok(())
    }

    /// Records the ends and the bytes that the job's flows have, or will have if it is rerouted.
    fn record_routes(&mut self, now: Nanos, number: usize) {
        let job = &self.jobs[number];
        let attempt = job.attempt.as_ref().filter(|_| job.may_be_rerouted());
        let receivers = attempt.map_or(&job.receivers, |attempt| &attempt.receivers);
        for entry in job.added_entries() {
            let moved = attempt.and_then(|it| it.senders.iter().find(|moved| moved.0 == entry));
            let from = moved.map_or(job.senders[entry], |moved| moved.1);
            let flows = job.written(number, entry, from, receivers);
            flows.for_each(|event| self.recorder.record(now, event));
            let mut flow = job.first_flow(entry);
            for (&may_be, &is) in receivers.iter().zip(&job.receivers) {
                let certain = (may_be == is).then_some(is);
                (self.recorder.receivers).insert(recorder::flow(number, flow), certain);
                flow.index += 1;
            }
        }
    }
}
