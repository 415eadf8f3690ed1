//! What other threads tell the engine.

use std::sync::Arc;
use std::sync::mpsc::Sender;

use tagflow_protocol::request::{Error, Request, RequestId, Response};
use tagflow_protocol::transport::DataHeader;
use tagflow_protocol::{CoflowId, FlowKey};
use tokio::sync::oneshot;

use super::{Snapshot, Waker};
use crate::config::{Config, HostList};
use crate::source::Opened;

/// The channel has no cap of its own, because each sender has one: calls are limited by the API's
/// connections, sources by the cap on flows, and local data by the credit window.
pub enum Mail {
    Request(RequestId, Request, oneshot::Sender<Response>),
    Abandon(RequestId),
    Damage(FlowKey),
    LookForSources(CoflowId),
    Snapshot(usize, oneshot::Sender<Snapshot>),
    Reload(Arc<Config>, HostList, Sender<Result<(), Error>>),
    Drain(bool),
    Stop,
    /// A source was opened, or failed to open or to be read.
    Source {
        boot: u64,
        token: u64,
        result: Result<Opened, Error>,
    },
    /// Flow bytes that this host sent to itself.
    LocalData {
        boot: u64,
        header: DataHeader,
        bytes: Vec<u8>,
    },
}

#[derive(Clone)]
pub struct Mailer {
    pub(super) sender: Sender<Mail>,
    pub(super) waker: Arc<Waker>,
}

impl Mailer {
    /// Mail to an engine that has stopped is dropped, and with it any channel for an answer.
    pub fn send(&self, mail: Mail) {
        let _ = self.sender.send(mail);
        self.wake();
    }

    pub fn wake(&self) {
        self.waker.wake();
    }
}
