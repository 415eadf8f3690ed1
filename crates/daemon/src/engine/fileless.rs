//! Hands the opening of a source that names no file to the API's side, which locates flows as a reader does.

use std::sync::{Arc, Mutex};

use tagflow_protocol::manifest::Source;
use tagflow_protocol::request::{Caller, Code, Error};
use tagflow_protocol::{Digest, Ticket};
use tagflow_store::Reader;
use tokio::sync::{mpsc, oneshot};

use super::Engine;
use super::mail::Mail;
use crate::source::{Opened, Pieces, Roots};

/// See [`Output::OpenSource`](tagflow_protocol::io::Output::OpenSource).
pub struct Order {
    pub token: u64,
    pub ticket: Ticket,
    /// Whose rights it is read with.
    pub caller: Caller,
    pub source: Source,
    pub parts: u32,
    pub late: bool,
    pub check: bool,
    /// All of it may have been saved before, so no call need be about to bring its bytes.
    pub has_sum: bool,
    pub reader: Reader,
}

/// Ends when the protocol has closed the source.
pub type Closing = oneshot::Receiver<()>;

pub(super) struct Orders {
    sender: mpsc::UnboundedSender<(Order, Closing)>,
    receiver: Mutex<Option<mpsc::UnboundedReceiver<(Order, Closing)>>>,
}

impl Default for Orders {
    fn default() -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self {
            sender,
            receiver: Mutex::new(Some(receiver)),
        }
    }
}

impl Orders {
    /// To drop the result closes the source.
    pub fn place(&self, order: Order) -> oneshot::Sender<()> {
        let (open, closing) = oneshot::channel();
        let _ = self.sender.send((order, closing));
        open
    }
}

impl Engine {
    /// Only the first call gets them.
    pub(crate) fn fileless_orders(&self) -> Option<mpsc::UnboundedReceiver<(Order, Closing)>> {
        self.environment.fileless.receiver.lock().unwrap().take()
    }

    /// What the order's tenant may send now.
    pub(crate) fn permit(&self, order: &Order) -> Result<Arc<Roots>, Error> {
        let roots = self
            .environment
            .confined
            .read()
            .unwrap()
            .get(&order.caller.tenant, None);
        let name = order.source.name();
        let refusal = || {
            let message = format!("source {name:?} is for a tenant that its host does not list");
            Error::new(Code::SourceForbidden, message)
        };
        roots.is_listed().then_some(roots).ok_or_else(refusal)
    }

    pub(crate) fn fill(&self, order: Order, found: Result<(Pieces, Vec<Digest>), Error>) {
        let opened = self.permit(&order).and_then(|roots| {
            let (pieces, digests) = found?;
            Ok(Opened::of_pieces(
                order.reader,
                roots,
                pieces,
                order.parts,
                digests,
            ))
        });
        self.environment
            .mailer
            .send(Mail::Sources(vec![(order.token, opened)]));
    }
}
