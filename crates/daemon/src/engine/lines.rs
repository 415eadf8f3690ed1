//! The order in which bursts wait for whatever holds them up. See `journal/source-queues.md`.
//!
//! Each disk has a line of its own, in rank order, so a slow one delays no other. While a line that
//! moves quickly is full, workers take no bursts, which would only queue there. Behind a slow one
//! that would idle the link, so its sources are paused instead, and their credit goes to others.

use std::collections::{BTreeMap, BTreeSet};

use tagflow_protocol::transport::PATIENCE;
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use crate::source::Obstacle;

/// The most bursts of one line that are in hand, those stuck in a read included.
const MOST_IN_HAND: usize = 16;
/// One choice in this many ignores rank, so that everything waits a bounded time.
const CHOICES_PER_TURN: u32 = 16;
/// A resumed source needs about this long to get credit. Then the next may have its chance.
const RESUME_PAUSE: Nanos = MILLISECOND;

/// A burst that a thread has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Task {
    pub obstacle: Obstacle,
    token: u64,
    serial: u64,
    since: Nanos,
    /// When it was last seen to reach another file.
    stepped_at: Nanos,
}

pub trait Burst {
    /// Whether it may have to wait for this device.
    fn needs(&self, device: u64) -> bool;
}

struct Line<J> {
    /// By rank and then in order of arrival, each with its source's token.
    jobs: BTreeMap<(u64, u64), (u64, J)>,
    tasks: Vec<Task>,
    /// When a burst last left the line, and how long those in hand have lately taken.
    moved_at: Nanos,
    service: Nanos,
    /// By rank and token, and where among them the next turn falls.
    paused: BTreeSet<(u64, u64)>,
    next_turn: (u64, u64),
    /// When to resume more of them, and how many. That doubles until the line fills again.
    resume_at: Nanos,
    resumes: usize,
    choices: [u32; 2],
}

pub struct Lines<J> {
    lines: BTreeMap<Obstacle, Line<J>>,
    /// How many bursts of one line are read at once.
    depth: usize,
    /// A line that serves a burst in this time keeps the link at least half full.
    quick: Nanos,
    serial: u64,
    /// When it last looked for sources to give up, and since when it has done so without a gap.
    judged_at: Nanos,
    awake_since: Nanos,
    /// Sources to pause (true) or resume, by token, in this order.
    pub orders: Vec<(u64, bool)>,
}

impl<J> Line<J> {
    fn new(now: Nanos) -> Self {
        Self {
            jobs: BTreeMap::new(),
            tasks: Vec::new(),
            moved_at: now,
            service: 0,
            paused: BTreeSet::new(),
            next_turn: (0, 0),
            resume_at: 0,
            resumes: 1,
            choices: [0; 2],
        }
    }

    fn is_turn(&mut self, kind: usize) -> bool {
        self.choices[kind] = (self.choices[kind] + 1) % CHOICES_PER_TURN;
        self.choices[kind] == 0
    }

    /// How many bursts would be served before a new one of this rank.
    fn ahead_of(&self, rank: u64) -> usize {
        self.jobs.range(..=(rank, u64::MAX)).count()
    }

    fn stuck(&self, now: Nanos) -> impl Iterator<Item = &Task> {
        self.tasks
            .iter()
            .filter(move |task| task.since + PATIENCE <= now)
    }

    /// How many more of its bursts may be taken. A read that hangs may be one file's fault, and is
    /// not counted. Shreds are slow of their own accord.
    fn openings(&self, now: Nanos, obstacle: Obstacle, depth: usize) -> usize {
        let depth = match obstacle {
            Obstacle::Shreds => 1,
            // A source of small saved flows is read ahead whole, so only many at once keep a disk busy.
            Obstacle::Store => MOST_IN_HAND / 2,
            _ => depth,
        };
        let depth = MOST_IN_HAND.min(depth + self.stuck(now).count());
        depth.saturating_sub(self.tasks.len()).min(self.jobs.len())
    }
}

impl<J: Burst> Lines<J> {
    /// `burst` is the time that one takes on the link.
    pub fn new(depth: usize, burst: Nanos) -> Self {
        Self {
            lines: BTreeMap::new(),
            depth,
            quick: 2 * depth as Nanos * burst,
            serial: 0,
            judged_at: 0,
            awake_since: 0,
            orders: Vec::new(),
        }
    }

    pub fn push(&mut self, now: Nanos, obstacle: Obstacle, (rank, token): (u64, u64), job: J) {
        let line = self.lines.entry(obstacle).or_insert_with(|| Line::new(now));
        if line.jobs.is_empty() && line.tasks.is_empty() {
            line.moved_at = now;
        }
        self.serial += 1;
        line.jobs.insert((rank, self.serial), (token, job));
        if line.ahead_of(rank) >= self.depth && holds_until(obstacle, line, self.quick) <= now {
            line.paused.insert((rank, token));
            (line.resume_at, line.resumes) = (0, 1);
            self.orders.push((token, true));
        }
    }

    /// Until this time, workers should take no bursts.
    pub fn full_until(&self) -> Nanos {
        let full = (self.lines.iter()).filter(|(_, line)| line.jobs.len() >= self.depth);
        let times = full.map(|(&obstacle, line)| holds_until(obstacle, line, self.quick));
        times.max().unwrap_or(0)
    }

    /// How many bursts could be taken now.
    pub fn openings(&self, now: Nanos) -> usize {
        let lines = self.lines.iter();
        lines
            .map(|(&obstacle, line)| line.openings(now, obstacle, self.depth))
            .sum()
    }

    pub fn take(&mut self, now: Nanos) -> Option<(Task, J)> {
        let found = loop {
            let (depth, lines) = (self.depth, self.lines.iter_mut());
            let open = lines.filter(|(obstacle, line)| line.openings(now, **obstacle, depth) > 0);
            let Some((&obstacle, line)) = open.min_by_key(|(_, line)| line.tasks.len()) else {
                break None;
            };
            let place = match line.is_turn(0) {
                true => *line.jobs.keys().min_by_key(|place| place.1)?,
                false => *line.jobs.keys().next()?,
            };
            let ((token, job), (rank, serial)) = (line.jobs.remove(&place)?, place);
            line.moved_at = now;
            if let Some(worse) = self.worse_line(now, obstacle, &job) {
                self.push(now, worse, (rank, token), job);
                continue;
            }
            let task = Task {
                obstacle,
                token,
                serial,
                since: now,
                stepped_at: now,
            };
            self.lines.get_mut(&obstacle)?.tasks.push(task);
            break Some((task, job));
        };
        self.resume(now);
        found
    }

    /// Of the disks that a burst needs, the one where most reads hang, unless that is its `own` line.
    fn worse_line(&self, now: Nanos, own: Obstacle, job: &J) -> Option<Obstacle> {
        let hung = |line: &Line<J>| {
            line.stuck(now)
                .filter(|task| task.stepped_at + PATIENCE <= now)
                .count()
        };
        let least = match own {
            Obstacle::Disk(_) => hung(self.lines.get(&own)?),
            _ => 0,
        };
        let worse = self.lines.iter().filter(|(obstacle, line)| {
            hung(line) > least && matches!(obstacle, Obstacle::Disk(device) if job.needs(*device))
        });
        Some(*worse.max_by_key(|(_, line)| hung(line))?.0)
    }

    fn remove(&mut self, task: Task) -> Option<(&mut Line<J>, Task)> {
        self.lines.values_mut().find_map(|line| {
            let at = line.tasks.iter().position(|it| it.serial == task.serial)?;
            let task = line.tasks.remove(at);
            Some((line, task))
        })
    }

    /// A burst has been in a file on `device` since `at`. If it hangs there, it counts against that disk.
    pub fn locate(&mut self, now: Nanos, task: Task, (device, at): (u64, Nanos)) {
        let Some((line, mut task)) = self.remove(task) else {
            return;
        };
        task.stepped_at = task.stepped_at.max(at);
        line.moved_at = line.moved_at.max(at);
        if task.stepped_at + PATIENCE <= now && task.obstacle != Obstacle::Disk(device) {
            // The other line pauses it.
            line.paused.retain(|source| source.1 != task.token);
            task.obstacle = Obstacle::Disk(device);
        }
        let line = self.lines.entry(task.obstacle);
        line.or_insert_with(|| Line::new(now)).tasks.push(task);
    }

    pub fn finish(&mut self, now: Nanos, task: Task) {
        if let Some((line, task)) = self.remove(task) {
            line.service = (3 * line.service + (now - task.since).min(PATIENCE)) / 4;
        }
        self.resume(now);
    }

    /// The sources that have waited for `timeout`: in one file, or in a line that has not moved. A pause
    /// of the process starts the time afresh.
    pub fn give_up(&mut self, now: Nanos, timeout: Nanos) -> Vec<u64> {
        let mut tokens = Vec::new();
        if now < self.judged_at + SECOND / 2 {
            return tokens;
        } else if now > std::mem::replace(&mut self.judged_at, now) + 3 * SECOND {
            self.awake_since = now;
        }
        let is_over = |since: Nanos| since.max(self.awake_since) + timeout <= now;
        for line in self.lines.values_mut() {
            let hung = line.tasks.iter().filter(|task| is_over(task.stepped_at));
            tokens.extend(hung.map(|task| task.token));
            if !line.jobs.is_empty() && is_over(line.moved_at) {
                tokens.extend(std::mem::take(&mut line.jobs).into_values().map(|it| it.0));
                tokens.extend(line.paused.iter().map(|it| it.1));
            }
        }
        tokens
    }

    /// Pauses the sources whose reads hang. Returns when to look again.
    pub fn look(&mut self, now: Nanos) -> Option<Nanos> {
        for line in self.lines.values_mut() {
            for token in line.stuck(now).map(|task| task.token).collect::<Vec<_>>() {
                if line.paused.insert((0, token)) {
                    self.orders.push((token, true));
                }
            }
        }
        self.resume(now);
        let next = |line: &Line<J>| match line.resume_at > now && !line.paused.is_empty() {
            true => Some(line.resume_at),
            false => {
                let moving = line.tasks.len() > line.stuck(now).count() || !line.jobs.is_empty();
                let pause = if moving { PATIENCE / 2 } else { SECOND };
                (moving || !line.tasks.is_empty()).then_some(now + pause)
            }
        };
        self.lines.values().filter_map(next).min()
    }

    /// Resumes the best sources of each line that runs short of work.
    fn resume(&mut self, now: Nanos) {
        for line in self.lines.values_mut().filter(|line| line.resume_at <= now) {
            let hung: Vec<_> = line.stuck(now).map(|task| task.token).collect();
            let before = line.paused.len();
            for _ in 0..line.resumes {
                let ready = |source: &&(u64, u64)| !hung.contains(&source.1);
                let Some(&best) = line.paused.iter().find(ready) else {
                    break;
                };
                if line.ahead_of(best.0) > self.depth / 2 {
                    break;
                }
                let mut chosen = best;
                if line.is_turn(1) {
                    chosen = *line
                        .paused
                        .range(line.next_turn..)
                        .find(ready)
                        .unwrap_or(&best);
                    line.next_turn = (chosen.0, chosen.1 + 1);
                }
                line.paused.remove(&chosen);
                self.orders.push((chosen.1, false));
            }
            if line.paused.len() < before {
                (line.resume_at, line.resumes) =
                    (now + RESUME_PAUSE, line.resumes.saturating_mul(2));
            }
        }
        // A line that has been slow is remembered for as long as its work goes on.
        self.lines.retain(|_, line| {
            let idle = line.jobs.is_empty() && line.tasks.is_empty() && line.paused.is_empty();
            !idle || now < line.moved_at + PATIENCE
        });
    }
}

/// For how long a line, if it is full, may keep workers from taking bursts.
fn holds_until<J>(obstacle: Obstacle, line: &Line<J>, quick: Nanos) -> Nanos {
    match obstacle {
        // A full socket holds up every burst alike.
        Obstacle::Other => line.moved_at + PATIENCE,
        Obstacle::Shreds => 0,
        _ if line.service <= quick => line.moved_at + quick,
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use tagflow_protocol::{MICROSECOND, SECOND};

    use super::*;

    const BURST: Nanos = 100 * MICROSECOND;
    const SOUND: Obstacle = Obstacle::Disk(0);

    impl Burst for () {
        fn needs(&self, _: u64) -> bool {
            false
        }
    }

    impl Burst for usize {
        fn needs(&self, _: u64) -> bool {
            false
        }
    }

    impl Burst for &[u64] {
        fn needs(&self, device: u64) -> bool {
            self.contains(&device)
        }
    }

    #[test]
    fn bursts_that_hang_on_their_second_disk_count_against_that_one() {
        let mut lines = Lines::<&[u64]>::new(2, BURST);
        (0..100).for_each(|token| lines.push(0, SOUND, (1, token), &[0, 1]));
        let mut hung = Vec::new();
        for now in (0..40).map(|turn| turn * PATIENCE) {
            (hung.iter()).for_each(|&(task, at)| lines.locate(now, task, (1, at)));
            hung.extend(std::iter::from_fn(|| lines.take(now)).map(|(task, _)| (task, now)));
        }
        assert_eq!(hung.len(), MOST_IN_HAND);
        lines.push(40 * PATIENCE, SOUND, (2, 100), &[0]);
        assert_eq!(lines.take(40 * PATIENCE).unwrap().1, [0]);
    }

    #[test]
    fn a_burst_that_goes_from_file_to_file_does_not_hang() {
        let mut lines = Lines::new(2, BURST);
        (0..2).for_each(|token| lines.push(0, Obstacle::Shreds, (1, token), ()));
        let (task, ()) = lines.take(0).unwrap();
        for now in (1..20).map(|seconds| seconds * SECOND) {
            lines.locate(now, task, (0, now.min(14 * SECOND)));
            assert!(lines.give_up(now, 6 * SECOND).is_empty());
        }
        assert!(lines.give_up(20 * SECOND, 6 * SECOND).contains(&0));
    }

    /// Sources with ranks 1, 2 and so on, and each a disk's time for a burst. A link takes bursts of
    /// the best that is not paused, 200 us after it resumes. Returns how many each gets in a second.
    fn shares(disks: &[(u64, Nanos)]) -> Vec<u32> {
        let mut lines = Lines::new(2, BURST);
        let (mut ready_at, mut served) = (vec![0; disks.len()], vec![0; disks.len()]);
        let mut running: Vec<(Nanos, Task, usize)> = Vec::new();
        for now in (0..SECOND).step_by(BURST as usize) {
            for (_, task, source) in running.extract_if(.., |task| task.0 <= now) {
                lines.finish(now, task);
                served[source] += 1;
            }
            let best = ready_at.iter().position(|&at| at <= now);
            match best.filter(|_| lines.full_until() <= now) {
                Some(source) if disks[source].1 == 0 => served[source] += 1,
                Some(source) => {
                    let disk = Obstacle::Disk(disks[source].0);
                    lines.push(now, disk, (source as u64 + 1, source as u64), source);
                }
                None => {}
            }
            while let Some((task, source)) = lines.take(now) {
                running.push((now + disks[source].1, task, source));
            }
            lines.look(now);
            for (token, paused) in lines.orders.drain(..) {
                ready_at[token as usize] = if paused { Nanos::MAX } else { now + 2 * BURST };
            }
        }
        served
    }

    #[test]
    fn bursts_leave_a_line_by_rank_and_then_by_age() {
        let mut lines = Lines::new(4, BURST);
        for (job, rank) in [5, 1, 9, 1].into_iter().enumerate() {
            lines.push(0, Obstacle::Disk(0), (rank, job as u64), job);
        }
        let taken = std::iter::from_fn(|| lines.take(0)).map(|(_, job)| job);
        assert!(taken.eq([1, 3, 0, 2]));
    }

    #[test]
    fn a_slow_disk_is_kept_busy_in_rank_order_and_starves_nothing() {
        let served = shares(&[(0, 10 * MILLISECOND); 5]);
        assert!(served.iter().sum::<u32>() >= 195, "{served:?}");
        assert!(
            served[0] >= 150 && served.iter().all(|&bursts| bursts > 1),
            "{served:?}"
        );
    }

    #[test]
    fn a_slow_or_dead_disk_leaves_the_link_to_the_others() {
        let served = shares(&[
            (0, 9 * SECOND),
            (1, 10 * MILLISECOND),
            (2, MILLISECOND),
            (3, 0),
        ]);
        assert!(
            served[1] >= 195 && served[2] >= 1_700 && served[3] >= 7_400,
            "{served:?}"
        );
    }

    #[test]
    fn a_disk_that_nearly_keeps_up_keeps_the_link() {
        let served = shares(&[(0, 3 * BURST), (1, 0)]);
        assert!(served[0] >= 6_600 && served[1] == 0, "{served:?}");
    }

    #[test]
    fn a_source_whose_read_hangs_stays_paused_and_its_disk_serves_the_others() {
        let served = shares(&[(0, 9 * SECOND), (0, MILLISECOND)]);
        // It takes a quarter of a second to tell.
        assert!(served[1] >= 740, "{served:?}");
    }

    #[test]
    fn a_quick_disk_that_has_been_idle_does_not_count_as_stalled() {
        let (mut lines, later) = (Lines::new(2, BURST), 100 * BURST);
        lines.push(0, Obstacle::Disk(0), (1, 1), ());
        let (task, ()) = lines.take(0).unwrap();
        lines.finish(BURST, task);
        (0..3).for_each(|_| lines.push(later, Obstacle::Disk(0), (1, 1), ()));
        assert!(lines.full_until() > later && lines.orders.is_empty());
    }

    #[test]
    fn sources_behind_a_full_line_that_hangs_are_given_up_but_not_for_a_pause() {
        let mut lines = Lines::new(2, BURST);
        (0..=16).for_each(|token| lines.push(0, Obstacle::Shreds, (1, token), ()));
        let taken = (0..20).filter_map(|turn| lines.take(turn * PATIENCE));
        assert_eq!(taken.count(), MOST_IN_HAND);
        let mut look = |seconds| lines.give_up(seconds * SECOND, 5 * SECOND);
        assert!(
            [5, 6, 7, 60, 61, 62, 63, 64]
                .map(&mut look)
                .concat()
                .is_empty()
        );
        assert_eq!(BTreeSet::from_iter(look(65)), BTreeSet::from_iter(0..=16));
    }

    #[test]
    fn a_source_whose_one_read_hangs_is_paused_once() {
        let mut lines = Lines::new(2, BURST);
        lines.push(0, Obstacle::Disk(0), (1, 7), ());
        lines.take(0).unwrap();
        for now in [SECOND, 2 * SECOND] {
            lines.look(now);
        }
        assert_eq!(lines.orders, [(7, true)]);
    }
}
