//! What must hold at the end of every walk.

use tagflow_protocol::request::{Call, Verdict};
use tagflow_protocol::*;

use crate::world::*;

/// `None` if some step makes no sense, and otherwise the promise that is broken, if any.
pub fn play(start: Start, steps: &[Step]) -> Option<Result<(), String>> {
    let mut world = World::new(start);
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

    fn check_end(&mut self, start: Start, steps: &[Step]) -> Result<(), String> {
        if self.has_faults() {
            self.c.sleep(5 * SECOND);
        }
        self.heal();
        self.c.sleep(70 * SECOND);
        self.check_copies()?;
        let verdict = self.c.ok(0, self.id, Call::Status).verdict;
        let hosts = || self.c.hosts.keys().copied();
        let is_stuck = hosts().any(|host| self.unmoved(host) > Some(0));
        let spares = hosts().filter(|&it| (R..STEWARD).contains(&it) && self.unmoved(it).is_none());
        // These are the waits that docs/copies.md allows.
        let must_stay = match verdict {
            Some(Verdict::Complete) => false,
            None if start == Start::OpenTwoCopies => true,
            _ => start == Start::Independent || steps.contains(&Step::Reroute),
        };
        if is_stuck && spares.count() > 1 && !must_stay {
            return Err("a drain never ends".into());
        }
        Ok(())
    }
}
