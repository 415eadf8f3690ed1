//! Metrics by tenant. A tenant has series only on the hosts where it has done something, and only
//! the hosts that take submissions have histograms.

use std::collections::BTreeMap;
use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use tagflow_protocol::request::{Account, Decided, STAGE_CLASSES_MS};

#[derive(Debug)]
pub struct Tenants {
    pub accounts: BTreeMap<String, Account>,
    pub quota_bytes: BTreeMap<String, u64>,
    /// Calls that were answered with an error, by tenant and code.
    pub errors: BTreeMap<(String, String), u64>,
}

/// A name, its help text, and its value.
type Reading = (&'static str, &'static str, fn(&Account) -> u64);

#[rustfmt::skip]
const GAUGES: [Reading; 4] = [
    ("tenant_coflows", "A tenant's unreleased coflows that this host sends or receives for", |it| it.coflows),
    ("tenant_flows", "Their flows on this host", |it| it.flows),
    ("tenant_bytes", "Their bytes that are stored here, or promised room here", |it| it.bytes),
    ("tenant_calls_in_progress", "A tenant's calls not yet answered", |it| it.calls),
];

#[rustfmt::skip]
const COUNTERS: [Reading; 2] = [
    ("tenant_coflows_failed", "Failed verdicts that this host decided", |it| it.decided.failed),
    ("tenant_completed_bytes", "Bytes, on all hosts, of the coflows that this host found complete", |it| it.decided.bytes),
];

impl Collector for Tenants {
    fn encode(&self, mut page: DescriptorEncoder) -> fmt::Result {
        for (name, help, value) in GAUGES {
            let mut metric = page.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (tenant, account) in &self.accounts {
                (metric.encode_family(&[("tenant", &**tenant)])?)
                    .encode_gauge(&(value(account) as f64))?;
            }
        }
        let (name, help) = ("tenant_quota_bytes", "A tenant's max_bytes");
        let mut metric = page.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (tenant, &bytes) in &self.quota_bytes {
            (metric.encode_family(&[("tenant", &**tenant)])?).encode_gauge(&(bytes as f64))?;
        }
        let (name, help) = (
            "tenant_call_errors",
            "A tenant's calls answered with an error",
        );
        let mut metric = page.encode_descriptor(name, help, None, MetricType::Counter)?;
        for ((tenant, code), count) in &self.errors {
            let labels = [("tenant", &**tenant), ("code", code)];
            (metric.encode_family(&labels)?).encode_counter::<NoLabelSet, _, u64>(count, None)?;
        }
        let stewarded = || {
            let accounts = self.accounts.iter();
            accounts.filter(|(_, account)| account.decided != Decided::default())
        };
        for (name, help, value) in COUNTERS {
            let mut metric = page.encode_descriptor(name, help, None, MetricType::Counter)?;
            for (tenant, account) in stewarded() {
                (metric.encode_family(&[("tenant", &**tenant)])?)
                    .encode_counter::<NoLabelSet, _, u64>(&value(account), None)?;
            }
        }
        let help = "Time from admission to verdict of the coflows that this host found complete";
        let mut metric =
            page.encode_descriptor("stage_seconds", help, None, MetricType::Histogram)?;
        for (tenant, Account { decided, .. }) in stewarded() {
            let bounds = STAGE_CLASSES_MS.map(|ms| ms as f64 / 1e3);
            let bounds = bounds.into_iter().chain([f64::INFINITY]);
            let buckets: Vec<_> = bounds.zip(decided.classes).collect();
            let (sum, count) = (decided.micros as f64 / 1e6, decided.classes.iter().sum());
            (metric.encode_family(&[("tenant", &**tenant)])?)
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
        Ok(())
    }
}
