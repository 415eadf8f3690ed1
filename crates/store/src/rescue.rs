//! Reads the flows in a host's directories with no daemon, key or cluster, and writes nothing there.
//!
//! It finds what a start would. Checksums show that a copy has the bytes that were received. Only a coflow's record
//! could show that those were admitted, or are the version that its verdict counted.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use tagflow_protocol::control::Name;
use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::{CoflowId, Digest, FlowKey, Ticket};

use crate::digest::Partial;
use crate::directory::read_only::ReadOnly;
use crate::disk::{Access, Disk};
use crate::error::Error;
use crate::index::Extent;
use crate::recover::{Inspection, inspect};
use crate::{frame, segment};

/// The flows in the directories of one host.
pub struct Rescue {
    disks: Vec<Box<dyn Disk>>,
    found: Inspection,
    names: BTreeMap<Ticket, CoflowId>,
}

/// Why a copy could not be copied out.
#[derive(Debug, thiserror::Error)]
pub enum RescueError {
    #[error("its bytes from {offset} on cannot be read: {cause}")]
    Damaged { offset: u64, cause: io::Error },
    #[error("its bytes are not those that its sender announced")]
    WrongDigest,
    #[error("cannot write it: {0}")]
    Output(io::Error),
}

impl Rescue {
    /// A daemon may be running on them. A flow that it moves or frees meanwhile then counts as damaged.
    pub fn open(directories: &[impl AsRef<Path>]) -> Result<Self, Error> {
        let disk = |path: &Path| Box::new(ReadOnly(path.into())) as Box<dyn Disk>;
        let disks = Vec::from_iter(directories.iter().map(|it| disk(it.as_ref())));
        let found = inspect(&disks)?;
        let recorded = (found.recovered.records.iter()).filter_map(|it| Name::read(&it.0, &it.1));
        let names = recorded.map(|it| (it.ticket, it.id)).collect();
        Ok(Self {
            disks,
            found,
            names,
        })
    }

    /// Every copy, whole or not, with its coflow's ID if the directories have that.
    pub fn copies(&self) -> impl Iterator<Item = (Option<CoflowId>, &StoredFlow)> {
        let flows = self.found.recovered.flows.iter();
        flows.map(|it| (self.names.get(&it.key.ticket).copied(), it))
    }

    /// What may have kept flows from being found.
    pub fn damage(&self) -> &[String] {
        &self.found.recovered.damage
    }

    /// Writes a whole copy, and returns its digest. After an error, nothing that was written may be used.
    pub fn copy_out(&self, key: FlowKey, out: &mut impl io::Write) -> Result<Digest, RescueError> {
        let (mut at, mut partial, mut cause) =
            (0, Partial::default(), io::ErrorKind::NotFound.into());
        let Some(flow) = self.found.catalog.index.get(key) else {
            return Err(RescueError::Damaged { offset: 0, cause });
        };
        for extent in &flow.extents {
            // The same bytes may be stored twice.
            if (extent.offset..extent.end()).contains(&at) {
                match self.read(extent) {
                    Ok(bytes) => {
                        let bytes = &bytes[(at - extent.offset) as usize..];
                        out.write_all(bytes).map_err(RescueError::Output)?;
                        partial.add(flow.meta.length, at, bytes);
                        at = extent.end();
                    }
                    Err(error) => cause = error,
                }
            }
        }
        let digest = (partial
            .finish(flow.meta.length)
            .filter(|_| at == flow.meta.length))
        .ok_or(RescueError::Damaged { offset: at, cause })?;
        let announced = flow.meta.stamp.digest();
        (announced.is_none_or(|it| it == digest).then_some(digest)).ok_or(RescueError::WrongDigest)
    }

    fn read(&self, extent: &Extent) -> io::Result<Vec<u8>> {
        let name = segment::name(extent.segment);
        let volume = (self.found.volumes.get(&extent.segment))
            .ok_or_else(|| io::Error::other(format!("{name} is in none of the directories")))?;
        let mut bytes = vec![0; extent.length as usize];
        let file = self.disks[*volume].open(&name, Access::ReadCached)?;
        let count = file.read_at(&mut bytes, extent.position.into())?;
        match count == bytes.len() && frame::checksum(&bytes) == extent.checksum {
            true => Ok(bytes),
            false => Err(io::Error::other(format!("{name} is corrupt or short"))),
        }
    }
}
