//! Which bytes a packet stands for.

use tagflow_protocol::FlowId;

#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// The scenario's number for the coflow, and the salt of its ticket.
    pub coflow: u32,
    pub salt: u32,
    pub flow: FlowId,
    /// Counts the rewrites of the source.
    pub version: u32,
    pub offset: u64,
}
