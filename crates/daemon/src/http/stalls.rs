//! The metrics of [`Stalls`].

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use tagflow_protocol::SECOND;

use crate::engine::{Spans, Stalls};

impl Collector for Stalls {
    fn encode(&self, mut page: DescriptorEncoder) -> fmt::Result {
        #[rustfmt::skip]
        let all = [
            ("transport_hold_seconds", "How long one thread kept the others from the links", self.holds),
            ("uplink_gap_seconds", "Time between bursts while the host had flows to send", self.gaps[0]),
            ("downlink_gap_seconds", "Time between arrivals while the host had flows to receive", self.gaps[1]),
        ];
        for (name, help, Spans { counts, sum }) in all {
            let bounds = Spans::BOUNDS_MICROS.map(|micros| micros as f64 / 1e6);
            let buckets = Vec::from_iter(bounds.into_iter().chain([f64::MAX]).zip(counts));
            let (sum, count) = (sum as f64 / SECOND as f64, counts.iter().sum());
            (page.encode_descriptor(name, help, None, MetricType::Histogram)?)
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
        Ok(())
    }
}
