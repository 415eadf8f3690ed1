//! Paths that are shut, because an offer or a grant went unanswered. Their flows sleep, holding no
//! credit and no place in a queue, until a ping comes back.
//!
//! The first pings only tell a lost datagram from a longer silence. Whether a peer is gone, and when
//! it is back, is for the control plane's links to find out, which have a budget for that.

use super::{Issue, MEMORY, Paths};
use crate::transport::wire::Handle;
use crate::{HostId, Nanos};

/// Pings before the control plane is asked. After so many, loss is unlikely to be the cause.
const EAGER_PINGS: u32 = 2;

/// What was set aside while a peer was silent.
#[derive(Debug, Default)]
pub(in crate::transport) struct Silent {
    pub outgoing: Vec<Handle>,
    pub incoming: Vec<Handle>,
    /// Credit that lapsed, and its bytes. If an eager ping is answered, it was lost on the way.
    pub lapsed: Option<(Issue, u64)>,
    pings: u32,
    /// What to do next, and when.
    due: (Step, Nanos),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::transport) enum Step {
    #[default]
    Ping,
    /// Ask the control plane to say when it hears from the peer.
    Ask,
    /// The same again, since its link may have been forgotten.
    Remind,
}

impl Paths {
    pub fn suspect(&mut self, now: Nanos, peer: HostId) -> &mut Silent {
        let silent = &mut self.table.entry(peer).or_default().silent;
        silent.get_or_insert_with(|| {
            self.silences.insert((now, peer));
            Box::new(Silent {
                due: (Step::Ping, now),
                ..Silent::default()
            })
        })
    }

    pub fn suspects(&self) -> impl Iterator<Item = HostId> {
        self.silences.iter().map(|&(_, peer)| peer)
    }

    pub fn is_silent(&self, peer: HostId) -> bool {
        (self.table.get(&peer)).is_some_and(|path| path.silent.is_some())
    }

    pub fn silent(&mut self, peer: HostId) -> Option<&mut Silent> {
        self.table.get_mut(&peer)?.silent.as_deref_mut()
    }

    /// The control plane has heard from the peer, so a ping is worth its while.
    pub fn try_again(&mut self, now: Nanos, peer: HostId) {
        if let Some(silent) = self.silent(peer).filter(|it| it.due.0 == Step::Remind) {
            let (_, due) = std::mem::replace(&mut silent.due, (Step::Ping, now));
            self.silences.remove(&(due, peer));
            self.silences.insert((now, peer));
        }
    }

    /// The peer has used or returned credit, so what lapsed was late, and not lost.
    pub fn excuse(&mut self, peer: HostId) {
        self.silent(peer).map(|silent| silent.lapsed.take());
    }

    /// A ping has come back.
    pub fn reopen(&mut self, now: Nanos, peer: HostId) -> Option<Box<Silent>> {
        let mut silent = self.table.get_mut(&peer)?.silent.take()?;
        self.silences.remove(&(silent.due.1, peer));
        // Without this, a round trip longer than the timeout would never be measured.
        if silent.pings > 1 {
            // A ping may as well have been lost, which says nothing of other peers.
            let tail = std::mem::take(&mut self.tail);
            self.back_off(now, peer);
            self.tail = tail;
        }
        silent
            .lapsed
            .take_if(|_| silent.pings > EAGER_PINGS || silent.due.0 == Step::Remind);
        Some(silent)
    }

    /// The next step that is due. A path whose flows have all ended, as `has_flows` says, needs none.
    pub fn poll_silence(
        &mut self,
        now: Nanos,
        has_flows: impl Fn(&mut Vec<Handle>, &mut Vec<Handle>) -> bool,
    ) -> Option<(HostId, Step)> {
        let timeout = self.timeout();
        loop {
            self.deadline().filter(|&due| due <= now)?;
            let (_, peer) = self.silences.pop_first()?;
            let slot = &mut self.table.get_mut(&peer)?.silent;
            let silent = slot.as_deref_mut()?;
            if !has_flows(&mut silent.outgoing, &mut silent.incoming) && silent.pings > 0 {
                *slot = None;
                continue;
            }
            let step = silent.due.0;
            silent.pings += u32::from(step == Step::Ping);
            silent.due = match step {
                Step::Ping if silent.pings < EAGER_PINGS => (Step::Ping, now + timeout),
                Step::Ping => (Step::Ask, now + timeout),
                Step::Ask | Step::Remind => (Step::Remind, now + MEMORY),
            };
            self.silences.insert((silent.due.1, peer));
            return Some((peer, step));
        }
    }

    pub fn deadline(&self) -> Option<Nanos> {
        self.silences.first().map(|&(due, _)| due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;
    use crate::transport::{Config, Policy};

    /// How often each of 4,000 peers is pinged before `end`.
    fn pings(paths: &mut Paths, end: Nanos) -> Vec<u32> {
        let mut pings = vec![0; 4000];
        while let Some(now) = paths.deadline().filter(|&due| due < end) {
            let (peer, step) = paths.poll_silence(now, |_, _| true).unwrap();
            pings[peer as usize] += u32::from(step == Step::Ping);
        }
        pings
    }

    #[test]
    fn thousands_of_suspects_get_two_pings_each_and_then_one_for_each_sign_of_life() {
        let mut paths = Paths::new(4000, &Config::new(Policy::default(), 625_000, 8972));
        (0..4000).for_each(|peer| _ = paths.suspect(0, peer));
        assert_eq!(pings(&mut paths, 56 * SECOND), [2; 4000]);
        (0..4000).for_each(|peer| paths.try_again(56 * SECOND, peer));
        assert_eq!(pings(&mut paths, 56 * SECOND + 1), [1; 4000]);
        assert_eq!(pings(&mut paths, 112 * SECOND), [0; 4000]);
    }
}
