//! How a stage is put into manifests: its batches, their groups, and the numbers of its flows.

use std::ops::Range;

use super::Stage;

/// One flow from each of some sender entries to each of some receiver entries. Every entry comes
/// with its bytes in the group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    pub senders: Vec<(usize, u64)>,
    pub receivers: Vec<(usize, u64)>,
}

/// The batch and index of each sender entry's first flow. Its other flows follow.
#[derive(Clone, Debug)]
pub struct Numbering(Vec<(u32, u32)>);

impl Numbering {
    pub fn first(&self, sender: usize) -> (u32, u32) {
        self.0[sender]
    }

    /// The sender and receiver entries of a flow, if the stage has it.
    pub fn ends(&self, stage: &Stage, batch: u32, index: u32) -> Option<(usize, usize)> {
        let sender = (self.0.partition_point(|&first| first <= (batch, index))).checked_sub(1)?;
        let (its_batch, first) = self.0[sender];
        let nth = index.checked_sub(first).filter(|_| its_batch == batch)? as usize;
        let receiver = match stage.percents.is_empty() {
            true => Some(nth).filter(|&nth| nth < stage.receivers.len()),
            false => stage.targets(sender).nth(nth),
        };
        Some((sender, receiver?))
    }
}

impl Stage {
    /// The sender entries of each batch. A stage that is submitted whole has one.
    pub fn batches(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let senders = self.senders.len();
        let batches = senders.min(self.open_batches.map_or(1, |count| count.get().into()));
        (0..batches).map(move |batch| batch * senders / batches..(batch + 1) * senders / batches)
    }

    /// The receiver entries that a sender entry has flows to.
    pub fn targets(&self, sender: usize) -> impl Iterator<Item = usize> + '_ {
        (0..self.receivers.len()).filter(move |&receiver| self.percent(sender, receiver) > 0)
    }

    /// The receiver entry and length of each flow that a sender entry has.
    pub fn flows_of(&self, sender: usize) -> impl Iterator<Item = (usize, u64)> + '_ {
        let lengths = self.sent_by(sender).enumerate();
        lengths.filter(move |&(receiver, _)| self.percent(sender, receiver) > 0)
    }

    /// The flows of some sender entries: one mesh, or a group for each if the stage is ragged.
    pub fn groups(&self, senders: Range<usize>) -> Vec<Group> {
        if self.percents.is_empty() {
            return vec![self.mesh(senders)];
        }
        let group = |sender| Group {
            senders: vec![(sender, self.sent_by(sender).sum())],
            receivers: self.flows_of(sender).collect(),
        };
        let groups = senders.map(group);
        groups.filter(|group| !group.receivers.is_empty()).collect()
    }

    /// The flows of some sender entries to every receiver entry. Absent flows become empty ones.
    pub fn mesh(&self, senders: Range<usize>) -> Group {
        let mut receivers: Vec<_> = (0..self.receivers.len()).map(|entry| (entry, 0)).collect();
        let send = |sender| {
            let lengths = receivers.iter_mut().zip(self.sent_by(sender));
            let add = |(receiver, length): (&mut (usize, u64), u64)| {
                receiver.1 += length;
                length
            };
            (sender, lengths.map(add).sum())
        };
        let senders = senders.map(send).collect();
        Group { senders, receivers }
    }

    /// The numbers that flows have if each of [`Stage::batches`] is made of [`Stage::groups`].
    pub fn numbering(&self) -> Numbering {
        let mut firsts = Vec::with_capacity(self.senders.len());
        for (batch, senders) in (0..).zip(self.batches()) {
            let mut index = 0;
            for sender in senders {
                firsts.push((batch, index));
                index += self.targets(sender).count() as u32;
            }
        }
        Numbering(firsts)
    }

    /// What a client that knows the sizes says of an open coflow: the bytes that cross links, and
    /// the most on one link.
    pub fn estimate(&self) -> (u64, u64) {
        let links = self.senders.len() + self.receivers.len();
        let mut loads = std::collections::HashMap::with_capacity(links);
        let mut total = 0;
        for (entry, sender) in self.senders.iter().enumerate() {
            for (receiver, length) in self.receivers.iter().zip(self.sent_by(entry)) {
                if receiver.host != sender.host {
                    total += length;
                    *loads.entry((sender.host, true)).or_insert(0) += length;
                    *loads.entry((receiver.host, false)).or_insert(0) += length;
                }
            }
        }
        (total, loads.into_values().max().unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU16;

    use super::super::Workload;

    const RAGGED: &str = r#"{"hosts": 4, "link_gbps": 1}
        {"id": "s", "arrival_ms": 0, "senders": [[0, 1, 0], [1, 1, 0], [2, 1, 0], [3, 1, 0]], "receivers": [[2, 400], [3, 42]], "percents": [0, 250, 0, 0, 100, 5, 50, 0]}"#;

    #[test]
    fn percents_scale_flows_and_remove_those_at_zero() {
        let stage = &Workload::parse(RAGGED).unwrap().stages[0];
        let flows = |sender| stage.flows_of(sender).collect::<Vec<_>>();
        assert_eq!((flows(0), flows(1)), (vec![(1, 25)], vec![]));
        assert_eq!(flows(2), [(0, 100), (1, 0)]);
        assert_eq!((stage.flows(), stage.bytes()), (4, 175));
        assert_eq!(stage.totals().receivers, [150, 25]);
        assert_eq!(stage.estimate(), (75, 50));
    }

    #[test]
    fn flows_are_numbered_as_their_manifests_list_them() {
        for batches in 0..6 {
            let workload = Workload::parse(RAGGED).unwrap();
            let stage = &workload.in_batches(NonZeroU16::new(batches)).stages[0];
            let (numbering, mut flows) = (stage.numbering(), 0);
            for (batch, senders) in (0..).zip(stage.batches()) {
                let mut index = 0;
                for group in stage.groups(senders) {
                    for receiver in group.receivers {
                        let ends = numbering.ends(stage, batch, index);
                        assert_eq!(ends, Some((group.senders[0].0, receiver.0)));
                        (index, flows) = (index + 1, flows + 1);
                    }
                }
                assert_eq!(numbering.ends(stage, batch, index), None);
            }
            assert_eq!(flows, stage.flows());
        }
    }
}
