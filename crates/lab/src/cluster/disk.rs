//! Slows, fails and damages a host's storage directory.

use std::fs;
use std::path::Path;

use anyhow::Result;

use super::Options;

/// Makes the directory before its host first starts.
pub(super) fn prepare(disk: &Path, options: &Options) -> Result<()> {
    fs::create_dir_all(disk)?;
    if options.host_faults || options.disk_gbps.is_some() {
        fs::create_dir_all(disk.join("faults"))?;
    }
    if let Some(gbps) = options.disk_gbps {
        let bytes_per_s = (gbps * 1e9 / 8.0) as u64;
        fs::write(disk.join("faults/slow"), bytes_per_s.to_string())?;
    }
    Ok(())
}
