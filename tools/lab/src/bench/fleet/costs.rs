//! The time and the datagrams that each event in a fleet's life takes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use tokio::time::sleep;

use super::{Fleet, HELD_LEASE, PATIENCE, POLL};
use crate::bench::Figures;
use crate::bench::rig::Bench;

/// Each host beats once in this time.
const REST: Duration = Duration::from_secs(30);
/// What an event sets off is counted for this much longer.
const LINGER: Duration = Duration::from_secs(1);
const SHORT_LEASE: Duration = Duration::from_millis(500);
const REPEATS: usize = 5;

/// Counts the UDP datagrams of the whole network namespace, beyond those of a fleet at rest.
struct Meter<'a> {
    figures: &'a mut Figures,
    per_s_at_rest: f64,
}

/// `procfs::net::snmp` fails on this file in a new namespace.
fn datagrams() -> Result<f64> {
    let text = std::fs::read_to_string("/proc/net/snmp")?;
    let mut rows = text.lines().filter_map(|line| line.strip_prefix("Udp: "));
    let (names, counts) = rows.next().zip(rows.next()).unwrap_or_default();
    let sent = (names.split(' ').zip(counts.split(' '))).find(|it| it.0 == "OutDatagrams");
    Ok(sent.context("the kernel counts no datagrams")?.1.parse()?)
}

impl Meter<'_> {
    async fn of<T>(&mut self, name: &str, event: impl Future<Output = Result<T>>) -> Result<T> {
        let (began, before) = (Instant::now(), datagrams()?);
        let result = event.await.with_context(|| format!("event {name}"))?;
        (self.figures).add(format!("fleet_{name}_s"), began.elapsed().as_secs_f64());
        sleep(LINGER).await;
        let sent = datagrams()? - before - self.per_s_at_rest * began.elapsed().as_secs_f64();
        self.figures.add(format!("fleet_{name}_datagrams"), sent);
        Ok(result)
    }

    async fn rest(&mut self, name: &str) -> Result<()> {
        sleep(REST / 3).await;
        let before = datagrams()?;
        sleep(REST).await;
        self.per_s_at_rest = (datagrams()? - before) / REST.as_secs_f64();
        (self.figures).add(format!("fleet_{name}_datagrams_per_s"), self.per_s_at_rest);
        Ok(())
    }
}

pub async fn costs(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    let mut meter = Meter {
        figures,
        per_s_at_rest: 0.0,
    };
    let mut fleet = meter.of("founding", Fleet::found(bench)).await?;
    meter.of("filling", fleet.fill()).await?;
    let (cluster, founders) = (&fleet.rig.cluster, 0..fleet.stable);
    meter.rest("idle").await?;
    let status = Process::new(cluster.pid(fleet.stable)? as i32)?.status()?;
    let resident_kib = status.vmrss.context("a daemon has no memory")?;
    (meter.figures).add("fleet_transient_idle_mib", resident_kib as f64 / 1024.0);

    meter.of("join", fleet.join(1)).await?;
    meter.of("leave", fleet.leave(1)).await?;
    let join = async {
        let hosts = cluster.join(1, false).await?;
        fleet.settle(founders.clone().chain(hosts.clone())).await?;
        Ok(hosts)
    };
    let voter = meter.of("stable_join", join).await?;
    meter.of("stable_leave", cluster.leave(&voter)).await?;

    fleet.kill_some()?;
    meter.rest("dead").await?;
    for _ in 0..REPEATS {
        for (name, is_stable) in [("restart", false), ("stable_restart", true)] {
            let hosts = fleet.load.hosts().into_iter().map(|it| it.number);
            let fitting = Vec::from_iter(hosts.filter(|it| founders.contains(it) == is_stable));
            let host = fastrand::choice(fitting).context("no such host runs")?;
            let restart = async {
                cluster.restart(host)?;
                fleet.settle([host]).await
            };
            meter.of(name, restart).await?;
        }
    }
    sleep(REST / 3).await;
    for _ in 0..REPEATS {
        let stage = fleet.load.complete(fleet.load.draw(), SHORT_LEASE).await?;
        let lapse = async {
            let (receiver, began) = (&stage.hosts[1].client, Instant::now());
            while (receiver.list(None, 100).await?.iter()).any(|it| it.id == stage.id) {
                ensure!(began.elapsed() < PATIENCE, "the lease never lapsed");
                sleep(POLL).await;
            }
            Ok(())
        };
        meter.of("lapse", lapse).await?;
    }

    // The dead hosts stay down, and it ends with the first new stage.
    let power_cut = async {
        let hosts = Vec::from_iter(fleet.load.hosts().iter().map(|it| it.number));
        hosts.iter().try_for_each(|&it| cluster.kill(it))?;
        hosts.iter().try_for_each(|&it| cluster.begin_restart(it))?;
        (hosts.iter()).try_for_each(|&it| cluster.wait_until_listening(it))?;
        fleet.load.complete(fleet.load.draw(), HELD_LEASE).await
    };
    meter.of("power_cut", power_cut).await?;
    (fleet.check_held("fleet_power_cut_held_waiting", meter.figures)).await
}
