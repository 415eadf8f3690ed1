//! What a keeper asks its peers when it starts.
//!
//! Stewards write again to a keeper that restarted, whatever its disk holds. This is for what they
//! do not cover: released coflows, the previous host list, and knowing when the repair is done.

use std::collections::{BTreeMap, BTreeSet};

use super::Keeper;
use super::archive::old_until_ms;
use super::lineage::Lineage;
use super::returned;
use super::supply::Question;
use crate::control::context::{Context, Records, Timer};
use crate::control::disk::Key;
use crate::control::link::Watch;
use crate::control::message::{Hello, Mark, Message, Prepare, ToKeeper, Want, Welcome};
use crate::control::register::Ballot;
use crate::control::roster;
use crate::{CoflowId, HostId};

/// A newcomer asks one host from the first half of the list, one from the first quarter, and so
/// on this many times. Added hosts have the higher numbers, so one of those is likely to be old.
const GUIDES: u32 = 6;

/// Stewards repeat the requests past this many.
const MAX_POSTPONED: usize = 4_096;

/// In a cluster this small, it is simpler to ask everyone.
pub const FEW_HOSTS: usize = 12;

#[derive(Default)]
pub struct CatchUp {
    /// Questions that have not been answered, each with its latest number. An answer to an earlier
    /// asking proves nothing: what came before it may have gone to an earlier boot.
    asked: BTreeMap<(Want, HostId), u32>,
    /// Whether it started with its registers, or has asked for them.
    restocked: bool,
    /// Its disk was empty, and no peer has yet said whether the cluster is in use.
    is_alone: bool,
    /// The peers that it has yet to ask for them. The recall does, at its pace.
    pub unasked: BTreeSet<HostId>,
    /// A host that knows the cluster's past has answered, or else every host has.
    accepted: bool,
    /// Its records, if it has any, were all passed on to it, perhaps without the previous host list.
    pub novice: bool,
    /// While this host waits to join: those that have answered, and know no more than it does.
    ignorant: Option<BTreeSet<HostId>>,
    pub lineage: Lineage,
    /// Requests for a promise that came during the repair.
    postponed: Vec<Postponed>,
}

struct Postponed {
    from: HostId,
    id: CoflowId,
    prepare: Prepare,
    keepers: Vec<HostId>,
}

impl CatchUp {
    /// The peers that have yet to answer this question.
    pub fn asked(&self, want: Want) -> impl Iterator<Item = HostId> + '_ {
        let asked = self.asked.range((want, 0)..=(want, HostId::MAX));
        asked.map(|(&(_, host), _)| host)
    }

    fn awaits(&self, want: Want) -> bool {
        self.asked(want).next().is_some()
    }

    /// Whether a live peer has yet to help repair an empty disk's copy of this register. A promise made
    /// meanwhile could be counted long after, together with that of the next host to be replaced.
    fn holds_up(&self, cx: &Context, keepers: &[HostId]) -> bool {
        let is_live = |host| !cx.link().is_suspect(host);
        self.ignorant.is_some()
            || self.asked(Want::Lists).any(is_live)
            || (keepers.iter()).any(|&host| self.owes(Want::Restock, host) && is_live(host))
    }

    /// Has the recall ask every host for the registers, as any may keep a coflow together with this one.
    fn start_restock(&mut self, cx: &Context) {
        self.restocked = true;
        self.unasked = cx.placement().current().iter().copied().collect();
        self.unasked.remove(&cx.host());
    }

    pub fn withdraw(&mut self, id: CoflowId, term: Ballot) {
        self.postponed
            .retain(|held| (held.id, held.prepare.ballot) != (id, term));
    }

    pub fn end_novitiate(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.novice) {
            cx.erase(Key::Novice);
        }
    }

    /// The questions that are open, apart from those of a recall with the disk intact.
    pub fn unanswered(&self) -> usize {
        self.asked.range(..(Want::Recall, 0)).count()
    }

    pub fn ask(&mut self, cx: &mut Context, want: Want, hosts: &[HostId]) {
        for &host in hosts {
            if host != cx.host() {
                let hello = Hello {
                    want,
                    number: self.defer(cx, want, host),
                    list: cx.placement().digests().current,
                    lacks_list: (want == Want::Lists || self.lineage.gap)
                        && cx.placement().previous().is_none(),
                    old_until_ms: (want == Want::Recall).then(|| old_until_ms(cx)),
                };
                cx.send(host, Message::Hello(hello));
            }
        }
    }

    /// Opens a question that no answer so far can close, and returns its number.
    fn defer(&mut self, cx: &mut Context, want: Want, host: HostId) -> u32 {
        let number = cx.rng().u32(..);
        let new = self.asked.insert((want, host), number).is_none();
        cx.rewatch(None, new.then_some(host), Watch::Loose);
        number
    }

    /// Whether the peer has yet to answer this question.
    pub fn owes(&self, want: Want, peer: HostId) -> bool {
        self.asked.contains_key(&(want, peer))
    }

    fn forget(&mut self, cx: &mut Context, done: impl Fn(&Context, Want, HostId) -> bool) {
        self.asked.retain(|&(want, host), _| {
            let done = done(cx, want, host);
            cx.rewatch(done.then_some(host), None, Watch::Loose);
            !done
        });
    }
}

/// Its answer only shows the lists that the peer counts.
pub fn bare_hello(cx: &Context) -> Hello {
    Hello {
        want: Want::Receipt,
        number: 0,
        list: cx.placement().digests().current,
        lacks_list: false,
        old_until_ms: None,
    }
}

impl Keeper {
    pub fn greet(&mut self, cx: &mut Context, empty_disk: bool) {
        let hosts = cx.placement().current().clone();
        self.catch_up.restocked = !empty_disk;
        self.catch_up.is_alone = empty_disk && hosts.len() > 1;
        if empty_disk {
            self.catch_up.novice = true;
            cx.store(Key::Novice, &());
        }
        if empty_disk && cx.config().joins && hosts.len() > 1 {
            self.catch_up.ignorant = Some([cx.host()].into());
            cx.set_timer(Timer::Joining, cx.now() + cx.link().patience());
        }
        if empty_disk && hosts.len() <= FEW_HOSTS {
            self.catch_up.ask(cx, Want::Lists, &hosts);
            self.catch_up.start_restock(cx);
        } else if empty_disk {
            // Its whole rack may have been replaced along with it.
            let list = cx.placement().roster();
            let mut others = hosts.to_vec();
            others.retain(|&host| list.rack_of(host) != list.rack_of(cx.host()));
            let hosts = if others.is_empty() { &*hosts } else { &others };
            let guide = |halvings: u32| {
                let first = &hosts[..hosts.len().div_ceil(1 << halvings)];
                roster::best(first, u64::from(cx.host()) << 32, 1)
            };
            let mut guides: Vec<_> = (0..=GUIDES).flat_map(guide).collect();
            guides.dedup();
            self.catch_up.ask(cx, Want::Lists, &guides);
        }
        self.on_new_lists(cx);
        self.start_recall(cx);
        self.ask_to_confirm(cx);
    }

    pub(super) fn stop_asking_unlisted(&mut self, cx: &mut Context) {
        self.catch_up.is_alone &= cx.placement().current().len() > 1;
        (self.catch_up.unasked).retain(|&host| cx.placement().contains(host));
        self.catch_up
            .forget(cx, |cx, _, host| !cx.placement().contains(host));
    }

    /// A host with an empty disk may have been added to a cluster whose registers are still with
    /// their old keepers. It must not be a steward until it has had the chance to learn of those.
    pub fn is_newcomer(&self) -> bool {
        self.is_joining() || self.catch_up.awaits(Want::Lists)
    }

    /// Hosts that are added together could be a quorum among themselves, and would find every ID
    /// unused. So they wait for the cluster, however long it is silent.
    pub fn is_joining(&self) -> bool {
        self.catch_up.ignorant.is_some()
    }

    /// Its guides may all be dead, or as new as it is. So it asks others, and those again.
    pub fn ask_to_join(&mut self, cx: &mut Context) {
        let Some(ignorant) = &self.catch_up.ignorant else {
            return;
        };
        let hosts = cx.placement().current().clone();
        let unheard = hosts.iter().filter(|host| !ignorant.contains(host));
        let mut asked = cx.rng().choose_multiple(unheard.copied(), FEW_HOSTS);
        asked.extend(cx.rng().choose_multiple(ignorant.iter().copied(), 2));
        self.catch_up.ask(cx, Want::Lists, &asked);
        cx.set_timer(Timer::Joining, cx.now() + cx.link().patience());
    }

    /// Whether a restart now should start the repair again.
    pub(super) fn is_empty_disk(&self) -> bool {
        self.is_newcomer()
            || self.catch_up.is_alone
            || self.catch_up.awaits(Want::Restock)
            || !self.catch_up.unasked.is_empty()
    }

    /// The peer has restarted or come back, so a question to it may have been lost.
    pub fn greet_again(&mut self, cx: &mut Context, peer: HostId) {
        self.boot.ask_again(cx, peer);
        for want in [Want::Lists, Want::Restock, Want::Recall] {
            if self.catch_up.owes(want, peer) {
                self.catch_up.ask(cx, want, &[peer]);
            }
        }
        if self.catch_up.owes(Want::Receipt, peer) || self.handed_to.contains(&peer) {
            self.catch_up.defer(cx, Want::Receipt, peer);
            self.supply(cx, Some(peer), None);
        }
    }

    /// Stops waiting for silent peers, where that is safe. A late answer is still used.
    pub(super) fn give_up_on_silent(&mut self, cx: &mut Context) {
        let has_heard_most = self.has_heard_most(cx);
        let asked = self.catch_up.asked(Want::Recall);
        let silent = Vec::from_iter(asked.filter(|&host| cx.link().is_suspect(host)));
        self.catch_up.lineage.on_silent(silent);
        self.catch_up.forget(cx, |cx, want, host| match want {
            Want::Lists => cx.link().is_suspect(host),
            // It may be this host that is cut off.
            Want::Restock if !has_heard_most => false,
            // In a larger cluster some other keeper has all that this peer has to give.
            _ => cx.is_lost(host) && cx.placement().current().len() > 3,
        });
        self.store_lists(cx);
        self.make_postponed_promises(cx);
    }

    /// Returns whether the request must wait for the repair. The ID's keepers are asked out of turn.
    pub(super) fn postpone(
        &mut self,
        cx: &mut Context,
        from: HostId,
        id: CoflowId,
        prepare: Prepare,
    ) -> bool {
        if !self.is_empty_disk() {
            return false;
        }
        let keepers = Vec::from_iter(cx.placement().keepers_in_sets(id));
        keepers
            .iter()
            .for_each(|&peer| _ = self.ask_to_recall(cx, peer));
        let waits = self.catch_up.holds_up(cx, &keepers);
        if waits && self.catch_up.postponed.len() < MAX_POSTPONED {
            self.catch_up.postponed.push(Postponed {
                from,
                id,
                prepare,
                keepers,
            });
        }
        waits
    }

    fn make_postponed_promises(&mut self, cx: &mut Context) {
        for held in std::mem::take(&mut self.catch_up.postponed) {
            match self.catch_up.holds_up(cx, &held.keepers) {
                true => self.catch_up.postponed.push(held),
                false => self.handle(cx, held.from, held.id, ToKeeper::Prepare(held.prepare)),
            }
        }
    }

    pub fn on_hello(&mut self, cx: &mut Context, from: HostId, hello: Hello) {
        let question = Question {
            hello,
            vouches: self.boot.recall.vouches_to(from),
            whole: self.boot.recall.is_whole(),
            held_back_ms: match hello.want {
                Want::Recall => self
                    .archive
                    .tombstones
                    .latest_start_ms(cx, hello.old_until_ms),
                _ => 0,
            },
        };
        match hello.want {
            Want::Restock | Want::Recall => {
                self.on_peer_recalling(cx, from, hello.list == cx.placement().digests().current);
                self.supply(cx, Some(from), Some(question));
            }
            Want::Lists | Want::Receipt => self.welcome(cx, from, question),
        }
    }

    /// An answer to no question, from which the peer learns which lists this host counts.
    pub(super) fn show_lists(&self, cx: &mut Context, peer: HostId) {
        let question = Question {
            hello: bare_hello(cx),
            vouches: false,
            whole: false,
            held_back_ms: 0,
        };
        self.welcome(cx, peer, question);
    }

    pub(super) fn welcome(&self, cx: &mut Context, from: HostId, question: Question) {
        let (hello, want) = (question.hello, question.hello.want);
        let same = hello.list == cx.placement().digests().current;
        let other = if same {
            cx.placement().previous()
        } else {
            Some(cx.placement().roster())
        };
        let has_tombstones = self.archive.tombstones.len() > 0;
        let has_records = self.usage.total.live + self.archive.len() > 0 || has_tombstones;
        let has_past = (has_records && !self.catch_up.novice) || other.is_some();
        let welcome = Welcome {
            want,
            number: hello.number,
            list: other.filter(|_| hello.lacks_list).cloned(),
            lists: cx.placement().digests(),
            gap: self.has_gap(cx) || cx.is_copy,
            is_copy: cx.is_copy,
            mark: self.archive.mark(),
            in_use: self.kept() > 0 || has_tombstones,
            accepts: self.catch_up.accepted || (has_past && !self.is_newcomer()),
            vouches: question.vouches,
            whole: question.whole,
            held_back_ms: (question.held_back_ms.max(self.boot.held_back_ms))
                .max(self.archive.mark().blank_ms),
        };
        cx.send(from, Message::Welcome(welcome));
    }

    pub fn on_welcome(&mut self, cx: &mut Context, from: HostId, welcome: Welcome) {
        // What a peer has dropped is lost here only if this keeper takes that peer's place.
        let inherits = welcome.want != Want::Recall || cx.placement().previous().is_some();
        let blank_ms = if inherits { welcome.mark.blank_ms } else { 0 };
        (self.archive).raise_mark(
            cx,
            Mark {
                blank_ms,
                ..welcome.mark
            },
        );
        self.learn_lists(cx, from, &welcome);
        returned::confirm(cx, &welcome);
        let had_heard_most = self.has_heard_most(cx);
        let question = (welcome.want, from);
        if self.catch_up.asked.get(&question) == Some(&welcome.number) {
            self.catch_up.asked.remove(&question);
            cx.rewatch(Some(from), None, Watch::Loose);
            if let Want::Restock | Want::Recall = welcome.want {
                self.on_recalled(cx, from, &welcome);
            }
        }
        if self.boot.recall.is_stranger(from)
            && welcome.lists.current == cx.placement().digests().current
        {
            self.ask_to_recall(cx, from);
        }
        if !had_heard_most && self.has_heard_most(cx) {
            self.give_up_on_silent(cx);
        }
        let is_first = std::mem::take(&mut self.catch_up.is_alone);
        if welcome.want == Want::Recall && !is_first {
            return;
        }

        self.catch_up.accepted |= welcome.accepts;
        if let Some(ignorant) = &mut self.catch_up.ignorant {
            ignorant.insert(from);
            self.catch_up.accepted |= cx
                .placement()
                .current()
                .iter()
                .all(|h| ignorant.contains(h));
        }
        if self.catch_up.accepted {
            self.catch_up.ignorant = None;
            self.catch_up.end_novitiate(cx);
        }

        // A receipt says nothing of whether the cluster was in use when this disk was empty.
        let was_in_use = welcome.in_use && (welcome.want == Want::Lists || is_first);
        if was_in_use && !self.catch_up.restocked {
            self.catch_up.start_restock(cx);
            self.start_recall(cx);
        }
        self.store_lists(cx);
        self.make_postponed_promises(cx);
    }
}
