//! Which bytes a packet stands for.

use tagflow_protocol::FlowId;

/// What consecutive bytes stand for, as runs with their lengths. Only a bundle has several.
#[derive(Clone, Debug)]
pub struct Origins(pub Vec<(Origin, u32)>);

impl Origins {
    /// Those of `length` bytes after the first `skip`.
    pub fn slice(&self, mut skip: u32, mut length: u32) -> Self {
        let mut runs = Vec::new();
        for &(mut origin, bytes) in &self.0 {
            let skipped = skip.min(bytes);
            let taken = length.min(bytes - skipped);
            origin.offset += u64::from(skipped);
            runs.extend((taken > 0).then_some((origin, taken)));
            (skip, length) = (skip - skipped, length - taken);
        }
        Self(runs)
    }

    /// That of a stored piece. Its offset is impossible unless all the bytes are of one flow.
    pub fn of_piece(&self, skip: u32, length: u32) -> Origin {
        match self.slice(skip, length).0[..] {
            [(origin, bytes)] if bytes == length => origin,
            _ => Origin {
                offset: u64::MAX,
                ..self.0[0].0
            },
        }
    }
}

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
