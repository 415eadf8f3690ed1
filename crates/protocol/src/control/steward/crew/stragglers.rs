//! Finds the members that are far slower than the rest and do not know it, as with a slow source.
//!
//! A slow host holds up all its peers, and one that has more to move is late without being slow. So
//! a straggler is a host whose link carries little, and where flows meet whose other ends are idle.
//! Flows also meet at every host on the narrow side of a shuffle, so it must be behind one of its like.
//! `journal/reroutes.md` has the reasons for the constants.

use std::collections::BTreeMap;

use crate::control::message::Pulse;
use crate::transport::ASK_BYTES;
use crate::{HostId, MILLISECOND, Nanos, SECOND};

/// A link is idle below this part of its rate, and below half of the best that a member has shown.
const IDLE_BELOW: u64 = 4;
/// The last few flows of a large fan say more of their other ends.
const LEAST_PART_LEFT: u32 = 8;
/// A host is slow beside others that move this many times as much.
pub const FAR_SLOWER: u64 = 3;
const SLOW_FOR: Nanos = 750 * MILLISECOND;
/// A shorter span gives no rate.
const LEAST_SPAN: Nanos = 100 * MILLISECOND;

/// One member with work left. Arrays are for its uplink, then its downlink.
pub struct Contestant {
    pub host: HostId,
    pub flows: [u32; 2],
    /// It is silent or has a late source, which explains why its peers wait.
    pub excused: bool,
}

struct Gauge {
    pulse: Pulse,
    rates: Option<[u64; 2]>,
    /// In flows that end each second.
    paces: [u64; 2],
    slow_since: Option<Nanos>,
}

#[derive(Default)]
pub struct Stragglers {
    gauges: BTreeMap<HostId, Gauge>,
    /// In bytes a second.
    best_rate: u64,
    /// In order, those that had been slow for long enough at the last judgement.
    slow: Vec<HostId>,
}

fn rate(bytes: u64, span: Nanos) -> u64 {
    (u128::from(bytes) * u128::from(SECOND) / u128::from(span.max(LEAST_SPAN))) as u64
}

impl Stragglers {
    /// A member has saved `bytes` in the `span` since its share left.
    pub fn on_progress(&mut self, bytes: u64, span: Nanos) {
        self.best_rate = self.best_rate.max(rate(bytes, span));
    }

    pub fn on_pulse(&mut self, host: HostId, pulse: Pulse) {
        let gauge = self.gauges.entry(host).or_insert(Gauge {
            pulse,
            rates: None,
            paces: [0; 2],
            slow_since: None,
        });
        match pulse.at.checked_sub(gauge.pulse.at) {
            Some(..LEAST_SPAN) => return,
            Some(span) => {
                let more = |way: usize| pulse.carried[way].saturating_sub(gauge.pulse.carried[way]);
                let rates = [0, 1].map(|way| rate(more(way), span));
                self.best_rate = self.best_rate.max(rates[0]).max(rates[1]);
                gauge.rates = Some(rates);
                let ended = |way: usize| gauge.pulse.left[way].saturating_sub(pulse.left[way]);
                gauge.paces = [0, 1].map(|way| rate(ended(way).into(), span));
            }
            None => gauge.rates = None,
        }
        gauge.pulse = pulse;
    }

    /// Judges the members by their latest pulses. `finished` says whether any other had flows each way.
    pub fn judge(&mut self, now: Nanos, busy: &[Contestant], finished: [bool; 2]) {
        let slow = [0, 1]
            .map(|way| self.slow_on(way, busy, finished[way]))
            .concat();
        for (host, gauge) in &mut self.gauges {
            let since = gauge.slow_since.unwrap_or(now);
            gauge.slow_since = slow.contains(host).then_some(since);
        }
        let has_lasted = |it: &Gauge| it.slow_since.is_some_and(|since| since + SLOW_FOR <= now);
        let lasting = self.gauges.iter().filter(|it| has_lasted(it.1));
        self.slow = Vec::from_iter(lasting.map(|it| *it.0));
    }

    pub fn slow(&self) -> &[HostId] {
        &self.slow
    }

    pub fn is_slow(&self, host: HostId) -> bool {
        self.slow.binary_search(&host).is_ok()
    }

    fn slow_on(&self, way: usize, busy: &[Contestant], finished: bool) -> Vec<HostId> {
        let (mut waiting, mut explained) = (Vec::new(), 0);
        for member in busy {
            match self.left_if_idle(member, 1 - way) {
                Ok(0) => {}
                Ok(left) => waiting.push(left),
                Err(left) => explained += u64::from(left),
            }
        }
        waiting.sort_unstable();
        let usual = waiting.get(waiting.len().saturating_sub(1) / 2);
        let like = Vec::from_iter(busy.iter().filter_map(|member| self.standing(member, way)));
        let least_part = like.iter().map(|it| it.0).fold(1.0, f64::min);
        let most_rate = like.iter().map(|it| it.1).max().unwrap_or(0);
        let is_behind = |(part, rate): (f64, u64)| {
            finished || like.len() == 1 || part >= 2.0 * least_part || FAR_SLOWER * rate < most_rate
        };
        let is_slow = |member: &&Contestant| match self.left_if_idle(member, way) {
            Ok(left) => {
                usual.is_some_and(|&usual| left >= 2 * usual)
                    && left >= member.flows[way] / LEAST_PART_LEFT
                    && u64::from(left) > explained
                    && self.standing(member, way).is_some_and(is_behind)
            }
            Err(_) => false,
        };
        busy.iter().filter(is_slow).map(|slow| slow.host).collect()
    }

    /// The part of its flows that a member has left one way, and its rate.
    fn standing(&self, member: &Contestant, way: usize) -> Option<(f64, u64)> {
        let takes_part = member.flows[way] > 0 && !member.excused;
        let gauge = self.gauges.get(&member.host).filter(|_| takes_part)?;
        let part = f64::from(gauge.pulse.left[way]) / f64::from(member.flows[way]);
        Some((part, gauge.rates?[way]))
    }

    /// The flows that a member has left one way: `Ok` if it is known to be idle for no good reason.
    fn left_if_idle(&self, member: &Contestant, way: usize) -> Result<u32, u32> {
        let gauge = self.gauges.get(&member.host).ok_or(member.flows[way])?;
        let part = gauge.pulse.link_bytes_per_s / IDLE_BELOW;
        let limit = part.min(self.best_rate / 2);
        // Tiny flows use up the budget for control bytes long before they fill the link.
        let ends_few = gauge.paces[way] * u64::from(ASK_BYTES) < part;
        let (left, idle) = (gauge.pulse.left[way], |rates: [u64; 2]| {
            rates[way] < limit && ends_few
        });
        match gauge.rates.is_some_and(idle) && !member.excused && !gauge.pulse.rack_bound[way] {
            true => Ok(left),
            false => Err(left),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: u64 = 1_000_000;
    /// Flows left, and percent of the link: up, then down.
    type Host = ([u32; 2], [u64; 2]);

    /// Who is slow after `looks`, in a shuffle among eight hosts whose best rate was `best` percent.
    fn slow(first: Host, others: Host, best: u64, excused: bool, looks: u64) -> Vec<HostId> {
        slow_in_racks((first, others), best, (excused, false), looks)
    }

    /// The same, where the others may wait for their rack's link to send.
    fn slow_in_racks(
        (first, others): (Host, Host),
        best: u64,
        (excused, rack_bound): (bool, bool),
        looks: u64,
    ) -> Vec<HostId> {
        let mut stragglers = Stragglers::default();
        stragglers.on_progress(LINK * best / 100, SECOND);
        let standing = |host| Contestant {
            host,
            flows: [8, 8],
            excused: excused && host == 0,
        };
        for at in (0..looks).map(|look| look * SECOND / 4) {
            for host in 0..8 {
                let (left, percent) = if host == 0 { first } else { others };
                let pulse = Pulse {
                    at,
                    link_bytes_per_s: LINK,
                    left,
                    carried: percent.map(|percent| LINK * percent / 100 * at / SECOND),
                    rack_bound: [rack_bound && host > 0, false],
                };
                stragglers.on_pulse(host, pulse);
            }
            stragglers.judge(at, &Vec::from_iter((0..8).map(standing)), [false; 2]);
        }
        (0..8).filter(|&host| stragglers.is_slow(host)).collect()
    }

    #[test]
    fn the_host_that_all_wait_for_is_slow_and_they_are_not() {
        let both = |looks| slow(([7, 7], [10, 10]), ([1, 1], [1, 1]), 90, false, looks);
        assert_eq!((both(4), both(5)), (vec![], vec![0]));
        assert_eq!(slow(([7, 0], [10, 0]), ([0, 1], [0, 1]), 90, false, 5), [0]);
        assert_eq!(slow(([0, 7], [0, 10]), ([1, 0], [1, 0]), 90, false, 5), [0]);
    }

    /// Who is slow of two receivers, with these flows left of 800 and percents of the link, from four senders.
    fn slow_of_two(receivers: [(u32, u64); 2]) -> Vec<HostId> {
        let mut stragglers = Stragglers::default();
        stragglers.on_progress(LINK, SECOND);
        let standing = |host| Contestant {
            host,
            flows: if host < 2 { [0, 800] } else { [400, 0] },
            excused: false,
        };
        for at in (0..9).map(|look| look * SECOND / 4) {
            for host in 0..6 {
                let (left, percent) = match receivers.get(host as usize) {
                    Some(&(left, percent)) => ([0, left], [0, percent]),
                    None => ([if host == 2 { 400 } else { 200 }, 0], [3, 0]),
                };
                let pulse = Pulse {
                    at,
                    link_bytes_per_s: LINK,
                    left,
                    carried: percent.map(|percent| LINK * percent / 100 * at / SECOND),
                    rack_bound: [false; 2],
                };
                stragglers.on_pulse(host, pulse);
            }
            stragglers.judge(at, &Vec::from_iter((0..6).map(standing)), [false; 2]);
        }
        (0..6).filter(|&host| stragglers.is_slow(host)).collect()
    }

    #[test]
    fn the_narrow_side_of_a_shuffle_is_not_slow_while_its_hosts_keep_level() {
        assert_eq!(slow_of_two([(480, 5), (520, 7)]), []);
        assert_eq!(slow_of_two([(700, 5), (300, 7)]), [0]);
        assert_eq!(slow_of_two([(520, 2), (480, 10)]), [0]);
    }

    #[test]
    fn a_receiver_that_ends_many_tiny_flows_is_not_idle() {
        let is_slow = |flows_a_look: u32| {
            let mut stragglers = Stragglers::default();
            stragglers.on_progress(LINK, SECOND);
            let flows = |host| if host == 0 { [0, 800] } else { [200, 0] };
            let standing = |host| Contestant {
                host,
                flows: flows(host),
                excused: false,
            };
            for look in 0..9 {
                let (at, ended) = (u64::from(look) * SECOND / 4, look * flows_a_look);
                for host in 0..5 {
                    let pulse = Pulse {
                        at,
                        link_bytes_per_s: LINK,
                        left: flows(host).map(|flows| flows - flows * ended / 800),
                        carried: [0; 2],
                        rack_bound: [false; 2],
                    };
                    stragglers.on_pulse(host, pulse);
                }
                stragglers.judge(at, &Vec::from_iter((0..5).map(standing)), [false; 2]);
            }
            stragglers.is_slow(0)
        };
        assert!(is_slow(1) && !is_slow(8));
    }

    #[test]
    fn a_receiver_is_not_slow_while_its_senders_wait_for_their_rack() {
        let hosts = (([0, 7], [0, 0]), ([1, 0], [0, 0]));
        assert_eq!(slow_in_racks(hosts, 90, (false, false), 9), [0]);
        assert_eq!(slow_in_racks(hosts, 90, (false, true), 9), []);
    }

    #[test]
    fn a_host_is_not_slow_for_skew_a_late_source_busy_peers_or_a_slow_cluster() {
        let receiver = |percent| ([0, 7], [0, percent]);
        assert_eq!(slow(receiver(30), ([1, 0], [4, 0]), 90, false, 9), []);
        assert_eq!(slow(([7, 0], [0, 0]), ([0, 1], [0, 0]), 90, true, 9), []);
        assert_eq!(slow(receiver(0), ([1, 0], [90, 0]), 90, false, 9), []);
        assert_eq!(slow(receiver(10), ([1, 0], [1, 0]), 12, false, 9), []);
    }
}
