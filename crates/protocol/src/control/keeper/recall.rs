//! Asks every peer, once in a boot, for the registers that this keeper may have forgotten, and keeps
//! up with which boot each peer is in.

use super::Keeper;
use crate::HostId;
use crate::control::context::{Context, Timer};
use crate::control::message::{Message, Want, Welcome};

/// So many peers are asked twice a second, and one more for each that vouches. So a lone restart is
/// over in moments, and a power cut of 4,000 hosts costs each a minute of light work: `journal/new-ids.md`.
const STEP_PEERS: usize = 32;
/// With so many silent as well, it is this host that is cut off.
const MOST_OPEN: usize = 256;

/// The peers that are still to be asked, the next one last.
#[derive(Default)]
pub struct Round(Vec<HostId>);

impl Keeper {
    /// Begins with the hosts after this one, so that all do not ask the same at once.
    pub(super) fn start_recall(&mut self, cx: &mut Context) {
        self.boot.review_recall(cx);
        if !self.boot.recall.is_whole() {
            let hosts = cx.placement().current().iter().copied();
            let unheard = |&peer: &HostId| peer != cx.host() && self.boot.recall.lacks_answer(peer);
            let mut peers = Vec::from_iter(hosts.filter(unheard));
            peers.sort_unstable_by_key(|peer| cx.host().wrapping_sub(*peer));
            self.round = Round(peers);
            self.recall_from(cx, STEP_PEERS);
        }
    }

    pub fn continue_recall(&mut self, cx: &mut Context) {
        match self.round.0.is_empty() {
            true => self.start_recall(cx),
            false => self.recall_from(cx, STEP_PEERS),
        }
    }

    fn recall_from(&mut self, cx: &mut Context, count: usize) {
        let open = self.catch_up.asked(Want::Recall).count();
        let awaited = self.awaited_recalls(cx);
        let room = (2 * STEP_PEERS).saturating_sub(awaited);
        let mut left = count.min(room).min(MOST_OPEN.saturating_sub(open));
        while left > 0
            && let Some(peer) = self.round.0.pop()
        {
            left -= usize::from(self.ask_to_recall(cx, peer));
        }
        if self.round.0.is_empty() {
            self.round = Round::default();
            self.boot.review_recall(cx);
            // A peer that starts says so. One that was only cut off may not.
            cx.set_timer(Timer::Recall, cx.now() + 4 * cx.config().host_timeout);
        } else {
            cx.hasten_timer(Timer::Recall, cx.now() + cx.link().patience() / 2);
        }
    }

    /// Returns whether that took a new question. The repair of an empty disk serves as one.
    fn ask_to_recall(&mut self, cx: &mut Context, peer: HostId) -> bool {
        if !cx.placement().contains(peer) {
            return false;
        }
        self.boot.of(cx, peer);
        let owed = [Want::Restock, Want::Recall].map(|want| self.catch_up.owes(want, peer));
        let asks = self.boot.recall.lacks_answer(peer) && owed == [false; 2];
        if asks {
            self.catch_up.ask(cx, Want::Recall, &[peer]);
        }
        asks
    }

    /// A dead peer is not counted, or no cluster with one would ever be done.
    pub(super) fn recalls_left(&self, cx: &Context) -> usize {
        self.round.0.len() + self.awaited_recalls(cx)
    }

    fn awaited_recalls(&self, cx: &Context) -> usize {
        let asked = self.catch_up.asked(Want::Recall);
        asked.filter(|&peer| !cx.link().is_suspect(peer)).count()
    }

    /// The peer has started. What was known of its boot must go before it is answered.
    pub(super) fn on_peer_recalling(&mut self, cx: &mut Context, peer: HostId) {
        self.boot.ask(cx, peer);
        self.ask_to_recall(cx, peer);
    }

    pub(super) fn on_recalled(&mut self, cx: &mut Context, peer: HostId, welcome: &Welcome) {
        self.boot.recall.on_answer(peer, welcome.vouches);
        self.boot.doubt_before(welcome.held_back_ms);
        if self.round.0.is_empty() {
            self.boot.review_recall(cx);
        } else if welcome.vouches {
            self.recall_from(cx, 1);
        }
    }

    pub fn on_which_boot(&self, cx: &mut Context, from: HostId, number: u32) {
        let boot = self.boot.name;
        cx.send(from, Message::InBoot { number, boot });
    }
}
