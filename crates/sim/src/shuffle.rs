//! A workload's stage as a manifest, with one partitioned file for each sender entry.

use std::ops::Range;

use tagflow_measure::workload::Stage;
use tagflow_protocol::manifest::{Batch, Group, Receiver, Sender, Source};

/// The flows of some of a stage's sender entries. `number` goes into the files' names.
pub fn batch(number: usize, stage: &Stage, entries: Range<usize>) -> Batch {
    let declared = |bytes| stage.declared.then_some(bytes);
    let mut received = vec![0; stage.receivers.len()];
    let mut senders = Vec::new();
    for entry in entries {
        let mut sent = 0;
        for (total, length) in received.iter_mut().zip(stage.sent_by(entry)) {
            *total += length;
            sent += length;
        }
        senders.push(Sender {
            host: stage.senders[entry].host,
            source: Source::Partitioned {
                path: format!("/var/lib/shuffle/{number}/{entry}.data"),
                index: format!("/var/lib/shuffle/{number}/{entry}.index"),
            },
            late: stage.senders[entry].ready_ms > 0.0,
            bytes: declared(sent),
        });
    }
    let receivers = stage.receivers.iter().zip(received);
    let receivers = receivers
        .map(|(receiver, bytes)| Receiver {
            host: receiver.host,
            bytes: declared(bytes),
        })
        .collect();
    Batch {
        groups: vec![Group { senders, receivers }],
    }
}

/// The number and the sender entry that [`batch`] named a source for.
pub fn entry_of(source: &Source) -> (usize, usize) {
    let parse = |path: &str| {
        let mut names = path.strip_suffix(".data")?.rsplit('/');
        let entry = names.next()?.parse().ok()?;
        Some((names.next()?.parse().ok()?, entry))
    };
    let found = match source {
        Source::Partitioned { path, .. } => parse(path),
        _ => None,
    };
    found.expect("hosts open only what clients named")
}
