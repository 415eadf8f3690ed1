//! A burst in a worker's hands, which another can take over.

use std::sync::Arc;

use tagflow_protocol::io::Burst;

use crate::net::Progress;

/// A burst, and how far it has got.
#[derive(Clone)]
pub struct Errand {
    pub burst: Burst,
    pub progress: Arc<Progress>,
}

impl Errand {
    pub fn new(burst: Burst) -> Self {
        Self {
            burst,
            progress: Arc::default(),
        }
    }
}
