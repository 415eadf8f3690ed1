//! This host among the others. Its own health rests on a few of them, so that it does not depend on
//! any one. A survey tries them all. See `journal/operator-tools.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tagflow_api::{Condition, FILLER_BYTES, FleetHost, HostId, HostInfo};

use super::Finding;
use super::probe::{Outcome, Prober};
use crate::ops::host_ranges;

/// How many peers are asked, and how many of them are sent data, to judge this host.
const ASKED: usize = 32;
const TRIED: usize = 4;
/// A survey's probes fill the link for this long at most, and are no more than this many.
const LINK_TIME: Duration = Duration::from_millis(100);
const MOST_AT_ONCE: u64 = 64;
/// It stops once this many have not passed, since each takes long.
const MOST_MISSES: usize = 64;
/// A peer is slow if it took this many times as long as most, and this long.
const SLOW_RATIO: u32 = 10;
const SLOW: Duration = Duration::from_millis(500);

const SILENT: &str = "Check that each runs, and that UDP passes both ways.";
const STALLED: &str =
    "Look for a firewall, a small MTU or faulty offload on the path, and at both disks.";

/// Fails only for what is this host's own trouble.
pub async fn sample(prober: &Prober, own: &HostInfo) -> Finding {
    let mut peers = match prober.client.hosts().await {
        Ok(all) => Vec::from_iter(all.iter().map(|it| it.host).filter(|&it| it != own.host)),
        Err(error) => return Finding::failure("network", error.to_string(), "Look at its log."),
    };
    peers.sort_by_cached_key(|_| tagflow_api::new_id().as_u128() as u32);
    peers.truncate(ASKED);
    let mut answered = Vec::new();
    if !peers.is_empty() {
        answered = match prober.client.fleet(&peers).await {
            Ok(asked) => asked,
            Err(error) => return Finding::failure("network", error.to_string(), "Check again."),
        };
        answered.retain(|peer| peer.condition != Condition::Silent);
        if answered.is_empty() {
            // The first host of a new cluster is alone, and keeps nothing.
            let found = format!("none of the {} peers that were asked answers", peers.len());
            let in_use = own.epoch > 1 || own.kept_coflows + own.live_coflows > 0;
            return Finding::ok("network", found)
                .fail_if(in_use, SILENT)
                .warn_if(true, SILENT);
        }
    }
    let asked = format!("{} of {} peers asked answer", answered.len(), peers.len());
    if own.draining {
        return Finding::ok("network", asked);
    }
    answered.retain(takes_flows);
    answered.sort_by_key(|peer| {
        (
            peer.condition != Condition::Ok,
            peers.iter().position(|&host| host == peer.host),
        )
    });
    let mut tried: Vec<_> = answered.iter().take(TRIED).map(|peer| peer.host).collect();
    if tried.is_empty() {
        tried.push(own.host);
    }
    let probes = stream::iter(tried).map(async |peer| (peer, prober.probe(peer).await));
    let at_once = prober.most_coflows.min(TRIED as u64) as usize;
    judge_own(own.host, &asked, probes.buffered(at_once).collect().await)
}

fn judge_own(own: HostId, asked: &str, outcomes: Vec<(HostId, Outcome)>) -> Finding {
    let (mut passed, mut failure, mut excuse) = (Vec::new(), None, String::new());
    for (peer, outcome) in outcomes {
        match outcome {
            Outcome::Passed(_) => passed.push(peer),
            Outcome::Failed(cause) => failure = Some(format!("with host {peer}: {cause}")),
            Outcome::Untried(cause, by) if by == Some(own) => failure = Some(cause),
            Outcome::Untried(cause, _) => excuse = cause,
        }
    }
    passed.sort_unstable();
    let survey = "Run `tagflow check --peers`.";
    match (passed.is_empty(), failure) {
        (true, Some(failure)) => Finding::failure("network", failure, STALLED),
        (true, None) => Finding::warning("network", format!("no data was tried: {excuse}"), survey),
        (false, Some(failure)) => Finding::warning("network", failure, survey),
        (false, None) => {
            let found = format!(
                "{asked}, and data passes to and from {}",
                host_ranges(&passed)
            );
            Finding::ok("network", found)
        }
    }
}

/// Fails if any peer is silent, or data does not pass to it and back.
pub async fn survey(prober: &Prober, own: &HostInfo, report: &mut impl FnMut(Finding)) {
    let mut peers = match prober.client.fleet(&[]).await {
        Ok(peers) => peers,
        Err(error) => return report(Finding::failure("peers", error.to_string(), "Check again.")),
    };
    peers.retain(|peer| peer.host != own.host);
    let silent = peers
        .iter()
        .filter(|peer| peer.condition == Condition::Silent);
    let silent: Vec<_> = silent.map(|peer| peer.host).collect();
    if !silent.is_empty() {
        let found = format!("no answer from {}", host_ranges(&silent));
        report(Finding::failure("peers", found, SILENT));
    }
    for peer in peers
        .iter()
        .filter(|peer| peer.condition == Condition::Faulty)
    {
        let found = format!("host {}: {}", peer.host, peer.remarks.join("; "));
        report(Finding::failure(
            "peers",
            found,
            "Run `tagflow check` there.",
        ));
    }
    let fitting = own.link_bytes_per_s as f64 * LINK_TIME.as_secs_f64() / FILLER_BYTES as f64;
    let at_once = (fitting as u64).clamp(1, MOST_AT_ONCE.min(prober.most_coflows)) as usize;
    let willing = peers
        .iter()
        .filter(|peer| takes_flows(peer) && !own.draining);
    let probes = willing.map(async |peer| (peer.host, prober.probe(peer.host).await));
    let outcomes = until_many_miss(probes, at_once).await;
    let (tried, passed) = (outcomes.len(), judge_peers(outcomes, report));
    let (listed, answering) = (peers.len(), peers.len() - silent.len());
    let found =
        format!("{answering} of {listed} answer, and data passes to and from {passed} of them");
    let advice = format!("The survey stopped when {MOST_MISSES} had not passed.");
    report(Finding::ok("peers", found).fail_if(tried - passed == MOST_MISSES, advice));
}

async fn until_many_miss(
    probes: impl Iterator<Item = impl Future<Output = (HostId, Outcome)>>,
    at_once: usize,
) -> BTreeMap<HostId, Outcome> {
    let (mut outcomes, mut misses) = (BTreeMap::new(), 0);
    let mut probes = stream::iter(probes).buffer_unordered(at_once);
    while misses < MOST_MISSES
        && let Some((host, outcome)) = probes.next().await
    {
        misses += usize::from(!matches!(outcome, Outcome::Passed(_)));
        outcomes.insert(host, outcome);
    }
    outcomes
}

/// Peers of which the same is found share a line. Returns how many passed.
fn judge_peers(outcomes: BTreeMap<HostId, Outcome>, report: &mut impl FnMut(Finding)) -> usize {
    let (mut times, mut misses) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (host, outcome) in outcomes {
        match outcome {
            Outcome::Passed(time) => times.push((time, host)),
            Outcome::Failed(cause) => misses.entry((cause, STALLED)).or_default().push(host),
            Outcome::Untried(cause, _) => {
                let miss = (format!("not tried: {cause}"), "Mend that, and check again.");
                misses.entry(miss).or_default().push(host);
            }
        }
    }
    for ((cause, advice), hosts) in misses {
        let found = format!("{}: {cause}", host_ranges(&hosts));
        report(Finding::failure("peers", found, advice));
    }
    let mut sorted = times.clone();
    sorted.sort_unstable();
    let usual = sorted.get(times.len() / 2).map_or(SLOW, |middle| middle.0);
    let limit = SLOW.max(SLOW_RATIO * usual);
    let slow: Vec<_> = times
        .iter()
        .filter(|one| one.0 > limit)
        .map(|one| one.1)
        .collect();
    if !slow.is_empty() {
        let (limit, usual) = (limit.as_millis(), usual.as_millis());
        let found = format!(
            "{} took over {limit} ms, and most {usual}",
            host_ranges(&slow)
        );
        report(Finding::warning(
            "peers",
            found,
            "Run `tagflow check` there.",
        ));
    }
    times.len()
}

fn takes_flows(peer: &FleetHost) -> bool {
    matches!(peer.condition, Condition::Ok | Condition::Slow)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ops::check::Level;

    fn passed(ms: u64) -> Outcome {
        Outcome::Passed(Duration::from_millis(ms))
    }

    #[test]
    fn a_host_fails_only_for_trouble_that_no_peer_explains() {
        let failed = || Outcome::Failed("stalled".into());
        let refused = |by| Outcome::Untried("full".into(), by);
        for (outcomes, level) in [
            ([passed(1), refused(Some(2))], Level::Ok),
            ([passed(1), failed()], Level::Warning),
            ([refused(None), refused(Some(2))], Level::Warning),
            ([refused(Some(1)), failed()], Level::Failure),
            ([refused(Some(0)), refused(Some(0))], Level::Failure),
        ] {
            assert_eq!(judge_own(0, "", (1..).zip(outcomes).collect()).level, level);
        }
    }

    #[tokio::test]
    async fn a_survey_stops_once_many_peers_have_not_passed() {
        let probe = async |host| match host % 2 {
            0 => (host, passed(1)),
            _ => (host, Outcome::Failed(String::new())),
        };
        let outcomes = until_many_miss((0..4_000).map(probe), 1).await;
        assert_eq!(outcomes.len(), 2 * MOST_MISSES);
    }

    #[test]
    fn a_survey_names_peers_by_what_it_found() {
        let failed = || Outcome::Failed("stalled".into());
        let outcomes = [
            passed(9),
            failed(),
            failed(),
            passed(400),
            passed(501),
            failed(),
            passed(8),
            passed(7),
        ];
        let mut found = Vec::new();
        let passed = judge_peers((0..).zip(outcomes).collect(), &mut |it| {
            found.push(it.found)
        });
        let expected = [
            "hosts 1-2, 5: stalled",
            "host 4 took over 500 ms, and most 9",
        ];
        assert_eq!((passed, found), (5, expected.map(String::from).into()));
    }
}
