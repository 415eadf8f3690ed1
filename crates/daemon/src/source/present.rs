//! What a file has now, to be compared with a flow that was saved from it.

use std::os::unix::fs::FileExt;

use tagflow_protocol::Digest;
use tagflow_protocol::request::{Code, Error};
use tagflow_store::digest::Partial;

use super::pace::STEP_BYTES;
use super::roots::io_fault;
use super::{Fault, Roots, Wait, error};

/// Succeeds if the file has this length and digest, or has gone. It may wait for a disk.
pub fn check_kept(roots: &Roots, path: &str, saved: (u64, Digest)) -> Result<(), Error> {
    match has(roots, path, saved) {
        Ok(true) | Err(Fault::Absent(_)) => Ok(()),
        Ok(false) => {
            let cause = "is not what this batch has kept; give it another number";
            Err(error(Code::Conflict, path, cause))
        }
        Err(Fault::Busy) => Err(error(Code::Unavailable, path, "cannot be read just now")),
        Err(Fault::Unusable(error)) if error.code == Code::HostLost => {
            Err(Error::new(Code::SourceMissing, error.message))
        }
        Err(Fault::Passing(error) | Fault::Unusable(error)) => Err(error),
    }
}

fn has(roots: &Roots, path: &str, (length, digest): (u64, Digest)) -> Result<bool, Fault> {
    let (file, fault) = (roots.open(path, Wait::AsNeeded)?, |it| io_fault(path, it));
    if file.metadata().map_err(fault)?.len() != length {
        return Ok(false);
    }
    let (mut partial, mut buffer) = (Partial::default(), vec![0; STEP_BYTES.min(length) as usize]);
    for at in (0..length).step_by(STEP_BYTES as usize) {
        let step = &mut buffer[..STEP_BYTES.min(length - at) as usize];
        file.read_exact_at(step, at).map_err(fault)?;
        partial.add(length, at, step);
    }
    Ok(partial.finish(length) == Some(digest))
}
