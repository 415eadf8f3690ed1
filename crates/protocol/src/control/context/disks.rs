//! What the driver knows of this host's disks.

use super::Context;
use crate::Ticket;
use crate::request::{Code, Error};

/// Names a disk that cannot be read now and may have flows of this ticket, and says what ails it. It must not block.
pub type DiskDoubts = Box<dyn Fn(Ticket) -> Option<(String, String)> + Send>;

#[derive(Default)]
pub struct Disks {
    /// None of them works.
    pub are_broken: bool,
    /// Those that are missing have no vote that the others lack.
    pub are_excused: bool,
    pub doubts: Option<DiskDoubts>,
}

impl Context {
    /// Why this host cannot tell that it lacks a flow of the ticket, if it cannot.
    pub fn disk_in_doubt(&self, ticket: Ticket) -> Option<Error> {
        let ((disk, cause), host) = (self.disks.doubts.as_ref()?(ticket)?, self.host());
        let message = format!(
            "the disk of {disk} on host {host} {cause}, and may have the flow's only copy. Mount or \
             mend it. If it is dead, run `tagflow disk remove --give-up {disk}` there"
        );
        Some(
            Error::new(Code::Unavailable, message)
                .at(host)
                .retry_after(1_000),
        )
    }
}
