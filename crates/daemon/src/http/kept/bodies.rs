//! The bodies of the calls in progress that hand over bytes. Each is the source of its call's batch.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tagflow_protocol::Ticket;
use tokio::sync::watch;

use crate::engine::fileless::Order;
use crate::http::Refusal;
use crate::http::shares::{Budget, Client, holding};

/// What the path of a body starts with.
pub const BYTES_PREFIX: &str = "tagflow:bytes/";
/// The memory that bodies may take while they are being saved.
const MOST_BYTES: usize = 256 << 20;

/// Whose sources may name a body.
#[derive(PartialEq, Eq, Hash)]
pub enum Owner {
    Tenant(String),
    Coflow(Ticket),
}

/// With a key and a path.
type Name = (Owner, [u8; 16], String);

pub struct Bodies {
    budget: Budget,
    offered: watch::Sender<FxHashMap<Name, Weak<Bytes>>>,
}

impl Default for Bodies {
    fn default() -> Self {
        Self {
            budget: Budget::new(MOST_BYTES),
            offered: watch::Sender::default(),
        }
    }
}

impl Bodies {
    /// The charge lasts until the last use of the bytes, which may be after their call.
    pub fn charge(&self, client: Client, mut bytes: Vec<u8>) -> Result<Bytes, Refusal> {
        let share = self.budget.try_take(client, bytes.len());
        let share = share.ok_or_else(|| Refusal::busy("too many bytes are waiting to be saved"))?;
        bytes.shrink_to_fit();
        Ok(holding(bytes.into(), share))
    }

    /// The bytes can be found until the result is dropped, by this call and any repeat of it.
    pub fn offer(&self, name: Name, bytes: Bytes) -> Arc<Bytes> {
        let mut bytes = Arc::new(bytes);
        self.offered.send_modify(|all| {
            all.retain(|_, it| it.strong_count() > 0);
            let offered = all.entry(name).or_default();
            match offered.upgrade() {
                Some(same) => bytes = same,
                None => *offered = Arc::downgrade(&bytes),
            }
        });
        bytes
    }

    /// Waits until a call offers them.
    pub async fn find(&self, order: &Order, path: &str) -> Bytes {
        let tenant = Owner::Tenant(order.caller.tenant.clone());
        let names =
            [tenant, Owner::Coflow(order.ticket)].map(|it| (it, order.caller.key, path.into()));
        let mut offered = self.offered.subscribe();
        loop {
            offered.mark_unchanged();
            if let Some(bytes) = names
                .iter()
                .find_map(|it| offered.borrow().get(it)?.upgrade())
            {
                return (*bytes).clone();
            }
            offered.changed().await.expect("the sender is borrowed");
        }
    }
}
