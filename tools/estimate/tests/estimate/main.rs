mod forecasts;
mod reading;

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use tagflow_estimate::{Cluster, Forecast, Log};

/// On links of a megabyte a second. An error has all of its causes.
fn estimate(paths: &[&Path], hosts: u32) -> Result<Forecast, String> {
    let run = || {
        let logs = Log::find(&Vec::from_iter(paths.iter().map(PathBuf::from)))?;
        let read: anyhow::Result<Vec<_>> = logs.iter().map(|log| log.read(&|_| ())).collect();
        let cluster = Cluster {
            link_gbps: 0.008,
            hosts: NonZeroU32::new(hosts),
        };
        Forecast::new(&read?, cluster, &|| ())
    };
    run().map_err(|error| format!("{error:#}"))
}
