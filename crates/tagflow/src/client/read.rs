//! `tagflow read`: copies saved flows to files or standard output.

use std::fs::{self, File, Permissions};
use std::io::{self, BufWriter, IsTerminal, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tagflow_api::{CoflowId, FlowId};

use super::connect::Connect;
use super::saved::Source;

#[derive(clap::Args)]
pub struct Args {
    id: CoflowId,
    /// Flows by their place in the manifest, from 0: such as 3, or 0-9, or 2/0 for one of batch 2
    #[arg(required = true, value_name = "FLOW", value_parser = span)]
    flows: Vec<Span>,
    /// Write them, joined, to this file [default: standard output]
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Write each to its own file, named BATCH-INDEX, in this directory
    #[arg(long, value_name = "DIR", conflicts_with = "output")]
    into: Option<PathBuf>,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Span {
    batch: u32,
    first: u32,
    last: u32,
}

fn span(text: &str) -> Result<Span, String> {
    let (batch, range) = text.split_once('/').unwrap_or(("0", text));
    let (first, last) = range.split_once('-').unwrap_or((range, range));
    match [batch, first, last].map(str::parse) {
        [Ok(batch), Ok(first), Ok(last)] if first <= last => Ok(Span { batch, first, last }),
        _ => Err(
            "expected a flow's number such as 3, a range such as 0-9, or BATCH/ before either"
                .into(),
        ),
    }
}

pub fn run(args: Args) -> Result<()> {
    let to_terminal = args.output.is_none() && args.into.is_none() && io::stdout().is_terminal();
    ensure!(
        !to_terminal,
        "standard output is a terminal: give -o FILE or --into DIR, or pipe it"
    );
    let wanted = args
        .flows
        .iter()
        .flat_map(|&span| (span.first..=span.last).map(move |first| Span { first, ..span }));
    args.connect.run(async |session| {
        let mut source = Source::new(session, args.id);
        match (&args.into, &args.output) {
            (Some(dir), _) => {
                fs::create_dir_all(dir)
                    .with_context(|| format!("cannot create {}", dir.display()))?;
                for span in wanted {
                    let path = dir.join(format!("{}-{}", span.batch, span.first));
                    save(&mut source, [span], &path).await?;
                }
                sync_directory(dir)
            }
            (None, Some(path)) if is_device(path) => save(&mut source, wanted, path).await,
            (None, Some(path)) => {
                save(&mut source, wanted, path).await?;
                let path = path.canonicalize()?;
                sync_directory(path.parent().unwrap_or(&path))
            }
            (None, None) => {
                // Standard output itself would search every chunk for line ends.
                let output = io::stdout().as_fd().try_clone_to_owned()?;
                copy(&mut source, wanted, &output.into()).await
            }
        }
    })
}

fn is_device(path: &Path) -> bool {
    path.metadata().is_ok_and(|found| !found.is_file())
}

/// A script releases the coflow next, so the new names must outlast a power cut.
fn sync_directory(dir: &Path) -> Result<()> {
    match File::open(dir).and_then(|dir| dir.sync_all()) {
        // A directory may take files and not be readable.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        synced => synced.with_context(|| format!("cannot sync {}", dir.display())),
    }
}

/// The file appears only once it is whole and synced.
async fn save(
    source: &mut Source,
    wanted: impl IntoIterator<Item = Span>,
    path: &Path,
) -> Result<()> {
    let cannot_write = || format!("cannot write {}", path.display());
    if is_device(path) {
        let device = File::create(path).with_context(cannot_write)?;
        return copy(source, wanted, &device).await;
    }
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let staged = tempfile::Builder::new()
        .suffix(".partial")
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(path.parent().unwrap_or(&path))
        .with_context(cannot_write)?;
    copy(source, wanted, staged.as_file()).await?;
    staged.as_file().sync_all().with_context(cannot_write)?;
    staged.persist(&path).map(drop).with_context(cannot_write)
}

/// Copies the first flow of each span.
async fn copy(
    source: &mut Source,
    wanted: impl IntoIterator<Item = Span>,
    file: &File,
) -> Result<()> {
    let mut output = BufWriter::new(file);
    for Span { batch, first, last } in wanted {
        let flow = FlowId {
            batch,
            index: first,
        };
        let copied = source.copy(flow, last, &mut output).await;
        copied.with_context(|| format!("flow {batch}/{first}"))?;
    }
    output.flush().map_err(crate::output::failed)
}
