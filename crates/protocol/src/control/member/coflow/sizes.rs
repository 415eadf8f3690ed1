//! Compares the lengths of saved flows with those that their batches declared.

use super::Member;
use crate::FlowId;
use crate::control::context::Context;
use crate::control::member::source::too_short;
use crate::control::shares::Receives;
use crate::request::Error;

impl Member {
    pub(super) fn check_declared(&mut self, cx: &Context) {
        if self.lacks_flows() {
            return;
        }
        while let Some(&(batch, _)) = self.declared.last() {
            let last = self.declared.iter().rposition(|it| it.0 != batch);
            let start = last.map_or(0, |other| other + 1);
            let runs = Vec::from_iter(self.declared[start..].iter().map(|it| it.1));
            if let Err(error) = self.check_sizes(cx, batch, &runs) {
                return self.blame(batch, error);
            }
            self.met.edit(|all| {
                all.extend(
                    self.declared
                        .edit(|all| all.split_off(start))
                        .into_iter()
                        .rev(),
                )
            });
        }
    }

    /// No sender can tell that a receiver got too little, as from an index of zeros.
    pub(super) fn check_sizes(
        &self,
        cx: &Context,
        batch: u32,
        runs: &[Receives],
    ) -> Result<(), Error> {
        let mut sums = vec![0; runs.len()];
        for (at, index) in Receives::woven(runs) {
            let saved = self.incoming[&FlowId { batch, index }];
            sums[at] += saved.map_or(0, |copy| copy.meta.length);
        }
        for (run, bytes) in runs.iter().zip(sums).rev() {
            if let Some(declared) = run.bytes.filter(|&declared| bytes < declared) {
                let (host, first) = (cx.host(), run.indexes().next().unwrap_or(0));
                let what = format!("host {host}, the receiver of flow {first} in batch {batch},");
                return Err(too_short(&what, bytes, declared).at(host));
            }
        }
        Ok(())
    }
}
