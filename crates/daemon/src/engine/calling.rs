//! Who sends [calls](crate::seal::call), and how a host that starts listens for them.

use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use rustix::net::{RecvFlags, recv};
use tagflow_protocol::control::membership::{Chain, PublicKey, Standing};
use tagflow_protocol::{HostId, MILLISECOND, Nanos};

use crate::config::founder::LIFE_OF_COPY;
use crate::seal::call::{self, Call};

/// So many hosts call, so that two may be down.
const CALLERS: usize = 3;
const OLDEST_CALLED: usize = 3;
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
    /// founded again, the oldest hosts, whose backups may be of a cluster of just those, and now and then the
    /// evicted stable hosts, which may have no seeds. The newest hosts call, since no old chain has them.
    pub fn round(
        &mut self,
        now: Nanos,
        chain: &Chain,
        own: HostId,
        evict_after: Nanos,
    ) -> Vec<HostId> {
        self.next_at = None;
        let mut callers = chain.active().to_vec();
        callers.sort_by_cached_key(|&host| (chain.votes_of(host) > 0, chain.joined(host), host));
        let founders = chain.first_root_voters();
        callers.retain(|host| !founders.contains(host));
        if chain.epoch() < 2 || !callers.iter().rev().take(CALLERS).any(|&host| host == own) {
            return Vec::new();
        }
        let mut called = chain.stable().to_vec();
        called.retain(|&host| chain.joined(host) < chain.joined(own));
        called.sort_by_cached_key(|&host| (chain.joined(host), host));
        called.truncate(OLDEST_CALLED);
        called.retain(|host| !founders.contains(host));
        let is_early = now <= self.until;
        called.extend(
            founders
                .into_iter()
                .filter(|&it| is_early || chain.is_member(it)),
        );
        if now >= self.evicted_at {
            self.evicted_at = now + (evict_after / 10).max(INTERVAL);
            let evicted = chain
                .seats()
                .filter(|(_, it)| it.stable && it.standing == Standing::Evicted);
            called.extend(evicted.map(|(host, _)| host));
        }
        self.next_at = Some(now + INTERVAL);
        called
    }
}

/// Waits a moment for a call to the host with this key that it has to `heed`. Other datagrams are lost meanwhile.
pub fn listen<T>(
    socket: BorrowedFd,
    key: PublicKey,
    heed: impl Fn(Call) -> Option<T>,
) -> Option<T> {
    let (began, mut buffer) = (Instant::now(), [0; 256]);
    while began.elapsed() < LISTENING {
        let Ok((length, _)) = recv(socket, &mut buffer, RecvFlags::DONTWAIT) else {
            std::thread::sleep(Duration::from_millis(10));
            continue;
        };
        if let Some(caller) = call::read(&buffer[..length], key).and_then(&heed) {
            return Some(caller);
        }
    }
    None
}
