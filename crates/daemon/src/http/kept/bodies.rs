//! The bodies of the calls in progress that hand over bytes. Each is the source of its call's batch.

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tagflow_protocol::Ticket;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::engine::fileless::Order;
use crate::http::Refusal;
use crate::http::shares::{Allotment, Budget, Client, holding};
use crate::http::upload::{Counted, Upload};

/// What the path of a body starts with.
pub const BYTES_PREFIX: &str = "tagflow:bytes/";
/// The memory that bodies may take while they are being saved.
const MOST_BYTES: usize = 256 << 20;
/// How long a call waits for some of it.
const PATIENCE: Duration = Duration::from_secs(5);

/// Whose sources may name a body.
#[derive(PartialEq, Eq, Hash)]
pub enum Owner {
    Tenant(String),
    Coflow(Ticket),
}

/// With a key and a path.
type Name = (Owner, [u8; 16], String);

pub struct Bodies {
    budget: Budget,
    /// The calls that wait for some of it.
    waiting: AtomicUsize,
    offered: watch::Sender<FxHashMap<Name, Weak<Bytes>>>,
}

impl Default for Bodies {
    fn default() -> Self {
        Self {
            budget: Budget::new(MOST_BYTES),
            waiting: AtomicUsize::new(0),
            offered: watch::Sender::default(),
        }
    }
}

impl Bodies {
    /// Reads a body once there is room for all of it, so that none is taken only to be refused.
    /// The charge lasts until the last use of the bytes, which may be after their call.
    pub async fn receive(&self, client: Client, body: Upload) -> Result<Bytes, Refusal> {
        let room = timeout(PATIENCE, self.room(client, body.most_bytes())).await;
        let mut share =
            room.map_err(|_| Refusal::busy("too many bytes are waiting to be saved"))?;
        let mut bytes = body.bytes(&self.waiting).await?;
        bytes.shrink_to_fit();
        share.shrink_to(bytes.len());
        Ok(holding(bytes.into(), share))
    }

    async fn room(&self, client: Client, bytes: usize) -> Allotment {
        if let Some(share) = self.budget.try_take(client, bytes) {
            return share;
        }
        let _waiting = Counted::new(&self.waiting);
        self.budget.take(client, bytes).await
    }

    /// The bytes can be found until the result is dropped, by this call and any repeat of it.
    pub fn offer(&self, name: Name, bytes: Bytes) -> Arc<Bytes> {
        let mut bytes = Arc::new(bytes);
        self.offered.send_modify(|all| {
            all.retain(|_, it| it.strong_count() > 0);
            let offered = all.entry(name).or_default();
            match offered.upgrade() {
                Some(same) => bytes = same,
                None => *offered = Arc::downgrade(&bytes),
            }
        });
        bytes
    }

    /// Waits until a call offers them.
    pub async fn find(&self, order: &Order, path: &str) -> Bytes {
        let tenant = Owner::Tenant(order.caller.tenant.clone());
        let names =
            [tenant, Owner::Coflow(order.ticket)].map(|it| (it, order.caller.key, path.into()));
        let mut offered = self.offered.subscribe();
        loop {
            offered.mark_unchanged();
            if let Some(bytes) = names
                .iter()
                .find_map(|it| offered.borrow().get(it)?.upgrade())
            {
                return (*bytes).clone();
            }
            offered.changed().await.expect("the sender is borrowed");
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use axum::extract::{FromRequest, Request};
    use futures_util::future::join_all;
    use futures_util::stream;
    use tagflow_api::{Code, limits};
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::http::connections::Connections;
    use crate::http::origin::Origin;

    async fn receive(bodies: &Bodies, body: Body) -> Result<Bytes, Code> {
        let admitted = Connections::new(1).admit(Some("a"), Origin::process(1, 1));
        let (connection, mut request) = (admitted.unwrap().0, Request::new(body));
        request.extensions_mut().insert(connection.clone());
        let upload = Upload::from_request(request, &()).await.unwrap();
        let received = bodies.receive(connection.client(), upload).await;
        received.map_err(|refusal| refusal.0.code)
    }

    fn largest() -> Body {
        vec![0; limits::BODY_BYTES].into()
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_waits_until_another_is_saved_but_not_for_ever() {
        let bodies = Bodies::default();
        let mut held = join_all((0..3).map(|_| receive(&bodies, largest()))).await;
        assert_eq!(held.pop().unwrap().err(), Some(Code::Unavailable));
        let save = async { (sleep(PATIENCE / 2).await, held.pop()).1.unwrap().is_ok() };
        let (next, was_held) = tokio::join!(receive(&bodies, largest()), save);
        assert!(was_held && next.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_stalls_gives_its_room_to_one_that_waits() {
        let (bodies, start) = (Bodies::default(), Instant::now());
        let stalled = || Body::from_stream(stream::pending::<std::io::Result<Bytes>>());
        let all = join_all([stalled(), stalled(), largest()].map(|it| receive(&bodies, it)));
        let all = all.await;
        assert!(all[0] == Err(Code::Unavailable) && all[2].is_ok());
        assert!(start.elapsed() >= Duration::from_secs(1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_of_unknown_length_keeps_only_the_room_that_it_needs() {
        let (bodies, mut held) = (Bodies::default(), Vec::new());
        for _ in 0..10 {
            let body = Body::from_stream(stream::iter(["a", "b"].map(std::io::Result::Ok)));
            held.push(receive(&bodies, body).await.unwrap());
        }
        assert_eq!(held, ["ab"; 10]);
        let too_large = vec![0; limits::BODY_BYTES + 1].into();
        assert_eq!(receive(&bodies, too_large).await, Err(Code::TooLarge));
    }
}
