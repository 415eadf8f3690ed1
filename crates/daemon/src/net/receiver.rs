//! Receives and decrypts datagrams. The engine does that itself, which costs no wake-up. On a fast
//! link a second thread reads the same socket, but only while the engine cannot keep up.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::sync::{Arc, Condvar, Mutex};
use std::thread::{self, JoinHandle};

use quinn_udp::RecvMeta;

use super::Sockets;
use super::meter::Tally;
use crate::engine::Mailer;
use crate::seal::{Inbound, Unsealer};

/// Room for the datagrams that the kernel joins into one.
const BUFFER_BYTES: usize = 1 << 16;
/// Buffers filled by one system call. They and their plaintext fit in a core's own cache.
const BUFFERS: usize = 4;
/// Batches that the second thread may have ready.
const RELIEF_BATCHES: usize = 4;
/// The engine calls for relief after this many bytes in which the socket was never empty.
const BEHIND_BYTES: usize = 640 << 10;

fn new_batch() -> Inbound {
    Inbound::new(BUFFERS * BUFFER_BYTES)
}

struct Reader {
    sockets: Arc<Sockets>,
    unsealer: Unsealer,
    buffers: Box<[u8]>,
}

impl Reader {
    fn new(sockets: &Arc<Sockets>, unsealer: &Unsealer) -> Self {
        Self {
            sockets: sockets.clone(),
            unsealer: unsealer.clone(),
            buffers: vec![0; BUFFERS * BUFFER_BYTES].into(),
        }
    }

    /// Opens what has arrived, without waiting. Returns whether more may have.
    fn fill(&mut self, batch: &mut Inbound) -> bool {
        let mut meta = [RecvMeta::default(); BUFFERS];
        let mut chunks = self.buffers.chunks_mut(BUFFER_BYTES);
        let mut buffers: [_; BUFFERS] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let filled = self.sockets.receive(&mut buffers, &mut meta);
        let datagrams = buffers.iter().zip(&meta[..filled]);
        let datagrams =
            datagrams.flat_map(|(all, meta)| all[..meta.len].chunks(meta.stride.max(1)));
        let mut tally = Tally::default();
        self.unsealer.open(
            datagrams,
            batch,
            |bytes, has_flow_bytes| match has_flow_bytes {
                true => tally.data(1, bytes),
                false => tally.message(bytes),
            },
        );
        if filled > 0 {
            self.sockets.count_received(tally);
        }
        filled == BUFFERS
    }
}

pub struct Receiver {
    reader: Reader,
    /// What the last call of `receive` got.
    pub batch: Inbound,
    relief: Option<(Arc<Relief>, JoinHandle<()>)>,
    /// Bytes received since the socket was last empty.
    behind: usize,
}

impl Receiver {
    /// With an `engine` to wake, it starts the second thread.
    pub fn start(
        sockets: &Arc<Sockets>,
        unsealer: &Unsealer,
        engine: Option<Mailer>,
    ) -> io::Result<Self> {
        let relief = engine.map(|engine| {
            let (relief, reader) = (Arc::<Relief>::default(), Reader::new(sockets, unsealer));
            relief
                .state
                .lock()
                .unwrap()
                .spare
                .resize_with(RELIEF_BATCHES, new_batch);
            let (shared, builder) = (relief.clone(), thread::Builder::new().name("relief".into()));
            io::Result::Ok((
                relief,
                builder.spawn(move || shared.serve(reader, &engine))?,
            ))
        });
        Ok(Self {
            reader: Reader::new(sockets, unsealer),
            batch: new_batch(),
            relief: relief.transpose()?,
            behind: 0,
        })
    }

    /// Fills `batch` without waiting, from the socket only if it may be `readable`. Returns whether
    /// more may have arrived.
    pub fn receive(&mut self, readable: bool) -> bool {
        let relief = self.relief.as_ref().map(|relief| &relief.0);
        if relief.is_some_and(|relief| relief.exchange(&mut self.batch)) {
            return true;
        }
        self.batch.clear();
        let more = readable && self.reader.fill(&mut self.batch);
        self.behind = if more {
            self.behind + self.batch.bytes()
        } else {
            0
        };
        if let Some(relief) = relief.filter(|_| self.behind >= BEHIND_BYTES) {
            self.behind = 0;
            relief.call();
        }
        more
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        if let Some((relief, thread)) = self.relief.take() {
            relief.state.lock().unwrap().closed = true;
            relief.changed.notify_one();
            let _ = thread.join();
        }
    }
}

#[derive(Default)]
struct Relief {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    wanted: bool,
    closed: bool,
    ready: VecDeque<Inbound>,
    spare: Vec<Inbound>,
}

impl Relief {
    fn call(&self) {
        self.state.lock().unwrap().wanted = true;
        self.changed.notify_one();
    }

    /// Swaps a used batch for the oldest ready one, if there is any.
    fn exchange(&self, batch: &mut Inbound) -> bool {
        let mut state = self.state.lock().unwrap();
        let Some(ready) = state.ready.pop_front() else {
            return false;
        };
        state.spare.push(std::mem::replace(batch, ready));
        if state.wanted && state.spare.len() == 1 {
            self.changed.notify_one();
        }
        true
    }

    fn serve(&self, mut reader: Reader, engine: &Mailer) {
        while let Some(mut batch) = self.await_work() {
            batch.clear();
            let more = reader.fill(&mut batch);
            let mut state = self.state.lock().unwrap();
            state.wanted = more;
            state.ready.push_back(batch);
            drop(state);
            engine.wake();
        }
    }

    fn await_work(&self) -> Option<Inbound> {
        let idle = |state: &mut State| !state.closed && (!state.wanted || state.spare.is_empty());
        let mut state = self
            .changed
            .wait_while(self.state.lock().unwrap(), idle)
            .unwrap();
        state.spare.pop().filter(|_| !state.closed)
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::{Duration, Instant};

    use super::*;
    use crate::config::{Link, PrivateKey};
    use crate::engine::Waker;
    use crate::seal::{Peers, Settings};

    #[test]
    fn what_the_second_thread_receives_reaches_the_engine() {
        let outside = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = UdpSocket::bind("127.0.0.1:0")
            .unwrap()
            .local_addr()
            .unwrap();
        let sockets = Arc::new(Sockets::bind(address, &Link::default()).unwrap());
        let key = PrivateKey::generate();
        let hosts = format!("0 {address} {}", key.public()).parse().unwrap();
        let peers = Peers::new(Settings::new(0, 1_472, 1_000), key, hosts, 0);
        let engine = Mailer::new(Waker::new().unwrap());
        let mut receiver = Receiver::start(&sockets, peers.unsealer(), Some(engine)).unwrap();

        // More than the thread's batches hold, so that it also has to wait for the engine.
        let sent = 3 * RELIEF_BATCHES * BUFFERS;
        for _ in 0..sent {
            outside.send_to(b"x", address).unwrap();
        }
        let (mut received, start) = (0, Instant::now());
        while received < sent && start.elapsed() < Duration::from_secs(60) {
            receiver.relief.as_ref().unwrap().0.call();
            receiver.receive(false);
            received += receiver.batch.items.len();
        }
        assert_eq!(received, sent);
    }
}
