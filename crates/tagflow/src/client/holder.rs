//! Keeps a coflow's lease while a command is blocked on its output, and so has no read in progress.

use std::time::Duration;

use anyhow::Result;
use tagflow_api::{Client, CoflowId};
use tokio::sync::watch;
use tokio::time::sleep;

/// Before each call. It is a fifth of the least lease, and most commands have ended by then.
const PAUSE: Duration = Duration::from_millis(20);
const CALL: Duration = Duration::from_secs(60);

/// It holds from a thread of its own, until it is dropped.
pub struct Holder(watch::Sender<Client>);

impl Holder {
    /// No client that it is given may share its connections with another thread's.
    pub fn start(client: Client, id: CoflowId) -> Result<Self> {
        let (sender, mut clients) = watch::channel(client);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let holding = async move {
            loop {
                let client = clients.borrow_and_update().clone();
                let hold = async {
                    sleep(PAUSE).await;
                    // What has gone wrong is for the next read to report.
                    if client.hold(id, CALL).await.is_err() {
                        sleep(PAUSE).await;
                    }
                };
                tokio::select! {
                    () = hold => {}
                    changed = clients.changed() => if changed.is_err() { return },
                }
            }
        };
        std::thread::Builder::new().spawn(move || runtime.block_on(holding))?;
        Ok(Self(sender))
    }

    /// Only a host that takes part in the coflow can hold it.
    pub fn move_to(&self, client: Client) {
        self.0.send_replace(client);
    }
}
