//! What happened in a run with faults, and whether it kept the promises.
//!
//! A run follows a seeded [`Plan`], records a [`History`], and hands it to [`check`]. A real run
//! records what its clients saw. The simulator also records what the disks did.

mod checkers;
mod outages;
mod plan;
mod quota;

use serde::{Deserialize, Serialize};

pub use checkers::{Promise, Violation, check};
pub use outages::Outages;
pub use plan::{Budget, Disk, Fault, FaultKind, Plan, Step};

/// A host's number in the host list.
pub type Host = u32;

/// The run's own number for one coflow ID.
pub type Coflow = u64;

/// A flow: its coflow, the batch that added it, and its position in that batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Flow {
    pub coflow: Coflow,
    pub batch: u32,
    pub index: u32,
}

/// Stands for a flow's bytes. Any digest will do, if the whole run uses the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    pub length: u64,
    pub digest: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Complete,
    Failed(Cause),
}

/// Why a coflow failed, or a flow could not be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The named host stayed silent past its deadline.
    HostLost(Option<Host>),
    /// A source is missing or has changed.
    Source,
    /// No copy of a flow is left.
    DataLost,
    /// A full disk, or some limit that [`Event::Rationed`] tells of.
    NoSpace,
    OverQuota,
    /// The client cancelled or released the coflow.
    Withdrawn,
    LeaseExpired,
    Other(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// A flow's source holds `content`. Record it again if the source is rewritten.
    Written {
        flow: Flow,
        from: Host,
        to: Host,
        content: Content,
    },
    /// One of the coflow's sources was changed or removed.
    SourceSpoiled {
        coflow: Coflow,
        /// The flows that it can no longer repair, if that is known.
        flows: Option<Vec<Flow>>,
    },
    /// The coflow is of the tenant that may hold this much on each host. Record it first of all.
    Limited {
        coflow: Coflow,
        quota_bytes: u64,
    },
    /// The coflow names a source that does not exist, or declares more than any disk holds.
    Impossible {
        coflow: Coflow,
    },
    /// The client is about to make its first call.
    Submitted {
        coflow: Coflow,
    },
    /// A host answered with the coflow's status. `ticket` is any text that tells tickets apart.
    Admitted {
        coflow: Coflow,
        host: Host,
        ticket: String,
    },
    /// A host confirmed that a batch is part of the coflow. A whole manifest is batch 0.
    Added {
        coflow: Coflow,
        batch: u32,
    },
    /// The client got an explicit refusal, and gave up.
    Refused {
        coflow: Coflow,
        reason: String,
    },
    /// The cause of a refusal, which must have occurred just as that of a failure must.
    TurnedAway {
        coflow: Coflow,
        cause: Cause,
    },
    /// A host gave a verdict, to any call.
    Verdict {
        coflow: Coflow,
        host: Host,
        outcome: Outcome,
    },
    /// By its log, a steward proposed to fail the coflow for this host's silence. Such a verdict
    /// is judged as of the last proposal before it was heard.
    Blamed {
        coflow: Coflow,
        host: Host,
    },
    /// A host said that no such coflow exists, to a call made after `Admitted` was recorded.
    Denied {
        coflow: Coflow,
        host: Host,
    },
    /// A host answered `conflict`, after a quorum of the coflow's keepers had lost their state. It is owed no verdict.
    Withheld {
        coflow: Coflow,
    },
    /// A call got an answer that can never be right for it.
    Wrong {
        coflow: Coflow,
        what: String,
    },
    /// Long after the last fault, the client was still waiting for something.
    Stuck {
        coflow: Coflow,
        what: String,
    },
    /// The client is about to cancel.
    Cancelling {
        coflow: Coflow,
    },
    /// The client is about to release the coflow, or to stop renewing a lease that would free it.
    Leaving {
        coflow: Coflow,
    },
    /// The client is about to stop renewing, and the coflow has no lease once it is complete.
    Lapsing {
        coflow: Coflow,
    },
    /// A read's final answer. Leave out errors that only ask the client to try again.
    Read {
        flow: Flow,
        result: Result<Content, Cause>,
    },
    Fault(Fault),
    /// From now on these single links lose everything, each from its first host to its second. The
    /// hosts below `relays` stay in the host list throughout.
    LinksCut {
        links: Vec<(Host, Host)>,
        relays: Host,
    },
    /// Hosts have tight limits or are being drained, so they may turn work away.
    Rationed,
    /// Something that a host still holds after every coflow has gone.
    Leftover {
        host: Host,
        what: String,
    },

    // The rest is seen from inside the hosts, which only the simulator can do.
    /// A receiver appended bytes to its log. They belong at `offset`, and were read from
    /// `source_offset` of the source of `source`.
    Stored {
        flow: Flow,
        offset: u64,
        length: u64,
        source: Flow,
        source_offset: u64,
        /// The receiver knew them to be synced, and did not just find them after a crash.
        acknowledged: bool,
    },
    /// The receiver has synced the whole flow.
    Synced {
        flow: Flow,
    },
    /// For a while no read of the host's disk succeeds, though its bytes are sound.
    ReadsFail {
        host: Host,
    },
    ReadsRecover {
        host: Host,
    },
    /// For a while no write to the host's disks ends.
    DiskHangs {
        host: Host,
    },
    /// The host has started with nothing but a missing disk, and is silent until that answers.
    AwaitsDisk {
        host: Host,
    },
    DiskAnswers {
        host: Host,
    },
    /// The receiver's copy of a flow is gone.
    Discarded {
        flow: Flow,
    },
    /// A host started, with these synced prefixes of flows on its disk.
    Booted {
        host: Host,
        held: Vec<(Flow, u64)>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub at_ms: f64,
    pub event: Event,
}

/// Events in the order they happened.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// The history has the events seen from inside the hosts.
    pub inside: bool,
    /// A host that is out of reach for less than this must not be blamed for a failure.
    pub patience_ms: f64,
    pub entries: Vec<Entry>,
}

impl History {
    pub fn record(&mut self, at_ms: f64, event: Event) {
        self.entries.push(Entry { at_ms, event });
    }

    /// Adds an event that was learnt of later, in its place.
    pub fn insert(&mut self, at_ms: f64, event: Event) {
        let place = self.entries.partition_point(|entry| entry.at_ms <= at_ms);
        self.entries.insert(place, Entry { at_ms, event });
    }

    fn events(&self) -> impl Iterator<Item = (f64, &Event)> {
        self.entries.iter().map(|entry| (entry.at_ms, &entry.event))
    }
}
