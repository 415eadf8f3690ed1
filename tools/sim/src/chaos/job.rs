//! One client: its habits, its files, and what it asks for next.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fastrand::Rng;
use tagflow_measure::draw::Draw;
use tagflow_measure::history::Event;
use tagflow_measure::workload::Stage;
use tagflow_protocol::request::{Call, Estimate, Verdict};
use tagflow_protocol::{CoflowId, FlowId, HostId, Nanos, Ticket};

use super::holds::Hold;
use super::recorder::{content, flow};
use super::waits::Waits;
use crate::shuffle;
use crate::world::nanos;

/// A wide stage has only a sample of its flows read back. The disks show the rest.
const MOST_READS: usize = 64;

/// A call that is repeated, at any host, until it has a final answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    /// For an ID. Each try is for another.
    Issue,
    Submit,
    /// By position in [`Job::batches`].
    Add(usize),
    Reroute,
    /// Reroutes a receiver after the verdict.
    Rehome(HostId, HostId),
    Seal,
    Status,
    /// A status call that renews the lease, and is not repeated.
    Renew,
    Wait,
    Cancel,
    Release,
    Read(FlowId),
    /// A release of an ID that no client knows to be admitted.
    Sweep,
}

/// Each phase ends when all its calls are answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Unborn,
    Submitting,
    Adding,
    Rerouting,
    Waiting,
    Reading,
    /// Reads again once the faults have done their worst.
    Rereading,
    /// Makes no call for long, then asks what became of the coflow.
    Away,
    Releasing,
    /// Repeats old calls, before and after the record expires.
    Haunting,
    /// An operator looks for what a call without an answer has admitted.
    Sweeping,
    Gone,
}

pub struct Part {
    pub number: u32,
    pub entries: Range<usize>,
    pub added: bool,
}

/// One sender entry's file.
#[derive(Clone, Copy, Default)]
pub struct File {
    pub version: u32,
    /// Bytes that rewriting has added to each of its flows.
    pub growth: u64,
    pub removed: bool,
    /// The call that named it has succeeded.
    pub is_bound: bool,
    pub has_lost_pages: bool,
}

pub struct Job<'a> {
    pub stage: &'a Stage,
    /// Another job that claims the same ID, with other files.
    pub rival: Option<usize>,
    pub id: CoflowId,
    pub whole: bool,
    pub batches: Vec<Part>,
    /// Who has each sender entry and each receiver entry, and the hosts that any were taken from.
    pub senders: Vec<HostId>,
    pub receivers: Vec<HostId>,
    pub formers: BTreeSet<HostId>,
    pub files: Vec<File>,
    /// By host and entry, the files of former senders and of one that may stand in.
    pub other_files: BTreeMap<(HostId, usize), File>,
    /// For each entry, the first version on its present sender.
    pub oldest_versions: Vec<u32>,
    /// Its latest status said that a receiver waits for room.
    pub lacks_room: bool,
    pub reroutes: bool,
    pub spare_copies: u8,
    /// After the verdict it may reroute receivers to the hosts below this number.
    pub rehomes_among: HostId,
    pub attempt: Option<Attempt>,
    pub phase: Phase,
    /// Tells the calls of this phase from those of earlier ones.
    pub phases_entered: u32,
    pub unanswered: usize,
    /// It began in a sound cluster with room to spare, which has no reason to refuse it.
    pub welcome: bool,
    pub admitted: bool,
    pub ticket: Option<Ticket>,
    /// A host has said that its coflow is released.
    pub released: bool,
    /// A flow whose sync ended later may have come after a reroute or a failure, and was never saved.
    pub wanted_until: Nanos,
    pub first_rerouted_at: Option<Nanos>,
    /// When it last heard of a batch or a reroute of its own.
    pub changed_at: Nanos,
    pub hold: Option<Hold>,
    /// It reads what was saved of a failed coflow.
    pub salvages: bool,
    pub refusal: Option<String>,
    pub verdict: Option<(Nanos, Verdict)>,
    /// When the latest call that surely renewed the lease was made.
    pub renewed: Nanos,
    /// When a piece was last saved, or the last source is ready if that is later.
    pub advanced: Nanos,
    pub waits: Waits,
    /// The client has failed to renew the lease.
    pub lapsed: bool,
    /// The client has done, or failed to do, something that lets even a complete coflow be deleted.
    pub left: bool,
}

/// The times that a client's pauses are drawn from.
#[derive(Clone, Copy)]
pub struct Pauses {
    /// About as long as a stage takes.
    pub short: Nanos,
    pub until_healed: Nanos,
    pub retention: Nanos,
    /// Longer than a lease and the retention time, if complete coflows have no lease.
    pub away: Option<Nanos>,
}

/// A reroute that has been asked for.
pub struct Attempt {
    pub call: Call,
    /// Who has each entry if it is chosen, and the stand-in's files.
    pub senders: Vec<(usize, HostId, File)>,
    pub receivers: Vec<HostId>,
    /// Whether it was chosen, once a host has said.
    pub chosen: Option<bool>,
}

impl<'a> Job<'a> {
    pub fn new(stage: &'a Stage, whole: bool, rng: &mut Rng) -> Self {
        let entries = stage.senders.len();
        let size = if whole {
            entries
        } else {
            rng.usize(entries.div_ceil(8)..=entries)
        };
        let part = |start: usize| Part {
            number: if whole {
                0
            } else {
                start as u32 * 1000 + rng.u32(..1000)
            },
            entries: start..entries.min(start + size),
            added: false,
        };
        Self {
            stage,
            rival: None,
            id: CoflowId([0; 16]),
            whole,
            batches: (0..entries).step_by(size).map(part).collect(),
            senders: stage.senders.iter().map(|sender| sender.host).collect(),
            receivers: stage.receivers.iter().map(|it| it.host).collect(),
            formers: BTreeSet::new(),
            files: vec![File::default(); entries],
            other_files: BTreeMap::new(),
            oldest_versions: vec![0; entries],
            lacks_room: false,
            reroutes: false,
            spare_copies: 0,
            rehomes_among: 0,
            attempt: None,
            phase: Phase::Unborn,
            phases_entered: 0,
            unanswered: 0,
            welcome: false,
            admitted: false,
            ticket: None,
            released: false,
            wanted_until: 0,
            first_rerouted_at: None,
            changed_at: 0,
            hold: None,
            salvages: false,
            refusal: None,
            verdict: None,
            renewed: 0,
            advanced: stage
                .senders
                .iter()
                .map(|sender| nanos(stage.arrival_ms + sender.ready_ms))
                .max()
                .unwrap_or(0),
            waits: Waits::default(),
            lapsed: false,
            left: false,
        }
    }

    /// Whether the client had heard a verdict before that time.
    pub fn was_decided_by(&self, at: Nanos) -> bool {
        self.verdict.as_ref().is_some_and(|verdict| verdict.0 < at)
    }

    pub fn first_flow(&self, entry: usize) -> FlowId {
        let part = &self.batches[self
            .batches
            .partition_point(|part| part.entries.end <= entry)];
        let index = (entry - part.entries.start) * self.stage.receivers.len();
        FlowId {
            batch: part.number,
            index: index as u32,
        }
    }

    pub fn entry_of(&self, flow: FlowId) -> usize {
        let part = self.batches.iter().find(|part| part.number == flow.batch);
        part.expect("it is the job's").entries.start + flow.index as usize / self.receivers.len()
    }

    /// What an entry's flows hold, as the job that is `number` in its run has them on host `from`.
    pub fn written(
        &self,
        number: usize,
        entry: usize,
        from: HostId,
        receivers: &[HostId],
    ) -> impl Iterator<Item = Event> {
        let (first, file) = (self.first_flow(entry), self.file_on(from, entry));
        let flows = (first.index..)
            .zip(self.lengths(entry, file))
            .zip(receivers);
        flows.map(move |((index, length), &to)| Event::Written {
            flow: flow(number, FlowId { index, ..first }),
            from,
            to,
            content: content(length, Some(file.version)),
        })
    }

    pub fn lengths(&self, entry: usize, File { growth, .. }: File) -> impl Iterator<Item = u64> {
        self.stage.sent_by(entry).map(move |length| length + growth)
    }

    pub fn receiver_of(&self, flow: FlowId) -> HostId {
        self.receivers[flow.index as usize % self.receivers.len()]
    }

    /// The call for `ask`, from the job that is `number` in its run.
    pub fn call(&self, number: usize, ask: Ask) -> Call {
        let batch = |part: usize| {
            let mesh = self.stage.mesh(self.batches[part].entries.clone());
            shuffle::batch(number, self.stage, vec![mesh])
        };
        let total_bytes = self.stage.nominal_bytes();
        let estimate = Estimate {
            total_bytes,
            bottleneck_bytes: total_bytes / 2,
        };
        match ask {
            Ask::Issue => Call::Issue,
            Ask::Submit => {
                let first = Box::new(Call::Submit {
                    whole: self.whole.then(|| batch(0)),
                    estimate: (!self.whole && self.stage.declared).then_some(estimate),
                    lease_ms: None,
                });
                // Some wait a little, so that their verdict may share the admission's write.
                match self.whole && self.senders.len().is_multiple_of(2) {
                    true => Call::ThenWait { first, wait_ms: 50 },
                    false => *first,
                }
            }
            Ask::Add(part) => Call::Add {
                number: self.batches[part].number,
                batch: batch(part),
            },
            Ask::Reroute => self.attempt.as_ref().expect("it was drawn").call.clone(),
            Ask::Rehome(from, to) => self.rehome(from, to),
            Ask::Seal => Call::Seal,
            Ask::Status | Ask::Renew => Call::Status,
            Ask::Wait => Call::Wait,
            Ask::Cancel => Call::Cancel,
            Ask::Release | Ask::Sweep => Call::Release,
            Ask::Read(flow) => Call::Locate { flow },
        }
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.verdict, Some((_, Verdict::Complete)))
    }

    pub fn next_phase(&self, rng: &mut Rng, pauses: Pauses) -> Phase {
        match self.phase {
            Phase::Unborn => Phase::Submitting,
            Phase::Submitting if !self.admitted => Phase::Gone,
            Phase::Submitting if !self.whole => Phase::Adding,
            Phase::Submitting | Phase::Adding | Phase::Rerouting => {
                match self.reroutes && rng.bool() && !self.may_be_rerouted() {
                    true => Phase::Rerouting,
                    false => Phase::Waiting,
                }
            }
            Phase::Waiting | Phase::Away if self.is_complete() => Phase::Reading,
            Phase::Waiting if self.salvages && self.verdict.is_some() => Phase::Rereading,
            Phase::Reading if rng.bool() => Phase::Rereading,
            Phase::Reading if pauses.away.is_some() && !self.lapsed && rng.bool() => Phase::Away,
            Phase::Waiting | Phase::Reading | Phase::Rereading | Phase::Away => Phase::Releasing,
            Phase::Releasing => Phase::Haunting,
            Phase::Haunting | Phase::Sweeping | Phase::Gone => Phase::Gone,
        }
    }

    /// Returns the phase's calls, each with the pause before it.
    pub fn enter(&mut self, phase: Phase, rng: &mut Rng, pauses: Pauses) -> Vec<(Nanos, Ask)> {
        self.phase = phase;
        self.phases_entered += 1;
        let soon = |rng: &mut Rng| spread(rng, pauses.short);
        let mut asks = Vec::new();
        let mut maybe = |rng: &mut Rng, one_in: u32, pause: Nanos, ask| {
            asks.extend((rng.u32(..one_in) == 0).then(|| (spread(rng, pause), ask)));
        };
        match self.phase {
            Phase::Submitting => {
                maybe(rng, 4, pauses.short / 16, Ask::Submit);
                asks.push((0, Ask::Submit));
            }
            Phase::Adding => {
                maybe(rng, 4, pauses.short, Ask::Seal);
                maybe(rng, 4, pauses.short, Ask::Add(0));
                maybe(rng, 20, pauses.short, Ask::Cancel);
                asks.extend((0..self.batches.len()).map(|part| (soon(rng), Ask::Add(part))));
            }
            Phase::Rerouting => {
                self.attempt = None;
                maybe(rng, 3, pauses.short, Ask::Reroute);
                maybe(rng, 20, pauses.short, Ask::Cancel);
                asks.extend(
                    self.reads(rng, 1)
                        .filter(|_| rng.u32(..4) == 0)
                        .map(|read| (0, read)),
                );
                asks.push((soon(rng), Ask::Reroute));
            }
            Phase::Waiting => {
                maybe(rng, 10, pauses.short, Ask::Cancel);
                maybe(rng, 2, pauses.short, Ask::Wait);
                asks.extend((!self.whole).then_some((0, Ask::Seal)));
                asks.extend(self.reads(rng, 2).map(|read| (0, read)));
                asks.push((0, Ask::Wait));
            }
            Phase::Reading => {
                if self.rehomes_among > 0 {
                    for _ in 0..3 {
                        let hosts = self.rehomes_among;
                        let from = rng.host(..hosts);
                        let rehome = Ask::Rehome(from, (from + rng.host(1..hosts)) % hosts);
                        maybe(rng, 1, pauses.short, rehome);
                    }
                }
                maybe(rng, 4, pauses.short, Ask::Cancel);
                asks.extend(self.reads(rng, MOST_READS).map(|read| (0, read)));
            }
            Phase::Rereading => {
                let pause = rng.u64(..=2 * pauses.until_healed).min(pauses.until_healed);
                for read in self.reads(rng, MOST_READS) {
                    // A failed coflow has had no other reads to compare these with.
                    asks.extend((!self.is_complete()).then_some((0, read)));
                    asks.push((pause, read));
                }
            }
            Phase::Away => asks.push((rng.u64(..=pauses.away.unwrap_or(0)), Ask::Status)),
            Phase::Sweeping => asks.push((0, Ask::Sweep)),
            Phase::Releasing => asks.push((0, Ask::Release)),
            Phase::Haunting => {
                for ask in [Ask::Status, Ask::Submit, Ask::Release] {
                    maybe(rng, 2, pauses.until_healed.max(pauses.short), ask);
                }
                asks.push((rng.u64(..2 * pauses.retention), Ask::Submit));
            }
            Phase::Unborn | Phase::Gone => {}
        }
        self.unanswered = asks.len();
        asks
    }

    pub fn added_flows(&self) -> impl Iterator<Item = FlowId> {
        let width = self.stage.receivers.len();
        let added = self.batches.iter().filter(|part| part.added);
        added.flat_map(move |part| {
            let batch = part.number;
            (0..(part.entries.len() * width) as u32).map(move |index| FlowId { batch, index })
        })
    }

    fn reads(&self, rng: &mut Rng, most: usize) -> impl Iterator<Item = Ask> + use<> {
        rng.choose_multiple(self.added_flows(), most)
            .into_iter()
            .map(Ask::Read)
    }
}

/// A time of up to `most`, as likely to be a thousandth of it as a tenth. Races need both.
pub fn spread(rng: &mut Rng, most: Nanos) -> Nanos {
    (most as f64 * 1e-4f64.powf(rng.f64())) as Nanos
}
