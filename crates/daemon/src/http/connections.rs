//! A listener's connections. When there are too many, whoever holds the most gives one up.
//!
//! `journal/sharing-the-api.md` has the measurements behind its numbers.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use tagflow_protocol::request::Lapse;
use tokio::sync::oneshot;

use super::Refusal;
use super::auth::Credentials;
use super::lease::Renewal;
use super::origin::Origin;
use super::shares::{Client, Holdings};
use crate::config::Tenant;

/// Connections that have not yet shown a tenant's token or user.
const STRANGERS: usize = 2_048;
/// They go first while they hold over one in this many. They need some, to show a token at all.
const LOBBY_SHARE: usize = 16;
/// After a refusal for overload, so many of a connection's next calls are likely to be refused too.
const CALLS_AFTER_REFUSAL: usize = 3;

/// Which of the threads serves a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ApiThread {
    Raised,
    Ordinary,
    Own,
    Refused,
}

pub struct Connections {
    most: usize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// In order of age.
    entries: BTreeMap<u64, Entry>,
    holdings: Holdings,
    next: u64,
}

struct Entry {
    client: Client,
    in_call: bool,
    /// What its latest call was let in on.
    credentials: Option<Credentials>,
    /// Dropping it closes the connection.
    _open: oneshot::Sender<()>,
}

/// One connection, as its calls see it.
#[derive(Clone)]
pub struct Connection(Arc<Place>);

struct Place {
    all: Arc<Connections>,
    id: u64,
    origin: Origin,
    client: Mutex<Client>,
    socket: OnceLock<Weak<OwnedFd>>,
    /// Of the lease, if the latest call is a read.
    renewal: Mutex<Option<Renewal>>,
    is_wide: AtomicBool,
    bulk_calls: AtomicUsize,
    long_calls: AtomicUsize,
    calls_apart: AtomicUsize,
    /// What is left of [`CALLS_AFTER_REFUSAL`].
    doubtful_calls: AtomicUsize,
}

impl Connections {
    pub fn new(most: usize) -> Arc<Self> {
        let table = Mutex::default();
        Arc::new(Self { most, table })
    }

    /// Closes those whose latest calls these tenants would not let in as they were. A call can wait
    /// for ever, and its answer can be left unread for as long.
    pub fn close_revoked(&self, tenants: &[Tenant]) {
        let mut table = self.table.lock().unwrap();
        let is_revoked = |entry: &Entry| {
            entry
                .credentials
                .as_ref()
                .is_some_and(|it| !it.hold(tenants))
        };
        let revoked = table.entries.iter().filter(|(_, entry)| is_revoked(entry));
        for id in Vec::from_iter(revoked.map(|(id, _)| *id)) {
            table.remove(id);
        }
    }

    pub fn close_all(&self) {
        let mut table = self.table.lock().unwrap();
        for id in Vec::from_iter(table.entries.keys().copied()) {
            table.remove(id);
        }
    }

    /// Finds room for a connection, unless it is the one to go. The receiver says when to close it.
    pub fn admit(
        self: &Arc<Self>,
        tenant: Option<&str>,
        origin: Origin,
    ) -> Option<(Connection, oneshot::Receiver<()>)> {
        let (client, (open, closed)) = (Client::new(tenant, origin), oneshot::channel());
        let mut table = self.table.lock().unwrap();
        table.next += 1;
        let id = table.next;
        let entry = Entry {
            client,
            in_call: false,
            credentials: None,
            _open: open,
        };
        table.entries.insert(id, entry);
        table.holdings.add(client, 1);
        let strangers = table.holdings.of(Client::strangers());
        if strangers > STRANGERS || table.holdings.total > self.most {
            let victim = table.victim(strangers > self.most / LOBBY_SHARE)?;
            table.remove(victim);
            if victim == id {
                return None;
            }
        }
        let place = Place {
            all: self.clone(),
            id,
            origin,
            client: Mutex::new(client),
            socket: OnceLock::new(),
            renewal: Mutex::default(),
            is_wide: AtomicBool::new(false),
            bulk_calls: AtomicUsize::new(0),
            long_calls: AtomicUsize::new(0),
            calls_apart: AtomicUsize::new(0),
            doubtful_calls: AtomicUsize::new(0),
        };
        Some((Connection(Arc::new(place)), closed))
    }
}

impl Table {
    /// Of the heaviest client's connections, the oldest idle one, or else the oldest.
    fn victim(&self, only_strangers: bool) -> Option<u64> {
        let open_to_it = |client: Client| !only_strangers || client.tenant() == Client::strangers();
        let entries = self.entries.iter().rev();
        let entries = entries.filter(|(_, entry)| open_to_it(entry.client));
        let weight = |client: Client| client.0.map(|group| self.holdings.of(group));
        let victim = entries.max_by_key(|(_, entry)| (weight(entry.client), !entry.in_call));
        victim.map(|(id, _)| *id)
    }

    fn remove(&mut self, id: u64) {
        if let Some(entry) = self.entries.remove(&id) {
            self.holdings.remove(entry.client, 1);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.all.table.lock().unwrap().remove(self.id);
    }
}

impl Connection {
    pub fn origin(&self) -> Origin {
        self.0.origin
    }

    pub fn is_tcp(&self) -> bool {
        matches!(self.0.origin, Origin::Tcp(_))
    }

    pub fn client(&self) -> Client {
        *self.0.client.lock().unwrap()
    }

    /// Counts the connection as the tenant's from now on.
    pub fn belongs_to(&self, tenant: &str) {
        let client = Client::new(Some(tenant), self.0.origin);
        let before = std::mem::replace(&mut *self.0.client.lock().unwrap(), client);
        let table = &mut *self.0.all.table.lock().unwrap();
        if before != client
            && let Some(entry) = table.entries.get_mut(&self.0.id)
        {
            entry.client = client;
            table.holdings.remove(before, 1);
            table.holdings.add(client, 1);
        }
    }

    pub fn set_credentials(&self, credentials: Option<Credentials>) {
        let mut table = self.0.all.table.lock().unwrap();
        if let Some(entry) = table.entries.get_mut(&self.0.id) {
            entry.credentials = credentials;
        }
    }

    pub fn set_socket(&self, socket: &Arc<OwnedFd>) {
        self.0.socket.get_or_init(|| Arc::downgrade(socket));
    }

    pub fn socket(&self) -> Weak<OwnedFd> {
        self.0.socket.get().cloned().unwrap_or_default()
    }

    /// Keeps it until the next call, which shows that the client has had this one's answer.
    pub fn keep(&self, renewal: Renewal) {
        *self.0.renewal.lock().unwrap() = Some(renewal);
    }

    /// Holds the lease for the present read no more firmly than it needs.
    pub fn loosen_hold(&self, lapse: Lapse) {
        let mut renewal = self.0.renewal.lock().unwrap();
        match lapse {
            Lapse::MayDelete => {}
            Lapse::Fails => renewal.iter_mut().for_each(|it| it.wants_close = false),
            Lapse::Never => *renewal = None,
        }
    }

    pub fn must_close_after_read(&self) -> bool {
        (self.0.renewal.lock().unwrap().as_ref()).is_some_and(|it| it.wants_close)
    }

    pub fn take_renewal(&self) -> Option<Renewal> {
        self.0.renewal.lock().unwrap().take()
    }

    /// Marks a call as under way, until the result is dropped.
    pub fn begin_call(&self) -> Undo {
        self.take_renewal();
        self.set_in_call(true);
        Undo(self.clone(), |connection| connection.set_in_call(false))
    }

    fn set_in_call(&self, in_call: bool) {
        let mut table = self.0.all.table.lock().unwrap();
        if let Some(entry) = table.entries.get_mut(&self.0.id) {
            entry.in_call = in_call;
        }
    }

    /// Asks for a large send buffer, until the result is dropped.
    pub fn begin_bulk(&self) -> Undo {
        self.0.bulk_calls.fetch_add(1, Relaxed);
        Undo(self.clone(), |connection| {
            connection.0.bulk_calls.fetch_sub(1, Relaxed);
        })
    }

    pub fn is_bulk(&self) -> bool {
        self.0.bulk_calls.load(Relaxed) > 0
    }

    /// Has the socket read in large steps. It is closed after this call, since it would keep the large buffer.
    pub fn widen(&self) {
        self.0.is_wide.store(true, Relaxed);
    }

    pub fn is_wide(&self) -> bool {
        self.0.is_wide.load(Relaxed)
    }

    /// Leaves the raised thread, until the result is dropped.
    pub fn begin_long(&self) -> Undo {
        self.0.long_calls.fetch_add(1, Relaxed);
        Undo(self.clone(), |connection| {
            connection.0.long_calls.fetch_sub(1, Relaxed);
        })
    }

    /// Asks for a thread of its own, until the result is dropped.
    pub fn begin_apart(&self) -> Undo {
        self.0.calls_apart.fetch_add(1, Relaxed);
        Undo(self.clone(), |connection| {
            connection.0.calls_apart.fetch_sub(1, Relaxed);
        })
    }

    pub fn note_answer(&self, is_overloaded: bool) {
        let left = match is_overloaded {
            true => CALLS_AFTER_REFUSAL,
            false => self.0.doubtful_calls.load(Relaxed).saturating_sub(1),
        };
        self.0.doubtful_calls.store(left, Relaxed);
    }

    /// The thread that its calls ask for.
    pub fn seat(&self) -> ApiThread {
        match [&self.0.calls_apart, &self.0.long_calls].map(|calls| calls.load(Relaxed)) {
            [0, 0] if self.0.doubtful_calls.load(Relaxed) > 0 => ApiThread::Refused,
            [0, 0] => ApiThread::Raised,
            [0, _] => ApiThread::Ordinary,
            _ => ApiThread::Own,
        }
    }
}

/// Ends a state of a connection when it is dropped.
pub struct Undo(Connection, fn(&Connection));

impl Drop for Undo {
    fn drop(&mut self) {
        self.1(&self.0);
    }
}

impl<S: Sync> FromRequestParts<S> for Connection {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        let connection = parts.extensions.get().cloned();
        connection.ok_or_else(Refusal::stopping)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Admitted = (Connection, oneshot::Receiver<()>);

    fn is_open((_, closed): &mut Admitted) -> bool {
        closed.try_recv() == Err(oneshot::error::TryRecvError::Empty)
    }

    #[test]
    fn the_heaviest_client_gives_way_and_an_idle_connection_goes_first() {
        let all = Connections::new(4);
        let admit = |tenant, pid| all.admit(Some(tenant), Origin::process(1, pid));
        let mut held = [1; 4].map(|pid| admit("a", pid).unwrap());
        let mut calls = Vec::from(held.each_ref().map(|held| held.0.begin_call()));
        assert!(admit("a", 1).is_none(), "its own calls are not broken");
        calls.remove(2);
        let _other_process = admit("a", 2).unwrap();
        assert_eq!(held.each_mut().map(is_open), [true, true, false, true]);
        let _other_tenant = admit("b", 3).unwrap();
        assert_eq!(held.each_mut().map(is_open), [false, true, false, true]);
    }

    #[test]
    fn strangers_under_many_users_count_as_one_and_have_a_cap() {
        let all = Connections::new(2 * STRANGERS);
        let admit = |uid| all.admit(None, Origin::process(uid, 1)).unwrap();
        let mut with_token = admit(0);
        with_token.0.belongs_to("a");
        let mut held: Vec<_> = (1..STRANGERS as u32 + 3).map(admit).collect();
        let open: Vec<_> = held.iter_mut().map(is_open).collect();
        assert_eq!(open, [&[false; 2][..], &[true; STRANGERS]].concat());
        assert!(is_open(&mut with_token));
    }
}
