//! Receives and decrypts datagrams: on the engine's thread for a slow link, where that saves a
//! thread and a wake-up, and on a thread of its own for a fast one.

use std::io::{self, IoSliceMut};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::thread::{self, JoinHandle};

use quinn_udp::RecvMeta;

use super::Sockets;
use super::meter::Tally;
use crate::engine::Waker;
use crate::seal::{Inbound, Unsealer};

/// Room for the datagrams that the kernel joins into one.
const BUFFER_BYTES: usize = 1 << 16;
/// Buffers filled by one system call. They and their plaintext fit in a core's own cache.
const BUFFERS: usize = 4;
/// Batches between the thread and the engine. When all are in use, the socket's buffer fills.
const BATCHES: usize = 32;

pub struct Receiver {
    sockets: Arc<Sockets>,
    unsealer: Unsealer,
    buffers: Box<[u8]>,
}

impl Receiver {
    pub fn new(sockets: Arc<Sockets>, unsealer: Unsealer) -> Self {
        Self {
            sockets,
            unsealer,
            buffers: vec![0; BUFFERS * BUFFER_BYTES].into(),
        }
    }

    /// Opens what has arrived into an empty `batch`. Returns whether more may be waiting.
    fn fill(&mut self, batch: &mut Inbound) -> bool {
        let mut meta = [RecvMeta::default(); BUFFERS];
        let mut chunks = self.buffers.chunks_mut(BUFFER_BYTES);
        let mut buffers: [_; BUFFERS] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let filled = self.sockets.receive(&mut buffers, &mut meta);
        let mut tally = Tally::default();
        for (buffer, meta) in buffers.iter().zip(&meta[..filled]) {
            for datagram in buffer[..meta.len].chunks(meta.stride.max(1)) {
                match self.unsealer.open(datagram, batch) {
                    0 => tally.message(datagram.len()),
                    _ => tally.data(1, datagram.len()),
                }
            }
        }
        if filled > 0 {
            self.sockets.count_received(tally);
        }
        filled == BUFFERS
    }
}

fn new_batch() -> Inbound {
    Inbound::new(BUFFERS * BUFFER_BYTES)
}

/// Where the engine gets received datagrams.
pub enum Intake {
    Inline(Receiver, Inbound),
    Threaded {
        full: mpsc::Receiver<Inbound>,
        empty: SyncSender<Inbound>,
        /// Declared last, so that the channels close before the thread is joined.
        _thread: ReceiveThread,
    },
}

impl Intake {
    pub fn inline(receiver: Receiver) -> Self {
        Self::Inline(receiver, new_batch())
    }

    pub fn threaded(receiver: Receiver, engine: Arc<Waker>) -> io::Result<Self> {
        let (filled, full) = mpsc::sync_channel(BATCHES);
        let (empty, emptied) = mpsc::sync_channel(BATCHES);
        let stop = Arc::new(Waker::new()?);
        let stopping = stop.clone();
        let run = move || receive(receiver, &filled, &emptied, &engine, &stopping);
        let handle = Some(thread::Builder::new().name("receive".into()).spawn(run)?);
        Ok(Self::Threaded {
            full,
            empty,
            _thread: ReceiveThread { stop, handle },
        })
    }

    /// The socket that the engine must watch while it sleeps, if no thread does.
    pub fn watched(&self) -> Option<BorrowedFd<'_>> {
        match self {
            Self::Inline(receiver, _) => Some(receiver.sockets.as_fd()),
            Self::Threaded { .. } => None,
        }
    }

    /// Passes one batch to `handle`, if there is one. Returns whether more may be waiting.
    pub fn take(&mut self, handle: impl FnOnce(&mut Inbound)) -> bool {
        match self {
            Self::Inline(receiver, batch) => {
                let more = receiver.fill(batch);
                handle(batch);
                batch.clear();
                more
            }
            Self::Threaded { full, empty, .. } => {
                let Ok(mut batch) = full.try_recv() else {
                    return false;
                };
                handle(&mut batch);
                batch.clear();
                empty.send(batch).is_ok()
            }
        }
    }
}

fn receive(
    mut receiver: Receiver,
    filled: &SyncSender<Inbound>,
    emptied: &mpsc::Receiver<Inbound>,
    engine: &Waker,
    stop: &Waker,
) -> Option<()> {
    // The batch used last is the likeliest to be in cache, and a quiet host touches only a few.
    let (mut spare, mut made) = (Vec::new(), 0);
    loop {
        spare.extend(emptied.try_iter());
        let mut batch = match spare.pop() {
            Some(batch) => batch,
            None if made < BATCHES => {
                made += 1;
                new_batch()
            }
            None => emptied.recv().ok()?,
        };
        let more = receiver.fill(&mut batch);
        if batch.items.is_empty() {
            spare.push(batch);
        } else {
            filled.send(batch).ok()?;
            engine.wake();
        }
        if !more && stop.sleep(Some(receiver.sockets.as_fd()), None).woken {
            return None;
        }
    }
}

pub struct ReceiveThread {
    stop: Arc<Waker>,
    handle: Option<JoinHandle<Option<()>>>,
}

impl Drop for ReceiveThread {
    fn drop(&mut self) {
        self.stop.wake();
        self.handle.take().map(JoinHandle::join);
    }
}
