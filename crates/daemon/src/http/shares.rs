//! Counts what each client holds, so that none can hold what all need.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::origin::Origin;

/// Three nested groups: a tenant, one of its users or addresses, and one of that user's processes.
/// So more processes gain nothing against another user, nor more users against another tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Client(pub [Group; 3]);

/// A hash of a group's name and those of the groups around it.
pub type Group = u64;

impl Client {
    /// All who are not yet known as a tenant count as one.
    pub fn new(tenant: Option<&str>, origin: Origin) -> Self {
        let (uid, address, pid) = match origin {
            Origin::Socket { uid, pid, .. } => (uid, None, pid),
            Origin::Tcp(address) => (None, Some(address), None),
        };
        let user = (tenant, uid, address);
        Self([group(tenant), group(user), group((user, pid))])
    }

    pub fn strangers() -> Group {
        group(None::<&str>)
    }

    pub fn group_of(tenant: &str) -> Group {
        group(Some(tenant))
    }

    pub fn tenant(self) -> Group {
        self.0[0]
    }

    pub fn process(self) -> Group {
        self.0[2]
    }
}

pub fn group(name: impl Hash) -> Group {
    let mut hasher = DefaultHasher::new();
    name.hash(&mut hasher);
    hasher.finish()
}

/// How much of one thing each group holds.
#[derive(Default)]
pub struct Holdings {
    groups: FxHashMap<Group, usize>,
    pub total: usize,
}

impl Holdings {
    pub fn of(&self, group: Group) -> usize {
        self.groups.get(&group).copied().unwrap_or(0)
    }

    pub fn add(&mut self, client: Client, amount: usize) {
        self.total += amount;
        for group in client.0.into_iter().filter(|_| amount > 0) {
            *self.groups.entry(group).or_default() += amount;
        }
    }

    pub fn remove(&mut self, client: Client, amount: usize) {
        self.total -= amount;
        for group in client.0 {
            match self.of(group) - amount {
                0 => self.groups.remove(&group),
                left => self.groups.insert(group, left),
            };
        }
    }
}

/// A fixed amount, of which a process may take two thirds of what others leave, and a tenant seven
/// eighths. So a newcomer finds some left, and nothing has to be taken back.
#[derive(Clone)]
pub struct Budget {
    size: usize,
    holdings: Arc<Mutex<Holdings>>,
    freed: Arc<Notify>,
}

/// Part of a budget, which goes back when this is dropped.
pub struct Allotment {
    budget: Budget,
    client: Client,
    amount: usize,
}

impl Budget {
    pub fn new(size: usize) -> Self {
        let (holdings, freed) = Default::default();
        Self {
            size,
            holdings,
            freed,
        }
    }

    /// A share of nothing, to be grown.
    pub fn share(&self, client: Client) -> Allotment {
        Allotment {
            budget: self.clone(),
            client,
            amount: 0,
        }
    }

    pub fn try_take(&self, client: Client, amount: usize) -> Option<Allotment> {
        let mut share = self.share(client);
        share.try_grow(amount).then_some(share)
    }

    /// Waits until it fits. Those that wait have no order, so a large one may wait for ever.
    pub async fn take(&self, client: Client, amount: usize) -> Allotment {
        let mut share = self.share(client);
        loop {
            let freed = self.freed.notified();
            if share.try_grow(amount) {
                return share;
            }
            freed.await;
        }
    }
}

impl Allotment {
    pub fn try_grow(&mut self, more: usize) -> bool {
        let mut holdings = self.budget.holdings.lock().unwrap();
        let left = self.budget.size.saturating_sub(holdings.total + more);
        let fits = holdings.of(self.client.process()) + more <= 2 * left
            && holdings.of(self.client.tenant()) + more <= 7 * left;
        if fits {
            holdings.add(self.client, more);
            self.amount += more;
        }
        fits
    }

    pub fn shrink_to(&mut self, amount: usize) {
        let spare = self.amount.saturating_sub(amount);
        if spare > 0 {
            self.amount -= spare;
            (self.budget.holdings.lock().unwrap()).remove(self.client, spare);
            self.budget.freed.notify_waiters();
        }
    }
}

impl Drop for Allotment {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

/// The same bytes, which keep `held` for as long as they wait for a socket.
pub fn holding<T: Send + 'static>(bytes: Bytes, held: T) -> Bytes {
    struct Both<T> {
        bytes: Bytes,
        _held: T,
    }
    impl<T> AsRef<[u8]> for Both<T> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Both { bytes, _held: held })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_process_or_tenant_leaves_some_for_the_next() {
        let budget = Budget::new(96);
        let take_all = |tenant, pid| {
            let client = Client::new(Some(tenant), Origin::process(1, pid));
            std::iter::from_fn(|| budget.try_take(client, 1)).collect::<Vec<_>>()
        };
        let held = [("a", 1), ("a", 2), ("a", 3), ("b", 4)].map(|(t, pid)| take_all(t, pid));
        assert_eq!(held.each_ref().map(Vec::len), [64, 20, 0, 8]);
        drop(held);
        assert!(budget.holdings.lock().unwrap().groups.is_empty());
    }
}
