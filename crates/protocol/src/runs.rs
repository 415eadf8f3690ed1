//! Many flows, named briefly.

use minicbor::{Decode, Encode};

use crate::FlowId;

/// `count` flows of one batch, from `first` in steps of `stride`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Run {
    #[n(0)]
    pub first: FlowId,
    #[n(1)]
    pub count: u32,
    #[n(2)]
    pub stride: u32,
}

impl Run {
    /// Runs of these flows, which must be in ascending order.
    pub fn cover(flows: impl IntoIterator<Item = FlowId>) -> Vec<Self> {
        let mut runs: Vec<Self> = Vec::new();
        for flow in flows {
            let last = runs.last_mut().filter(|run| run.first.batch == flow.batch);
            match last.map(|run| (flow.index - run.first.index, run)) {
                Some((step, run)) if run.count == 1 => (run.count, run.stride) = (2, step),
                Some((step, run)) if run.count.checked_mul(run.stride) == Some(step) => {
                    run.count += 1
                }
                _ => runs.push(Self {
                    first: flow,
                    count: 1,
                    stride: 1,
                }),
            }
        }
        runs
    }

    pub fn flows(self) -> impl Iterator<Item = FlowId> {
        (0..self.count).map(move |n| FlowId {
            index: self.first.index.wrapping_add(n.wrapping_mul(self.stride)),
            ..self.first
        })
    }
}

#[cfg(test)]
#[test]
fn runs_name_exactly_their_flows_and_a_column_takes_one() {
    let mut rng = fastrand::Rng::with_seed(1);
    for density in [0.0, 0.1, 0.9, 1.0] {
        let all = (0..2).flat_map(|batch| {
            (0..300).map(move |n| FlowId {
                batch,
                index: 7 * n,
            })
        });
        let flows: Vec<_> = all.filter(|_| rng.f64() < density).collect();
        let runs = Run::cover(flows.clone());
        assert!(density < 1.0 || runs.len() == 2);
        assert_eq!(Vec::from_iter(runs.into_iter().flat_map(Run::flows)), flows);
    }
}
