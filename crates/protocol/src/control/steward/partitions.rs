//! Which flows have a range of partitions. A batch is unpacked for that once. Batches of one shape share
//! a record, so an answer is short however many mappers there are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::control::context::Context;
use crate::control::context::turns::Pause;
use crate::control::record::{Log, Record};
use crate::control::shares::routes::undecodable;
use crate::control::shares::sizes;
use crate::request::{Code, Column, Error, PartitionQuery};

#[derive(Default)]
pub struct Partitions {
    /// How much of the log has been read.
    read: u32,
    /// The batches that have each shape, and have not been dropped.
    shapes: BTreeMap<Shape, BTreeSet<u32>>,
}

/// A shuffle with partitions, apart from its hosts and files.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    first: u32,
    senders: u32,
    bounds: Box<[u32]>,
}

impl Partitions {
    /// `record` must have been chosen, and [caught up with](Self::catch_up). Gives `None` while the answer could still change.
    pub fn find(
        &self,
        log: &Log,
        record: &Record,
        query: &PartitionQuery,
    ) -> Option<Result<Vec<Column>, Error>> {
        // An independent batch can be dropped until the verdict.
        let is_fixed = match record.independent {
            Some(_) => record.verdict.is_some() && record.failure().is_none(),
            None => record.sealed,
        };
        if query.batches.is_none() && !is_fixed {
            return record.failure().cloned().map(Err);
        }
        Some(match self.read < record.tip.len {
            true => Err(undecodable()),
            false => self.columns(log, record, query),
        })
    }

    /// Stops at a batch that cannot be decoded.
    pub fn catch_up(&mut self, cx: &mut Context, log: &Log, len: u32) -> Result<(), Pause> {
        while self.read < len {
            let entry = log.get(self.read);
            if let Some(number) = entry.batch_number() {
                cx.spend(0)?;
                let Some(batch) = entry.unpack() else { break };
                cx.charge_step(entry.work());
                for (first, group) in sizes::groups(&batch) {
                    if let Some(bounds) = group.senders[0].source.bounds() {
                        let shape = Shape {
                            first,
                            senders: group.senders.len() as u32,
                            bounds: bounds.into(),
                        };
                        self.shapes.entry(shape).or_default().insert(number);
                    }
                }
            } else if entry.is_drop() {
                for batches in self.shapes.values_mut() {
                    batches.remove(&entry.number());
                }
            }
            self.read += 1;
        }
        Ok(())
    }

    /// A batch or a partition that is not there is an error, or its reader would take it for empty.
    fn columns(
        &self,
        log: &Log,
        record: &Record,
        query: &PartitionQuery,
    ) -> Result<Vec<Column>, Error> {
        let named = query
            .batches
            .as_ref()
            .map(|it| BTreeSet::from_iter(it.iter().copied()));
        let (wanted, mut unfound) = (&query.partitions, named.clone().unwrap_or_default());
        let mut columns = Vec::new();
        for (shape, all) in &self.shapes {
            let mut batches = Vec::<RangeInclusive<u32>>::new();
            for &number in all.intersection(named.as_ref().unwrap_or(all)) {
                unfound.remove(&number);
                match batches.last_mut().filter(|last| *last.end() + 1 == number) {
                    Some(last) => *last = *last.start()..=number,
                    None => batches.push(number..=number),
                }
            }
            for (first, pair) in (shape.first..).zip(shape.bounds.windows(2)) {
                if pair[0].max(wanted.start) < pair[1].min(wanted.end) && !batches.is_empty() {
                    columns.push(Column {
                        batches: batches.clone(),
                        first,
                        count: shape.senders,
                        stride: shape.bounds.len() as u32 - 1,
                        partitions: pair[0]..pair[1],
                    });
                }
            }
        }
        let not_found = |what| Error::new(Code::NotFound, format!("the coflow has no {what}"));
        if let Some(&number) = unfound.first() {
            let cause = log.drop_cause(number, self.read);
            return Err(
                cause.unwrap_or_else(|| not_found(format!("batch {number} with partitions")))
            );
        }
        columns.sort_by_key(|it| it.partitions.start);
        let mut covered = wanted.start;
        for column in &columns {
            if column.partitions.contains(&covered) {
                covered = column.partitions.end;
            }
        }
        let has_senders = named.map_or(record.status().flows > 0, |it| !it.is_empty());
        if covered < wanted.end && has_senders {
            return Err(not_found(format!("shuffle with partition {covered}")));
        }
        Ok(columns)
    }
}
