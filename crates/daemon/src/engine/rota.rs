//! Decides what each worker sleeps on, and when the [`Alarms`](super::alarms::Alarms) go off.
//!
//! The first worker always *listens*, for messages, the bell and the next timer. The others *stand by*, and
//! wake if no turn has ended for too long. They listen too while the first is late, and while it is
//! likely to be. See `journal/prompt-workers.md` and `journal/slow-links.md`.

use tagflow_protocol::{MILLISECOND, Nanos};

use super::sizing::Timing;

pub const NEVER: Nanos = Nanos::MAX;
/// With little to move, a prompter standby would cost more than the work: `journal/short-stages.md`.
const LIGHT_PATIENCE: Nanos = 20 * MILLISECOND;
/// While disks or peers hold the links to a trickle, a standby looks only this often.
const TRICKLE_PATIENCE: Nanos = 3 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sleep {
    /// Until then, whatever arrives.
    Nap(Nanos),
    Listen,
    /// Until then at the latest.
    StandBy(Nanos),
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
}

/// When to wake a listener, and when a standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Times {
    pub work: Nanos,
    pub standby: Nanos,
}

pub struct Rota {
    timing: Timing,
    pub outlook: Outlook,
    /// Whoever changes them must then set the alarms.
    times: Times,
    /// By worker, and `None` during its turns.
    sleeps: Vec<Option<Sleep>>,
    first_slept_at: Nanos,
    /// When the links were last found to move more than a trickle, or to have little work.
    brisk_at: Nanos,
    /// When that was last looked at, and what they had moved by then.
    sample: (Nanos, u64),
}

impl Rota {
    pub fn new(workers: usize, timing: Timing) -> Self {
        Self {
            timing,
            outlook: Outlook::default(),
            times: Times {
                work: NEVER,
                standby: NEVER,
            },
            sleeps: vec![None; workers],
            first_slept_at: 0,
            brisk_at: 0,
            sample: (0, 0),
        }
    }

    pub fn times(&self) -> Times {
        self.times
    }

    /// A turn can hang in a source, so none goes on without an alarm that has yet to go off.
    pub fn begin_turn(&mut self, worker: usize, now: Nanos) {
        self.sleeps[worker] = None;
        if self.times.standby <= now {
            self.reassure(now);
        }
    }

    fn due(&self) -> Nanos {
        let times = [self.outlook.work, self.outlook.timer];
        times.into_iter().flatten().min().unwrap_or(NEVER)
    }

    pub fn is_overdue(&self, now: Nanos) -> bool {
        self.due() <= now
    }

    /// For a thread that is no worker: has one look by the time that there is work. Returns whether
    /// that is now, and the bell must ring.
    pub fn hand_over(&mut self, now: Nanos) -> bool {
        if !self.is_overdue(now) {
            self.times.work = self.times.work.min(self.due());
        }
        self.is_overdue(now)
    }

    /// The same for a guest, which may also have put the next work off. Returns whether there is none now.
    pub fn leave(&mut self, now: Nanos) -> bool {
        if !self.is_overdue(now) {
            self.times.work = self.due();
            self.dismiss_standby(now);
        }
        !self.is_overdue(now)
    }

    /// With nothing to move, and no worker in a turn that may hang, a standby would wake for nothing.
    fn dismiss_standby(&mut self, now: Nanos) {
        let all_sleep = self.sleeps.iter().all(Option::is_some);
        if self.outlook.load == Load::None && all_sleep && self.times.standby > now {
            self.times.standby = NEVER;
        }
    }

    /// How long a standby lets pass without the end of a turn, if one is needed.
    fn patience(&self) -> Option<Nanos> {
        match self.outlook.load {
            Load::None => None,
            Load::Light => Some(self.timing.patience.max(LIGHT_PATIENCE)),
            Load::Heavy if self.is_trickle() => Some(self.timing.patience.max(TRICKLE_PATIENCE)),
            Load::Heavy => Some(self.timing.patience),
        }
    }

    fn is_trickle(&self) -> bool {
        self.sample.0 > self.brisk_at + TRICKLE_PATIENCE
    }

    /// Takes a new outlook, and makes sure that a standby will look in time.
    pub fn update(&mut self, now: Nanos, outlook: Outlook) {
        let (since, before) = self.sample;
        if self.outlook.load != Load::Heavy {
            (self.sample, self.brisk_at) = ((now, outlook.moved), now);
        } else if now >= since + self.timing.patience {
            let trickle = self.timing.trickle_bytes_per_nano * (now - since) as f64;
            if (outlook.moved - before) as f64 > trickle {
                self.brisk_at = now;
            }
            self.sample = (now, outlook.moved);
        }
        self.outlook = outlook;
        if let Some(patience) = self.patience()
            && self.times.standby > now + 2 * patience
        {
            self.times.standby = now + patience;
        }
    }

    /// Puts the standby's alarm off. That takes a system call, so it is done in steps.
    fn reassure(&mut self, now: Nanos) {
        let left = self.times.standby.saturating_sub(now);
        match self.patience() {
            Some(patience) if left < patience * 3 / 4 => {
                self.times.standby = now + patience * 5 / 4
            }
            None if left == 0 => self.times.standby = NEVER,
            _ => {}
        }
    }

    /// Whether an arrival should wake another worker sooner than wait for the first.
    fn all_listen(&self) -> bool {
        self.timing.hedges && self.outlook.load == Load::Heavy && !self.is_trickle()
    }

    /// When the second worker looks unasked. An alarm goes off on the core that set it, which a
    /// hypervisor may have taken away with the first worker.
    fn own_look(&self, now: Nanos) -> Nanos {
        let patience = self.patience().filter(|_| self.outlook.load == Load::Heavy);
        patience.map_or(NEVER, |patience| now + 2 * patience)
    }

    /// Ends a worker's turn. If it has `worked`, the first may have left that work for lack of a core.
    pub fn sleep(&mut self, worker: usize, now: Nanos, worked: bool) -> Sleep {
        self.reassure(now);
        let first_is_late = now >= self.first_slept_at + self.timing.patience / 2
            && (worked || self.sleeps[0].is_none());
        let gathers = self.outlook.load == Load::Heavy && self.due() < now + self.timing.gathering;
        let sleep = match worker {
            0 if gathers => Sleep::Nap(self.due()),
            0 => Sleep::Listen,
            _ if first_is_late || self.all_listen() => Sleep::Listen,
            1 => Sleep::StandBy(self.own_look(now)),
            _ => Sleep::StandBy(NEVER),
        };
        self.sleeps[worker] = Some(sleep);
        self.dismiss_standby(now);
        if worker == 0 {
            self.first_slept_at = now;
        }
        self.times.work = match sleep {
            Sleep::Nap(_) => NEVER,
            Sleep::Listen | Sleep::StandBy(_) => self.due(),
        };
        // The third would wake itself again and again, for as long as the second has no core.
        if worker == 0
            && let Some(Sleep::StandBy(until)) = self.sleeps[1]
            && (self.all_listen() || until > self.own_look(now))
        {
            self.times.standby = now;
        }
        sleep
    }
}

#[cfg(test)]
mod tests {
    use super::Sleep::{Listen, Nap, StandBy};
    use super::*;

    const PATIENCE: Nanos = 400;
    const HEAVY: Outlook = Outlook {
        work: None,
        timer: Some(9_000),
        load: Load::Heavy,
        moved: 0,
    };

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

    /// Worker 0 has begun a turn at 2,000 with much to move.
    fn busy() -> Rota {
        let (mut rota, _) = quiet();
        rota.begin_turn(0, 2_000);
        rota.update(2_000, HEAVY);
        rota
    }

    #[test]
    fn a_quiet_host_sets_no_timer_and_has_one_listener() {
        let (rota, sleeps) = quiet();
        assert_eq!(sleeps, [Listen, StandBy(NEVER), StandBy(NEVER)]);
        assert_eq!((rota.times.work, rota.times.standby), (NEVER, NEVER));
    }

    #[test]
    fn a_standby_listens_for_as_long_as_the_first_stays_in_its_turn() {
        let (mut rota, now) = (busy(), 2_000 + PATIENCE);
        assert_eq!(rota.times.standby, now);
        assert_eq!(rota.sleep(1, now, false), Listen);
        assert_eq!((rota.times.work, rota.times.standby), (9_000, 2_900));
        rota.update(3_000, Outlook::default());
        assert_eq!(rota.sleep(1, 3_000, false), Listen);
        assert_eq!(rota.times.standby, NEVER);
        assert_eq!(
            [0, 1].map(|it| rota.sleep(it, 4_000, true)),
            [Listen, StandBy(NEVER)]
        );
    }

    #[test]
    fn a_standby_that_hangs_in_its_first_turn_leaves_an_alarm_for_the_next() {
        let (mut rota, now) = (busy(), 2_000 + PATIENCE);
        rota.update(now, HEAVY);
        rota.begin_turn(1, now);
        assert_eq!(rota.times.standby, 2_900);
    }

    #[test]
    fn a_standby_that_finds_work_listens_in_place_of_a_first_that_never_woke() {
        let mut rota = busy();
        rota.sleep(0, 2_000, true);
        assert_eq!(
            [false, true].map(|it| rota.sleep(1, 2_400, it)),
            [StandBy(3_200), Listen]
        );
    }

    #[test]
    fn only_the_end_of_a_turn_puts_the_standby_off() {
        let mut rota = busy();
        rota.begin_turn(1, 2_000);
        rota.update(2_050, HEAVY);
        let alarms = [2_100, 2_101, 2_300, 2_302].map(|now| {
            rota.sleep(0, now, true);
            rota.times.standby
        });
        assert_eq!(alarms, [2_400, 2_601, 2_601, 2_802]);
    }

    #[test]
    fn work_that_the_listener_would_sleep_through_sets_the_alarm_or_rings() {
        let mut rota = busy();
        rota.sleep(0, 2_000, true);
        let handed = [20_000, 4_000, 0].map(|at| {
            rota.outlook.work = Some(at);
            (rota.hand_over(2_100), rota.times.work)
        });
        assert_eq!(handed, [(false, 9_000), (false, 4_000), (true, 4_000)]);
    }

    #[test]
    fn a_guest_moves_the_alarm_either_way_and_does_not_put_the_standby_off() {
        let mut rota = busy();
        let left = [4_000, 8_000, 0].map(|at| {
            rota.outlook.work = Some(at);
            (rota.leave(2_390), rota.times.work)
        });
        assert_eq!(left, [(true, 4_000), (true, 8_000), (false, 8_000)]);
        assert_eq!(rota.times.standby, 2_000 + PATIENCE);
    }

    #[test]
    fn the_standby_is_dismissed_with_the_last_flow_unless_a_turn_may_hang() {
        let mut rota = busy();
        rota.update(2_100, Outlook::default());
        assert!(rota.leave(2_100));
        assert_eq!(rota.times.standby, 2_000 + PATIENCE);
        rota.sleep(0, 2_200, true);
        assert_eq!(rota.times.standby, NEVER);
    }

    #[test]
    fn with_much_to_move_the_second_worker_is_woken_to_set_a_timer_of_its_own() {
        let mut rota = busy();
        rota.sleep(0, 2_100, true);
        assert_eq!(rota.times.standby, 2_100);
        rota.sleep(2, 2_105, false);
        assert_eq!(rota.times.standby, 2_605);
        assert_eq!(rota.sleep(1, 2_110, false), StandBy(2_110 + 2 * PATIENCE));
    }

    #[test]
    fn the_standby_looks_seldom_at_little_work() {
        let ((mut rota, _), load) = (quiet(), Load::Light);
        rota.update(2_000, Outlook { load, ..HEAVY });
        assert_eq!(rota.times.standby, 2_000 + LIGHT_PATIENCE);
        rota.update(2_500, HEAVY);
        assert_eq!(rota.times.standby, 2_500 + PATIENCE);
    }

    #[test]
    fn the_standby_looks_seldom_while_the_links_are_held_to_a_trickle() {
        let (mut rota, mut now, mut moved) = (busy(), 2_000, 0);
        rota.begin_turn(1, 2_000);
        rota.timing.trickle_bytes_per_nano = 1.0;
        let seldom = [10, 10, 5 * MILLISECOND].map(|bytes| {
            (now, moved) = (now + 4 * MILLISECOND, moved + bytes);
            rota.update(now, Outlook { moved, ..HEAVY });
            rota.sleep(0, now, true);
            rota.times.standby > now + TRICKLE_PATIENCE
        });
        assert_eq!(seldom, [true, true, false]);
    }

    #[test]
    fn a_host_that_hedges_has_a_second_listener_while_it_has_much_to_move() {
        let mut rota = busy();
        rota.timing.hedges = true;
        rota.sleep(0, 2_100, true);
        assert_eq!(rota.times.standby, 2_100);
        assert_eq!(rota.sleep(1, 2_110, false), Listen);
        rota.outlook.load = Load::Light;
        assert_eq!(rota.sleep(1, 2_120, true), StandBy(NEVER));
    }

    #[test]
    fn on_a_busy_slow_link_arrivals_wait_for_a_turn_that_is_near() {
        let mut rota = busy();
        (rota.timing.gathering, rota.outlook.work) = (100, Some(2_150));
        assert_eq!(rota.sleep(0, 2_000, true), Listen);
        assert_eq!(rota.sleep(0, 2_100, true), Nap(2_150));
        rota.outlook.load = Load::Light;
        assert_eq!(rota.sleep(0, 2_100, true), Listen);
    }
}
