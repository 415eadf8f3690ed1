//! What must hold at the end of every walk.

use tagflow_protocol::control::membership::Change;
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::*;

use crate::world::*;

/// `None` if some step makes no sense, and otherwise the promise that is broken, if any.
pub fn play(start: Start, steps: &[Step]) -> Option<Result<(), String>> {
    let mut world = World::new(start, steps);
    steps.iter().try_for_each(|&step| world.take(step))?;
    Some(world.check_end(start, steps))
}

impl World {
    pub fn check_copies(&self) -> Result<(), String> {
        match self
            .saved
            .iter()
            .find(|&&it| self.holders_of(it).is_empty())
        {
            Some(flow) => Err(format!("the last copy of {flow:?} is gone")),
            None => Ok(()),
        }
    }

    /// What each host answers within so long, to a plain read of each flow and to a read anywhere. A reader goes where it is sent.
    fn read_everywhere(&mut self, seconds: u64) -> Vec<(String, Option<Result<(), Code>>)> {
        let mut reads = Vec::new();
        for host in Vec::from_iter(
            self.c
                .hosts
                .keys()
                .copied()
                .filter(|&it| it >= R && it != STEWARD),
        ) {
            for (&flow, anywhere) in self.saved.iter().flat_map(|it| [(it, false), (it, true)]) {
                self.c.caller.loan = anywhere.then_some(self.c.now + reads.len() as u64);
                let (flows, in_order) = (Run::cover([flow]), true);
                let loan = anywhere.then(|| {
                    (
                        host,
                        self.c
                            .start(host, self.id, Call::Borrow { flows, in_order }),
                    )
                });
                let request = self.c.start(host, self.id, Call::Locate { flow });
                reads.push((
                    format!("{flow:?} at host {host}, anywhere: {anywhere}"),
                    flow,
                    loan,
                    request,
                    None,
                ));
            }
        }
        self.c.caller.loan = None;
        for _ in 0..10 * seconds {
            self.c.sleep(100 * MILLISECOND);
            for &mut (_, flow, _, ref mut request, ref mut end) in &mut reads {
                match self.c.take_reply(*request) {
                    Some(Response::Error(error)) => {
                        *end = Some(Err(error.code));
                        let next = error.host.filter(|it| self.c.hosts.contains_key(it));
                        if let (Code::WrongHost, Some(host)) = (error.code, next) {
                            *request = self.c.start(host, self.id, Call::Locate { flow });
                        }
                    }
                    Some(_) => *end = Some(Ok(())),
                    None => {}
                }
            }
            if reads
                .iter()
                .all(|it| it.4.is_some_and(|it| it != Err(Code::WrongHost)))
            {
                break;
            }
        }
        for (host, request) in reads.iter().filter_map(|it| it.2) {
            self.c.on(host, |it, _| it.abandon_request(request));
        }
        reads.into_iter().map(|it| (it.0, it.4)).collect()
    }

    fn check_end(&mut self, start: Start, steps: &[Step]) -> Result<(), String> {
        for (read, end) in self.read_everywhere(5) {
            if let Some(Err(code)) = end
                && !matches!(code, Code::HostLost | Code::Unavailable | Code::WrongHost)
            {
                return Err(format!("{read} gives {code:?}"));
            }
        }
        self.heal();
        self.c.sleep(70 * SECOND);
        self.check_copies()?;
        let verdict = self.c.ok(0, self.id, Call::Status).verdict;
        if let Some(Verdict::Failed(error)) = &verdict
            && error.code == Code::DataLost
        {
            return Err(error.to_string());
        }
        for (read, end) in verdict
            .as_ref()
            .map(|_| self.read_everywhere(20))
            .unwrap_or_default()
        {
            // The owner may yet reroute a dead stand-in, whose flows a former receiver has.
            let awaits_owner = verdict == Some(Verdict::Complete)
                && !self.c.hosts.contains_key(&STAND_IN)
                && steps.contains(&Step::Reroute);
            if end != Some(Ok(())) && (!awaits_owner || end == Some(Err(Code::DataLost))) {
                return Err(format!("in the end, {read} gives {end:?}"));
            }
        }
        let hosts = || self.c.hosts.keys().copied();
        let is_stuck = hosts().any(|host| self.unmoved(host) > Some(0));
        let spares = hosts().filter(|&it| (R..STEWARD).contains(&it) && self.unmoved(it).is_none());
        // These are the waits that docs/copies.md allows.
        let must_stay = match verdict {
            Some(Verdict::Complete) => false,
            None if matches!(start, Start::OpenTwoCopies | Start::Independent) => true,
            _ => steps.contains(&Step::Reroute),
        };
        if is_stuck && spares.count() > 1 && !must_stay {
            return Err("a drain never ends".into());
        }
        if let Some((host, request)) = self.hold {
            self.c.on(host, |it, _| it.abandon_request(request));
            // A hold whose host has died lasts until that is removed.
            if steps[0] == Step::Hold(Who::Receiver) && !self.c.hosts.contains_key(&R) {
                self.c.list = (0..3).collect();
                self.c.propose(Change::Leave(R));
            }
            // A receiver or holder that is still down is awaited for its permit, which lasts the eviction time.
            let chain = self.c.hosts[&0].chain();
            let is_down = |host| !self.c.hosts.contains_key(&host) && chain.is_active(host);
            if (R..STEWARD).any(is_down) {
                self.c
                    .sleep(tagflow_protocol::control::Config::default().evict_after);
            }
            self.c.sleep(150 * SECOND);
            if self.saved.iter().any(|&it| !self.holders_of(it).is_empty()) {
                return Err("a copy outlives the lease".into());
            }
        }
        Ok(())
    }
}
