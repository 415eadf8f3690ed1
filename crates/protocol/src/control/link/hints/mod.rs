//! What hosts tell each other of who is silent, stuttering, slow, closed or full, and of their room.
//!
//! Invariants:
//!
//! 1. **It is all hints.** They choose where work goes and what a client is told. No verdict, vote or deletion rests on
//!    one, and their datagrams change nothing that [`liveness`](super::liveness) counts.
//! 2. **Only a neighbour on the [`ring`] tells others that a host is silent,** and only on the word of
//!    [witnesses](sight). All else a host says [of itself](own), and that includes that it is not silent.
//! 3. **The cost is bounded.** The [`board`] has a word for each host at most, and each kind of datagram has a
//!    [budget](tempo). At rest a host asks one question a second.
//!
//! `journal/shared-suspicion.md` has the measurements behind its numbers.

mod board;
mod looking;
mod note;
mod own;
mod ring;
mod sight;
mod spreading;
mod tempo;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

pub use self::board::Ailment;
use self::board::{Board, Room, Serial};
pub use self::note::Note;
use self::note::{Echo, HEAD_BYTES, Purpose, WORD_BYTES, Way};
pub use self::own::Condition;
use self::own::Own;
use self::ring::Ring;
use self::sight::Sight;
use self::tempo::{BARE_BYTES, Tempo};
use super::Pace;
use super::timers::Timers;
use crate::control::chain::Chain;
use crate::{HostId, MICROSECOND, MILLISECOND, Nanos, SECOND, earlier};

/// How often the next host on the ring is asked, give or take an eighth.
const PULSE: Nanos = SECOND;
/// A host is cut off from hosts of some kind once none has answered its call for witnesses for so many steps.
const STEPS_TO_BE_CUT_OFF: u64 = 40;
/// Datagrams past this many are lost, as at any full queue.
const MAX_QUEUED: usize = 1_024;

/// What the other hosts of this rack, or those beyond it, have shown of this host's own reach.
#[derive(Clone, Copy, Default)]
struct Witnesses {
    /// When the latest question that one of them answered was asked.
    answered: Option<Nanos>,
    /// When they were first called, if none has answered since.
    called: Option<Nanos>,
}

/// A host as a client may choose it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hint {
    pub host: HostId,
    pub ailment: Option<Ailment>,
    pub room: Option<u64>,
}

/// How often this host has found a peer silent, has then heard from it, and has denied its own silence.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub suspicions: u64,
    pub withdrawn: u64,
    pub denials: u64,
}

pub struct Hints {
    pub(super) host: HostId,
    boot: [u8; 4],
    born_at: Nanos,
    own: Own,
    board: Board,
    ring: Ring,
    sights: BTreeMap<HostId, Sight>,
    looks: Timers<HostId>,
    /// When these peers would be asked again. While nobody answers that waits, as it may only add to an overload.
    put_off: BTreeMap<HostId, Nanos>,
    tempo: Tempo,
    /// Within the rack, and beyond it.
    witnesses: [Witnesses; 2],
    called_at: Nanos,
    pulse_at: Option<Nanos>,
    /// Neighbours get the words up to here as soon as the budget allows. Later ones wait for the pulse.
    urgent: Serial,
    push_at: Option<Nanos>,
    words_per_note: usize,
    rng: fastrand::Rng,
    pub counts: Counts,
    pub(super) outbox: VecDeque<(HostId, Vec<u8>)>,
    /// Hosts whose ailments may have changed.
    pub(super) changed: Vec<HostId>,
}

impl Hints {
    pub fn new(now: Nanos, boot: u32, pace: &Pace, datagram_bytes: u64) -> Self {
        Self {
            host: HostId::MAX,
            boot: boot.to_le_bytes(),
            born_at: now,
            own: Own::new(),
            board: Board::default(),
            ring: Ring::default(),
            sights: BTreeMap::new(),
            looks: Timers::default(),
            put_off: BTreeMap::new(),
            tempo: Tempo::new(now, pace),
            witnesses: Default::default(),
            called_at: 0,
            pulse_at: None,
            urgent: 0,
            push_at: None,
            words_per_note: (datagram_bytes.saturating_sub(HEAD_BYTES) / WORD_BYTES).max(1)
                as usize,
            rng: fastrand::Rng::with_seed(boot.into()),
            counts: Counts::default(),
            outbox: VecDeque::new(),
            changed: Vec::new(),
        }
    }

    /// What this host sees of a peer that it looks out for outranks what others say of its silence.
    pub fn ailment(&self, host: HostId) -> Option<Ailment> {
        let said = self.board.get(host).ailment;
        match self.sights.get(&host) {
            Some(sight) if sight.is_silent() => Some(Ailment::Silent),
            Some(sight) if sight.is_seen_to_run() => said.filter(|&it| it != Ailment::Silent),
            _ => said,
        }
    }

    /// Whether it has an ailment, or would have if this host stopped looking.
    pub fn may_ail(&self, host: HostId) -> bool {
        self.board
            .get(host)
            .ailment
            .or(self.ailment(host))
            .is_some()
    }

    /// Whether its neighbours have found it silent, and it has not denied that.
    pub fn is_said_to_be_silent(&self, host: HostId) -> bool {
        self.board.get(host).is_silent()
    }

    pub fn room(&self, host: HostId) -> Option<u64> {
        match host == self.host {
            true => self.own.room(),
            false => self.board.get(host).room.map(Room::bytes),
        }
    }

    /// The active hosts, in order. Those that this host is cut off from count as silent. One lapse does not.
    pub fn list(&self, now: Nanos, chain: &Chain) -> Vec<Hint> {
        let longest = STEPS_TO_BE_CUT_OFF * self.tempo.step(now);
        let calls = self.witnesses.iter().filter_map(|it| it.called);
        let since = calls.filter(|at| now >= at + longest).min();
        let is_cut = (self.witnesses).map(|it| it.answered < since);
        let is_beyond_reach =
            |host| is_cut[1] && host != self.host && (is_cut[0] || self.is_far(chain, host));
        let mut words = self.board.iter().peekable();
        let hint = |&host: &HostId| {
            while words.next_if(|it| it.0 < host).is_some() {}
            let word = words.next_if(|it| it.0 == host).unwrap_or_default().1;
            Hint {
                host,
                ailment: (is_beyond_reach(host).then_some(Ailment::Silent)).or(word.ailment),
                room: match host == self.host {
                    true => self.own.room(),
                    false => word.room.map(Room::bytes),
                },
            }
        };
        chain.active().iter().map(hint).collect()
    }

    pub fn set_strained_step(&mut self, step: Nanos) {
        self.tempo.strained_step = step;
    }

    pub fn receive(&mut self, now: Nanos, chain: &Chain, by: HostId, mut note: Note) {
        let (from, via) = match note.way {
            Way::Direct => (by, None),
            Way::From(host) if host != self.host => (host, Some(by)),
            Way::From(_) => return,
            Way::To(host) => {
                note.way = Way::From(by);
                return self.queue(host, note.encode());
            }
        };
        let is_about_this_host = note.words.iter().any(|it| it.0 == self.host);
        for (host, word) in note.words {
            self.take_word(now, chain, host, word);
        }
        if let Some(it) = self.ring.get(from).filter(|it| it.boot != Some(note.boot)) {
            (it.boot, it.told) = (Some(note.boot), 0);
            self.hasten_push(now);
        }
        match note.purpose {
            Purpose::Question(complaint) => {
                complaint.inspect(|&ailment| self.complain(now, chain, self.host, ailment));
                let own = is_about_this_host.then(|| (self.host, self.board.get(self.host)));
                let pause_ms = (self.tempo.on_question(now) / MILLISECOND) as u16;
                let answer = Note {
                    way: via.map_or(Way::Direct, |_| Way::To(from)),
                    echo: note.echo,
                    purpose: Purpose::Answer { pause_ms },
                    boot: self.boot,
                    words: own.into_iter().chain(self.charge_against(from)).collect(),
                };
                self.queue(by, answer.encode());
            }
            Purpose::Answer { pause_ms } => {
                let micros = stamp(now).wrapping_sub(u32::from_le_bytes(note.echo.stamp));
                let took = Nanos::from(micros) * MICROSECOND;
                if took > (now - self.born_at + MICROSECOND).min(now) {
                    // An earlier boot asked.
                    return;
                }
                self.note_reach(now, chain, by, took, note.echo.is_repeat);
                self.note_told(now, from, note.echo.serials);
                self.on_answer(now, from, via, Nanos::from(pause_ms) * MILLISECOND);
            }
        }
    }

    fn is_far(&self, chain: &Chain, host: HostId) -> bool {
        !chain.share_a_rack(self.host, host)
    }

    #[inline]
    pub fn deadline(&self) -> Option<Nanos> {
        earlier(earlier(self.pulse_at, self.push_at), self.looks.earliest())
    }

    /// `has_met` says whether a question to a peer need not wait for a handshake.
    pub fn handle_timeout(&mut self, now: Nanos, chain: &Chain, has_met: impl Fn(HostId) -> bool) {
        while let Some(host) = self.looks.pop_due(now) {
            match self.sights[&host].wait {
                Some(wait) => self.on_miss(now, chain, (host, has_met(host)), wait),
                None => self.ask(now, host),
            }
        }
        if self.pulse_at.is_some_and(|at| at <= now) {
            self.pulse(now, chain);
        }
        if self.push_at.take_if(|at| *at <= now).is_some() {
            self.push(now);
        }
    }

    fn pulse(&mut self, now: Nanos, chain: &Chain) {
        let period = PULSE.max(self.tempo.cost(4 * BARE_BYTES));
        self.pulse_at = Some(now + period - period / 8 + self.rng.u64(..period / 4));
        self.speak_if_news(now, chain);
        if self.tempo.is_strained() {
            return;
        }
        self.urgent = self.board.last();
        self.push(now);
        if let Some(next) = self.ring.neighbours.first() {
            self.ask(now, next.host);
        }
        // Two sides of a partition have each closed the ring over the other.
        if let Some(host) = self.ring.next_passed() {
            self.send_question(now, host, None, None);
        }
    }

    /// A neighbour gets the words that it lacks with it, if the budget allows.
    fn send_question(
        &mut self,
        now: Nanos,
        host: HostId,
        complaint: Option<Ailment>,
        via: Option<HostId>,
    ) {
        let wait = self.sights.get(&host).and_then(|it| it.wait);
        let misses = wait.map_or(0, |it| it.misses);
        let told = self.ring.get(host).map(|it| it.told);
        let (mut words, serials) = match told.filter(|_| misses < 2 && now >= self.tempo.push_at())
        {
            Some(told) => {
                let (words, upto) = self.board.after(told, self.words_per_note);
                (words, [told, upto])
            }
            None => (Vec::new(), [0; 2]),
        };
        let (is_push, is_full) = (!words.is_empty(), words.len() == self.words_per_note);
        words.extend(self.charge_against(host));
        let mut note = Note {
            way: Way::Direct,
            echo: Echo {
                stamp: stamp(now).to_le_bytes(),
                serials,
                is_repeat: misses > 0,
            },
            purpose: Purpose::Question(complaint),
            boot: self.boot,
            words,
        };
        let datagram = note.encode();
        if is_push {
            let copies = 1 + u64::from(via.is_some());
            (self.tempo).charge_push(now, copies * (datagram.len() as u64 + BARE_BYTES), is_full);
        }
        self.queue(host, datagram);
        if let Some(via) = via {
            note.way = Way::To(host);
            self.queue(via, note.encode());
        }
    }

    fn queue(&mut self, to: HostId, datagram: Vec<u8>) {
        if self.outbox.len() < MAX_QUEUED {
            self.outbox.push_back((to, datagram));
        }
    }
}

fn stamp(now: Nanos) -> u32 {
    (now / MICROSECOND) as u32
}
