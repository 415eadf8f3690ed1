//! A TCP flow that takes all that it can get.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use tagflow_api::HostId;

use crate::testbed::Network;

const BUFFER_BYTES: usize = 256 << 10;

/// It runs until it is stopped or dropped.
pub struct Greedy {
    sender: Arc<TcpStream>,
    received: Arc<AtomicU64>,
}

impl Greedy {
    pub fn start(network: &Network, from: HostId, to: HostId) -> Result<Self> {
        let listen = || Ok(TcpListener::bind((Network::address(to), 0))?);
        let listener = network.host(to).enter(listen)?;
        let connect = || Ok(TcpStream::connect(listener.local_addr()?)?);
        let greedy = Self {
            sender: Arc::new(network.host(from).enter(connect)?),
            received: Arc::default(),
        };
        let (mut receiver, _) = listener.accept()?;
        let (sender, received) = (greedy.sender.clone(), greedy.received.clone());
        let (zeros, mut buffer) = (vec![0; BUFFER_BYTES], vec![0; BUFFER_BYTES]);
        std::thread::spawn(move || while (&*sender).write_all(&zeros).is_ok() {});
        std::thread::spawn(move || {
            while let Ok(length @ 1..) = receiver.read(&mut buffer) {
                received.fetch_add(length as u64, Ordering::Relaxed);
            }
        });
        Ok(greedy)
    }

    pub fn received_bytes(&self) -> u64 {
        self.received.load(Ordering::Relaxed)
    }

    pub fn stop(&self) {
        let _ = self.sender.shutdown(Shutdown::Write);
    }
}

impl Drop for Greedy {
    fn drop(&mut self) {
        self.stop();
    }
}
