//! Bounds the calls that the engine has for one coflow. Thousands at once would leave other coflows no time.

use std::pin::pin;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tagflow_api::{Code, CoflowId};
use tagflow_protocol::request::Caller;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::Refusal;

const MOST_CALLS: usize = 128;
/// Waits that began together end together, and other coflows' calls queue behind those that have their turns.
const MOST_ENDING_WAITS: usize = 16;
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// A batch that takes longer is waiting for its senders, which costs its steward nothing. It is under
/// [`LONGEST_WAIT`], so the next in line is not refused. At 100 ms a flood outran it, and none was refused.
const BRIEF_TURN: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Kind {
    Status,
    Batch,
    /// The call that ends a wait. One that gets no turn goes on without.
    EndOfWait,
}

/// Callers are told apart, so that one with no right to the coflow cannot crowd out its owner.
type Crowd = (CoflowId, Kind, String, [u8; 16]);

#[derive(Default)]
pub struct Crowds(Mutex<FxHashMap<Crowd, Weak<Semaphore>>>);

impl Crowds {
    /// Waits a moment for the call's turn, which lasts until the result is dropped.
    pub async fn turn(
        &self,
        id: CoflowId,
        caller: &Caller,
        kind: Kind,
    ) -> Result<OwnedSemaphorePermit, Refusal> {
        let turns = self.turns_of((id, kind, caller.tenant.clone(), caller.key));
        let turn = timeout(LONGEST_WAIT, turns.acquire_owned()).await;
        turn.ok().and_then(Result::ok).ok_or_else(|| {
            let mut refusal = Refusal::busy("too many such calls of this coflow are in progress");
            refusal.0.code = Code::Overloaded;
            refusal
        })
    }

    fn turns_of(&self, crowd: Crowd) -> Arc<Semaphore> {
        let mut all = self.0.lock().unwrap();
        if all.len() == all.capacity() {
            all.retain(|_, turns| turns.strong_count() > 0);
        }
        let most = match crowd.1 {
            Kind::Status | Kind::Batch => MOST_CALLS,
            Kind::EndOfWait => MOST_ENDING_WAITS,
        };
        let known = all.entry(crowd).or_default();
        known.upgrade().unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(most));
            *known = Arc::downgrade(&turns);
            turns
        })
    }
}

/// Makes a call that may go on waiting long after its work, and so after its turn.
pub async fn in_brief_turn<T>(turn: OwnedSemaphorePermit, call: impl Future<Output = T>) -> T {
    let mut call = pin!(call);
    let answer = timeout(BRIEF_TURN, &mut call).await;
    drop(turn);
    match answer {
        Ok(answer) => answer,
        Err(_) => call.await,
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_crowd_holds_up_only_its_own_kind_of_call() {
    let (crowds, id, caller) = (Crowds::default(), CoflowId::nil(), Caller::default());
    let mut turns = Vec::new();
    for _ in 0..MOST_CALLS {
        turns.push(crowds.turn(id, &caller, Kind::Status).await.unwrap());
    }
    let Refusal(problem) = crowds.turn(id, &caller, Kind::Status).await.unwrap_err();
    assert!(tagflow_api::Error::from(problem).is_brief_overload());
    let owner = Caller {
        key: [1; 16],
        ..Caller::default()
    };
    assert!(crowds.turn(id, &owner, Kind::Status).await.is_ok());
    assert!(crowds.turn(id, &caller, Kind::Batch).await.is_ok());
    let next = crowds.turn(id, &caller, Kind::Status);
    assert!(tokio::join!(next, async { turns.clear() }).0.is_ok());
}
