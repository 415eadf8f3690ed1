//! Puts a coflow's [`SourceSums`] into its register, and finds them there.

use crate::FlowId;
use crate::control::record::sums::{SourceSum, SourceSums};
use crate::control::record::{Entry, Log};

/// The record goes out with every write, so more sums than this go into the log, which is sent once.
const MOST_INLINE: usize = 64;
const PAGE_SUMS: usize = 8_192;

impl SourceSums {
    /// Adds pages to the log if it needs any. `sums` must be in order.
    pub fn new(sums: Vec<SourceSum>, log: &mut Log) -> Self {
        if sums.len() <= MOST_INLINE {
            return Self::Inline(sums.into());
        }
        let pages = (0..).zip(sums.chunks(PAGE_SUMS)).map(|(number, page)| {
            log.push(Entry::pack_sums(number, page));
            page[0].0
        });
        Self::Paged(pages.collect())
    }

    /// Those of the sources that have these flows, which must be in order.
    pub fn of(&self, log: &Log, flows: &[FlowId]) -> Vec<SourceSum> {
        match self {
            Self::Unknown => Vec::new(),
            Self::Inline(sums) => pick(sums, flows),
            Self::Paged(firsts) => {
                let page = |flow: &FlowId| firsts.partition_point(|first| first <= flow);
                let found = flows.chunk_by(|a, b| page(a) == page(b)).map(|flows| {
                    let number = page(&flows[0]).checked_sub(1)?;
                    Some(pick(&log.sums(number as u32)?, flows))
                });
                found.flatten().flatten().collect()
            }
        }
    }
}

fn pick(sums: &[SourceSum], flows: &[FlowId]) -> Vec<SourceSum> {
    let source = |flow: &FlowId| sums[..sums.partition_point(|sum| sum.0 <= *flow)].last();
    let mut found = Vec::from_iter(flows.iter().filter_map(source).copied());
    found.dedup();
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_flow_finds_its_source_in_the_record_or_on_any_page() {
        for sources in [1, MOST_INLINE, MOST_INLINE + 1, 2 * PAGE_SUMS + 1] {
            let flow = |n: usize| FlowId {
                batch: n as u32 / 3_000,
                index: n as u32 % 3_000,
            };
            let all = Vec::from_iter((0..sources).map(|n| (flow(3 * n), (n as u128).into())));
            let mut log = Log::default();
            let sums = SourceSums::new(all.clone(), &mut log);
            assert_eq!(log.len() == 0, sources <= MOST_INLINE);
            assert_eq!(
                sums.of(&log, &Vec::from_iter((0..3 * sources).map(flow))),
                all
            );
            assert_eq!(sums.of(&log, &[flow(3 * sources - 1)]), all[sources - 1..]);
        }
    }
}
