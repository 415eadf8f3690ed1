//! `tagflow keep`: has a host take over files or bytes, as a batch of an independent coflow.

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, ensure};
use tagflow_api::{CoflowId, limits};

use super::connect::Connect;
use super::manifest::from_base;

#[derive(clap::Args)]
pub struct Args {
    id: CoflowId,
    /// A number of your choice for the batch. Repeating it with the same files changes nothing
    batch: u32,
    /// Files on the host, which may be deleted afterwards; or - alone, for up to 64 MiB of standard input
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The task that it is an attempt at, as for `add`
    #[arg(long, value_name = "N")]
    task: Option<u32>,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    let (id, batch, task) = (args.id, args.batch, args.task);
    let input = (args.files == [Path::new("-")])
        .then(standard_input)
        .transpose()?;
    let base = std::env::current_dir()?;
    let absolute = |path: &PathBuf| {
        let joined = from_base(&base, path).into_os_string().into_string();
        joined.map_err(|path| anyhow!("{} is not UTF-8", path.display()))
    };
    let paths = args.files.iter().map(absolute).collect::<Result<_>>()?;
    args.connect.run(async |session| {
        let kept = match input {
            Some(bytes) => session.client.keep_bytes(id, batch, task, bytes).await?,
            None => session.client.keep_files(id, batch, task, paths).await?,
        };
        for path in kept.paths {
            println!("{path}");
        }
        Ok(())
    })
}

fn standard_input() -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    io::stdin()
        .take(limits::BODY_BYTES as u64 + 1)
        .read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() <= limits::BODY_BYTES,
        "standard input has over {} MiB: hand it over in several batches, or in a file",
        limits::BODY_BYTES >> 20
    );
    Ok(bytes)
}
