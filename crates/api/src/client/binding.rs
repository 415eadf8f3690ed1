//! The calls that name sources. They succeed only once those are bound, however long a sender takes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqwest::Method;

use super::{Client, known_troubles, wait_ms};
use crate::{CoflowId, Error, Problem, Status};

pub(super) type Notice = Arc<dyn Fn(CoflowId, &Problem) + Send + Sync>;

impl Client {
    /// Has submissions, batches and reroutes return without waiting for their sources' sums. While the answer
    /// has [`unbound`](Status::unbound) hosts, leave the files alone until the verdict.
    pub fn allowing_unbound(mut self, allowed: bool) -> Self {
        self.allows_unbound = allowed;
        self
    }

    /// Calls `notice` when a call starts to wait for another [`host`](Problem::host) to bind its sources, or that
    /// host's state changes. For a silent one that takes up to 2 s.
    pub fn with_wait_notice(
        mut self,
        notice: impl Fn(CoflowId, &Problem) + Send + Sync + 'static,
    ) -> Self {
        self.notice = Some(Arc::new(notice));
        self
    }

    /// Makes a call that names sources, and waits up to `limit` for the verdict. `rest` ends in `?` or `&`.
    pub(super) async fn bind(
        &self,
        id: CoflowId,
        rest: &str,
        body: Option<Bytes>,
        mut limit: Duration,
    ) -> Result<Status, Error> {
        let (mut known, mut said) = (Vec::new(), String::new());
        loop {
            let mut path = format!("/v1/coflows/{id}{rest}");
            if !limit.is_zero() {
                path += &format!("wait_ms={}&", wait_ms(limit));
            }
            if self.allows_unbound {
                path += "allow_unbound=true";
            } else if limit.is_zero() && self.notice.is_some() {
                path += &format!("until=trouble&known={}", known_troubles(&known));
            }
            let path = path.trim_end_matches(['?', '&']);
            let answer = self.call(Method::PUT, path, body.clone()).await;
            let Some(problem) = self.still_unbound(id, &answer, &mut said) else {
                return answer;
            };
            known.retain(|it| !problem.troubles.contains(it));
            known.extend(&problem.troubles);
            limit = Duration::ZERO;
        }
    }

    /// Tells this host, a sender, to look for late sources now. It returns once those in place are bound.
    pub async fn ready(&self, id: CoflowId) -> Result<(), Error> {
        let (path, mut said) = (format!("/v1/coflows/{id}/ready"), String::new());
        loop {
            let answer = self.send(Method::POST, &path, None).await;
            if self.still_unbound(id, &answer, &mut said).is_none() {
                return answer.map(drop);
            }
        }
    }

    fn still_unbound<'a, T>(
        &self,
        id: CoflowId,
        answer: &'a Result<T, Error>,
        said: &mut String,
    ) -> Option<&'a Problem> {
        let problem = unbound(answer.as_ref().err()?)?;
        if let Some(notice) = self.notice.as_ref().filter(|_| *said != problem.message) {
            notice(id, problem);
            said.clone_from(&problem.message);
        }
        Some(problem)
    }
}

/// The refusal, if it says that the call has taken effect and waits for senders.
pub(super) fn unbound(error: &Error) -> Option<&Problem> {
    match error {
        Error::Refused(problem) if !problem.unbound.is_empty() => Some(problem),
        _ => None,
    }
}
