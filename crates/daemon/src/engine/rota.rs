//! Decides how each worker sleeps, so that one which loses its core only misses its own turn.
//!
//! | The link | Who looks next | Who stands by |
//! |---|---|---|
//! | Sends bulk data | Nobody watches. Workers wake one by one, a tick apart | The next in turn |
//! | Does less, or takes one thread | The worker that last had work watches the messages and the bell | One naps, and looks after `patience` |
//! | Is quiet | The same | A second one watches, or none while a slow link has little to move |
//!
//! See `journal/workers.md`.

use tagflow_protocol::Nanos;

/// Polling goes on for this many ticks after the last bulk data.
const LINGER_TICKS: u64 = 6;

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
    Working { since: Nanos },
    Asleep(Sleep),
}

#[derive(Clone, Copy)]
pub struct Timing {
    /// The time between two workers' turns under bulk data.
    pub tick: Nanos,
    /// How long work waits for a late worker before another takes it.
    pub patience: Nanos,
    /// Under bulk data, a resting worker is called while fewer than this wait for their turns.
    pub lined_up: usize,
    /// The most that take turns under bulk data. More would take the cores of the threads that they
    /// wait for. One more joins while the link is about to run dry, and the rest replace those that
    /// have lost their cores.
    pub most_active: usize,
    /// Whether a standby is kept while there is little to move.
    pub always_covered: bool,
    /// One thread can do all the work. Workers then never poll, and the standby takes no turn while
    /// the other keeps ending its own (`journal/slow-links.md`).
    pub one_thread: bool,
    /// While the link has much to move, what arrives this soon before a turn waits for it.
    pub gathering: Nanos,
}

/// When there will next be work, as of the last change to the transport.
#[derive(Clone, Copy, Default)]
pub struct Outlook {
    pub burst: Option<Nanos>,
    pub timer: Option<Nanos>,
    /// `None` while a worker runs the control plane.
    pub control: Option<Nanos>,
    /// For less, a standby's wake-ups would cost more than the work: `journal/short-stages.md`.
    pub has_much_left: bool,
}

/// `T` is work that another worker can take over.
pub struct Rota<T> {
    timing: Timing,
    pub outlook: Outlook,
    duties: Vec<Duty>,
    in_hand: Vec<(usize, Nanos, T)>,
    polling_until: Nanos,
    worked_at: Nanos,
}

impl<T> Rota<T> {
    pub fn new(workers: usize, timing: Timing) -> Self {
        Self {
            timing,
            outlook: Outlook::default(),
            in_hand: Vec::new(),
            duties: vec![Duty::Working { since: 0 }; workers],
            polling_until: 0,
            worked_at: 0,
        }
    }

    pub fn begin_turn(&mut self, worker: usize, now: Nanos, work: Option<T>) {
        self.duties[worker] = Duty::Working { since: now };
        self.in_hand.extend(work.map(|work| (worker, now, work)));
    }

    pub fn put_down(&mut self, worker: usize) {
        self.in_hand.retain(|held| held.0 != worker);
    }

    fn abandoned_at(&self) -> Option<Nanos> {
        Some(self.in_hand.first()?.1 + 2 * self.timing.patience)
    }

    /// Work that a worker has had for so long that it must have lost its core.
    pub fn take_abandoned(&mut self, now: Nanos) -> Option<T> {
        (self.abandoned_at()? <= now).then(|| self.in_hand.remove(0).2)
    }

    fn due(&self, now: Nanos) -> Nanos {
        let Outlook {
            burst,
            timer,
            control,
            ..
        } = self.outlook;
        // Under bulk data the next turn is soon enough for the transport's timers.
        let timer = timer.filter(|_| !self.is_polling(now));
        let times = [burst, timer, control, self.abandoned_at()];
        times.into_iter().flatten().min().unwrap_or(Nanos::MAX)
    }

    pub fn is_overdue(&self, now: Nanos) -> bool {
        self.due(now) <= now
    }

    pub fn awaits_timer(&self, now: Nanos) -> bool {
        !self.is_polling(now) && self.outlook.timer.is_some_and(|at| at <= now)
    }

    /// Whether no worker would look by the time that there is work, perhaps apart from `timers`.
    pub fn is_unattended(&self, now: Nanos, timers: bool) -> bool {
        let Outlook {
            burst,
            timer,
            control,
            ..
        } = self.outlook;
        let due = [burst, timer.filter(|_| timers), control]
            .into_iter()
            .flatten()
            .min();
        !self.is_polling(now) && due.is_some_and(|due| self.watchers(due) == 0)
    }

    fn wants_standby(&self) -> bool {
        self.timing.always_covered || self.outlook.has_much_left
    }

    pub fn note_bulk(&mut self, now: Nanos) {
        if !self.timing.one_thread {
            self.polling_until = now + LINGER_TICKS * self.timing.tick;
        }
    }

    pub fn is_polling(&self, now: Nanos) -> bool {
        now < self.polling_until
    }

    /// When naps will end. One that is overdue by a tick has lost its core.
    fn alarms(&self, now: Nanos) -> impl Iterator<Item = Nanos> {
        self.duties.iter().filter_map(move |duty| match *duty {
            Duty::Asleep(Sleep::Nap(until)) if until + self.timing.tick > now => Some(until),
            _ => None,
        })
    }

    /// How many take turns, apart from those that seem to have lost their cores.
    fn active(&self, now: Nanos) -> usize {
        let Timing { patience, .. } = self.timing;
        let is_active = |duty: &&Duty| match **duty {
            Duty::Working { since } => now < since + 3 * patience,
            Duty::Asleep(Sleep::Nap(until)) => now < until + patience,
            Duty::Asleep(Sleep::Watch(_) | Sleep::Rest) => false,
        };
        self.duties.iter().filter(is_active).count()
    }

    /// Whether another should take turns under bulk data.
    fn is_short_staffed(&self, now: Nanos) -> bool {
        let (timing, waiting) = (self.timing, self.alarms(now).count());
        let is_late = |due: Nanos| due.saturating_add(2 * timing.tick) <= now;
        let falls_behind = waiting == 0 && self.outlook.burst.is_some_and(is_late);
        waiting < timing.lined_up
            && self.active(now) < timing.most_active + usize::from(falls_behind)
    }

    /// How many watch, and will wake by `due` at the latest.
    fn watchers(&self, due: Nanos) -> usize {
        let in_time = |duty: &&Duty| matches!(duty, Duty::Asleep(Sleep::Watch(at)) if *at <= due);
        self.duties.iter().filter(in_time).count()
    }

    /// A resting worker that the caller must wake, if too few would look in its place.
    pub fn call(&mut self, now: Nanos) -> Option<usize> {
        let lacking = match self.is_polling(now) {
            true => self.is_short_staffed(now),
            false => {
                self.wants_standby()
                    && self.alarms(now).next().is_none()
                    && self.watchers(Nanos::MAX) == 0
            }
        };
        let resting = |duty: &Duty| lacking && *duty == Duty::Asleep(Sleep::Rest);
        let worker = self.duties.iter().position(resting)?;
        self.duties[worker] = Duty::Asleep(Sleep::Nap(now));
        Some(worker)
    }

    /// Has a worker that has just woken sleep on, if its turn would only be in another's way.
    pub fn sleep_on(&mut self, worker: usize, now: Nanos) -> Option<Sleep> {
        let until = self.worked_at + self.timing.patience;
        let naps = matches!(self.duties[worker], Duty::Asleep(Sleep::Nap(_)));
        (self.timing.one_thread && naps && now < until && self.wants_standby()).then(|| {
            self.duties[worker] = Duty::Asleep(Sleep::Nap(until));
            Sleep::Nap(until)
        })
    }

    /// Ends a worker's turn. `worked` says whether it found anything to do.
    pub fn sleep(&mut self, worker: usize, now: Nanos, worked: bool) -> Sleep {
        let due = self.due(now);
        let Timing { tick, patience, .. } = self.timing;
        self.duties[worker] = Duty::Asleep(Sleep::Rest);
        if worked {
            self.worked_at = now;
        }
        let is_recent = |since: Nanos| now < since + patience;
        let about_to_look = (self.duties.iter())
            .any(|duty| matches!(*duty, Duty::Working { since } if is_recent(since)));
        let sleep = if self.is_polling(now) && self.active(now) >= self.timing.most_active {
            Sleep::Rest
        } else if self.is_polling(now) {
            Sleep::Nap(self.alarms(now).fold(now, Nanos::max) + tick)
        } else if worked || (self.watchers(due) == 0 && !about_to_look) {
            Sleep::Watch(due)
        } else if !self.wants_standby() {
            Sleep::Rest
        } else if about_to_look || is_recent(self.worked_at) {
            match self.alarms(now).any(|at| at > now) {
                true => Sleep::Rest,
                false => Sleep::Nap(now + patience),
            }
        } else if self.watchers(due.saturating_add(patience)) < 2 {
            Sleep::Watch(due.saturating_add(patience))
        } else {
            Sleep::Rest
        };
        self.duties[worker] = Duty::Asleep(sleep);
        let gathers = |until| self.outlook.has_much_left && until < now + self.timing.gathering;
        match sleep {
            // To the others it still counts as the watcher.
            Sleep::Watch(until) if gathers(until) => Sleep::Nap(until),
            sleep => sleep,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Nanos = 100;
    const PATIENCE: Nanos = 400;
    const NEVER: Nanos = Nanos::MAX;

    /// Five workers, once the host has long been quiet.
    fn quiet(always_covered: bool) -> (Rota<&'static str>, Vec<Sleep>) {
        let timing = Timing {
            tick: TICK,
            patience: PATIENCE,
            lined_up: 2,
            most_active: 3,
            always_covered,
            one_thread: false,
            gathering: 0,
        };
        let mut rota = Rota::new(5, timing);
        let sleeps = (0..5)
            .map(|worker| rota.sleep(worker, 1_000, false))
            .collect();
        (rota, sleeps)
    }

    #[test]
    fn a_quiet_host_sets_no_timer_and_a_fast_link_has_a_second_watcher() {
        use Sleep::{Rest, Watch};
        assert_eq!(quiet(false).1, [Watch(NEVER), Rest, Rest, Rest, Rest]);
        assert_eq!(
            quiet(true).1,
            [Watch(NEVER), Watch(NEVER), Rest, Rest, Rest]
        );
    }

    #[test]
    fn a_worker_that_stays_in_its_turn_is_replaced_as_the_watcher() {
        let (mut rota, _) = quiet(false);
        (rota.outlook.timer, rota.outlook.has_much_left) = (Some(9_000), true);
        rota.begin_turn(0, 2_000, None);
        assert_eq!((rota.call(2_000), rota.call(2_000)), (Some(1), None));
        assert_eq!(rota.sleep(1, 2_010, false), Sleep::Nap(2_010 + PATIENCE));
        assert_eq!(rota.sleep(1, 2_010 + PATIENCE, false), Sleep::Watch(9_000));
    }

    #[test]
    fn a_timer_whose_watcher_has_lost_its_core_has_a_standby() {
        let (mut rota, _) = quiet(false);
        (rota.outlook.timer, rota.outlook.has_much_left) = (Some(9_000), true);
        assert_eq!(rota.sleep(0, 2_000, true), Sleep::Watch(9_000));
        assert_eq!(rota.sleep(1, 3_000, false), Sleep::Watch(9_000 + PATIENCE));
        rota.outlook.control = Some(4_000);
        assert!(rota.is_unattended(3_000, false), "neither wakes in time");
    }

    #[test]
    fn under_bulk_data_turns_are_a_tick_apart_and_a_lost_worker_is_replaced() {
        let (mut rota, _) = quiet(false);
        rota.note_bulk(2_000);
        let sleeps = [0, 1, 2, 3].map(|worker| rota.sleep(worker, 2_000, true));
        let naps = [2_100, 2_200, 2_300].map(Sleep::Nap);
        assert_eq!(sleeps, [naps[0], naps[1], naps[2], Sleep::Rest]);
        // Worker 0 never wakes.
        for (now, called) in [(2_300, None), (2_100 + PATIENCE, Some(3))] {
            rota.note_bulk(now);
            (1..3).for_each(|worker| rota.begin_turn(worker, now, None));
            assert_eq!(rota.call(now), called);
        }
    }

    #[test]
    fn one_more_worker_joins_only_while_the_link_is_about_to_run_dry() {
        let (mut rota, _) = quiet(false);
        rota.note_bulk(2_000);
        (0..3).for_each(|worker| rota.begin_turn(worker, 2_000, None));
        rota.outlook.burst = Some(2_000);
        assert_eq!(rota.call(2_000 + TICK), None);
        let now = 2_000 + 2 * TICK;
        assert_eq!(rota.call(now), Some(3));
        rota.begin_turn(3, now, None);
        assert_eq!(rota.call(now), None);
        assert_eq!(rota.sleep(0, now, true), Sleep::Rest);
    }

    #[test]
    fn where_one_thread_is_enough_the_standby_takes_a_turn_only_once_the_other_has_stopped() {
        let (mut rota, _) = quiet(false);
        (rota.timing.one_thread, rota.outlook.has_much_left) = (true, true);
        rota.note_bulk(2_000);
        assert_eq!(rota.sleep(0, 2_000, true), Sleep::Watch(NEVER));
        assert_eq!(rota.sleep(1, 2_000, false), Sleep::Nap(2_000 + PATIENCE));
        rota.sleep(0, 2_300, true);
        assert_eq!(rota.sleep_on(0, 2_350), None);
        let later = 2_300 + PATIENCE;
        assert_eq!(rota.sleep_on(1, 2_400), Some(Sleep::Nap(later)));
        assert_eq!(rota.sleep_on(1, later), None);
    }

    #[test]
    fn on_a_busy_slow_link_arrivals_wait_for_a_turn_that_is_near() {
        let (mut rota, _) = quiet(false);
        (rota.timing.gathering, rota.outlook.burst) = (TICK, Some(2_050));
        assert_eq!(rota.sleep(0, 2_000, true), Sleep::Watch(2_050));
        rota.outlook.has_much_left = true;
        assert_eq!(rota.sleep(0, 1_900, true), Sleep::Watch(2_050));
        assert_eq!(rota.sleep(0, 2_000, true), Sleep::Nap(2_050));
        assert!(!rota.is_unattended(2_000, true));
    }

    #[test]
    fn work_in_hand_is_taken_over_once_and_only_when_overdue() {
        let (mut rota, _) = quiet(true);
        rota.begin_turn(0, 2_000, Some("finished"));
        rota.begin_turn(1, 2_100, Some("held"));
        rota.put_down(0);
        let overdue = 2_100 + 2 * PATIENCE;
        assert_eq!(rota.sleep(0, 2_200, true), Sleep::Watch(overdue));
        let taken = [overdue - 1, overdue, overdue].map(|now| rota.take_abandoned(now));
        assert_eq!(taken, [None, Some("held"), None]);
    }

    #[test]
    fn while_work_keeps_coming_the_standby_naps_and_is_not_woken_by_each_datagram() {
        let (mut rota, _) = quiet(false);
        rota.outlook.timer = Some(9_000);
        assert_eq!(rota.sleep(0, 2_000, true), Sleep::Watch(9_000));
        assert_eq!(rota.sleep(1, 2_100, false), Sleep::Rest, "for little work");
        rota.outlook.has_much_left = true;
        assert_eq!(rota.sleep(1, 2_100, false), Sleep::Nap(2_100 + PATIENCE));
    }
}
