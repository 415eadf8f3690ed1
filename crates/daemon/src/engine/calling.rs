//! Who sends [calls](crate::seal::call), and how a founder with an empty disk listens for them.

use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use rustix::net::{RecvFlags, recv};
use tagflow_protocol::control::membership::{Chain, PublicKey, Standing};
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
    /// When the evicted hosts are next called.
    evicted_at: Nanos,
}

impl Calling {
    pub fn new(now: Nanos) -> Self {
        Self {
            until: now + LIFE_OF_COPY.as_nanos() as Nanos,
            next_at: None,
            evicted_at: now,
        }
    }

    pub fn deadline(&self) -> Option<Nanos> {
        self.next_at
    }

    /// The chain has changed, and may have made this host a caller.
    pub fn review(&mut self) {
        self.next_at.get_or_insert(0);
    }

    /// The hosts to call at the deadline: the root's first voters, without a quorum of which no cluster is
    /// founded again, and now and then the evicted stable hosts, which may have no seeds.
    pub fn round(
        &mut self,
        now: Nanos,
        chain: &Chain,
        own: HostId,
        evict_after: Nanos,
    ) -> Vec<HostId> {
        self.next_at = None;
        let founders = chain.first_root_voters();
        let is_transient = |host: &&HostId| chain.stable().binary_search(host).is_err();
        let hosts = (chain.stable().iter()).chain(chain.active().iter().filter(is_transient));
        let mut callers = hosts.filter(|host| !founders.contains(host)).take(CALLERS);
        if chain.epoch() < 2 || !callers.any(|&host| host == own) {
            return Vec::new();
        }
        let is_early = now <= self.until;
        let mut called = if is_early { founders } else { Vec::new() };
        if now >= self.evicted_at {
            self.evicted_at = now + (evict_after / 10).max(INTERVAL);
            let evicted = chain
                .seats()
                .filter(|(_, it)| it.stable && it.standing == Standing::Evicted);
            called.extend(evicted.map(|(host, _)| host));
        }
        self.next_at = Some(if is_early {
            now + INTERVAL
        } else {
            self.evicted_at
        });
        called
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
