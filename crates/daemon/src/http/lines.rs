//! Lines in which groups take turns. Each group has one waiter at a time in the line of the group around it,
//! so a wait grows with the number of other groups, and never with how many waiters those have.

use tokio::sync::{Mutex, OwnedMutexGuard};

use super::in_use::InUse;
use super::shares::Group;

#[derive(Default)]
pub struct Lines(InUse<Group, Mutex<()>>);

/// The front of some lines, until this is dropped.
pub type Front = Vec<OwnedMutexGuard<()>>;

impl Lines {
    /// The group around all others.
    pub const ALL: Group = 0;

    /// Waits in each group's line in turn, from the innermost out.
    pub async fn front(&self, groups: impl IntoIterator<Item = Group>) -> Front {
        let mut front = Vec::new();
        for group in groups {
            let line = self.0.share(group, |_| true, Mutex::default);
            front.push(line.lock_owned().await);
        }
        front
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_group_with_many_waiters_has_one_turn_in_each_round() {
    use tokio::time::{Duration, Instant, sleep};

    let (lines, start) = (&Lines::default(), Instant::now());
    let wait = async |groups: [Group; 3]| {
        let _front = lines.front(groups).await;
        sleep(Duration::from_secs(1)).await;
        start.elapsed().as_secs()
    };
    let crowd = [[11, 1, Lines::ALL]; 20].into_iter();
    let all = crowd.chain([[12, 1, Lines::ALL], [21, 2, Lines::ALL]]);
    let ends = futures_util::future::join_all(all.map(wait)).await;
    assert_eq!(ends[19..], [22, 3, 2]);
}
