//! Runs that aim at a second admission: a bare quorum votes, and then all but one of it forget.
//!
//! Faults that are drawn one by one almost never line up like that.

use fastrand::Rng;
use tagflow_measure::history::{Budget, Disk, Fault, Plan, Step};
use tagflow_protocol::{HostId, MILLISECOND, Nanos};

/// Where the IDs of a run come from.
#[derive(Clone, Copy)]
pub enum Ids {
    Mixed,
    /// Clients make them, by a clock that is so many milliseconds fast.
    Ahead(u64),
}

/// Draws the faults, and IDs that will then look new to the keepers. If the operator `moves` groups meanwhile,
/// the hosts come back with empty disks, or the blackout is a long one.
pub fn draw(rng: &mut Rng, budget: &Budget, host_timeout: Nanos, moves: bool) -> (Plan, Ids) {
    let mut hosts = Vec::from_iter(0..budget.hosts);
    rng.shuffle(&mut hosts);
    let (restored, others) = hosts.split_at(budget.forgetful_hosts);
    let (absent, others) = others.split_at(if budget.hosts >= 6 { 2 } else { 1 });
    let timeout_ms = host_timeout.min(4_000 * MILLISECOND) / MILLISECOND;
    let is_empty = moves && rng.bool();
    let backup = if is_empty {
        0
    } else {
        rng.u64(..=budget.duration_ms / 2)
    };
    let cut = backup + rng.u64(1..=budget.duration_ms);
    let back = cut + rng.u64(200..=timeout_ms / 2);
    let outlasts = u64::from(moves && !is_empty);
    let healed = back + 10 * timeout_ms * outlasts + rng.u64(1..=4 * timeout_ms);

    let mut steps = Vec::new();
    let mut each = |at_ms, hosts: &[HostId], fault: &dyn Fn(HostId) -> Fault| {
        let faults = hosts.iter().map(|&host| fault(host));
        steps.extend(faults.map(|fault| Step { at_ms, fault }));
    };
    let restart = |disk| move |host| Fault::Restart(host, disk);
    each(backup, restored, &Fault::Snapshot);
    each(backup, absent, &Fault::Crash);
    each(cut, &[restored, others].concat(), &Fault::Crash);
    let ids = match rng.bool() {
        true => Ids::Ahead(back - backup + rng.u64(..=healed - back)),
        false => {
            // As in a machine's snapshot, the clocks go back with the disks.
            let clock = |offset_ms| move |host| Fault::Clock { host, offset_ms };
            each(cut, &hosts, &clock(backup as i64 - back as i64));
            each(healed, &hosts, &clock(0));
            Ids::Mixed
        }
    };
    each(back, restored, &restart(Disk::Old));
    each(
        back,
        &[absent, &others[1..]].concat(),
        &restart(Disk::Intact),
    );
    each(healed, &others[..1], &restart(Disk::Intact));
    steps.sort_by_key(|step| step.at_ms);
    (Plan { steps }, ids)
}
