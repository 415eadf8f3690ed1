//! Where a burst goes, and under which keys.

use std::net::SocketAddr;
use std::sync::Arc;

use crate::seal::Session;

pub struct Route {
    pub address: SocketAddr,
    pub session: Arc<Session>,
    pub stripe: u8,
}
