//! The files that senders read, and the manifests that name them.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use tagflow_api::{HostId, Receiver, Sender, Shuffle};
use tagflow_measure::workload::{Group, Stage, Workload};

use crate::pool::Pool;

/// Each sender entry is an index file of offsets into the pool. A late one's is written under
/// another name, and renamed when its data is due.
pub struct Sources {
    pub root: PathBuf,
    pub pool: Pool,
}

impl Sources {
    /// Writes and syncs what the given hosts will send. No file changes afterwards, so all are `final`.
    pub fn prepare(&self, workload: &Workload, hosts: Range<HostId>) -> io::Result<()> {
        let (root, mut longest) = (File::open(&self.root)?, 0);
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
        rustix::fs::syncfs(root)?;
        self.pool.write(&self.data(), longest)
    }

    /// Where each of a sender entry's flows starts in the pool, then where the last one ends.
    pub fn offsets(&self, number: usize, stage: &Stage, entry: usize) -> impl Iterator<Item = u64> {
        let lengths = std::iter::once(0).chain(stage.flows_of(entry).map(|(_, length)| length));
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

    /// The flows of some of a stage's sender entries.
    pub fn shuffles(&self, number: usize, stage: &Stage, senders: Range<usize>) -> Vec<Shuffle> {
        let sender = |(entry, bytes): (usize, u64)| Sender {
            host: stage.senders[entry].host,
            path: Some(self.data().display().to_string()),
            index: Some(self.index(number, entry, false).display().to_string()),
            bytes: stage.declared.then_some(bytes),
            late: stage.senders[entry].ready_ms > 0.0,
            is_final: true,
            ..Sender::default()
        };
        let receiver = |(entry, bytes): (usize, u64)| Receiver {
            host: stage.receivers[entry].host,
            bytes: stage.declared.then_some(bytes),
        };
        let shuffle = |group: Group| Shuffle {
            partitions: None,
            senders: group.senders.into_iter().map(sender).collect(),
            receivers: group.receivers.into_iter().map(receiver).collect(),
        };
        stage.groups(senders).into_iter().map(shuffle).collect()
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
