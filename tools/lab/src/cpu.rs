//! The processor time of a process.

use anyhow::Result;
use procfs::process::Process;

/// In user and kernel mode, so far.
pub fn cpu_seconds(process: &Process) -> Result<f64> {
    let stat = process.stat()?;
    Ok((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}
