//! When hosts and links were out of order, as far as a history has been read.

use std::ops::Range;

use super::{Event, Fault, Host};

#[derive(Clone, Copy, PartialEq)]
enum Part {
    /// It is down or paused, or its disks are full or hang.
    Host(Host),
    /// A partition, which keeps every host from some other.
    Network,
    /// One link, either way. The lower host comes first.
    Link(Host, Host),
}

impl Part {
    fn link(one: Host, other: Host) -> Self {
        Self::Link(one.min(other), one.max(other))
    }
}

struct Outage {
    part: Part,
    start_ms: f64,
    end_ms: Option<f64>,
}

impl Outage {
    /// How much of `span` it has covered.
    fn within(&self, span: &Range<f64>) -> f64 {
        let end = self.end_ms.map_or(span.end, |end| end.min(span.end));
        (end - self.start_ms.max(span.start)).max(0.0)
    }
}

/// In order of their start.
#[derive(Default)]
pub struct Outages {
    all: Vec<Outage>,
    /// Hosts below this number can pass on what a cut link would have carried.
    relays: Host,
}

impl Outages {
    pub fn note(&mut self, at: f64, event: &Event) {
        match event {
            Event::Fault(fault) => match *fault {
                Fault::Crash(host) | Fault::Pause(host) | Fault::FillDisk(host) => {
                    self.begin(Part::Host(host), at)
                }
                Fault::Restart(host, _) | Fault::Resume(host) | Fault::FreeDisk(host) => {
                    self.end(Part::Host(host), at)
                }
                Fault::Partition { .. } => self.begin(Part::Network, at),
                Fault::Reconnect => self.end(Part::Network, at),
                _ => {}
            },
            Event::DiskHangs { host } | Event::AwaitsDisk { host } => {
                self.begin(Part::Host(*host), at)
            }
            Event::DiskAnswers { host } => self.end(Part::Host(*host), at),
            Event::LinksCut { links, relays } => {
                self.relays = *relays;
                for outage in &mut self.all {
                    if matches!(outage.part, Part::Link(..)) {
                        outage.end_ms.get_or_insert(at);
                    }
                }
                for part in links.iter().map(|&(from, to)| Part::link(from, to)) {
                    if self.open(part).is_none() {
                        self.begin(part, at);
                    }
                }
            }
            _ => {}
        }
    }

    fn begin(&mut self, part: Part, start_ms: f64) {
        self.all.push(Outage {
            part,
            start_ms,
            end_ms: None,
        });
    }

    fn end(&mut self, part: Part, at: f64) {
        if let Some(outage) = self.open(part) {
            outage.end_ms = Some(at);
        }
    }

    pub fn is_out(&mut self, host: Host) -> bool {
        self.open(Part::Host(host)).is_some()
    }

    fn open(&mut self, part: Part) -> Option<&mut Outage> {
        let mut all = self.all.iter_mut();
        all.find(|outage| outage.part == part && outage.end_ms.is_none())
    }

    /// For how long in all `host`, or with `None` anything, has been out of a coflow's reach. A cut
    /// link counts if the coflow `crosses` it with a flow, and otherwise only with no way round.
    pub fn out_of_reach_ms(
        &self,
        now: f64,
        host: Option<Host>,
        crosses: impl Fn(Host, Host) -> bool,
    ) -> f64 {
        let is_blamed = |other| host.is_none_or(|host| host == other);
        let felt_ms = |outage: &Outage| {
            let span = outage.start_ms..outage.end_ms.unwrap_or(now);
            match outage.part {
                Part::Host(other) if !is_blamed(other) => 0.0,
                Part::Link(one, other) if !is_blamed(one) && !is_blamed(other) => 0.0,
                Part::Link(one, other) if !crosses(one, other) && !crosses(other, one) => {
                    self.no_way_round_ms(one, other, span)
                }
                _ => span.end - span.start,
            }
        };
        self.all.iter().map(felt_ms).sum()
    }

    /// Whether `host` was down, or cut off from any other, during some of `span`.
    pub fn is_felt_within(&self, host: Host, span: Range<f64>) -> bool {
        let overlaps =
            |it: &Outage| it.start_ms <= span.end && it.end_ms.is_none_or(|end| end >= span.start);
        self.touching(|other| other == host).any(overlaps)
    }

    /// For how much of `span` even the best third host could not relay between two others.
    fn no_way_round_ms(&self, one: Host, other: Host, span: Range<f64>) -> f64 {
        let unusable_ms = |via| {
            let way = [
                Part::link(one, via),
                Part::Host(via),
                Part::link(via, other),
            ];
            let on_way = self.all.iter().filter(|outage| way.contains(&outage.part));
            on_way.map(|outage| outage.within(&span)).sum()
        };
        let relays = (0..self.relays).filter(|&via| via != one && via != other);
        (relays.map(unusable_ms)).fold(span.end - span.start, f64::min)
    }

    /// The time with no outage anywhere since the last that `host` had a part in.
    pub(super) fn calm_since_ms(&self, now: f64, host: Host) -> f64 {
        let felt = self.touching(|other| other == host);
        let mut disturbed_until = felt.map(|o| o.end_ms.unwrap_or(now)).fold(0.0, f64::max);
        let mut calm = 0.0;
        for outage in &self.all {
            calm += (outage.start_ms - disturbed_until).max(0.0);
            disturbed_until = disturbed_until.max(outage.end_ms.unwrap_or(now));
        }
        calm + (now - disturbed_until)
    }

    /// The longest stretch of `span` in which all hosts that are `involved` were live and connected.
    pub fn longest_calm_ms(&self, span: Range<f64>, involved: impl Fn(Host) -> bool) -> f64 {
        let (mut longest, mut calm_from) = (0f64, span.start);
        for outage in self.touching(involved) {
            longest = longest.max(outage.start_ms.min(span.end) - calm_from);
            calm_from = calm_from.max(outage.end_ms.unwrap_or(span.end));
        }
        longest.max(span.end - calm_from)
    }

    fn touching(&self, involved: impl Fn(Host) -> bool) -> impl Iterator<Item = &Outage> {
        self.all.iter().filter(move |outage| match outage.part {
            Part::Host(host) => involved(host),
            Part::Network => true,
            Part::Link(one, other) => involved(one) || involved(other),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_counts_only_while_its_own_hosts_are_up() {
        let mut outages = Outages::default();
        for (at_ms, fault) in [
            (100.0, Fault::Pause(1)),
            (150.0, Fault::Pause(2)),
            (400.0, Fault::Resume(1)),
        ] {
            outages.note(at_ms, &Event::Fault(fault));
        }
        let calm_ms = |span, host| outages.longest_calm_ms(span, |other| other == host);
        assert_eq!(calm_ms(0.0..700.0, 0), 700.0);
        assert_eq!(calm_ms(0.0..700.0, 1), 300.0);
        assert_eq!(calm_ms(0.0..700.0, 2), 150.0);
        assert_eq!(calm_ms(20.0..50.0, 1), 30.0);
        assert_eq!(calm_ms(200.0..300.0, 1), 0.0);
    }
}
