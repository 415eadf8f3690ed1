//! The one estimate of how long answers take. The transport and the control plane's links both use it.

use crate::Nanos;

/// The least is taken over one or two spans of so many samples. Queues of a host's own making come and
/// go within that: `journal/one-controller.md`.
const SPAN_SAMPLES: u16 = 512;

/// Smoothed as in RFC 6298.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Delay {
    mean: Nanos,
    deviation: Nanos,
    /// Of the last span and of this one.
    least: [Nanos; 2],
    samples: u16,
}

impl Delay {
    /// With a guess, which the samples soon outweigh.
    pub fn new(mean: Nanos) -> Self {
        Self {
            mean,
            deviation: mean,
            least: [Nanos::MAX; 2],
            samples: 0,
        }
    }

    pub fn sample(&mut self, took: Nanos) {
        self.deviation = (3 * self.deviation + self.mean.abs_diff(took)) / 4;
        self.mean = (7 * self.mean + took) / 8;
        self.samples = (self.samples + 1) % SPAN_SAMPLES;
        self.least = match self.samples {
            0 => [self.least[1], took],
            _ => [self.least[0], self.least[1].min(took)],
        };
    }

    /// The delay without queues, or 0 before any sample. Whatever scales with the round trip goes by
    /// this. The mean would feed on itself, since more credit makes longer queues.
    pub fn least(&self) -> Nanos {
        let least = self.least[0].min(self.least[1]);
        if least == Nanos::MAX { 0 } else { least }
    }

    /// An answer that takes longer is overdue.
    pub fn longest(&self) -> Nanos {
        // On a steady path the deviation falls to nothing, and any jitter would be too much.
        self.mean + (4 * self.deviation).max(self.mean / 2)
    }
}
