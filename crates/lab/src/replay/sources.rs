//! The files that senders read, and the manifests that name them.

use std::fs;
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use tagflow_api::{HostId, Receiver, Sender, Shuffle};
use tagflow_measure::workload::{Stage, Workload};

use super::pool::Pool;

/// Each sender entry is an index file of offsets into the pool. A late one's is written under
/// another name, and renamed when its data is due.
pub struct Sources {
    pub root: PathBuf,
    pub pool: Pool,
}

impl Sources {
    /// Writes what the given hosts will send.
    pub fn prepare(&self, workload: &Workload, hosts: Range<HostId>) -> io::Result<()> {
        let mut longest = 0;
        for (number, stage) in workload.stages.iter().enumerate() {
            for (entry, sender) in stage.senders.iter().enumerate() {
                if hosts.contains(&sender.host) {
                    let offsets: Vec<u64> = self.offsets(number, stage, entry).collect();
                    longest = longest.max(offsets[offsets.len() - 1] - offsets[0]);
                    let index: Vec<u8> = offsets
                        .iter()
                        .flat_map(|offset| offset.to_be_bytes())
                        .collect();
                    fs::write(self.index(number, entry, sender.ready_ms > 0.0), index)?;
                }
            }
        }
        self.pool.write(&self.data(), longest)
    }

    /// Where each of a sender entry's flows starts in the pool, then where the last one ends.
    pub fn offsets(&self, number: usize, stage: &Stage, entry: usize) -> impl Iterator<Item = u64> {
        let lengths = std::iter::once(0).chain(stage.sent_by(entry));
        lengths.scan(self.pool.start(number, entry), |end, length| {
            *end += length;
            Some(*end)
        })
    }

    pub fn make_ready(&self, number: usize, entry: usize) -> io::Result<()> {
        fs::rename(
            self.index(number, entry, true),
            self.index(number, entry, false),
        )
    }

    pub fn shuffle(&self, number: usize, stage: &Stage) -> Shuffle {
        let totals = stage.declared.then(|| stage.totals());
        let senders = stage
            .senders
            .iter()
            .enumerate()
            .map(|(entry, sender)| Sender {
                host: sender.host,
                path: Some(self.data().display().to_string()),
                index: Some(self.index(number, entry, false).display().to_string()),
                bytes: totals.as_ref().map(|totals| totals.senders[entry]),
                late: sender.ready_ms > 0.0,
                ..Sender::default()
            });
        let receivers = stage
            .receivers
            .iter()
            .enumerate()
            .map(|(entry, receiver)| Receiver {
                host: receiver.host,
                bytes: totals.as_ref().map(|totals| totals.receivers[entry]),
            });
        Shuffle {
            senders: senders.collect(),
            receivers: receivers.collect(),
        }
    }

    fn data(&self) -> PathBuf {
        self.root.join("pool")
    }

    fn index(&self, number: usize, entry: usize, held_back: bool) -> PathBuf {
        self.root.join(format!(
            "{number}-{entry}{}",
            if held_back { ".late" } else { "" }
        ))
    }
}
