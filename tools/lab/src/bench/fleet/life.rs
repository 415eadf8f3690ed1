//! Stages beside dead hosts: at rest, while hosts join and leave, and while a tenth of them vanish.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::{sleep, sleep_until};

use super::Fleet;
use crate::bench::Figures;
use crate::bench::figures::quantile;
use crate::bench::rig::Bench;

/// So many hosts join in each round, and as many leave, which makes 100 a minute.
const HOSTS_PER_ROUND: usize = 10;
const ROUND: Duration = Duration::from_secs(6);

pub async fn life(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    let (mut fleet, span) = (Fleet::found(bench).await?, bench.options.fleet_time);
    fleet.fill().await?;
    fleet.kill_some()?;
    let rest = async {
        sleep(span / 15).await;
        Ok(())
    };
    let (calm_ms, ()) = fleet.under_load("calm", figures, rest).await?;

    let vanishing = async {
        let count = (fleet.size - fleet.stable as usize).div_ceil(10);
        for _ in 0..count {
            fleet.kill(1, false)?;
            sleep(span / 5 / count as u32).await;
        }
        Ok(())
    };
    let (vanish_ms, ()) = fleet.under_load("vanish", figures, vanishing).await?;
    let rise = 100.0 * (vanish_ms / calm_ms - 1.0);
    figures.add("fleet_vanish_rise_percent", rise);

    let (_, churn) = (fleet.under_load("churn", figures, fleet.churn(span))).await?;
    figures.merge(churn);
    let mut worst = 0f64;
    for host in fleet.load.hosts() {
        worst = worst.max(host.client.host().await?.counters.control_share_max);
    }
    figures.add("fleet_control_percent", 100.0 * worst);
    fleet.check_held("fleet_held_waiting", figures).await
}

impl Fleet {
    /// Returns the mean time of the stages that ran beside the event, and its result.
    async fn under_load<T>(
        &self,
        name: &str,
        figures: &mut Figures,
        event: impl Future<Output = Result<T>>,
    ) -> Result<(f64, T)> {
        let running = self.load.start();
        let (result, tally) = (event.await, running.finish().await?);
        let (times, failed) = (&tally.times_ms, tally.failures.len());
        ensure!(!times.is_empty(), "no stage ran: {:?}", tally.failures);
        let mean = times.iter().sum::<f64>() / times.len() as f64;
        figures.add(format!("fleet_{name}_stages"), times.len() as f64);
        figures.add(format!("fleet_{name}_failed"), failed as f64);
        figures.add(format!("fleet_{name}_mean_ms"), mean);
        figures.add(format!("fleet_{name}_p99_ms"), quantile(times, 0.99));
        figures.warnings.extend(tally.failures.into_iter().take(5));
        Ok((mean, result?))
    }

    async fn churn(&self, span: Duration) -> Result<Figures> {
        let (began, mut figures) = (Instant::now(), Figures::default());
        let (mut rounds, mut left, mut longest) = (0, 0, Duration::ZERO);
        while began.elapsed() < span {
            let asked = Instant::now();
            self.join(HOSTS_PER_ROUND).await?;
            longest = longest.max(asked.elapsed());
            left += self.leave(HOSTS_PER_ROUND).await?;
            rounds += 1;
            sleep_until((began + rounds * ROUND).into()).await;
        }
        let minutes = began.elapsed().as_secs_f64() / 60.0;
        let joined = rounds as usize * HOSTS_PER_ROUND;
        figures.add("fleet_joins_per_minute", joined as f64 / minutes);
        figures.add("fleet_leaves_per_minute", left as f64 / minutes);
        figures.add("fleet_longest_join_s", longest.as_secs_f64());
        Ok(figures)
    }
}
