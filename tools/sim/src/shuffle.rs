//! A workload's stage as a manifest, with one partitioned file for each sender entry.

use tagflow_measure::workload::{self, Stage};
use tagflow_protocol::manifest::{Batch, Group, Receiver, Sender, Source};

/// Some groups of a stage's flows. `number` goes into the files' names.
pub fn batch(number: usize, stage: &Stage, groups: Vec<workload::Group>) -> Batch {
    let declared = |bytes| stage.declared.then_some(bytes);
    let sender = |(entry, bytes): (usize, u64)| Sender {
        host: stage.senders[entry].host,
        source: source(number, entry),
        late: stage.senders[entry].ready_ms > 0.0,
        bytes: declared(bytes),
    };
    let receiver = |(entry, bytes): (usize, u64)| Receiver {
        host: stage.receivers[entry].host,
        bytes: declared(bytes),
    };
    let group = |group: workload::Group| Group {
        senders: group.senders.into_iter().map(sender).collect(),
        receivers: group.receivers.into_iter().map(receiver).collect(),
    };
    Batch {
        groups: groups.into_iter().map(group).collect(),
    }
}

pub fn source(number: usize, entry: usize) -> Source {
    Source::Partitioned {
        path: format!("/var/lib/shuffle/{number}/{entry}.data"),
        index: format!("/var/lib/shuffle/{number}/{entry}.index"),
    }
}

/// The number and the sender entry that [`batch`] named a source for.
pub fn entry_of(source: &Source) -> (usize, usize) {
    let parse = |path: &str| {
        let mut names = path.strip_suffix(".data")?.rsplit('/');
        let entry = names.next()?.parse().ok()?;
        Some((names.next()?.parse().ok()?, entry))
    };
    let found = match source.unwrapped() {
        Source::Partitioned { path, .. } | Source::Ranges { path, .. } => parse(path),
        _ => None,
    };
    found.expect("hosts open only what clients named")
}
