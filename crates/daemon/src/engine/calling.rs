//! Who sends [calls](crate::seal::call), and how a founder with an empty disk listens for them.

use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use rustix::net::{RecvFlags, recv};
use tagflow_protocol::control::membership::{Chain, PublicKey};
use tagflow_protocol::{HostId, MILLISECOND, Nanos};

use crate::config::founder::LIFE_OF_COPY;

/// So many hosts call, so that two may be down.
const CALLERS: usize = 3;
const INTERVAL: Nanos = 500 * MILLISECOND;
/// It spans two calls of each.
const LISTENING: Duration = Duration::from_nanos(INTERVAL * 12 / 5);

pub struct Calling {
    /// This host started after `init`, so by then every copy of a founder's file has expired.
    until: Nanos,
    next_at: Option<Nanos>,
}

impl Calling {
    pub fn new(now: Nanos) -> Self {
        Self {
            until: now + LIFE_OF_COPY.as_nanos() as Nanos,
            next_at: None,
        }
    }

    pub fn deadline(&self) -> Option<Nanos> {
        self.next_at
    }

    /// The chain has changed, and may have made this host a caller.
    pub fn review(&mut self) {
        self.next_at.get_or_insert(0);
    }

    /// The hosts to call now. No cluster is founded again without a quorum of the root's first voters.
    pub fn due(&mut self, now: Nanos, chain: &Chain, own: HostId) -> Vec<HostId> {
        if self.next_at.take_if(|at| *at <= now).is_none() || chain.epoch() < 2 || now > self.until
        {
            return Vec::new();
        }
        let founders = chain.first_root_voters();
        let is_transient = |host: &&HostId| chain.stable().binary_search(host).is_err();
        let hosts = (chain.stable().iter()).chain(chain.active().iter().filter(is_transient));
        let mut callers = hosts.filter(|host| !founders.contains(host)).take(CALLERS);
        if !callers.any(|&host| host == own) {
            return Vec::new();
        }
        self.next_at = Some(now + INTERVAL);
        founders
    }
}

/// Returns the address of a host that calls the one with this key. Other datagrams are lost meanwhile.
pub fn listen(socket: BorrowedFd, key: PublicKey) -> Option<SocketAddr> {
    let (began, mut buffer) = (Instant::now(), [0; 256]);
    while began.elapsed() < LISTENING {
        let Ok((length, _)) = recv(socket, &mut buffer, RecvFlags::DONTWAIT) else {
            std::thread::sleep(Duration::from_millis(10));
            continue;
        };
        if let Some(caller) = crate::seal::call::read(&buffer[..length], key) {
            return Some(caller);
        }
    }
    None
}
