//! How the hosts of an upgraded cluster come to have one first epoch.
//!
//! Each makes it from its own copy of the host list, and those may differ. **A host is bound to its
//! first epoch only once most of that epoch's hosts have it too**, or the root says so. Until then it
//! votes in no group that keeps coflows, and may start again from another list. The root alone would
//! not do, as it needs all of its voters after a restart of every host.
//!
//! Hosts that the list lacks may have the only copy of a register. So **a disk that last ran with such hosts takes
//! a first epoch without them only once most of that epoch's hosts have it**. One peer's disk may be an old one.

use std::collections::BTreeMap;

use super::{Chain, Tip};
use crate::control::context::Context;
use crate::control::message::membership::Message;
use crate::{HostId, Nanos};

const MOST_NAMED: usize = 16;

/// Says why a disk that last ran with these hosts begins no first epoch without them.
pub fn lacks_hosts(unlisted: &[HostId]) -> String {
    format!(
        "before the upgrade this disk last ran with hosts {unlisted:?}, which the host list lacks. It waits \
         for most listed hosts to have seen them removed. If they did not, put their lines back on every host and restart, and \
         then run `tagflow hosts destroyed HOST` for one that will never run again"
    )
}

/// The first epochs that peers have, while this host's is not confirmed. An empty disk counts none,
/// since it may have voted in any later generation.
#[derive(Default)]
pub struct Seconders {
    tips: BTreeMap<HostId, Tip>,
    ask_at: Nanos,
}

impl Seconders {
    pub fn hear(&mut self, cx: &Context, from: HostId, tip: Tip) {
        if tip.epoch == 1 && from != cx.host() {
            self.tips.insert(from, tip);
        }
    }

    fn count(&self, first: &Chain) -> usize {
        self.tips.values().filter(|&&it| it == first.tip()).count()
    }

    pub fn are_enough(&self, cx: &Context) -> bool {
        let chain = cx.chain();
        chain.epoch() == 1 && 2 * (self.count(chain) + 1) > chain.active().len()
    }

    /// Whether a disk that last ran with these `unlisted` hosts may take a peer's chain.
    pub fn vouch_for(&self, chain: &Chain, unlisted: &[HostId]) -> bool {
        chain.epoch() > 1
            || unlisted.iter().all(|&host| chain.seat(host).is_some())
            || 2 * self.count(chain) > chain.active().len()
    }

    fn others(&self, cx: &Context) -> Vec<HostId> {
        let (hosts, tip) = (cx.chain().active().iter().copied(), cx.chain().tip());
        Vec::from_iter(hosts.filter(|host| *host != cx.host() && self.tips.get(host) != Some(&tip)))
    }

    pub fn complaint(&self, cx: &Context) -> String {
        let others = self.others(cx);
        format!(
            "the upgrade waits for most hosts to run it with one host list. {} are down, or have another \
             list than this host, among them hosts {:?}. Give all the same list, and run `systemctl restart tagflow` \
             on those that had another",
            others.len(),
            &others[..others.len().min(MOST_NAMED)]
        )
    }

    /// Asks the others if that is due, and returns when to call it again.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Nanos> {
        let chain = cx.chain().clone();
        if chain.epoch() != 1 {
            return None;
        }
        if cx.now() >= self.ask_at {
            self.ask_at = cx.now() + cx.link().patience();
            for host in self.others(cx) {
                // What a silent host has been sent is still on its way.
                if !cx.link().is_suspect(host) {
                    cx.send(host, Message::Beat(chain.tip()).into());
                }
            }
        }
        Some(self.ask_at)
    }
}
