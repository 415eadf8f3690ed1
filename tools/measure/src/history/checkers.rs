//! One checker for each promise. They read the history and nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::quota::within_quota;
use super::{Cause, Coflow, Content, Disk, Event, Fault, Flow, History, Host, Outages, Outcome};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// Each flow's bytes arrive exactly once, and in order.
    P1,
    /// Complete means every flow is saved, and there is one verdict.
    P2,
    /// A restart loses and repeats nothing that was acknowledged.
    P3,
    /// Every coflow is refused, or comes to an end.
    P4,
    /// A fault costs time, never a right answer.
    P5,
    /// Hosts keep nothing of coflows that have gone.
    Baseline,
    /// No tenant holds more than its quota.
    Quota,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub at_ms: f64,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (promise, at_ms, detail) = (self.promise, self.at_ms, &self.detail);
        write!(f, "{promise:?} broken at {at_ms:.3} ms: {detail}")
    }
}

/// When each breach was seen, and what it was.
type Breaches = Vec<(f64, String)>;

/// Every broken promise in the history of a run that has healed and ended, earliest first.
pub fn check(history: &History) -> Vec<Violation> {
    let found = [
        (Promise::P1, right_bytes(history)),
        (Promise::P2, one_true_verdict(history)),
        (Promise::P3, resumes(history)),
        (Promise::P4, everything_ends(history)),
        (Promise::P5, right_answers(history)),
        (Promise::Baseline, leftovers(history)),
        (Promise::Quota, within_quota(history)),
    ];
    let mut violations = Vec::new();
    for (promise, breaches) in found {
        violations.extend(breaches.into_iter().map(|(at_ms, detail)| Violation {
            promise,
            at_ms,
            detail,
        }));
    }
    violations.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
    violations
}

/// Every read gives one whole version of the source, the same each time, and every stored piece
/// lands where it came from.
fn right_bytes(history: &History) -> Breaches {
    let mut breaches = Breaches::new();
    let mut versions = BTreeMap::<Flow, Vec<Content>>::new();
    let mut complete = BTreeSet::new();
    let mut first_reads = BTreeMap::new();
    for (at, event) in history.events() {
        match event {
            Event::Written { flow, content, .. } => {
                versions.entry(*flow).or_default().push(*content);
            }
            Event::Verdict {
                coflow,
                outcome: Outcome::Complete,
                ..
            } => _ = complete.insert(*coflow),
            Event::Read {
                flow,
                result: Ok(content),
            } => {
                let first = *first_reads.entry(*flow).or_insert(*content);
                if first != *content {
                    let detail = format!("{flow:?} read as {first:?}, and then as {content:?}");
                    breaches.push((at, detail));
                }
                let sent = versions.entry(*flow).or_default();
                if !sent.contains(content) {
                    breaches.push((at, format!("{flow:?} read as {content:?}, not {sent:?}")));
                } else if complete.contains(&flow.coflow) {
                    sent.retain(|version| version == content);
                }
            }
            Event::Stored {
                flow,
                offset,
                source,
                source_offset,
                ..
            } if (flow, offset) != (source, source_offset) => {
                let detail = format!("{flow:?} at {offset} got {source:?} at {source_offset}");
                breaches.push((at, detail));
            }
            _ => {}
        }
    }
    breaches.extend(stored_twice(history, Since::ThisBoot));
    breaches
}

/// When a receiver got some bytes.
#[derive(Clone, Copy, PartialEq)]
enum Since {
    EarlierBoot,
    ThisBoot,
}

/// Pieces that overlap bytes which the receiver has held since then.
fn stored_twice(history: &History, since: Since) -> Breaches {
    let mut found = Vec::new();
    let mut receivers = BTreeMap::new();
    let mut held = BTreeMap::<Flow, Vec<(u64, u64, Since)>>::new();
    for (at, event) in history.events() {
        match event {
            Event::Written { flow, to, .. } => _ = receivers.insert(*flow, *to),
            Event::Discarded { flow } => _ = held.remove(flow),
            Event::Booted { host, held: found } => {
                held.retain(|flow, _| receivers.get(flow) != Some(host));
                held.extend(
                    found
                        .iter()
                        .map(|&(flow, end)| (flow, vec![(0, end, Since::EarlierBoot)])),
                );
            }
            &Event::Stored {
                flow,
                offset,
                length,
                ..
            } => {
                let ranges = held.entry(flow).or_default();
                let end = offset + length;
                let overlapped = ranges.iter().find(|old| old.0 < end && offset < old.1);
                if let Some(old) = overlapped.filter(|old| old.2 == since) {
                    let detail =
                        format!("{flow:?} stored {offset}..{end} over {}..{}", old.0, old.1);
                    found.push((at, detail));
                }
                ranges.push((offset, end, Since::ThisBoot));
            }
            _ => {}
        }
    }
    found
}

/// No coflow is both complete and failed, and none is complete before all its flows are synced.
fn one_true_verdict(history: &History) -> Breaches {
    let mut breaches = Breaches::new();
    let mut added = BTreeSet::new();
    let mut flows = BTreeMap::<Coflow, BTreeSet<Flow>>::new();
    for (_, event) in history.events() {
        match event {
            Event::Added { coflow, batch } => _ = added.insert((*coflow, *batch)),
            Event::Written { flow, .. } => _ = flows.entry(flow.coflow).or_default().insert(*flow),
            _ => {}
        }
    }
    let mut synced = BTreeSet::new();
    let mut verdicts = BTreeMap::new();
    for (at, event) in history.events() {
        match event {
            Event::Synced { flow } => _ = synced.insert(*flow),
            Event::Verdict {
                coflow,
                host,
                outcome,
            } => match verdicts.insert(*coflow, outcome) {
                Some(earlier) if earlier != outcome => {
                    let detail = format!("host {host} calls coflow {coflow} {outcome:?}");
                    breaches.push((at, format!("{detail}, after {earlier:?}")));
                }
                None if history.inside && *outcome == Outcome::Complete => {
                    let unsaved = flows.get(coflow).into_iter().flatten().find(|flow| {
                        added.contains(&(flow.coflow, flow.batch)) && !synced.contains(*flow)
                    });
                    let detail = |flow| format!("host {host} says complete with {flow:?} unsynced");
                    breaches.extend(unsaved.map(|flow| (at, detail(flow))));
                }
                _ => {}
            },
            _ => {}
        }
    }
    breaches
}

/// A restarted receiver carries on from what it synced, and a complete coflow can be read until
/// its client leaves, unless both copies of a flow were destroyed.
fn resumes(history: &History) -> Breaches {
    let mut breaches = stored_twice(history, Since::EarlierBoot);
    let mut receivers = BTreeMap::new();
    // A reroute is recorded when it is asked for, and taken back if it comes after the verdict.
    let last_ends = BTreeMap::from_iter(history.events().filter_map(|(_, event)| match event {
        Event::Written { flow, from, to, .. } => Some((*flow, (*from, *to))),
        _ => None,
    }));
    let mut complete = BTreeSet::new();
    // Until when each host's reads have failed.
    let mut misreading = BTreeMap::new();
    // Each with the time at which its copy was saved.
    let (mut vouched, mut dropped) = (BTreeMap::new(), BTreeMap::new());
    let mut excuses = Excuses::new(history);
    for (at, event) in history.events() {
        excuses.note(at, event);
        match event {
            Event::Written { flow, from, to, .. } => _ = receivers.insert(*flow, (*from, *to)),
            Event::Verdict {
                coflow,
                outcome: Outcome::Complete,
                ..
            } => _ = complete.insert(*coflow),
            Event::ReadsFail { host } => _ = misreading.insert(*host, f64::INFINITY),
            Event::ReadsRecover { host } => _ = misreading.insert(*host, at),
            Event::Discarded { flow } => dropped.extend(vouched.remove_entry(flow)),
            Event::Stored {
                flow, acknowledged, ..
            } => {
                vouched.extend(acknowledged.then_some((*flow, at)));
                let was_sound = |saved_at: f64| {
                    receivers.get(flow).is_some_and(|(_, to): &(Host, Host)| {
                        let readable = misreading.get(to).is_none_or(|&until| until < saved_at);
                        readable && !excuses.forgetful.contains(to)
                    })
                };
                if dropped.remove(flow).is_some_and(was_sound) && !excuses.may_end(flow.coflow) {
                    breaches.push((at, format!("{flow:?} was thrown away and fetched again")));
                }
            }
            Event::Read {
                flow,
                result: Err(cause),
            } if complete.contains(&flow.coflow) && !excuses.left.contains(&flow.coflow) => {
                let excused = last_ends.get(flow).is_some_and(|&(from, to)| {
                    let no_source = excuses.is_spoiled(*flow)
                        || excuses.out_of_reach(at, flow.coflow, Some(from));
                    let had_them = excuses.pairs.contains(&(flow.coflow, from, to));
                    had_them
                        && excuses.forgetful.contains(&to)
                        && no_source
                        && *cause != Cause::NoSpace
                });
                if !excused {
                    breaches.push((at, format!("{flow:?} was complete, and reads {cause:?}")));
                }
            }
            _ => {}
        }
    }
    breaches
}

/// Every coflow whose client stayed was refused or got a verdict.
fn everything_ends(history: &History) -> Breaches {
    let mut breaches = Breaches::new();
    let mut open = BTreeMap::new();
    for (at, event) in history.events() {
        match event {
            Event::Submitted { coflow } => _ = open.insert(*coflow, at),
            Event::Refused { coflow, .. }
            | Event::Verdict { coflow, .. }
            | Event::Withheld { coflow }
            | Event::Leaving { coflow } => _ = open.remove(coflow),
            Event::Stuck { coflow, what } => {
                breaches.push((at, format!("coflow {coflow} is stuck in {what}")))
            }
            _ => {}
        }
    }
    let end = history.entries.last().map_or(0.0, |entry| entry.at_ms);
    let detail = |(coflow, at)| format!("coflow {coflow}, submitted at {at:.3} ms, never ended");
    breaches.extend(open.into_iter().map(|open| (end, detail(open))));
    breaches
}

/// No host forgets an admission or names a second ticket, and no coflow fails for a cause that
/// did not occur.
fn right_answers(history: &History) -> Breaches {
    let mut breaches = Breaches::new();
    let mut tickets = BTreeMap::new();
    let mut decided = BTreeSet::new();
    let mut excuses = Excuses::new(history);
    for (at, event) in history.events() {
        excuses.note(at, event);
        match event {
            Event::Admitted {
                coflow,
                host,
                ticket,
            } => {
                let first = *tickets.entry(*coflow).or_insert(ticket);
                if first != ticket {
                    let detail = format!("host {host} gives coflow {coflow} ticket {ticket}");
                    breaches.push((at, format!("{detail}, after {first}")));
                }
            }
            Event::Wrong { coflow, what } => {
                breaches.push((at, format!("of coflow {coflow}, {what}")))
            }
            Event::TurnedAway { coflow, cause } if !excuses.explain(at, *coflow, cause) => {
                let detail = format!("coflow {coflow} was refused, wrongly, with {cause:?}");
                breaches.push((at, detail));
            }
            Event::Verdict {
                coflow,
                outcome: Outcome::Complete,
                ..
            } if excuses.impossible.contains(coflow) && decided.insert(*coflow) => {
                breaches.push((at, format!("coflow {coflow} is impossible, and complete")));
            }
            Event::Denied { coflow, host } if tickets.contains_key(coflow) => {
                breaches.push((at, format!("host {host} denies admitted coflow {coflow}")));
            }
            Event::Verdict {
                coflow,
                outcome: Outcome::Failed(cause),
                ..
            } if decided.insert(*coflow) && !excuses.explain(at, *coflow, cause) => {
                breaches.push((
                    at,
                    format!("coflow {coflow} failed, wrongly, with {cause:?}"),
                ));
            }
            _ => {}
        }
    }
    breaches
}

fn leftovers(history: &History) -> Breaches {
    let leftover = |(at, event): (f64, &Event)| match event {
        Event::Leftover { host, what } => Some((at, format!("host {host} still holds {what}"))),
        _ => None,
    };
    history.events().filter_map(leftover).collect()
}

/// What has happened so far that could rightly make something fail.
#[derive(Default)]
struct Excuses {
    inside: bool,
    patience_ms: f64,
    cancelled: BTreeSet<Coflow>,
    left: BTreeSet<Coflow>,
    lapsed: BTreeSet<Coflow>,
    /// With the flows whose sources are spoiled, if that is known.
    spoiled: BTreeMap<Coflow, Option<BTreeSet<Flow>>>,
    limited: BTreeSet<Coflow>,
    impossible: BTreeSet<Coflow>,
    forgetful: BTreeSet<Host>,
    short_of_room: bool,
    /// The sender and receiver of each flow.
    pairs: BTreeSet<(Coflow, Host, Host)>,
    outages: Outages,
    /// Whether the latest logged blame of a host for a coflow was fair when it was made.
    blames: BTreeMap<(Coflow, Host), bool>,
}

impl Excuses {
    fn new(history: &History) -> Self {
        Self {
            inside: history.inside,
            patience_ms: history.patience_ms,
            ..Self::default()
        }
    }

    fn note(&mut self, at: f64, event: &Event) {
        self.outages.note(at, event);
        match event {
            Event::Written { flow, from, to, .. } => {
                _ = self.pairs.insert((flow.coflow, *from, *to))
            }
            Event::Lapsing { coflow } => _ = self.lapsed.insert(*coflow),
            Event::Cancelling { coflow } => _ = self.cancelled.insert(*coflow),
            Event::Leaving { coflow } => _ = self.left.insert(*coflow),
            Event::SourceSpoiled { coflow, flows } => {
                let known = self.spoiled.entry(*coflow).or_insert(Some(BTreeSet::new()));
                match (known.as_mut(), flows) {
                    (Some(known), Some(flows)) => known.extend(flows),
                    _ => *known = None,
                }
            }
            Event::Limited { coflow, .. } => _ = self.limited.insert(*coflow),
            Event::Impossible { coflow } => _ = self.impossible.insert(*coflow),
            &Event::Blamed { coflow, host } => {
                let fair = self.may_blame(at, coflow, Some(host));
                self.blames.insert((coflow, host), fair);
            }
            Event::Rationed | Event::DiskHangs { .. } => self.short_of_room = true,
            Event::Fault(fault) => match *fault {
                Fault::FillDisk(_) => self.short_of_room = true,
                Fault::Restart(host, disk) if disk != Disk::Intact => {
                    self.forgetful.insert(host);
                }
                _ => {}
            },
            _ => {}
        }
    }

    /// Whether the host, or with `None` anything, has been out of the coflow's reach for long in all.
    fn out_of_reach(&self, now: f64, coflow: Coflow, host: Option<Host>) -> bool {
        let crosses = |from, to| self.pairs.contains(&(coflow, from, to));
        self.outages.out_of_reach_ms(now, host, crosses) > self.patience_ms
    }

    fn is_spoiled(&self, flow: Flow) -> bool {
        let flows = self.spoiled.get(&flow.coflow);
        flows.is_some_and(|known| known.as_ref().is_none_or(|flows| flows.contains(&flow)))
    }

    /// Whether an outage of the host ended so recently that its verdict may still be on the way.
    /// Only time with no outage anywhere counts, since any can hold a verdict up. A real client
    /// waits all the while, but a simulated one may first look much later.
    fn was_lately_out(&self, now: f64, host: Option<Host>) -> bool {
        let lately = |host| self.outages.calm_since_ms(now, host) <= 2.0 * self.patience_ms;
        self.inside || host.is_none_or(lately)
    }

    fn may_blame(&self, now: f64, coflow: Coflow, host: Option<Host>) -> bool {
        self.out_of_reach(now, coflow, host) && self.was_lately_out(now, host)
    }

    fn may_end(&self, coflow: Coflow) -> bool {
        let sets = [&self.left, &self.lapsed, &self.cancelled];
        sets.iter().any(|set| set.contains(&coflow)) || self.spoiled.contains_key(&coflow)
    }

    fn explain(&self, now: f64, coflow: Coflow, cause: &Cause) -> bool {
        let left = self.left.contains(&coflow);
        match *cause {
            Cause::HostLost(host) => {
                let logged = host.and_then(|host| self.blames.get(&(coflow, host)).copied());
                logged.unwrap_or_else(|| self.may_blame(now, coflow, host))
            }
            Cause::Source | Cause::NoSpace if self.impossible.contains(&coflow) => true,
            Cause::OverQuota => self.limited.contains(&coflow),
            Cause::Source => self.spoiled.contains_key(&coflow),
            Cause::DataLost => self.spoiled.contains_key(&coflow) && !self.forgetful.is_empty(),
            Cause::NoSpace => self.short_of_room,
            Cause::Withdrawn => left || self.cancelled.contains(&coflow),
            Cause::LeaseExpired => left || self.lapsed.contains(&coflow),
            Cause::Other(_) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_long_past_excuses_no_failure() {
        let blamed_at = |at_ms| {
            let mut history = History {
                patience_ms: 1000.0,
                ..History::default()
            };
            let faults = [
                Fault::Pause(1),
                Fault::Resume(1),
                Fault::Pause(2),
                Fault::Resume(2),
            ];
            for (at_ms, fault) in [0.0, 1500.0, 2000.0, 9000.0].into_iter().zip(faults) {
                history.record(at_ms, Event::Fault(fault));
            }
            let verdict = Event::Verdict {
                coflow: 0,
                host: 0,
                outcome: Outcome::Failed(Cause::HostLost(Some(1))),
            };
            history.record(at_ms, verdict);
            check(&history).len()
        };
        assert_eq!([blamed_at(10_400.0), blamed_at(10_600.0)], [0, 1]);
    }

    #[test]
    fn a_logged_blame_is_judged_as_of_the_last_time_that_it_was_made() {
        let is_excused = |blames: &[(f64, Coflow, Host)], heard_ms| {
            let mut history = History {
                patience_ms: 1000.0,
                ..History::default()
            };
            history.record(0.0, Event::Fault(Fault::Pause(1)));
            history.record(1500.0, Event::Fault(Fault::Resume(1)));
            let verdict = Event::Verdict {
                coflow: 0,
                host: 0,
                outcome: Outcome::Failed(Cause::HostLost(Some(1))),
            };
            history.record(heard_ms, verdict);
            for &(at_ms, coflow, host) in blames {
                history.insert(at_ms, Event::Blamed { coflow, host });
            }
            check(&history).is_empty()
        };
        let (early, fair, late) = ((900.0, 0, 1), (1200.0, 0, 1), (3600.0, 0, 1));
        assert!(is_excused(&[fair], 60_000.0));
        assert!(!is_excused(&[], 60_000.0));
        assert!(!is_excused(&[late], 60_000.0));
        assert!(!is_excused(&[late, fair], 60_000.0));
        assert!(!is_excused(&[(1200.0, 7, 1), (1200.0, 0, 2)], 60_000.0));
        assert!(is_excused(&[], 1600.0) && !is_excused(&[early], 1600.0));
    }

    #[test]
    fn a_full_disk_never_excuses_a_read_that_gives_no_space() {
        let is_excused = |read_ms| {
            let (coflow, host, mut history) = (0, 1, History::default());
            let flow = Flow {
                coflow,
                batch: 0,
                index: 0,
            };
            let content = Content {
                length: 1,
                digest: 0,
            };
            let outcome = Outcome::Complete;
            history.record(
                0.0,
                Event::Written {
                    flow,
                    from: 0,
                    to: host,
                    content,
                },
            );
            history.record(
                0.0,
                Event::Verdict {
                    coflow,
                    host,
                    outcome,
                },
            );
            history.record(0.0, Event::Fault(Fault::FillDisk(host)));
            history.record(2.0, Event::ReadsFail { host });
            history.record(4.0, Event::ReadsRecover { host });
            let result = Err(Cause::NoSpace);
            history.insert(read_ms, Event::Read { flow, result });
            resumes(&history).is_empty()
        };
        assert_eq!([1.0, 3.0, 5.0].map(is_excused), [false; 3]);
    }

    #[test]
    fn a_stand_in_that_came_too_late_is_not_taken_for_the_sender() {
        let is_excused = |dead| {
            let mut history = History {
                patience_ms: 1000.0,
                ..History::default()
            };
            let (coflow, host, batch, index, length, digest) = (0, 1, 0, 0, 1, 0);
            let (flow, content) = (
                Flow {
                    coflow,
                    batch,
                    index,
                },
                Content { length, digest },
            );
            let sent_by = |from| Event::Written {
                flow,
                from,
                to: host,
                content,
            };
            let outcome = Outcome::Complete;
            history.record(0.0, sent_by(0));
            history.record(
                1.0,
                Event::Verdict {
                    coflow,
                    host,
                    outcome,
                },
            );
            history.record(2.0, Event::Fault(Fault::Restart(host, Disk::Empty)));
            history.record(2.0, Event::Fault(Fault::Pause(dead)));
            history.record(3.0, sent_by(2));
            let result = Err(Cause::HostLost(Some(dead)));
            history.record(5000.0, Event::Read { flow, result });
            history.record(5001.0, sent_by(0));
            resumes(&history).is_empty()
        };
        assert_eq!([0, 2].map(is_excused), [true, false]);
    }

    #[test]
    fn a_cut_link_excuses_only_a_flow_across_it_or_a_host_with_no_way_round() {
        let is_excused = |links: &[(Host, Host)], blamed| {
            let mut history = History {
                patience_ms: 1000.0,
                ..History::default()
            };
            let written = Event::Written {
                flow: Flow {
                    coflow: 0,
                    batch: 0,
                    index: 0,
                },
                from: 0,
                to: 1,
                content: Content {
                    length: 1,
                    digest: 0,
                },
            };
            history.record(0.0, written);
            let (links, relays) = (links.to_vec(), 4);
            history.record(0.0, Event::LinksCut { links, relays });
            let verdict = Event::Verdict {
                coflow: 0,
                host: 0,
                outcome: Outcome::Failed(Cause::HostLost(Some(blamed))),
            };
            history.record(2000.0, verdict);
            check(&history).is_empty()
        };
        assert!(is_excused(&[(1, 0)], 0) && is_excused(&[(1, 0)], 1));
        assert!(!is_excused(&[(1, 0)], 2));
        assert!(!is_excused(&[(1, 2)], 1));
        assert!(!is_excused(&[(1, 2), (1, 3)], 1));
        assert!(is_excused(&[(1, 2), (1, 3), (0, 2)], 1));
    }
}
