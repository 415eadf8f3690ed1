//! Decides how each worker sleeps. One watches for messages, the bell and the next timer. While a link
//! has work another naps, and steps in if no turn has ended for too long. The rest wait to be called.
//!
//! See `journal/senders-and-receivers.md` and `journal/slow-links.md`.

use tagflow_protocol::{MILLISECOND, Nanos};

use super::sizing::Timing;

/// With little to move, a prompter standby would cost more than the work: `journal/short-stages.md`.
const LIGHT_PATIENCE: Nanos = 20 * MILLISECOND;
/// While disks or peers hold the links to a trickle, the standby looks only this often.
const TRICKLE_PATIENCE: Nanos = 3 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sleep {
    /// Until then, whatever arrives.
    Nap(Nanos),
    /// Until something arrives, or then.
    Watch(Nanos),
    /// Until it is called.
    Rest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Duty {
    Working {
        since: Nanos,
    },
    /// In a pass of the control plane, which may be long.
    Controlling,
    Asleep(Sleep),
}

/// What the links have left to move.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Load {
    #[default]
    None,
    Light,
    Heavy,
}

/// When there will next be work, as of the last change to the transport.
#[derive(Clone, Copy, Default)]
pub struct Outlook {
    /// Bursts, the disk's news or control work.
    pub work: Option<Nanos>,
    /// `None` while the receivers keep the transport's timers.
    pub timer: Option<Nanos>,
    pub load: Load,
    /// All the flow bytes that the links have moved.
    pub moved: u64,
    /// Grants keep coming, and each must be acted on at once.
    pub sends_much: bool,
}

pub struct Rota {
    timing: Timing,
    pub outlook: Outlook,
    duties: Vec<Duty>,
    turn_ended_at: Nanos,
    /// When the links were last found to move more than a trickle, or to have little work.
    brisk_at: Nanos,
    /// When the standby last woke, and what they had moved by then.
    sample: (Nanos, u64),
}

impl Rota {
    pub fn new(workers: usize, timing: Timing) -> Self {
        Self {
            timing,
            outlook: Outlook::default(),
            duties: vec![Duty::Working { since: 0 }; workers],
            turn_ended_at: 0,
            brisk_at: 0,
            sample: (0, 0),
        }
    }

    pub fn begin_turn(&mut self, worker: usize, now: Nanos, controls: bool) {
        self.duties[worker] = match controls && self.outlook.sends_much {
            true => Duty::Controlling,
            false => Duty::Working { since: now },
        };
    }

    fn due(&self) -> Nanos {
        let times = [self.outlook.work, self.outlook.timer];
        times.into_iter().flatten().min().unwrap_or(Nanos::MAX)
    }

    pub fn is_overdue(&self, now: Nanos) -> bool {
        self.due() <= now
    }

    /// Whether no worker would look by the time that there is work.
    pub fn is_unattended(&self) -> bool {
        self.due() < Nanos::MAX && !self.is_watched_until(self.due())
    }

    /// Whether a worker watches, and will wake by `due` at the latest.
    fn is_watched_until(&self, due: Nanos) -> bool {
        (self.duties.iter())
            .any(|duty| matches!(*duty, Duty::Asleep(Sleep::Watch(at)) if at <= due))
    }

    fn is_about_to_look(&self, now: Nanos) -> bool {
        let patience = self.timing.patience;
        (self.duties.iter())
            .any(|duty| matches!(*duty, Duty::Working { since } if now < since + patience))
    }

    /// How long the standby lets pass without the end of a turn, if one is needed.
    fn patience(&self) -> Option<Nanos> {
        match self.outlook.load {
            Load::None => None,
            Load::Light => Some(self.timing.patience.max(LIGHT_PATIENCE)),
            Load::Heavy if self.sample.0 > self.brisk_at + TRICKLE_PATIENCE => {
                Some(self.timing.patience.max(TRICKLE_PATIENCE))
            }
            Load::Heavy => Some(self.timing.patience),
        }
    }

    /// When a standby should look, unless one will. A nap that is long over has lost its core.
    fn uncovered_at(&self, now: Nanos) -> Option<Nanos> {
        let patience = self.patience()?;
        let in_time = now.saturating_sub(patience)..=now + 2 * patience;
        let covers =
            |duty: &Duty| matches!(duty, Duty::Asleep(Sleep::Nap(at)) if in_time.contains(at));
        (!self.duties.iter().any(covers)).then_some(now + patience)
    }

    /// A worker that the caller must wake: to watch during a pass of control, or to stand by.
    pub fn call(&mut self, now: Nanos) -> Option<usize> {
        let lacks_watcher = self.duties.contains(&Duty::Controlling)
            && !self.is_watched_until(Nanos::MAX)
            && !self.is_about_to_look(now);
        let duty = match lacks_watcher {
            true => Duty::Working { since: now },
            false => Duty::Asleep(Sleep::Nap(self.uncovered_at(now)?)),
        };
        let rests = |duty: &Duty| *duty == Duty::Asleep(Sleep::Rest);
        let naps = |duty: &Duty| matches!(*duty, Duty::Asleep(Sleep::Nap(at)) if at > now);
        let worker =
            (self.duties.iter().position(rests)).or_else(|| self.duties.iter().position(naps))?;
        self.duties[worker] = duty;
        Some(worker)
    }

    /// Has a standby that has just woken sleep on, unless its turn is needed.
    pub fn sleep_on(&mut self, worker: usize, now: Nanos) -> Option<Sleep> {
        let Duty::Asleep(Sleep::Nap(until)) = self.duties[worker] else {
            return None;
        };
        let (since, before) = std::mem::replace(&mut self.sample, (now, self.outlook.moved));
        let trickle = self.timing.trickle_bytes_per_nano * now.saturating_sub(since) as f64;
        if (self.outlook.moved - before) as f64 > trickle {
            self.brisk_at = now;
        }
        let sleep = match self.patience() {
            Some(patience) => Sleep::Nap(until.max(self.turn_ended_at + patience)),
            None => Sleep::Rest,
        };
        if matches!(sleep, Sleep::Nap(at) if at <= now) {
            return None;
        }
        self.duties[worker] = Duty::Asleep(sleep);
        Some(sleep)
    }

    /// Ends a worker's turn. One that has `worked` watches next, since the watcher may have left that
    /// work for lack of a core.
    pub fn sleep(&mut self, worker: usize, now: Nanos, worked: bool) -> Sleep {
        if self.outlook.load != Load::Heavy {
            self.sample = (now, self.outlook.moved);
            self.brisk_at = now;
        }
        let due = self.due();
        let was_relieved = self.duties[worker] == Duty::Controlling;
        self.duties[worker] = Duty::Asleep(Sleep::Rest);
        self.turn_ended_at = now;
        let is_attended = self.is_watched_until(due) || self.is_about_to_look(now);
        let standby = self.uncovered_at(now);
        let sleep = if is_attended && (was_relieved || !worked) {
            standby.map_or(Sleep::Rest, Sleep::Nap)
        } else {
            Sleep::Watch(standby.map_or(due, |at| at.min(due)))
        };
        self.duties[worker] = Duty::Asleep(sleep);
        let gathers =
            |until| self.outlook.load == Load::Heavy && until < now + self.timing.gathering;
        match sleep {
            // To the others it still counts as the watcher.
            Sleep::Watch(until) if gathers(until) => Sleep::Nap(until),
            sleep => sleep,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Sleep::{Nap, Rest, Watch};
    use super::*;

    const PATIENCE: Nanos = 400;
    const NEVER: Nanos = Nanos::MAX;

    /// Three workers, once the host has long been quiet.
    fn quiet() -> (Rota, [Sleep; 3]) {
        let timing = Timing {
            patience: PATIENCE,
            ..Timing::default()
        };
        let mut rota = Rota::new(3, timing);
        let sleeps = [0, 1, 2].map(|worker| rota.sleep(worker, 1_000, false));
        (rota, sleeps)
    }

    /// Worker 0 has begun a turn at 2,000 with much to move, and worker 1 stands by.
    fn busy() -> Rota {
        let (mut rota, _) = quiet();
        (rota.outlook.timer, rota.outlook.load) = (Some(9_000), Load::Heavy);
        rota.begin_turn(0, 2_000, false);
        assert_eq!((rota.call(2_000), rota.call(2_000)), (Some(1), None));
        assert_eq!(rota.sleep_on(1, 2_010), Some(Nap(2_000 + PATIENCE)));
        rota
    }

    #[test]
    fn a_quiet_host_sets_no_timer_and_has_one_watcher() {
        assert_eq!(quiet().1, [Watch(NEVER), Rest, Rest]);
    }

    #[test]
    fn a_worker_that_stays_in_its_turn_is_replaced_as_the_watcher() {
        let (mut rota, now) = (busy(), 2_000 + PATIENCE);
        assert_eq!(rota.sleep_on(1, now), None);
        assert_eq!(rota.sleep(1, now, false), Watch(now + PATIENCE));
        assert_eq!(rota.call(now), Some(2));
    }

    #[test]
    fn the_standby_takes_a_turn_only_once_the_other_has_stopped() {
        let mut rota = busy();
        assert_eq!(rota.sleep(0, 2_300, true), Watch(9_000));
        assert_eq!(rota.sleep_on(0, 2_350), None);
        let later = 2_300 + PATIENCE;
        assert_eq!(rota.sleep_on(1, 2_400), Some(Nap(later)));
        assert_eq!(rota.sleep_on(1, later), None);
        assert_eq!(rota.sleep(1, later, false), Nap(later + PATIENCE));
    }

    #[test]
    fn work_that_the_watcher_would_sleep_through_is_unattended() {
        let mut rota = busy();
        rota.sleep(0, 2_000, true);
        assert!(!rota.is_unattended());
        rota.outlook.work = Some(4_000);
        assert!(rota.is_unattended());
    }

    #[test]
    fn the_standby_looks_seldom_at_little_work_and_rests_at_none() {
        let mut rota = busy();
        rota.sleep(0, 2_300, true);
        rota.outlook.load = Load::Light;
        assert_eq!(rota.sleep_on(1, 2_400), Some(Nap(2_300 + LIGHT_PATIENCE)));
        assert_eq!(rota.call(2_500), None);
        rota.outlook.load = Load::Heavy;
        assert_eq!(rota.call(2_500), Some(2));
        rota.outlook.load = Load::None;
        assert_eq!(rota.sleep_on(2, 2_900), Some(Rest));
    }

    #[test]
    fn the_standby_looks_seldom_while_the_links_are_held_to_a_trickle() {
        let (mut rota, mut now) = (busy(), 2_000);
        rota.timing.trickle_bytes_per_nano = 1.0;
        let naps = [10, 10, 4 * MILLISECOND].map(|bytes| {
            now += TRICKLE_PATIENCE;
            rota.outlook.moved += bytes;
            rota.sleep(0, now, true);
            rota.sleep_on(1, now) == Some(Nap(now + TRICKLE_PATIENCE))
        });
        assert_eq!(naps, [true, true, false]);
    }

    #[test]
    fn another_worker_watches_during_a_pass_of_control_only_while_grants_keep_coming() {
        let mut rota = busy();
        rota.begin_turn(0, 2_100, true);
        assert_eq!(rota.call(2_100), None);
        rota.outlook.sends_much = true;
        rota.begin_turn(0, 2_100, true);
        assert_eq!((rota.call(2_100), rota.call(2_100)), (Some(2), None));
        assert_eq!(rota.sleep_on(2, 2_110), None);
        assert_eq!(rota.sleep(2, 2_120, false), Watch(9_000));
        assert_eq!(rota.sleep(0, 2_200, true), Rest);
    }

    #[test]
    fn on_a_busy_slow_link_arrivals_wait_for_a_turn_that_is_near() {
        let mut rota = busy();
        (rota.timing.gathering, rota.outlook.work) = (100, Some(2_150));
        assert_eq!(rota.sleep(0, 2_000, true), Watch(2_150));
        assert_eq!(rota.sleep(0, 2_100, true), Nap(2_150));
        assert!(!rota.is_unattended());
        rota.outlook.load = Load::Light;
        assert_eq!(rota.sleep(0, 2_100, true), Watch(2_150));
    }
}
