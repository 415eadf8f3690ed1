//! `tagflow read --partitions`: copies out a range of partitions from every sender.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use crc_fast::{CrcAlgorithm::Crc32Iscsi, Digest};
use tagflow_api::{Code, CoflowId, Error, FlowsReader, PartitionRequest, Problem};

use super::connect::Session;
use super::destination::{Destination, sync_directory};
use super::holder::Holder;

/// How often in a row the read may break or be sent elsewhere, with no new bytes, before it fails.
const STALLED_ATTEMPTS: u32 = 4;

pub async fn save(
    session: Session,
    id: CoflowId,
    request: PartitionRequest,
    path: Option<&Path>,
) -> Result<()> {
    let holder = Holder::start(session.twin(&session.client), id)?;
    // A named pipe does not open until its consumer comes.
    holder.hold_coflow();
    let mut copying = Copying {
        id,
        request,
        frames: 0,
        written: 0,
        crc32c: 0,
        so_far: Digest::new(Crc32Iscsi),
        holder,
    };
    let Some(path) = path else {
        return copying
            .run(&session, &io::stdout().as_fd().try_clone_to_owned()?.into())
            .await;
    };
    let cannot_write = || format!("cannot write {}", path.display());
    let destination = Destination::open(path).with_context(cannot_write)?;
    copying.run(&session, destination.file()).await?;
    let changed = destination.finish().with_context(cannot_write)?;
    changed.map_or(Ok(()), |dir| sync_directory(&dir))
}

struct Copying {
    id: CoflowId,
    /// It skips the frames that have been written whole.
    request: PartitionRequest,
    /// How many the read has in all.
    frames: u64,
    /// How much of the next has been, and the checksum that it came with.
    written: u64,
    crc32c: u32,
    /// Of those bytes, which may be from several readings.
    so_far: Digest,
    holder: Holder,
}

impl Copying {
    async fn run(&mut self, session: &Session, file: &File) -> Result<()> {
        let mut output = BufWriter::new(crate::output::Blocking(file));
        let (mut client, mut stalls) = (session.client.clone(), 0);
        loop {
            let before = (self.request.skip, self.written);
            let (has_begun, copied) = match client.read_partitions(self.id, &self.request).await {
                Ok(reader) => (true, self.copy(reader, &mut output).await),
                // The client has repeated this for all its patience.
                Err(error) => (false, Err(error.into())),
            };
            let Err(error) = copied else {
                return output.flush().map_err(crate::output::failed);
            };
            stalls = if (self.request.skip, self.written) == before {
                stalls + 1
            } else {
                0
            };
            match error
                .downcast_ref::<Error>()
                .filter(|_| stalls < STALLED_ATTEMPTS)
            {
                Some(&Error::Refused(Problem {
                    code: Code::WrongHost,
                    host: Some(host),
                    ..
                })) if let Some(receiver) = session.neighbour(host) => {
                    self.holder.move_to(session.twin(&receiver));
                    client = receiver;
                }
                Some(cause) if has_begun && cause.is_transient() => {}
                _ => return Err(error),
            }
        }
    }

    async fn copy(&mut self, mut reader: FlowsReader, output: &mut impl Write) -> Result<()> {
        let frames = u64::from(self.request.skip) + reader.flows_left();
        let is_fresh = (self.request.skip, self.written) == (0, 0);
        ensure!(
            std::mem::replace(&mut self.frames, frames) == frames || is_fresh,
            "the partitions have other senders than the read began with"
        );
        while let Some((flow, length)) = reader.next_flow().await? {
            self.holder.hold(flow);
            let before = std::mem::replace(&mut self.crc32c, reader.position().crc32c);
            ensure!(
                self.written == 0 || before == self.crc32c,
                "flow {}/{} has other bytes than the read began with",
                flow.batch,
                flow.index
            );
            while let Some(chunk) = reader.chunk().await? {
                let fresh = reader.position().offset.saturating_sub(self.written);
                let bytes = &chunk[chunk.len() - fresh as usize..];
                self.so_far.update(bytes);
                self.written += fresh;
                ensure!(
                    self.written < length || self.so_far.finalize() == u64::from(self.crc32c),
                    "flow {}/{} was damaged on its way from the daemon",
                    flow.batch,
                    flow.index
                );
                output.write_all(bytes).map_err(crate::output::failed)?;
            }
            self.so_far.reset();
            (self.request.skip, self.written) = (self.request.skip + 1, 0);
        }
        Ok(())
    }
}
