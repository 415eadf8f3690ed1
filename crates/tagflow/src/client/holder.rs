//! Keeps a coflow's lease while a command is busy with its output, and so may have no read in progress.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::Result;
use tagflow_api::{Client, CoflowId, FlowId};
use tokio::time::{sleep, timeout};

/// The command does not know the lease, so this is under half of the least.
const PAUSE: Duration = Duration::from_millis(40);
/// Then the command may have gone on to another host.
const LONGEST_READ: Duration = Duration::from_secs(10);

/// It reads from a thread of its own, until it is dropped.
pub struct Holder(Arc<Shared>);

struct Shared {
    /// It must share no connection with another thread's.
    client: Mutex<Client>,
    /// `None` while the command's own read renews the lease.
    held: Mutex<Option<Held>>,
}

#[derive(Clone, Copy)]
enum Held {
    Coflow,
    Flow(FlowId),
}

impl Holder {
    pub fn start(client: Client, id: CoflowId) -> Result<Self> {
        let shared = Arc::new(Shared {
            client: Mutex::new(client),
            held: Mutex::default(),
        });
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let holding = hold(Arc::downgrade(&shared), id);
        std::thread::Builder::new().spawn(move || runtime.block_on(holding))?;
        Ok(Self(shared))
    }

    pub fn move_to(&self, client: Client) {
        *self.0.client.lock().unwrap() = client;
    }

    /// The command has bytes of this flow, and is not waiting for more.
    pub fn hold(&self, flow: FlowId) {
        *self.0.held.lock().unwrap() = Some(Held::Flow(flow));
    }

    /// The command has read no flow yet. To name one would stop a stand-in from replacing that.
    pub fn hold_coflow(&self) {
        *self.0.held.lock().unwrap() = Some(Held::Coflow);
    }

    pub fn rest(&self) {
        *self.0.held.lock().unwrap() = None;
    }
}

async fn hold(shared: Weak<Shared>, id: CoflowId) {
    while let Some(shared) = shared.upgrade() {
        sleep(PAUSE).await;
        let (held, client) = (
            *shared.held.lock().unwrap(),
            shared.client.lock().unwrap().clone(),
        );
        match held {
            // A read past the end is refused once it has found the flow, and so renewed the lease.
            // Unlike a status, it seldom leaves the host, and counts for an operator too.
            Some(Held::Flow(flow)) => {
                _ = timeout(LONGEST_READ, client.read_from(id, flow, u64::MAX)).await
            }
            Some(Held::Coflow) => _ = timeout(LONGEST_READ, client.hold(id)).await,
            None => {}
        }
    }
}
