//! What other threads tell the engine.

use std::collections::VecDeque;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};

use tagflow_protocol::request::{Error, Request, RequestId, Response};
use tagflow_protocol::{CoflowId, FlowKey};
use tokio::sync::oneshot;

use super::{Snapshot, Waker};
use crate::config::{Config, HostList};
use crate::source::{Confined, Opened};

const KEPT_SLOTS: usize = 64;

/// The queue has no cap of its own, because each sender has one: calls are limited by the API's
/// connections, sources by the cap on flows, and local data by the credit window.
pub enum Mail {
    Request(RequestId, Request, oneshot::Sender<Response>),
    Abandon(RequestId),
    Damage(FlowKey),
    LookForSources(CoflowId),
    Snapshot(usize, oneshot::Sender<Snapshot>),
    Reload(Arc<Config>, HostList, Confined, Sender<Result<(), Error>>),
    Drain(bool),
    Stop,
    /// A source was opened, or failed to open or to be read.
    Source {
        boot: u64,
        token: u64,
        result: Result<Opened, Error>,
    },
}

/// A locked queue, because a lock-free channel spins on a sender that was preempted, and a
/// real-time engine may be what preempted it.
#[derive(Clone)]
pub struct Mailer {
    /// `None` once the engine has stopped.
    queue: Arc<Mutex<Option<VecDeque<Mail>>>>,
    pub(super) waker: Arc<Waker>,
}

impl Mailer {
    pub fn new(waker: Waker) -> Self {
        Self {
            queue: Arc::new(Mutex::new(Some(VecDeque::new()))),
            waker: Arc::new(waker),
        }
    }

    /// Mail to an engine that has stopped is dropped, and with it any channel for an answer.
    pub fn send(&self, mail: Mail) {
        if let Some(queue) = &mut *self.queue.lock().unwrap() {
            queue.push_back(mail);
        }
        self.wake();
    }

    pub fn wake(&self) {
        self.waker.wake();
    }

    pub(super) fn take(&self) -> Option<Mail> {
        let mut guard = self.queue.lock().unwrap();
        let queue = guard.as_mut()?;
        if queue.is_empty() {
            queue.shrink_to(KEPT_SLOTS);
        }
        queue.pop_front()
    }

    pub(super) fn close(&self) {
        self.queue.lock().unwrap().take();
    }
}
