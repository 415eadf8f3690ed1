//! Runs that last for several retention times, so that faults and the operator meet coflows which
//! are older than every expired record.
//!
//! Such a run has two acts. Between them clocks stay wrong, a host stays down, and backups grow old.

use fastrand::Rng;
use tagflow_measure::draw::Draw;
use tagflow_measure::history::{Budget, Fault, FaultKind, Plan, Step};
use tagflow_protocol::{MILLISECOND, Nanos};

/// Draws the faults of both acts, and returns them with the time at which the second begins.
pub fn draw(rng: &mut Rng, budget: &Budget, retention: Nanos) -> (Plan, Nanos) {
    // The seed also picks the hosts that may forget, which must be the same in both acts.
    let seed = rng.u64(..);
    let mut short = budget.clone();
    short.kinds.retain(|&kind| kind != FaultKind::Clock);
    let mut plan = Plan::draw(seed, &short);
    let pause_ms = retention / MILLISECOND * rng.u64(11..30) / 10;
    let second_ms = plan.healed_ms().max(budget.duration_ms) + pause_ms;
    if rng.bool() {
        keep_a_host_down(rng, &mut plan, second_ms - 1);
    }
    short.duration_ms += 1 + rng.u64(..1_000);
    let old_backups = rng.bool();
    let second = Plan::draw(seed, &short).steps.into_iter();
    for Step { at_ms, fault } in second {
        if !(old_backups && matches!(fault, Fault::Snapshot(_))) {
            let at_ms = second_ms + at_ms;
            plan.steps.push(Step { at_ms, fault });
        }
    }
    if budget.kinds.contains(&FaultKind::Clock) {
        let end_ms = second_ms + rng.u64(..=budget.duration_ms);
        keep_clocks_wrong(rng, &mut plan, budget, end_ms);
    }
    plan.steps.sort_by_key(|step| step.at_ms);
    (plan, second_ms * MILLISECOND)
}

/// Puts off the last restart of some host.
fn keep_a_host_down(rng: &mut Rng, plan: &mut Plan, until_ms: u64) {
    let restarts = plan.steps.iter().enumerate().filter_map(|(at, step)| {
        let Fault::Restart(host, _) = step.fault else {
            return None;
        };
        let again = |later: &Step| [Fault::Crash(host), Fault::Pause(host)].contains(&later.fault);
        (!plan.steps[at..].iter().any(again)).then_some(at)
    });
    if let Some(at) = rng.choice(Vec::from_iter(restarts)) {
        plan.steps[at].at_ms = until_ms;
    }
}

/// Sets one clock, several or all wrong by the same amount: from ten seconds to months, either way.
fn keep_clocks_wrong(rng: &mut Rng, plan: &mut Plan, budget: &Budget, end_ms: u64) {
    let several = rng.host(1..=budget.hosts);
    let count = [1, several, budget.hosts][rng.usize(..3)];
    let error_ms = 10f64.powf(4.0 + 6.0 * rng.f64()) as i64 * if rng.bool() { 1 } else { -1 };
    let start_ms = rng.u64(..=budget.duration_ms / 2);
    for host in rng.choose_multiple(0..budget.hosts, count as usize) {
        for (at_ms, offset_ms) in [(start_ms, error_ms), (end_ms, 0)] {
            let fault = Fault::Clock { host, offset_ms };
            plan.steps.push(Step { at_ms, fault });
        }
    }
}
