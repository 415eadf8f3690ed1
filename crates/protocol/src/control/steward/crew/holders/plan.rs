//! Which of a lot's holders stay, which are unwanted, and whether it needs another.
//!
//! It goes by reports of any age. Only the [gate](super::gate) lets an unwanted holder go.
//!
//! 1. **A whole holder is unwanted only once it is replaced.** As many others as the coflow wants must be whole,
//!    answer, and have every flow.
//! 2. **A silent home keeps its lot,** since readers expect the flows there if it returns.

use super::gate::{Cover, Place};
use crate::request::HolderState;
use crate::{Digest, HostId, Ticket};

#[derive(Clone, Copy, Debug)]
pub struct Holder {
    pub host: HostId,
    pub is_home: bool,
    /// See [`LotCopy::is_whole`](crate::control::record::holdings::LotCopy::is_whole).
    pub is_whole: bool,
    pub stock: Stock,
    /// It has every flow with the lot's sum, and holds nothing against any. It may be reading them back.
    pub is_right: bool,
    /// By its last report: how many flows it has, the last order that it had, and whether it is reading flows back.
    pub saved: Option<u32>,
    pub heard: u32,
    pub is_reading: bool,
    /// None of its disks works.
    pub is_broken: bool,
    pub condition: Condition,
    /// How many flows it has, and their [sum](crate::control::message::Report::held).
    pub tally: Option<(u32, Digest)>,
}

/// What a holder that answers has said of its flows since its last share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stock {
    /// It has refused its share.
    Nothing,
    Unknown,
    Some,
    /// It has them all, and has yet to read some, or to prove them.
    All,
    Proved,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Sound,
    /// It does not answer, and may only be restarting.
    Silent,
    /// It has been silent for long enough to be replaced.
    Absent,
    /// It has no room for the flows that it lacks, or they cannot reach it.
    Stuck,
    Leaving,
    /// It has left the cluster.
    Gone,
}

impl Holder {
    /// By its last report. Clients are told [more](super::standing) only after a probe.
    pub fn state(&self) -> HolderState {
        match self.condition {
            Condition::Silent | Condition::Absent | Condition::Gone => HolderState::Silent,
            Condition::Stuck => HolderState::Blocked,
            _ if !self.is_right || !self.is_whole => HolderState::Copying,
            Condition::Leaving => HolderState::Leaving,
            Condition::Sound => HolderState::Whole,
        }
    }

    pub fn place(&self, lot: HostId, ticket: Ticket) -> Place {
        let host = self.host;
        Place { lot, host, ticket }
    }

    pub fn answers(&self) -> bool {
        self.state() != HolderState::Silent
    }

    fn counts(&self) -> bool {
        matches!(self.condition, Condition::Sound | Condition::Silent)
    }

    fn goes_away(&self) -> bool {
        matches!(self.condition, Condition::Leaving | Condition::Gone)
    }

    pub fn has_all(&self) -> bool {
        self.is_whole && self.stock >= Stock::All
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Nothing,
    /// It has holders enough, but they share a rack.
    OtherRack,
    Holder,
}

pub struct Plan {
    /// Those that make up the wanted number, the best first.
    pub kept: Vec<HostId>,
    /// Each with those that must speak for it.
    pub unwanted: Vec<(HostId, Cover)>,
    pub need: Need,
}

/// For a complete coflow. Of holders that are as good as each other, the last is kept.
/// A lot `is_exposed` while a sender waits to leave with its sources.
pub fn plan(
    holders: &[Holder],
    wanted: usize,
    is_exposed: bool,
    are_apart: impl Fn(HostId, HostId) -> bool,
) -> Plan {
    let mut counted = Vec::from_iter(holders.iter().rev().filter(|it| it.counts()));
    counted.sort_by_key(|it| (!it.is_home, !it.is_whole, it.stock == Stock::Some));
    let mut kept: Vec<&Holder> = Vec::new();
    counted.retain(|&holder| {
        let fits = kept.len() < wanted && kept.iter().all(|it| are_apart(it.host, holder.host));
        kept.extend(fits.then_some(holder));
        !fits
    });
    let are_all_apart = kept.len() == wanted;
    kept.extend(counted.iter().take(wanted - kept.len()));

    // With one copy it is for the owner to give up on a silent holder, as long as the sources stay.
    let is_moving = is_exposed || holders.iter().any(Holder::goes_away);
    let need = match kept.len() < wanted {
        true if wanted > 1 || is_moving => Need::Holder,
        false if !are_all_apart => Need::OtherRack,
        _ => Need::Nothing,
    };
    let is_replaced = kept.len() == wanted && kept.iter().all(|it| it.has_all());
    let kept = Vec::from_iter(kept.iter().map(|it| it.host));
    let fullest = holders
        .iter()
        .filter(|it| it.has_all())
        .min_by_key(|it| !kept.contains(&it.host));
    // One that has left is enough to show that the lot is on the move.
    let last_gone = holders.iter().rfind(|it| it.condition == Condition::Gone);
    let cover = |it: &Holder| match it.is_whole {
        _ if kept.contains(&it.host) || (it.is_home && !it.goes_away()) => None,
        _ if it.condition == Condition::Gone && it.host != last_gone?.host => {
            Some(Cover::Succeeded)
        }
        true => is_replaced.then(|| Cover::Whole(kept.clone())),
        false if it.stock == Stock::Nothing => Some(Cover::Succeeded),
        false => Some(Cover::Within(fullest?.host)),
    };
    let unwanted = Vec::from_iter(holders.iter().filter_map(|it| Some((it.host, cover(it)?))));
    Plan {
        kept,
        unwanted,
        need,
    }
}

#[test]
fn no_plan_drops_a_holder_that_is_not_replaced() {
    use Condition::*;
    let (mut rng, mut replaced) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..50_000 {
        let (count, wanted) = (rng.u32(1..6), rng.usize(1..=2));
        let home = rng.u32(..count);
        let holders = Vec::from_iter((0..count).map(|host| {
            let condition = [Sound, Sound, Silent, Absent, Stuck, Leaving, Gone][rng.usize(..7)];
            let stock = match condition {
                Silent | Absent | Gone => Stock::Unknown,
                Stuck => [Stock::Nothing, Stock::Some][rng.usize(..2)],
                _ => [Stock::Unknown, Stock::Some, Stock::All, Stock::Proved][rng.usize(..4)],
            };
            Holder {
                host,
                is_home: host == home,
                is_whole: stock != Stock::Nothing && rng.bool(),
                stock,
                is_right: stock == Stock::Proved,
                saved: None,
                heard: 0,
                is_reading: false,
                is_broken: false,
                condition,
                tally: None,
            }
        }));
        let Plan { unwanted, .. } = plan(&holders, wanted, rng.bool(), |a, b| a / 2 != b / 2);
        let (going, staying): (Vec<&Holder>, Vec<_>) = holders
            .iter()
            .partition(|it| unwanted.iter().any(|gone| gone.0 == it.host));
        let sound = || staying.iter().filter(|it| it.has_all());
        for holder in going.iter().filter(|it| it.condition != Gone) {
            assert!(holder.stock == Stock::Nothing || sound().count() > 0);
            if holder.is_whole {
                assert!(sound().filter(|it| it.condition == Sound).count() >= wanted);
                replaced += 1;
            }
        }
    }
    assert!(replaced > 500);
}
