//! Measures what it costs others when the senders of the best-ranked coflows die or freeze.
//!
//!     cargo run --release -p tagflow-lab --example stalled_senders -- TAGFLOW [WORKLOAD]
//!
//! With only the path of the `tagflow` binary, it times how soon a link passes to the next
//! coflows. With a workload, it compares the stages that do not involve the stalled hosts with the
//! same stages in a run without faults.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use tagflow_api::{Client, CoflowId, Flow, HostId, Submission, new_id};
use tagflow_lab::cluster::{Cluster, Options};
use tagflow_lab::replay::{self, peak_ms, replay};
use tagflow_measure::report::{Report, quantile};
use tagflow_measure::workload::{Scale, Workload};
use tokio::time::sleep;

type Act = fn(&Cluster, HostId) -> Result<()>;
const STALLS: [(&str, Act, Act); 2] = [
    ("killed", Cluster::kill, Cluster::restart),
    ("paused", Cluster::pause, Cluster::resume),
];

const TRIALS: usize = 10;
/// A link has passed on once the others get this much of it over one window.
const PASSED_SHARE: f64 = 0.8;
const WINDOW: Duration = Duration::from_millis(20);

const MOST_VICTIMS: usize = 4;
const OUTAGE: Duration = Duration::from_secs(10);
const SET_UP: Duration = Duration::from_secs(8);

#[tokio::main]
async fn main() -> Result<()> {
    let mut args = std::env::args_os().skip(1);
    let program = args.next().context("expected TAGFLOW [WORKLOAD]")?;
    let options = |hosts, link_gbps| Options {
        link_gbps,
        program: Some(program.clone().into()),
        ..Options::new(hosts)
    };
    if let Some(path) = args.next() {
        let workload = Workload::load(Path::new(&path))?;
        let options = options(workload.hosts.try_into()?, workload.link_gbps);
        return compare_bystanders(&workload, options).await;
    }
    for gbps in [0.1, 1.0] {
        for (name, stall, _) in STALLS {
            let mut times = Vec::new();
            for _ in 0..TRIALS {
                times.push(time_handover(options(8, gbps), stall).await?.as_millis());
            }
            times.sort_unstable();
            println!("{gbps} Gbps, sender {name}: the link passes on after {times:?} ms");
        }
    }
    Ok(())
}

/// Host 0 sends the best-ranked coflow to host 1, and three larger ones wait behind it. Returns
/// the time from the fault to the end of the first window that those three fill.
async fn time_handover(options: Options, stall: Act) -> Result<Duration> {
    let rate = options.link_gbps * 1e9 / 8.0;
    let cluster = Cluster::start(options)?;
    let receiver = cluster.client(1);
    let mut ids = Vec::new();
    for (from, seconds) in [(0, 2.0), (2, 20.0), (3, 20.0), (4, 20.0)] {
        let (path, bytes) = (
            cluster.source_root().join(from.to_string()),
            (rate * seconds) as u64,
        );
        let file = std::fs::File::create(&path)?;
        file.set_len(bytes).and_then(|()| file.sync_all())?;
        let flow = Flow {
            bytes: Some(bytes),
            is_final: true,
            ..Flow::file(from, 1, path.display().to_string())
        };
        let submission = Submission {
            flows: vec![flow],
            ..Submission::default()
        };
        ids.push(receiver.submit(new_id(), &submission).await?.id);
    }
    sleep(Duration::from_millis(600)).await;
    let before = moved_by_others(&receiver, ids[0]).await?;
    ensure!(
        before < 0.1 * rate,
        "the first coflow did not have the link"
    );

    let stalled = Instant::now();
    stall(&cluster, 0)?;
    let mut samples: Vec<(Instant, f64)> = Vec::new();
    while stalled.elapsed() < OUTAGE {
        let (moved, now) = (moved_by_others(&receiver, ids[0]).await?, Instant::now());
        if let Some((then, earlier)) = samples.iter().rfind(|(then, _)| now - *then >= WINDOW)
            && moved - earlier >= PASSED_SHARE * rate * (now - *then).as_secs_f64()
        {
            break;
        }
        samples.push((now, moved));
        sleep(Duration::from_millis(1)).await;
    }
    Ok(stalled.elapsed())
}

async fn moved_by_others(receiver: &Client, leader: CoflowId) -> Result<f64> {
    let queue = receiver.host_with_queues(8).await?.downlink;
    let others = queue.iter().filter(|entry| entry.coflow != Some(leader));
    Ok(others.map(|entry| entry.bytes_moved as f64).sum())
}

async fn compare_bystanders(workload: &Workload, cluster: Options) -> Result<()> {
    let (calm, _) = run(workload, &cluster, None).await?;
    let (from_ms, to_ms) = (
        peak_ms(workload) as f64,
        (peak_ms(workload) + OUTAGE.as_millis() as u64) as f64,
    );
    for (name, stall, mend) in STALLS {
        let (faulty, victims) = run(workload, &cluster, Some((stall, mend))).await?;
        println!("hosts {victims:?} {name} from {from_ms} to {to_ms} ms");
        for (span, from_ms, to_ms) in [
            ("the whole run", 0.0, f64::MAX),
            ("the outage", from_ms, to_ms),
        ] {
            let bystanders: Vec<usize> = (0..workload.stages.len())
                .filter(|&number| {
                    let stage = &workload.stages[number];
                    let senders = stage.senders.iter().map(|sender| sender.host);
                    let mut hosts = senders.chain(stage.receivers.iter().map(|r| r.host));
                    let end_ms = stage.arrival_ms + calm.stages[number].completion_ms;
                    end_ms >= from_ms
                        && stage.arrival_ms <= to_ms
                        && !hosts.any(|host| victims.contains(&host))
                })
                .collect();
            let [(mean, p99), (calm_mean, calm_p99)] =
                [&faulty, &calm].map(|report| mean_and_p99(report, &bystanders));
            println!(
                "  {} bystanders in {span}: mean {mean:.0} / {calm_mean:.0} ms = {:.2}, \
                 p99 {p99:.0} / {calm_p99:.0} ms = {:.2}",
                bystanders.len(),
                mean / calm_mean,
                p99 / calm_p99,
            );
        }
    }
    Ok(())
}

fn mean_and_p99(report: &Report, stages: &[usize]) -> (f64, f64) {
    let mut times: Vec<f64> = stages
        .iter()
        .map(|&n| report.stages[n].completion_ms)
        .collect();
    times.sort_by(f64::total_cmp);
    (
        times.iter().sum::<f64>() / times.len() as f64,
        quantile(&times, 0.99),
    )
}

async fn run(
    workload: &Workload,
    cluster: &Options,
    fault: Option<(Act, Act)>,
) -> Result<(Report, BTreeSet<HostId>)> {
    let name = format!("stalled-{}", std::process::id());
    let options = replay::Options {
        cluster: Options {
            name: Some(name.clone()),
            ..cluster.clone()
        },
        name: name.clone(),
        scale: Scale::default(),
        chaos_seed: None,
        starved: false,
        // The replay kills nothing itself, but its clients are ready for faults.
        at_peak: Some(replay::Outage::Kill { share: 0.0 }),
        check_at_once: false,
        start_ms: Some(
            (SystemTime::now() + SET_UP)
                .duration_since(UNIX_EPOCH)?
                .as_millis() as u64,
        ),
    };
    let owned = workload.clone();
    let replaying = tokio::task::spawn_blocking(move || replay(&owned, &options));
    let mut victims = BTreeSet::new();
    if let Some((stall, mend)) = fault {
        sleep(SET_UP + Duration::from_millis(peak_ms(workload))).await;
        let cluster = Cluster::open(&name)?;
        victims = leading_senders(&cluster).await?;
        victims.iter().try_for_each(|&host| stall(&cluster, host))?;
        sleep(OUTAGE).await;
        victims.iter().try_for_each(|&host| mend(&cluster, host))?;
    }
    let (report, _) = replaying.await??;
    ensure!(report.passed(), "{report}");
    Ok((report, victims))
}

/// The hosts that are sending the best-ranked coflows, in the order of those ranks.
async fn leading_senders(cluster: &Cluster) -> Result<BTreeSet<HostId>> {
    let ask = |host| async move { cluster.client(host).host_with_queues(1).await };
    let asked = cluster.options().local_hosts().map(ask);
    let mut leading = BTreeMap::new();
    for info in futures_util::future::try_join_all(asked).await? {
        leading.extend(
            info.uplink
                .first()
                .map(|first| ((first.rank, info.host), info.host)),
        );
    }
    Ok(leading.into_values().take(MOST_VICTIMS).collect())
}
