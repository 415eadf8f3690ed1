//! `tagflow rescue`: lists and copies out the flows in a host's directories, where no host serves them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tagflow_api::{CoflowId, Digest};
use tagflow_daemon::config::Config;
use tagflow_measure::report::bytes;
use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::{FlowId, Ticket};
use tagflow_store::{Error, Rescue, RescueError, create_durably};
use tempfile::NamedTempFile;

use crate::output::plain;

const MOST_READINGS: u32 = 5;

const UNCONFIRMED: &str = "These flows are unconfirmed: no record shows that their coflows were admitted, completed \
    or have no other flows, or that a sender did not send another version later.";

#[derive(clap::Args)]
pub struct Args {
    /// Only these coflows, as the list names them
    #[arg(value_name = "ID")]
    coflows: Vec<String>,
    /// Check each whole flow, and copy it to DIR/ID/BATCH-INDEX.DIGEST.unconfirmed. Without this, they are only listed
    #[arg(short, long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// A data directory, in place of the configuration's. Give all of one host's
    #[arg(long = "dir", value_name = "DIR", conflicts_with = "config")]
    directories: Vec<PathBuf>,
    /// The host's configuration
    #[arg(long, value_name = "FILE", default_value = "/etc/tagflow/tagflow.toml")]
    config: PathBuf,
}

/// Each flow that has any bytes, with its whole copies.
type Flows = BTreeMap<FlowId, Vec<StoredFlow>>;

pub fn run(mut args: Args) -> Result<()> {
    if args.directories.is_empty() {
        let config = Config::load(&args.config)?;
        args.directories.extend(config.storage.dir.iter().cloned());
    }
    (args.coflows.iter_mut()).for_each(|name| name.make_ascii_lowercase());
    let rescue = open(&args.directories)?;
    for damage in rescue.damage() {
        eprintln!("warning: {}", plain(damage));
    }
    let mut coflows = BTreeMap::<String, Flows>::new();
    for (id, copy) in rescue.copies() {
        let Ticket { micros, host, salt } = copy.key.ticket;
        let name = match id {
            Some(id) => CoflowId::from_bytes(id.0).to_string(),
            None => format!("unnamed-{micros}-{host}-{salt}"),
        };
        let flow = copy.key.with_copy(0).flow;
        let copies = coflows.entry(name).or_default().entry(flow).or_default();
        copies.extend(copy.whole().and(Some(*copy)));
    }
    if let Some(name) = args.coflows.iter().find(|it| !coflows.contains_key(*it)) {
        bail!("the directories hold no flow of {}", plain(name));
    }
    coflows.retain(|name, _| args.coflows.is_empty() || args.coflows.contains(name));
    match &args.output {
        Some(output) => copy_all(&rescue, &coflows, output),
        None => {
            list(&coflows);
            Ok(())
        }
    }
}

/// A running daemon may rewrite its journal or free a segment in the middle of a reading.
fn open(directories: &[PathBuf]) -> Result<Rescue> {
    let mut opened = Rescue::open(directories);
    for _ in 1..MOST_READINGS {
        opened = opened.or_else(|_| Rescue::open(directories));
    }
    opened.map_err(|error| match error {
        Error::Io { .. } => {
            anyhow!("{error}. If a daemon runs on these directories, stop it and try again")
        }
        other => other.into(),
    })
}

fn list(coflows: &BTreeMap<String, Flows>) {
    println!(
        "{:<36} {:>8} {:>10} {:>10}",
        "coflow", "whole", "size", "unfinished"
    );
    for (name, flows) in coflows {
        let whole = Vec::from_iter(flows.values().filter_map(|it| it.first()));
        let size = bytes(whole.iter().map(|it| it.meta.length).sum());
        let (count, unfinished) = (whole.len(), flows.len() - whole.len());
        println!("{name:<36} {count:>8} {size:>10} {unfinished:>10}");
    }
    println!("{UNCONFIRMED} Add `-o DIR` to check them and copy them out.");
}

fn copy_all(rescue: &Rescue, coflows: &BTreeMap<String, Flows>, output: &Path) -> Result<()> {
    let (mut copied, mut unfinished, mut damaged) = (0, 0, 0);
    let cannot_write = || format!("cannot write in {}", output.display());
    // They are every tenant's.
    let create = |path: &Path| create_durably(&std::path::absolute(path)?);
    create(output).with_context(cannot_write)?;
    for (name, flows) in coflows {
        let directory = output.join(name);
        create(&directory).with_context(cannot_write)?;
        for (&FlowId { batch, index }, copies) in flows {
            let mut versions = BTreeSet::new();
            for copy in copies {
                match copy_one(rescue, copy, &directory) {
                    Ok(path) => _ = versions.insert(path),
                    Err(RescueError::Output(error)) => {
                        return Err(error).with_context(cannot_write);
                    }
                    Err(error) => eprintln!(
                        "warning: a copy of {name}/{batch}-{index} is left out, since {error}"
                    ),
                }
            }
            match versions.len() {
                0 if copies.is_empty() => unfinished += 1,
                0 => damaged += 1,
                1 => copied += 1,
                count => {
                    eprintln!(
                        "warning: {name}/{batch}-{index} has {count} versions, each in its own file"
                    );
                    copied += 1;
                }
            }
        }
        File::open(&directory)
            .and_then(|it| it.sync_all())
            .with_context(cannot_write)?;
    }
    println!(
        "Copied {copied} flows to {}, and left out {unfinished} that the directories have only parts of. {UNCONFIRMED}",
        output.display()
    );
    ensure!(
        damaged == 0,
        "{damaged} whole flows have no sound copy. If a daemon runs on these directories, stop it and try again"
    );
    Ok(())
}

/// A file gets its name only once all its bytes have been checked and synced, since the store may be emptied next.
fn copy_one(rescue: &Rescue, copy: &StoredFlow, directory: &Path) -> Result<PathBuf, RescueError> {
    let file = NamedTempFile::new_in(directory).map_err(RescueError::Output)?;
    let mut out = BufWriter::new(file.as_file());
    let digest = Digest(rescue.copy_out(copy.key, &mut out)?.0);
    out.flush().map_err(RescueError::Output)?;
    drop(out);
    file.as_file().sync_all().map_err(RescueError::Output)?;
    let FlowId { batch, index } = copy.key.with_copy(0).flow;
    let path = directory.join(format!("{batch}-{index}.{digest}.unconfirmed"));
    (file.persist(&path)).map_err(|it| RescueError::Output(it.error))?;
    Ok(path)
}
