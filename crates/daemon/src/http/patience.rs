//! The query by which a call waits: for how long, and for what.

use std::time::Duration;

use serde::Deserialize;
use tagflow_api::{Code, CoflowId, limits};
use tagflow_protocol::request::{Call, Caller, Trouble, Troubles};
use utoipa::{IntoParams, ToSchema};

use super::Refusal;
use super::crowds::{Crowds, Kind};

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct Patience {
    /// How long to wait for a verdict before answering with the progress so far.
    #[param(required = false)]
    pub wait_ms: u64,
    /// With `trouble`, the wait also ends as soon as a host is silent or far slower than the rest.
    #[param(required = false, inline)]
    pub until: Until,
    /// Troubles that do not end the wait, such as `silent:3,slow:4`.
    #[param(required = false)]
    pub known: String,
}

#[derive(Default, Deserialize, PartialEq, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Until {
    #[default]
    Verdict,
    Trouble,
}

impl Patience {
    /// The call that makes `first`, and then waits.
    pub fn after(self, first: Call) -> Result<Call, Refusal> {
        Ok(match self.into_wait()? {
            (0, Call::Wait) => first,
            (wait_ms, Call::Watch(known)) => Call::ThenWatch {
                first: first.into(),
                wait_ms,
                known,
            },
            (wait_ms, _) => Call::ThenWait {
                first: first.into(),
                wait_ms,
            },
        })
    }

    /// How long to wait, and the call that does.
    pub fn into_wait(self) -> Result<(u64, Call), Refusal> {
        let known = troubles(&self.known).ok_or_else(|| {
            Refusal::new(
                Code::BadRequest,
                "`known` is a list such as silent:3,slow:4",
            )
        })?;
        let call = match self.until {
            Until::Verdict => Call::Wait,
            Until::Trouble => Call::Watch(known),
        };
        Ok((self.wait_ms.min(limits::WAIT_MS), call))
    }
}

/// Gives the answer to `wait`, or after `wait_ms` that to `now`, which is asked in its turn.
pub async fn wait_or_else<T>(
    (crowds, id, caller): (&Crowds, CoflowId, &Caller),
    wait_ms: u64,
    wait: impl Future<Output = T>,
    now: impl Future<Output = T>,
) -> T {
    if wait_ms == 0 {
        return now.await;
    }
    let progress = async {
        tokio::time::sleep(Duration::from_millis(wait_ms)).await;
        let _turn = crowds.turn(id, caller, Kind::EndOfWait).await;
        now.await
    };
    // The wait goes on beside the other call. On a slow cluster its answer may be nearly here.
    tokio::select! {
        biased;
        awaited = wait => awaited,
        progress = progress => progress,
    }
}

fn troubles(list: &str) -> Option<Troubles> {
    let trouble = |text: &str| match text.split_once(':')? {
        ("silent", host) => Some((host.parse().ok()?, Trouble::Silent)),
        ("slow", host) => Some((host.parse().ok()?, Trouble::Slow)),
        _ => None,
    };
    list.split_terminator(',').map(trouble).collect()
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn waits_that_end_together_ask_a_few_at_a_time_and_all_ask_soon_if_none_is_answered() {
    use std::future::pending;

    use tokio::time::{Instant, sleep};

    for (answer_ms, last_asks_at) in [(1, 1_010..1_100), (60_000, 1_500..1_510)] {
        let (crowds, caller, began) = (Crowds::default(), Caller::default(), Instant::now());
        let wait = |_| {
            wait_or_else(
                (&crowds, CoflowId::nil(), &caller),
                1_000,
                pending(),
                async {
                    let asked_ms = began.elapsed().as_millis();
                    sleep(Duration::from_millis(answer_ms)).await;
                    asked_ms
                },
            )
        };
        let asked = futures_util::future::join_all((0..320).map(wait)).await;
        assert_eq!(asked.iter().filter(|&&ms| ms == 1_000).count(), 16);
        assert!(last_asks_at.contains(asked.iter().max().unwrap()));
    }
}
