//! Judges each host by what it and the others said.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagflow_api::{Condition, FleetHost, HostId, Vitals};

use super::answers::{self, SAMPLE};
use crate::config::HostList;

/// A host is slow if its answer took this much longer than most did,
const LATE: Duration = Duration::from_millis(500);
/// or it lost more than one in this many of the bytes sent to it, and more than a burst or two.
const LOSS_SHARE: u64 = 20;
const LEAST_LOST_BYTES_PER_S: u64 = 1 << 20;
/// A clock that is this far from most is remarked on.
const SKEW_MS: i64 = 1_000;
/// So is a chain that is so far behind most. Asking a fleet takes seconds, and each can bring an epoch.
const LAGGING_EPOCHS: u64 = 100;

pub struct Heard {
    vitals: Vitals,
    /// The time for the question and the answer to travel and be served.
    delay: Duration,
    /// Of its clock, over this host's.
    lead_ms: i64,
}

impl Heard {
    /// For an answer that has just come.
    pub fn new(vitals: Vitals, took: Duration) -> Self {
        Self {
            delay: took.saturating_sub(SAMPLE),
            lead_ms: (vitals.clock_micros / 1_000) as i64 - answers::clock().as_millis() as i64,
            vitals,
        }
    }
}

/// What is usual among the hosts that answered.
struct Norm {
    delay: Duration,
    lead_ms: i64,
    epoch: u64,
    slow_hosts: BTreeSet<HostId>,
}

pub fn judge(list: &HostList, heard: BTreeMap<HostId, Option<Heard>>) -> Vec<FleetHost> {
    let all = || heard.values().flatten();
    let slow_hosts = all().flat_map(|one| &one.vitals.slow_hosts);
    let norm = Norm {
        delay: median(all().map(|one| one.delay)),
        lead_ms: median(all().map(|one| one.lead_ms)),
        epoch: median(all().map(|one| one.vitals.epoch)),
        slow_hosts: slow_hosts.copied().collect(),
    };
    let describe = |(host, heard): (HostId, Option<Heard>)| {
        let findings = heard.as_ref().map(|heard| findings(host, heard, &norm));
        let findings = findings.unwrap_or(vec![(Condition::Silent, "no answer".into())]);
        let worst = findings.iter().map(|finding| finding.0).min();
        Some(FleetHost {
            host,
            address: list.get(host)?.address.to_string(),
            rack: list.racks().get(&host).cloned(),
            condition: worst.unwrap_or(Condition::Ok),
            remarks: findings.into_iter().map(|finding| finding.1).collect(),
            vitals: heard.map(|heard| heard.vitals),
        })
    };
    heard.into_iter().filter_map(describe).collect()
}

fn findings(host: HostId, heard: &Heard, norm: &Norm) -> Vec<(Condition, String)> {
    let (vitals, mut found) = (&heard.vitals, Vec::new());
    if let Some(cause) = &vitals.disk_fault {
        found.push((Condition::Faulty, format!("cannot write its disk: {cause}")));
    }
    if vitals.draining {
        let left = format!("{} coflows left", vitals.live_coflows);
        found.push((Condition::Draining, left));
    }
    if vitals.disk_bound {
        found.push((Condition::Slow, "its disk holds back its link".into()));
    }
    let lost = vitals.lost_bytes_per_s;
    let sent = lost.saturating_add(vitals.received_bytes_per_s);
    if lost > LEAST_LOST_BYTES_PER_S.max(sent / LOSS_SHARE) {
        let percent = 100.0 * lost as f64 / sent as f64;
        found.push((Condition::Slow, format!("loses {percent:.0}% of its data")));
    }
    if norm.slow_hosts.contains(&host) {
        found.push((Condition::Slow, "holds up a coflow".into()));
    }
    if heard.delay > norm.delay + LATE {
        let delay = format!("took {} ms to answer", heard.delay.as_millis());
        found.push((Condition::Slow, delay));
    }
    let skew_ms = heard.lead_ms - norm.lead_ms;
    if skew_ms.abs() > SKEW_MS + heard.delay.as_millis() as i64 {
        let skew = format!("its clock is off by {:+.1} s", skew_ms as f64 / 1e3);
        found.push((Condition::Ok, skew));
    }
    if vitals.epoch + LAGGING_EPOCHS < norm.epoch {
        found.push((Condition::Ok, "is behind on the membership".into()));
    }
    found
}

fn median<T: Ord + Copy + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    let middle = values.len().saturating_sub(1) / 2;
    values.get(middle).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_host_has_the_worst_condition_that_holds() {
        type Change = fn(&mut Heard);
        use Condition::{Draining, Faulty, Ok, Slow};
        let cases: [(Change, _, _); 11] = [
            (|_| {}, Slow, "holds up a coflow"),
            (|it| it.vitals.slow_hosts = vec![0], Ok, ""),
            (
                |it| it.vitals.disk_bound = true,
                Slow,
                "its disk holds back its link",
            ),
            (|it| it.vitals.lost_bytes_per_s = 4_000_000, Ok, ""),
            (
                |it| it.vitals.lost_bytes_per_s = 25_000_000,
                Slow,
                "loses 20% of its data",
            ),
            (|it| it.delay += 2 * LATE, Slow, "took 1400 ms to answer"),
            (|it| it.delay += LATE / 2, Ok, ""),
            (|it| it.lead_ms -= 2_500, Ok, "its clock is off by -2.5 s"),
            (|it| it.vitals.epoch = 1, Ok, "is behind on the membership"),
            (
                |it| (it.vitals.draining, it.vitals.disk_bound) = (true, true),
                Draining,
                "0 coflows left, its disk holds back its link",
            ),
            (
                |it| it.vitals.disk_fault = Some("x".into()),
                Faulty,
                "cannot write its disk: x",
            ),
        ];
        let lines = (0..12).map(|host| format!("{host} 127.0.0.1:{} {host:064x}\n", host + 1));
        let list: HostList = lines.collect::<String>().parse().unwrap();
        // The asking host is itself slow, and its clock is wrong.
        let heard = cases.map(|(change, ..)| {
            let mut heard = Heard {
                vitals: Vitals::default(),
                delay: Duration::from_millis(400),
                lead_ms: 60_000,
            };
            heard.vitals.epoch = 500;
            heard.vitals.received_bytes_per_s = 100_000_000;
            change(&mut heard);
            Some(heard)
        });
        let judged = judge(&list, (0..).zip(heard.into_iter().chain([None])).collect());
        for (host, (_, condition, remarks)) in judged.iter().zip(cases) {
            assert_eq!(
                (host.condition, &*host.remarks.join(", ")),
                (condition, remarks)
            );
        }
        assert_eq!(judged[11].condition, Condition::Silent);
    }
}
