//! The conditions that a transfer is put through.

use std::time::Duration;

use tagflow_api::HostId;

pub const SHORT_ROUND_TRIP: Duration = Duration::from_micros(100);
const LONG_ROUND_TRIP: Duration = Duration::from_millis(20);

/// Host 0 sends to host 1, unless the case has racks.
#[derive(Clone, Copy, Debug)]
pub enum Case {
    RoundTrip(Duration),
    RoundTripChanges(Duration, Duration),
    Loss(f64),
    MtuShrinks,
    /// A greedy cubic flow runs between two hosts, of which one is host 2.
    Beside {
        greedy: (HostId, HostId),
        queue_ms: f64,
    },
    /// So many hosts of one rack each send to as many of another, beside a greedy cubic flow between
    /// two of their mates. A rack's link is as fast as one host's.
    BesideInCore {
        width: HostId,
        queue_ms: f64,
    },
    /// A switch's port has half the rate. It may give ECN marks, and a greedy cubic flow that asks
    /// for none may share it.
    Switch {
        marks: bool,
        greedy: bool,
    },
    Dscp,
    TwoPaths {
        flows: usize,
    },
    /// Every link has half the rate that the hosts are told.
    HalfLink,
    /// Only the receiver's has, so the sender's own queue gives it no hint.
    HalfDownlink,
}

pub fn all() -> Vec<(String, Case)> {
    let mut cases = Vec::new();
    let mut add = |name: &str, case| cases.push((name.to_owned(), case));
    for ms in [0.1, 2.0, 5.0, 20.0] {
        let round_trip = Duration::from_secs_f64(ms / 1e3);
        add(&format!("rtt-{ms}"), Case::RoundTrip(round_trip));
    }
    let (short, long) = (SHORT_ROUND_TRIP, LONG_ROUND_TRIP);
    add("rtt-up", Case::RoundTripChanges(short, long));
    add("rtt-down", Case::RoundTripChanges(long, short));
    add("loss-1", Case::Loss(0.01));
    add("loss-10", Case::Loss(0.1));
    add("mtu-shrinks", Case::MtuShrinks);
    for (link, greedy) in [("down", (2, 1)), ("up", (0, 2))] {
        for queue_ms in [1.0, 5.0, 20.0] {
            let case = Case::Beside { greedy, queue_ms };
            add(&format!("beside-{link}-{queue_ms}"), case);
        }
    }
    for (name, width) in [("core", 1), ("mesh", 3)] {
        for queue_ms in [1.0, 5.0, 20.0] {
            let case = Case::BesideInCore { width, queue_ms };
            add(&format!("beside-{name}-{queue_ms}"), case);
        }
    }
    for (name, marks, greedy) in [
        ("off", false, false),
        ("on", true, false),
        ("beside", true, true),
    ] {
        add(&format!("ecn-{name}"), Case::Switch { marks, greedy });
    }
    add("paths-1", Case::TwoPaths { flows: 1 });
    add("paths-8", Case::TwoPaths { flows: 8 });
    add("half-link", Case::HalfLink);
    add("half-downlink", Case::HalfDownlink);
    add("dscp", Case::Dscp);
    cases
}

/// A word picks the case of that name, or all whose names go on from it after a hyphen. With no
/// words, all are picked.
pub fn pick(words: &[String]) -> anyhow::Result<Vec<(String, Case)>> {
    let picks = |word: &String, name: &str| format!("{name}-").starts_with(&format!("{word}-"));
    let mut cases = all();
    let names: Vec<&str> = cases.iter().map(|(name, _)| name.as_str()).collect();
    for word in words {
        let known = names.iter().any(|name| picks(word, name));
        anyhow::ensure!(
            known,
            "no case is named {word:?}; there are {}",
            names.join(", ")
        );
    }
    cases.retain(|(name, _)| words.is_empty() || words.iter().any(|word| picks(word, name)));
    Ok(cases)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_picks_whole_parts_of_names() {
        let picked = pick(&["rtt-2".into(), "loss".into()]).unwrap();
        let names: Vec<_> = picked.into_iter().map(|(name, _)| name).collect();
        assert_eq!(names, ["rtt-2", "loss-1", "loss-10"]);
        assert!(pick(&["los".into()]).is_err());
    }
}
