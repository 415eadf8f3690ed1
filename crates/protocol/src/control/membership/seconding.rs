//! How a host that has lost state comes to vote on the chain again.
//!
//! A quorum of the root that has gone back, or was wiped, could run a generation that has long ended. So **a copy
//! or a wiped voter waits until one of every quorum of the root has lost nothing and has its chain,** or until an
//! operator accepts the loss. The hosts that wait take over that word from any host that has it.

use std::collections::BTreeSet;

use super::{GroupId, Tip};
use crate::HostId;
use crate::control::context::{Context, Timer};
use crate::control::keeper::Keeper;
use crate::control::message::Message;
use crate::control::message::membership::{self, Word};

/// Beside the root's voters, a host asks so many stable hosts at a time for an operator's word, and so many others.
const MOST_ASKED: usize = 12;
const MOST_OTHERS_ASKED: usize = 3;
/// It turns to the others only after so many rounds.
const ROUNDS_FOR_STABLE: u64 = 5;

fn is_waiting(cx: &Context) -> bool {
    cx.is_copy || cx.is_behind() || cx.waits_as_wiped()
}

/// It keeps asking, as a peer may be confirmed or accepted only later.
pub fn ask(cx: &mut Context) {
    if !is_waiting(cx) {
        return;
    }
    let (chain, own) = (cx.chain().clone(), cx.host());
    let peers = chain.active().iter().copied().filter(|&host| host != own);
    let (stable, others): (Vec<_>, Vec<_>) =
        peers.partition(|host| chain.stable().binary_search(host).is_ok());
    let mut asked = BTreeSet::from_iter(cx.rng().choose_multiple(stable, MOST_ASKED));
    let root = cx.generation(GroupId::ROOT).map(|it| &it.hosts);
    asked.extend(root.into_iter().flatten().filter(|&&it| it != own));
    cx.lag.rounds_asked += 1;
    if cx.lag.rounds_asked > ROUNDS_FOR_STABLE && !cx.lag.has_heard_root {
        asked.extend(cx.rng().choose_multiple(others, MOST_OTHERS_ASKED));
    }
    for peer in asked {
        if !cx.link().is_suspect(peer) {
            cx.send(peer, Message::IsOriginal);
        }
    }
    cx.set_timer(Timer::Restored, cx.now() + cx.link().patience());
}

/// The operator vouches for this host's chain, so that it can confirm those of others.
pub fn accept_restore(cx: &mut Context) {
    cx.lag.has_lost_state |= cx.moved_journal.take().is_some();
    (cx.is_copy, cx.is_accepted) = (false, true);
    cx.lag.accepted_at = Some(cx.now());
    cx.set_bare(false);
    cx.accept_chain();
}

/// Whether the host votes in the root, unsealed, with a disk that shows no loss there.
pub(super) fn has_open_office(cx: &Context, keeper: &Keeper) -> bool {
    (keeper.office(GroupId::ROOT)).is_some_and(|it| !it.is_sealed())
        && !cx.is_copy
        && !cx.is_wiped()
        && cx.substitute(GroupId::ROOT).is_none()
}

/// What this host can say for its chain, if anything.
fn word(cx: &Context, keeper: &Keeper) -> Option<Word> {
    let is_voter = cx.votes_in_root();
    // A host with no vote may have been off for any number of moves, unless the root has answered it since.
    let would_know = cx.lag.has_heard_root || is_voter || cx.chain().stable().contains(&cx.host());
    let has_write = cx.root.slot().accepted.is_some();
    if cx.is_copy || cx.is_behind() || cx.is_wiped() || !would_know {
        None
    } else if cx.acceptance().is_some() {
        Some(Word::Accepted)
    } else if cx.chain().epoch() == 1
        && cx.generation(GroupId::ROOT) == cx.chain().voters(GroupId::ROOT)
        && has_open_office(cx, keeper)
        && !(has_write || cx.lag.has_lost_state || cx.missing_disk.is_some() || cx.lacks_votes())
    {
        Some(Word::Untouched {
            is_confirmed: cx.is_confirmed(),
        })
    } else {
        // The root need not have answered a newcomer that it has moved to. It may be waiting for the asker's vote.
        let is_sound = cx.is_confirmed() || cx.is_sure_of_root() || (is_voter && has_write);
        is_sound.then_some(Word::Sound)
    }
}

pub fn on_question(cx: &mut Context, keeper: &Keeper, from: HostId) {
    cx.note_waiting(from);
    if let Some(word) = word(cx, keeper) {
        cx.send(from, Message::Original(cx.chain().tip(), word));
    }
}

/// A peer confirms this host's chain by having it. Otherwise the one that is behind pulls.
/// Returns whether the host has taken over an operator's word from it.
pub fn on_answer(cx: &mut Context, from: HostId, tip: Tip, word: Word) -> bool {
    if tip != cx.chain().tip() {
        cx.send(from, membership::Message::Beat(cx.chain().tip()).into());
        return false;
    }
    let is_sound = match word {
        Word::Accepted if is_waiting(cx) => {
            cx.is_copy = false;
            cx.accept_chain();
            return true;
        }
        Word::Accepted | Word::Sound => true,
        Word::Untouched { is_confirmed } => {
            cx.lag.is_root_new = true;
            is_confirmed
        }
    };
    if let Some(root) = cx.generation(GroupId::ROOT).filter(|_| is_sound) {
        cx.lag.seconders.insert((root.generation, from));
        cx.is_copy &= !cx.is_seconded();
    }
    false
}
