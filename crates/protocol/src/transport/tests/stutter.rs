//! Nobody waits for a host that is paused now and then, unless it needs that host.

use super::*;

const LINK: u64 = 50_000_000;
const STEP: Nanos = 2 * MILLISECOND;

fn net(hosts: HostId) -> Net {
    let mut net = Net::with(Config::new(Policy::FifoTiers, LINK, 8972), hosts, 1);
    net.basis.rate = Basis::rate_of(LINK);
    net
}

impl Net {
    fn resume(&mut self, host: HostId) {
        let socket = self.stopped.remove(&host).into_iter().flatten();
        socket.for_each(|(from, packet)| self.deliver(from, host, packet));
    }

    /// Runs for four seconds, in which each host from 2 on is paused for half of its own period, from `period`
    /// up to twice that. `stage` is called ten times a second.
    fn stutter(&mut self, period: Nanos, stage: impl Fn(&mut Self)) {
        let hosts = 2..self.hosts.len() as HostId;
        let periods = Vec::from_iter(hosts.map(|it| (it, self.rng.u64(period..2 * period))));
        while self.now < 4 * SECOND {
            for &(host, period) in &periods {
                match (self.now + u64::from(host) * SECOND) % period < period / 2 {
                    true => _ = self.stopped.entry(host).or_default(),
                    false => self.resume(host),
                }
            }
            if self.now.is_multiple_of(100 * MILLISECOND) {
                stage(self);
            }
            self.run_until(self.now + STEP);
        }
    }

    fn pick(&mut self, count: usize) -> Vec<HostId> {
        let hosts = 2..self.hosts.len() as HostId;
        self.rng.choose_multiple(hosts, count)
    }
}

/// The percentage of host 0's link that is in use, in a direction, beside peers that stutter with each period.
fn link_use(peers: HostId, stage: impl Fn(&mut Net), [from, to]: [HostId; 2]) -> [u64; 3] {
    [40, 200, 1000].map(|period_ms| {
        let mut net = net(2 + peers);
        net.start(&[from], &[to], 100 * LINK);
        net.stutter(period_ms * MILLISECOND, &stage);
        let counters = net.hosts[0].counters();
        25 * (counters.bytes_sent + counters.bytes_received) / LINK
    })
}

#[test]
fn receivers_that_stutter_leave_a_sender_its_uplink() {
    let stage = |net: &mut Net| {
        let receivers = net.pick(12);
        net.start(&[0], &receivers, 100_000);
    };
    let used = link_use(24, stage, [0, 1]);
    assert!(used.iter().all(|&used| used >= 90), "{used:?}");
}

#[test]
fn senders_that_stutter_leave_a_receiver_its_downlink() {
    for (peers, count, length) in [(6, 6, 200_000), (24, 12, 100_000), (6, 1, 2_000_000)] {
        let stage = |net: &mut Net| {
            let senders = net.pick(count);
            net.start(&senders, &[0], length);
        };
        let used = link_use(peers, stage, [1, 0]);
        assert!(used.iter().all(|&used| used >= 90), "{used:?}");
    }
}

#[test]
fn an_offer_that_is_answered_late_is_not_made_again() {
    let mut net = net(2);
    net.stopped.insert(1, Vec::new());
    net.start(&[0], &[1], 100_000);
    net.run_until(15 * MILLISECOND);
    assert!(net.hosts[0].suspects(1));
    net.resume(1);
    net.run_until(SECOND);
    net.assert_each_byte_stored_once();
    assert_eq!(net.hosts[0].counters().offers, 1);
}
