//! The checker of quotas.

use std::collections::BTreeMap;

use super::{Coflow, Disk, Event, Fault, History, Host, Outcome};

/// A coflow of the tenant that has a quota.
#[derive(Default)]
struct Holding {
    quota_bytes: u64,
    submitted_at: f64,
    bytes: BTreeMap<Host, u64>,
    complete: bool,
}

/// The tenant's complete and unreleased coflows never pass its quota on any host. A host whose
/// disk lost what it had synced cannot count that, so there the earlier coflows count only alone.
pub(super) fn within_quota(history: &History) -> Vec<(f64, String)> {
    let mut breaches = Vec::new();
    let mut held = BTreeMap::<Coflow, Holding>::new();
    let mut lost_at = BTreeMap::new();
    for (at, event) in history.events() {
        match *event {
            Event::Limited {
                coflow,
                quota_bytes,
            } => {
                let holding = held.entry(coflow).or_default();
                (holding.quota_bytes, holding.submitted_at) = (quota_bytes, at);
            }
            Event::Written {
                flow, to, content, ..
            } => {
                if let Some(holding) = held.get_mut(&flow.coflow) {
                    *holding.bytes.entry(to).or_default() += content.length;
                }
            }
            Event::Leaving { coflow } => _ = held.remove(&coflow),
            Event::Fault(Fault::Restart(host, Disk::Old | Disk::Empty | Disk::Corrupt)) => {
                lost_at.insert(host, at);
            }
            Event::Verdict {
                coflow,
                outcome: Outcome::Complete,
                ..
            } => {
                let Some(holding) = held.get_mut(&coflow).filter(|holding| !holding.complete)
                else {
                    continue;
                };
                holding.complete = true;
                let holding = &held[&coflow];
                for host in holding.bytes.keys() {
                    let since = lost_at.get(host).copied().unwrap_or(f64::MIN);
                    let recent = |holding: &Holding| holding.submitted_at > since;
                    let known = held.iter().filter(|&(&id, other)| {
                        id == coflow || (other.complete && recent(other) && recent(holding))
                    });
                    let total: u64 = known.filter_map(|(_, h)| h.bytes.get(host)).sum();
                    if total > holding.quota_bytes {
                        let detail =
                            format!("with coflow {coflow}, host {host} holds {total} bytes");
                        breaches.push((
                            at,
                            format!("{detail} of a quota of {}", holding.quota_bytes),
                        ));
                    }
                }
            }
            _ => {}
        }
    }
    breaches
}

#[cfg(test)]
mod tests {
    use super::super::{Cause, Content, Flow, check};
    use super::*;

    fn violations(events: impl IntoIterator<Item = Event>) -> usize {
        let mut history = History::default();
        for (at, event) in (0..).zip(events) {
            history.record(f64::from(at), event);
        }
        check(&history).len()
    }

    fn limited(coflow: Coflow) -> Event {
        Event::Limited {
            coflow,
            quota_bytes: 100,
        }
    }

    fn verdict(coflow: Coflow, outcome: Outcome) -> Event {
        Event::Verdict {
            coflow,
            host: 0,
            outcome,
        }
    }

    fn completes(coflow: Coflow, length: u64) -> [Event; 3] {
        let written = Event::Written {
            flow: Flow {
                coflow,
                batch: 0,
                index: 0,
            },
            from: 0,
            to: 1,
            content: Content { length, digest: 0 },
        };
        [limited(coflow), written, verdict(coflow, Outcome::Complete)]
    }

    #[test]
    fn coflows_that_pass_a_quota_together_are_noticed() {
        let two = |between: Option<Event>, length| {
            let first = completes(1, 60).into_iter();
            violations(first.chain(between).chain(completes(2, length)))
        };
        let restart = |host, disk| Some(Event::Fault(Fault::Restart(host, disk)));
        assert_eq!([two(None, 40), two(None, 41)], [0, 1]);
        assert_eq!(two(Some(Event::Leaving { coflow: 1 }), 100), 0);
        assert_eq!(two(restart(1, Disk::Intact), 41), 1);
        assert_eq!(two(Some(Event::Fault(Fault::FailSync(1))), 41), 1);
        assert_eq!([100, 101].map(|n| two(restart(1, Disk::Empty), n)), [0, 1]);
        assert_eq!(two(restart(0, Disk::Empty), 41), 1);
        let overtaken = |disk| {
            let [limited, written, complete] = completes(1, 60);
            let first = [limited, written].into_iter().chain(restart(1, disk));
            violations(first.chain(completes(2, 60)).chain([complete]))
        };
        assert_eq!([Disk::Intact, Disk::Empty].map(overtaken), [1, 0]);
    }

    #[test]
    fn only_the_limited_tenant_may_be_turned_away_for_its_quota() {
        let cause = Cause::OverQuota;
        let failed = verdict(1, Outcome::Failed(cause.clone()));
        for end in [Event::TurnedAway { coflow: 1, cause }, failed] {
            let with = |coflow| violations([limited(coflow), end.clone()]);
            assert_eq!([with(1), with(2)], [0, 1]);
        }
    }

    #[test]
    fn an_impossible_coflow_may_only_fail() {
        let ends = |outcome| violations([Event::Impossible { coflow: 1 }, verdict(1, outcome)]);
        let outcomes = [Outcome::Failed(Cause::NoSpace), Outcome::Complete];
        assert_eq!(outcomes.map(ends), [0, 1]);
    }
}
