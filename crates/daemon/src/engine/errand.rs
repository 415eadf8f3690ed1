//! A burst in a worker's hands, which another can take over.

use std::sync::Arc;

use tagflow_protocol::io::Burst;

use crate::net::Progress;

/// A burst with its stripe, and how far it has got.
#[derive(Clone)]
pub struct Errand {
    pub burst: Burst,
    pub stripe: u8,
    pub progress: Arc<Progress>,
}

impl Errand {
    pub fn new(burst: Burst, stripe: u8) -> Self {
        Self {
            burst,
            stripe,
            progress: Arc::default(),
        }
    }
}
