//! `tagflow read`: copies saved flows to files or standard output.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io::{self, BufWriter, IsTerminal, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tagflow_api::{CoflowId, FlowId, PartitionRequest};
use tokio::task::{JoinHandle, spawn_blocking};

use super::connect::Connect;
use super::destination::{Destination, create_directory, sync_directory};
use super::saved::Source;

const SYNCS_AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct Args {
    id: CoflowId,
    /// Flows by their place in the manifest, from 0: such as 3, or 0-9, or 2/0 for one of batch 2
    #[arg(required_unless_present = "partitions", value_name = "FLOW", value_parser = span)]
    flows: Vec<Span>,
    /// In place of flows, these partitions of every sender, joined: such as 3, or 0-9
    #[arg(long, value_name = "RANGE", value_parser = partitions, conflicts_with_all = ["flows", "into"])]
    partitions: Option<Range<u32>>,
    /// With --partitions, only the senders of these batches, such as 0,2,5
    #[arg(
        long,
        value_name = "LIST",
        value_delimiter = ',',
        requires = "partitions",
        conflicts_with = "flows"
    )]
    batches: Option<Vec<u32>>,
    /// Write them, joined, to this file [default: standard output]
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Write each to its own file, named BATCH-INDEX, in this directory
    #[arg(long, value_name = "DIR", conflicts_with = "output")]
    into: Option<PathBuf>,
    /// Fetch the flows that this host does not hold from others, once the coflow is complete
    #[arg(long)]
    anywhere: bool,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Span {
    batch: u32,
    first: u32,
    last: u32,
}

impl Span {
    fn flow(self) -> FlowId {
        let (batch, index) = (self.batch, self.first);
        FlowId { batch, index }
    }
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

fn partitions(text: &str) -> Result<Range<u32>, String> {
    let span = span(text).ok().filter(|_| !text.contains('/'));
    let range = span.and_then(|it| Some(it.first..it.last.checked_add(1)?));
    range.ok_or("expected a partition's number such as 3, or a range such as 0-9".into())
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
    args.connect.run(async |mut session| {
        session.client = session.client.reading_anywhere(args.anywhere);
        if let Some(Range { start: first, end }) = args.partitions {
            let request = PartitionRequest {
                first,
                end,
                batches: args.batches.clone(),
                ..Default::default()
            };
            return super::partitions::save(session, args.id, request, args.output.as_deref())
                .await;
        }
        let mut source = Source::new(session, args.id)?;
        match (&args.into, &args.output) {
            (Some(dir), _) => save_each(&mut source, wanted, dir).await,
            (None, Some(path)) => {
                let changed = save(&mut source, wanted, path.clone()).await?.await??;
                changed.map_or(Ok(()), |dir| sync_directory(&dir))
            }
            (None, None) => {
                // Standard output itself would search every chunk for line ends.
                let output = io::stdout().as_fd().try_clone_to_owned()?;
                copy(&mut source, wanted, &output.into()).await
            }
        }
    })
}

/// Files that are synced at the same time share the disk's flushes.
async fn save_each(
    source: &mut Source,
    wanted: impl Iterator<Item = Span>,
    dir: &Path,
) -> Result<()> {
    create_directory(dir)?;
    let (mut finishing, mut changed) = (VecDeque::new(), BTreeSet::new());
    let copied = async {
        for span in wanted {
            let path = dir.join(format!("{}-{}", span.batch, span.first));
            finishing.push_back(save(source, [span], path).await?);
            let is_full = finishing.len() == SYNCS_AT_ONCE;
            if let Some(oldest) = finishing.pop_front_if(|it| is_full || it.is_finished()) {
                changed.extend(oldest.await??);
            }
        }
        Ok(())
    }
    .await;
    // Whole files are kept even if a later flow has failed.
    for file in finishing {
        changed.extend(file.await??);
    }
    copied.and(changed.iter().try_for_each(|dir| sync_directory(dir)))
}

/// Returns the task that syncs and names the file. That gives the directory which must still be synced, if any.
async fn save(
    source: &mut Source,
    wanted: impl IntoIterator<Item = Span>,
    path: PathBuf,
) -> Result<JoinHandle<Result<Option<PathBuf>>>> {
    let cannot_write = format!("cannot write {}", path.display());
    let mut wanted = wanted.into_iter().peekable();
    // A named pipe does not open until its consumer comes.
    wanted.peek().inspect(|span| source.hold(span.flow()));
    let destination = Destination::open(&path).context(cannot_write.clone())?;
    copy(source, wanted, destination.file()).await?;
    Ok(spawn_blocking(|| {
        destination.finish().context(cannot_write)
    }))
}

/// Copies the first flow of each span.
async fn copy(
    source: &mut Source,
    wanted: impl IntoIterator<Item = Span>,
    file: &File,
) -> Result<()> {
    let mut output = BufWriter::new(crate::output::Blocking(file));
    for span in wanted {
        let copied = source.copy(span.flow(), span.last, &mut output).await;
        copied.with_context(|| format!("flow {}/{}", span.batch, span.first))?;
    }
    output.flush().map_err(crate::output::failed)
}
