//! What a keeper does when the host list changes, or its host drains.

use super::Keeper;
use super::catch_up::FEW_HOSTS;
use super::supply::Pass;
use crate::Nanos;
use crate::control::Roster;
use crate::control::context::{Context, Records, Settings, Timer};
use crate::control::disk::{self, Key, StoredLists};

pub(super) fn previous_list_time(cx: &Context) -> Nanos {
    cx.config().retention.max(10 * cx.config().host_timeout)
}

impl Keeper {
    pub fn change_list(&mut self, cx: &mut Context, list: Roster) {
        self.keep_gap_if_contradicted(cx);
        cx.change_list(list);
        self.catch_up.lineage.on_new_list();
        self.stop_asking_unlisted(cx);
        self.on_new_lists(cx);
        self.start_recall(cx);
        self.hand_over(cx);
        for peer in std::mem::take(&mut self.catch_up.lineage.apart) {
            if cx.placement().contains(peer) {
                self.show_lists(cx, peer);
            }
        }
    }

    /// Passes on released coflows. The others move when a new term writes to both the old keepers
    /// and the new.
    pub fn hand_over(&mut self, cx: &mut Context) {
        let hosts = cx.placement().current();
        self.handed_to.retain(|host| hosts.contains(host));
        if hosts.len() <= FEW_HOSTS {
            self.handed_to.extend(hosts.iter());
        }
        self.supply(cx, None, None);
        for (&id, copy) in &mut self.copies {
            if copy.watched.is_some() && cx.placement().sets(id).len() > 1 {
                // The steward starts a new term when it gets the list. Step in if it never does.
                let term = copy.slot.accepted.as_ref().map(|held| held.0.ballot);
                self.handovers.insert(id, term);
                copy.vacant = true;
                let at = cx.now() + super::handover_delay(cx, id);
                cx.hasten_timer(Timer::Keeper(id), at);
            }
        }
    }

    pub(super) fn set_previous_list(&mut self, cx: &mut Context, list: Option<Roster>) {
        cx.set_previous_list(list);
        self.on_new_lists(cx);
    }

    /// A register that has had no quorum all this time has not moved. Its new keepers must not take
    /// it for unknown, so they get this copy.
    pub(super) fn forget_previous_list(&mut self, cx: &mut Context) {
        for (&id, copy) in &self.copies {
            let sets = cx.placement().sets(id);
            if sets.len() > 1 && self.is_leaderless(cx, id, copy) {
                for &keeper in &sets[0].hosts {
                    self.send_register(cx, id, keeper);
                }
            }
        }
        self.set_previous_list(cx, None);
    }

    pub fn set_draining(&mut self, cx: &mut Context, draining: bool) {
        cx.set_draining(draining);
        self.settings_token = self.next_token();
        let value = draining.then(|| disk::encode(&()));
        cx.persist(Key::Draining, value, Some(self.settings_token));
    }

    /// Stores the host lists, and starts the time for which the previous one counts.
    pub(super) fn on_new_lists(&mut self, cx: &mut Context) {
        self.store_lists(cx);
        self.catch_up.lineage.stop_leaving();
        self.passes.values_mut().for_each(Pass::restart);
        let wait = previous_list_time(cx);
        let at = cx.placement().previous().map(|_| cx.now() + wait);
        cx.set_timer(Timer::PreviousList, at);
    }

    /// A vote says nothing without the lists that it was cast under, so those are written first.
    pub(super) fn bind_to_lists(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.is_bound, true) {
            self.store_lists(cx);
        }
    }

    /// Stores the lists, and whether a restart should begin the repair again. An empty disk that has
    /// yet to vote has no need to, and so may start again with any list.
    pub(super) fn store_lists(&mut self, cx: &mut Context) {
        let under_repair = self.is_empty_disk();
        self.is_bound |= !under_repair;
        let state = Some((cx.placement().digests(), under_repair));
        if self.is_bound && std::mem::replace(&mut self.stored_lists, state) != state {
            self.settings_token = self.next_token();
            let lists = cx.placement().lists().clone();
            let value = disk::encode(&StoredLists {
                lists,
                under_repair,
            });
            cx.persist(Key::Hosts, Some(value), Some(self.settings_token));
        }
    }
}
