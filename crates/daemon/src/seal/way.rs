//! Which of this host's ports its messages to one peer leave from, and whether that one is heard.
//!
//! A network may spread packets over its paths by their ports, and one path may be dead. A retry shows
//! only that something was lost, in either direction. So each retry begins a *trial* of the port, whose
//! number the peer echoes, and the port is left only if a trial goes unheard. See
//! `journal/bugs/one-dead-path-of-four-stalls-flows.md`.

use tagflow_protocol::{MILLISECOND, Nanos};

/// The first is the host's listed port.
pub const MESSAGE_PORTS: u8 = 8;
pub const LISTED_PORT: u8 = 0;

/// Trials are numbered 1 to 3. A message's mark has its trial, or 0, and above that the last one heard.
const TRIALS: u8 = 3;
const TRIAL_BITS: u8 = 2;
/// Retries that are closer than this have one cause. It is under any timeout.
const LEAST_TRIAL: Nanos = 5 * MILLISECOND;
/// If so many retries with copies bring nothing from the peer, its queue is likelier to be the cause than a path.
const COPIED_RETRIES: u8 = 2;

/// Keeps repeats at even intervals from all taking one port.
pub fn draw(number: u64, among: u8) -> u8 {
    ((number.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) % u64::from(among)) as u8
}

pub struct Way {
    port: u8,
    trial: u8,
    next_trial_at: Nanos,
    /// The peer's last trial that came, and the last of this host's that it echoed.
    heard: u8,
    echoed: u8,
    /// Since anything came from the peer.
    retries: u8,
}

impl Default for Way {
    fn default() -> Self {
        Self {
            port: LISTED_PORT,
            trial: 1,
            next_trial_at: 0,
            heard: 0,
            echoed: 0,
            retries: 0,
        }
    }
}

impl Way {
    /// The port for a message, and its mark.
    pub fn usual(&self) -> (u8, u8) {
        (self.port, self.heard << TRIAL_BITS | self.trial)
    }

    /// Begins a trial, on another port if the last was not heard.
    pub fn retry(&mut self, now: Nanos) {
        self.retries = self.retries.saturating_add(1);
        if now < self.next_trial_at {
            return;
        } else if self.echoed != self.trial {
            self.port = self.other_port(now);
        }
        self.next_trial_at = now + LEAST_TRIAL;
        let next = |trial| trial % TRIALS + 1;
        self.trial = next(self.trial);
        if self.trial == self.echoed {
            self.trial = next(self.trial);
        }
    }

    /// Where a retry also goes, so that it comes whatever its trial shows. A firewall may pass only
    /// the listed port.
    pub fn copies(&self, now: Nanos) -> [Option<(u8, u8)>; 2] {
        let other = self.other_port(now + 1);
        let listed = (self.port != LISTED_PORT && other != LISTED_PORT).then_some(LISTED_PORT);
        [listed, Some(other)].map(|port| Some((port?, self.heard << TRIAL_BITS)))
    }

    pub fn are_copies_in_vain(&self) -> bool {
        self.retries > COPIED_RETRIES
    }

    fn other_port(&self, now: Nanos) -> u8 {
        (self.port + 1 + draw(now, MESSAGE_PORTS - 1)) % MESSAGE_PORTS
    }

    pub(super) fn hear(&mut self, mark: u8) {
        (self.echoed, self.retries) = (mark >> TRIAL_BITS, 0);
        if mark & TRIALS > 0 {
            self.heard = mark & TRIALS;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a message from one end. A bit of `dead` is set for each of its ports that loses all.
    fn send(ways: &mut [Way; 2], from: usize, dead: u8, retry_at: Option<Nanos>) -> bool {
        retry_at.inspect(|&now| ways[from].retry(now));
        let copies = retry_at.map_or([None; 2], |now| ways[from].copies(now));
        let all = [ways[from].usual()]
            .into_iter()
            .chain(copies.into_iter().flatten());
        let passed = all.filter(|(port, _)| dead >> port & 1 == 0);
        passed.map(|(_, mark)| ways[1 - from].hear(mark)).count() > 0
    }

    #[test]
    fn both_ends_find_ports_that_work_and_keep_them_through_any_retries() {
        // The last is a firewall that passes only the listed port.
        for dead in [[0b1, 0], [0, 0b11], [0b0101_0101, 0b1111], [0b1111_1110; 2]] {
            let mut ways = [Way::default(), Way::default()];
            let mut ports = Vec::new();
            for now in (1..100).map(|nth| nth * 35 * MILLISECOND) {
                // A ping, its answer, a grant and an offer.
                if send(&mut ways, 0, dead[0], Some(now)) && send(&mut ways, 1, dead[1], Some(now))
                {
                    _ = send(&mut ways, 0, dead[0], None) && send(&mut ways, 1, dead[1], None);
                }
                ports.push(ways.each_ref().map(|way| way.port));
            }
            let last = ports[98];
            assert!(ports[50..].iter().all(|&both| both == last), "{ports:?}");
            assert!(
                (0..2).all(|end| dead[end] >> last[end] & 1 == 0),
                "{dead:?}"
            );
        }
    }
}
