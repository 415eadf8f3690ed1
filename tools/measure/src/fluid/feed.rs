//! Where the model's stages come from: a list, or something that waits for earlier ones to end.

use super::Network;
use crate::workload::Workload;

/// Times are in seconds.
pub trait Feed {
    /// When the next stage arrives, or infinity if none will until one has ended.
    fn next_arrival(&self) -> f64;
    /// That stage.
    fn take(&mut self) -> Arrival;
    fn ended(&mut self, number: usize, took: f64);
}

pub struct Arrival {
    pub number: usize,
    /// It takes no less than this.
    pub least: f64,
    /// Its time on empty links, which sets how long a step may be.
    pub alone: f64,
    pub transfers: Vec<Transfer>,
}

#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub from: u32,
    pub to: u32,
    pub bytes: f64,
    /// How long after the arrival its data exists.
    pub ready: f64,
    /// Under fair sharing, it has the claim of so many flows.
    pub connections: f64,
}

/// A workload's stages, each at its own time.
pub(super) struct Listed<'a> {
    workload: &'a Workload,
    link_rate: u64,
    next: usize,
    pub completion_ms: Vec<f64>,
}

impl<'a> Listed<'a> {
    pub fn new(workload: &'a Workload, network: &Network) -> Self {
        Self {
            workload,
            link_rate: network.link_rate as u64,
            next: 0,
            completion_ms: vec![0.0; workload.stages.len()],
        }
    }
}

impl Feed for Listed<'_> {
    fn next_arrival(&self) -> f64 {
        let next = self.workload.stages.get(self.next);
        next.map_or(f64::INFINITY, |stage| stage.arrival_ms / 1e3)
    }

    fn take(&mut self) -> Arrival {
        let (number, stage) = (self.next, &self.workload.stages[self.next]);
        self.next += 1;
        let mut transfers = Vec::new();
        for (entry, sender) in stage.senders.iter().enumerate() {
            let lengths = stage.receivers.iter().zip(stage.sent_by(entry));
            let crossing = lengths.filter(|(to, bytes)| to.host != sender.host && *bytes > 0);
            transfers.extend(crossing.map(|(receiver, bytes)| Transfer {
                from: sender.host,
                to: receiver.host,
                bytes: bytes as f64,
                ready: sender.ready_ms / 1e3,
                connections: 1.0,
            }));
        }
        let latest_ms = stage.senders.iter().map(|sender| sender.ready_ms);
        Arrival {
            number,
            least: latest_ms.fold(0.0, f64::max) / 1e3,
            alone: stage.alone_ms(self.link_rate) / 1e3,
            transfers,
        }
    }

    fn ended(&mut self, number: usize, took: f64) {
        self.completion_ms[number] = took * 1e3;
    }
}
