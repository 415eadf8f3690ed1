//! `tagflow read`: copies saved flows to files or standard output.

use std::fs::{self, File, Permissions};
use std::io::{self, IsTerminal, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tagflow_api::{Client, Code, CoflowId, Error, FlowId, FlowReader, Problem};

use super::connect::{Connect, Session};

/// How often in a row a read may break with no new bytes before the command fails.
const STALLED_ATTEMPTS: u32 = 3;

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
    let flows = args.flows.iter().flat_map(|&Span { batch, first, last }| {
        (first..=last).map(move |index| FlowId { batch, index })
    });
    args.connect.run(async |session| {
        let mut source = Source {
            client: session.client.clone(),
            session,
            id: args.id,
        };
        match (&args.into, &args.output) {
            (Some(dir), _) => {
                fs::create_dir_all(dir)
                    .with_context(|| format!("cannot create {}", dir.display()))?;
                for flow in flows {
                    let path = dir.join(format!("{}-{}", flow.batch, flow.index));
                    source.save([flow], &path).await?;
                }
                Ok(())
            }
            (None, Some(path)) => source.save(flows, path).await,
            (None, None) => {
                // Standard output itself would search every chunk for line ends.
                let output = std::os::fd::AsFd::as_fd(&io::stdout()).try_clone_to_owned()?;
                source.copy(flows, &mut output.into()).await
            }
        }
    })
}

struct Source {
    session: Session,
    /// The host that had the last flow.
    client: Client,
    id: CoflowId,
}

impl Source {
    /// The file appears only once it is whole.
    async fn save(&mut self, flows: impl IntoIterator<Item = FlowId>, path: &Path) -> Result<()> {
        let cannot_write = || format!("cannot write {}", path.display());
        if path.metadata().is_ok_and(|found| !found.is_file()) {
            return self
                .copy(flows, &mut File::create(path).with_context(cannot_write)?)
                .await;
        }
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let mut staged = tempfile::Builder::new()
            .suffix(".partial")
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(path.parent().unwrap_or(&path))
            .with_context(cannot_write)?;
        self.copy(flows, staged.as_file_mut()).await?;
        staged.persist(&path).map(drop).with_context(cannot_write)
    }

    async fn copy(
        &mut self,
        flows: impl IntoIterator<Item = FlowId>,
        output: &mut File,
    ) -> Result<()> {
        for flow in flows {
            let copied = self.copy_one(flow, output).await;
            copied.with_context(|| format!("flow {}/{}", flow.batch, flow.index))?;
        }
        Ok(())
    }

    /// Resumes where it was if the connection breaks.
    async fn copy_one(&mut self, flow: FlowId, output: &mut File) -> Result<()> {
        let (mut offset, mut stalls) = (0, 0);
        let mut reader = self.open(flow, offset).await?;
        loop {
            match reader.chunk().await {
                Ok(None) => return Ok(()),
                Ok(Some(chunk)) => {
                    output
                        .write_all(&chunk)
                        .context("cannot write the output")?;
                    offset += chunk.len() as u64;
                    stalls = 0;
                }
                Err(error) if error.is_transient() && stalls < STALLED_ATTEMPTS => {
                    stalls += 1;
                    reader = self.open(flow, offset).await?;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn open(&mut self, flow: FlowId, offset: u64) -> Result<FlowReader, Error> {
        let answer = self.client.read_from(self.id, flow, offset).await;
        if let Err(Error::Refused(Problem {
            code: Code::WrongHost,
            host: Some(host),
            ..
        })) = answer
            && let Some(receiver) = self.session.neighbour(host)
        {
            self.client = receiver;
            return self.client.read_from(self.id, flow, offset).await;
        }
        answer
    }
}
