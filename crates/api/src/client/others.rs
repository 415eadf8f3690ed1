//! Repeats a call at other daemons, while the one that has it is away or stalls.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use reqwest::Method;
use tokio::time::{sleep, timeout};

use super::{Client, Route, binding};
use crate::{Endpoint, Error};

/// A daemon stalls once a call and then a probe have each heard nothing for this long.
const STALL: Duration = Duration::from_millis(250);

/// A client's own daemon and then the others, with the place of the last that took a call.
pub(super) struct Others {
    routes: Vec<Route>,
    turn: AtomicUsize,
}

impl Client {
    /// Has these daemons take the calls that any host can, while this client's own is away, cut off or stalls for half
    /// a second. That includes reads [from anywhere](Self::reading_anywhere).
    pub fn with_others(mut self, others: impl IntoIterator<Item = Endpoint>) -> Self {
        let own = [self.route.clone()].into_iter();
        let routes = Vec::from_iter(own.chain(others.into_iter().map(Route::new)));
        let turn = AtomicUsize::new(0);
        self.others = (routes.len() > 1).then(|| Arc::new(Others { routes, turn }));
        self
    }

    pub fn has_others(&self) -> bool {
        self.others.is_some()
    }

    /// Succeeds if any of its daemons is serving.
    pub async fn health_of_any(&self) -> Result<(), Error> {
        let answer = self.send_to_any(Method::GET, "/healthz", None).await;
        answer.map(drop)
    }

    /// The rest are about one host's files, holds or state.
    pub(super) fn is_for_any_host(&self, path: &str) -> bool {
        let path = path.split('?').next().unwrap_or(path);
        match Vec::from_iter(path.split('/').skip(2))[..] {
            ["ids" | "hosts"]
            | ["coflows", _]
            | ["coflows", _, "seal" | "cancel" | "flows" | "batches"]
            | ["coflows", _, "batches" | "reroutes", _] => true,
            ["coflows", _, "read" | "partitions"] | ["coflows", _, "flows", _, _] => self.anywhere,
            _ => false,
        }
    }

    /// The first answer that is not a passing failure. A call that stalls stays open, since its daemon may only be busy.
    pub(super) async fn send_to_any(
        &self,
        method: Method,
        path: &str,
        body: Option<Bytes>,
    ) -> Result<reqwest::Response, Error> {
        let Some(Others { routes, turn }) = self.others.as_deref() else {
            return self.send_at(&self.route, method, path, body).await;
        };
        let (mut open, mut is_open) = (FuturesUnordered::new(), vec![false; routes.len()]);
        let first = turn.load(Relaxed);
        for tries in 0.. {
            let at = (first + tries) % routes.len();
            if !std::mem::replace(&mut is_open[at], true) {
                let call = self.send_at(&routes[at], method.clone(), path, body.clone());
                open.push(async move { (at, call.await) });
            }
            let stalls = pin!(self.until_stalled(&routes[at]));
            let Either::Left((Some((by, answer)), _)) = select(open.next(), stalls).await else {
                continue;
            };
            is_open[by] = false;
            let has_tried_all = tries + 1 >= routes.len();
            match answer {
                Err(error) if error.is_transient() && binding::unbound(&error).is_none() => {
                    if has_tried_all && open.is_empty() {
                        return Err(error);
                    } else if has_tried_all {
                        sleep(STALL).await;
                    }
                }
                answer => {
                    turn.store(by, Relaxed);
                    return answer;
                }
            }
        }
        unreachable!("each try takes time")
    }

    async fn until_stalled(&self, route: &Route) {
        loop {
            sleep(STALL).await;
            let probe = timeout(STALL, self.send_at(route, Method::GET, "/healthz", None));
            if matches!(probe.await, Err(_) | Ok(Err(Error::Unreachable { .. }))) {
                return;
            }
        }
    }
}
