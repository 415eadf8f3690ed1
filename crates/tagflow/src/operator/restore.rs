//! `tagflow restore`: says what only an operator can know of a host's directories.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tagflow_daemon::config::Config;
use tagflow_store::Restore;

#[derive(clap::Args)]
pub struct Args {
    word: Word,
    /// The host's configuration
    #[arg(long, value_name = "FILE", default_value = "/etc/tagflow/tagflow.toml")]
    config: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Word {
    /// No later state is to be expected: this host has the present host list, and what only other
    /// directories hold is given up
    Accept,
    /// The disks were restored from a block snapshot, which shows no trace of that. Run it before the
    /// daemon starts
    Mark,
}

pub fn run(args: Args) -> Result<()> {
    let (word, next) = match args.word {
        Word::Accept => (
            Restore::Accepted,
            "Accepted. Start the daemon, or run `tagflow reload` if it is running.",
        ),
        Word::Mark => (
            Restore::Marked,
            "Marked. From its next start, this host waits for a peer to confirm its host list.",
        ),
    };
    let mut has_store = false;
    for directory in Config::load(&args.config)?.storage.dir.iter() {
        let left = word.leave_in(directory);
        has_store |= left.with_context(|| format!("cannot write in {}", directory.display()))?;
    }
    ensure!(has_store, "no directory of storage.dir holds a store");
    println!("{next}");
    Ok(())
}
