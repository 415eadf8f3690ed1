//! Gathers a finished run's shards into a report.

use tagflow_fabric::model::{Link, LinkCounters};
use tagflow_measure::report::{Conditions, Kind, Outcome, Report, StageResult};
use tagflow_protocol::Nanos;
use tagflow_protocol::transport::{Counters, Policy};

use super::clients::{Cast, Clients, Ending};
use super::divergence::Divergence;
use crate::world::{Node, Shard, longest_queue_wait, millis, worst_shares};

pub fn report(
    policy: Policy,
    conditions: Conditions,
    cast: &Cast,
    mut shards: Vec<Shard<Clients>>,
    end: Nanos,
) -> Report {
    let mut report = Report::new(policy, Kind::Simulated, conditions);
    let mut violations = Vec::new();
    let mut endings: Vec<Option<Ending>> = cast.workload.stages.iter().map(|_| None).collect();
    for clients in shards.iter_mut().map(|shard| &mut shard.scenario) {
        violations.append(&mut clients.violations);
        report.timeline = report.timeline.take().or(clients.timeline.take());
        for ending in clients.endings.drain(..) {
            let stage = ending.stage;
            endings[stage] = Some(ending);
        }
    }
    violations.sort();
    report.violations = violations
        .into_iter()
        .map(|violation| violation.1)
        .collect();
    add_stages(&mut report, cast, endings, end);
    report.verified = report.violations.is_empty();

    let nodes: Vec<&Node> = shards.iter().flat_map(|shard| &shard.world.nodes).collect();
    add_links(&mut report, &nodes, end, cast.workload.link_bytes_per_s());
    add_counters(&mut report, &nodes);
    let queue_wait = longest_queue_wait(nodes);
    let mut divergence = Divergence::default();
    for sample in 0..cast.samples.0 {
        let views = shards
            .iter_mut()
            .map(|shard| &mut shard.scenario.views[sample]);
        divergence.add(&views.flat_map(std::mem::take).collect::<Vec<_>>());
    }
    let share = |part: u64, whole: u64| part as f64 / whole.max(1) as f64;
    let events: u64 = shards.iter().map(|shard| shard.world.events_run).sum();
    // Fair sharing has no order to disagree about.
    if policy != Policy::Fair {
        let disagreement = share(divergence.disagreements, divergence.comparisons);
        let overtaken = share(divergence.overtaken, divergence.pairs);
        add(
            &mut report,
            [
                ("order_disagreement_share", disagreement),
                ("out_of_arrival_order_share", overtaken),
            ],
        );
    }
    let figures = [
        ("queue_wait_max_ms", millis(queue_wait)),
        ("peak_active_stages", peak_active(&report.stages) as f64),
        ("simulated_ms", millis(end)),
        ("simulator_events", events as f64),
    ];
    add(&mut report, figures);
    report
}

fn add(report: &mut Report, figures: impl IntoIterator<Item = (&'static str, f64)>) {
    let named = figures
        .into_iter()
        .map(|(name, value)| (name.to_string(), value));
    report.figures.extend(named);
}

fn add_stages(report: &mut Report, cast: &Cast, endings: Vec<Option<Ending>>, end: Nanos) {
    let link = cast.workload.link_bytes_per_s();
    let mut stuck = Vec::new();
    for (number, (stage, ending)) in cast.workload.stages.iter().zip(endings).enumerate() {
        let account = cast.account(number);
        let ending = ending.unwrap_or_else(|| {
            let state = account.shortfall().unwrap_or("everything saved".into());
            let reason = format!("stage {} never ended, with {state}", stage.id);
            stuck.push(reason.clone());
            Ending {
                stage: number,
                at: end,
                outcome: Outcome::Failed,
                reason: Some(reason),
            }
        });
        let senders = stage.senders.iter().map(|sender| sender.host);
        let mut hosts = senders.chain(stage.receivers.iter().map(|receiver| receiver.host));
        if !hosts.any(|host| cast.outage.hits(host)) {
            report.longest_wait_ms = report
                .longest_wait_ms
                .max(millis(account.longest_wait(ending.at)));
        }
        let completion_ms = millis(ending.at) - stage.arrival_ms;
        report.stages.push(StageResult {
            reason: ending.reason,
            ..StageResult::new(stage, link, ending.outcome, completion_ms)
        });
    }
    if let Some(first) = stuck.first() {
        report
            .violations
            .push(format!("{first} ({} such stages)", stuck.len()));
    }
}

fn add_links(report: &mut Report, nodes: &[&Node], end: Nanos, link_bytes_per_s: u64) {
    (report.control_share_max, report.overhead_share_max) =
        worst_shares(nodes.iter().copied(), end, link_bytes_per_s);
    let links = nodes.iter().flat_map(|node| node.port.links());
    let all = links
        .map(Link::counters)
        .fold(LinkCounters::default(), LinkCounters::merge);
    add(
        report,
        [
            ("queue_drops", all.drops as f64),
            ("deepest_queue_bytes", all.deepest_bytes as f64),
        ],
    );
}

fn add_counters(report: &mut Report, nodes: &[&Node]) {
    let boots = || nodes.iter().flat_map(|node| node.counted());
    let sum = |counter: fn(Counters) -> u64| {
        boots().map(|boot| counter(boot.transport)).sum::<u64>() as f64
    };
    let control_bytes: u64 = boots().map(|boot| boot.control.bytes_sent).sum();
    let figures = [
        ("sent_bytes", sum(|counters| counters.bytes_sent)),
        ("lost_bytes", sum(|counters| counters.bytes_lost)),
        ("duplicate_bytes", sum(|counters| counters.bytes_duplicate)),
        ("grants", sum(|counters| counters.grants)),
        ("grants_returned", sum(|counters| counters.grants_returned)),
        ("grants_lapsed", sum(|counters| counters.grants_lapsed)),
        ("turns", sum(|counters| counters.turns)),
        ("control_plane_bytes", control_bytes as f64),
    ];
    add(report, figures);
}

fn peak_active(stages: &[StageResult]) -> i64 {
    let span = |stage: &StageResult| {
        [
            (stage.arrival_ms, 1),
            (stage.arrival_ms + stage.completion_ms, -1),
        ]
    };
    let mut changes: Vec<(f64, i64)> = stages.iter().flat_map(span).collect();
    changes.sort_by(|a, b| a.0.total_cmp(&b.0));
    let active = changes.iter().scan(0, |active, change| {
        *active += change.1;
        Some(*active)
    });
    active.max().unwrap_or(0)
}
