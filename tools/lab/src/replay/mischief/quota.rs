//! A tenant that wants more than its quota, and is not always honest about its sizes.

use anyhow::Result;
use tagflow_measure::history::Event;

use super::job::Job;
use super::readers;

pub const TOKEN: &str = "token-of-the-tenant-with-a-quota";
const QUOTA_BYTES: usize = 600_000;

pub fn tenant_setting() -> String {
    format!("tenants = [{{ name = 'limited', token = '{TOKEN}', max_bytes = {QUOTA_BYTES} }}]")
}

pub async fn fill(job: &mut Job<'_>, seed: u64) -> Result<()> {
    job.limited = true;
    job.context.record([Event::Limited {
        coflow: job.coflow(),
        quota_bytes: QUOTA_BYTES as u64,
    }]);
    // Every job of a run sends to one host, since quotas are for each host.
    let hosts = &job.context.local;
    let to = hosts.start + (seed % hosts.len() as u64) as u32;
    let (flows, honesty) = (job.rng.usize(1..=4), job.rng.u8(..3));
    for index in 0..flows {
        let length = job.rng.usize(1..QUOTA_BYTES * 5 / 4 / flows);
        job.add_flow(to, length)?;
        job.flows[index].bytes = [None, Some(1), Some(length as u64)][usize::from(honesty)];
    }
    if !(job.submit().await? && job.completes().await?) {
        job.count("mischief_quota_turned_away");
        return Ok(());
    }
    job.count("mischief_quota_completed");
    job.dawdle(3_000.0).await;
    for index in 0..flows {
        readers::read(job, index, 0).await?;
    }
    Ok(())
}
