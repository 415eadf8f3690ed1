//! A fleet of stable founders and transient hosts, which come, go and die.

mod costs;
mod life;
mod load;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tagflow_api::HostId;

pub use self::costs::costs;
pub use self::life::life;
use self::load::{FLOW_BYTES, Load, Stage};
use super::Figures;
use super::rig::{Bench, Rig};
use crate::cluster;

const FEWEST_STABLE: HostId = 12;
const JOINS_AT_ONCE: usize = 100;
const HELD_LEASE: Duration = Duration::from_secs(86_400);
const POLL: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(600);

struct Fleet {
    rig: Rig,
    load: Arc<Load>,
    size: usize,
    /// The founders have the numbers below this.
    stable: HostId,
    /// Complete from the start, and checked at the end.
    held: Vec<Stage>,
}

impl Fleet {
    /// Starts the tenth of the hosts that is stable.
    async fn found(bench: Bench<'_>) -> Result<Self> {
        let size = bench.options.fleet_hosts;
        let stable = (size / 10).max(FEWEST_STABLE);
        let layout = cluster::Options {
            data_root: bench.options.memory_root.clone(),
            room: 2 * size,
            ..cluster::Options::new(stable)
        };
        // Hundreds of daemons share the cores.
        let settings = ["link.realtime = false", "link.gbps = 1.0"];
        let rig = bench.start_as(layout, None, 2 * FLOW_BYTES, &settings)?;
        let fleet = Self {
            load: Load::new(&rig),
            rig,
            size: size as usize,
            stable,
            held: Vec::new(),
        };
        fleet.load.add(&fleet.rig, 0..stable);
        fleet.settle(0..stable).await?;
        Ok(fleet)
    }

    /// Has the other hosts join.
    async fn fill(&mut self) -> Result<()> {
        while let left @ 1.. = self.size - self.load.hosts().len() {
            self.join(left.min(JOINS_AT_ONCE)).await?;
        }
        for _ in 0..self.size.div_ceil(40) {
            let stage = self.load.complete(self.load.draw(), HELD_LEASE).await?;
            self.held.push(stage);
        }
        Ok(())
    }

    async fn join(&self, count: usize) -> Result<()> {
        let hosts = self.rig.cluster.join(count, true).await?;
        self.load.add(&self.rig, hosts);
        Ok(())
    }

    /// Whether the host is of that kind, and no held stage needs it.
    fn is_spare(&self, host: HostId, is_stable: bool) -> bool {
        let mut holders = self.held.iter().flat_map(|stage| &stage.hosts);
        (host < self.stable) == is_stable && holders.all(|it| it.number != host)
    }

    /// Has transient hosts leave, once their stages are over. Returns how many did.
    async fn leave(&self, count: usize) -> Result<usize> {
        let hosts = self.load.withdraw(count, |it| self.is_spare(it, false));
        while hosts.iter().any(|host| Arc::strong_count(host) > 1) {
            tokio::time::sleep(POLL).await;
        }
        let numbers = Vec::from_iter(hosts.iter().map(|host| host.number));
        self.rig.cluster.leave(&numbers).await?;
        Ok(numbers.len())
    }

    fn kill(&self, count: usize, is_stable: bool) -> Result<()> {
        for host in self.load.withdraw(count, |it| self.is_spare(it, is_stable)) {
            host.has_vanished.store(true, Relaxed);
            self.rig.cluster.kill(host.number)?;
        }
        Ok(())
    }

    /// Kills 2% of each kind of host, and at least one.
    fn kill_some(&self) -> Result<()> {
        let stable = self.stable as usize;
        self.kill(stable.div_ceil(50), true)?;
        self.kill((self.size - stable).div_ceil(50), false)
    }

    async fn settle(&self, hosts: impl IntoIterator<Item = HostId>) -> Result<()> {
        let began = Instant::now();
        for host in hosts {
            while self.rig.cluster.client(host).host().await?.handovers_left > 0 {
                ensure!(began.elapsed() < PATIENCE, "host {host} never caught up");
                tokio::time::sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// Checks the held stages, and notes under `key` how many cannot be answered for.
    async fn check_held(&self, key: &str, figures: &mut Figures) -> Result<()> {
        let checks = self.held.iter().map(async |stage| {
            let checked = tokio::time::timeout(Duration::from_secs(30), self.load.check(stage));
            anyhow::Ok(!matches!(checked.await.ok().transpose()?, Some(None)))
        });
        let waiting = futures_util::future::try_join_all(checks).await?;
        figures.add(key, waiting.into_iter().filter(|&it| it).count() as f64);
        self.rig.cluster.check()
    }
}
