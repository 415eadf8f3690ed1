//! What a keeper does when the host list changes, or its host drains.

use super::Keeper;
use super::catch_up::FEW_HOSTS;
use crate::control::Roster;
use crate::control::context::{Context, Records, Settings, Timer};
use crate::control::disk::{self, Key};

impl Keeper {
    pub fn change_list(&mut self, cx: &mut Context, list: Roster) {
        cx.change_list(list);
        self.catch_up.lineage.on_new_list();
        self.stop_asking_unlisted(cx);
        self.store_lists(cx);
        self.start_recall(cx);
        self.hand_over(cx);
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
                let at = cx.now() + 4 * cx.link().patience() + super::takeover_delay(cx, id);
                cx.hasten_timer(Timer::Keeper(id), at);
            }
        }
    }

    pub(super) fn adopt_previous_list(&mut self, cx: &mut Context, list: Roster) {
        cx.set_previous_list(Some(list));
        self.store_lists(cx);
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
        cx.set_previous_list(None);
        self.store_lists(cx);
    }

    pub fn set_draining(&mut self, cx: &mut Context, draining: bool) {
        cx.set_draining(draining);
        self.store_setting(cx, Key::Draining, draining.then(Vec::new));
    }

    fn store_setting(&mut self, cx: &mut Context, key: Key, value: Option<Vec<u8>>) {
        self.settings_token = self.next_token();
        cx.persist(key, value, Some(self.settings_token));
    }

    /// Stores the host lists, and starts the time for which the previous one counts. A disk
    /// without them is an empty one, so they wait for the end of its repair.
    pub(super) fn store_lists(&mut self, cx: &mut Context) {
        let lists = cx.placement().lists().clone();
        if !self.is_empty_disk() {
            self.store_setting(cx, Key::Hosts, Some(disk::encode(&lists)));
        }
        let wait = cx.config().retention.max(10 * cx.config().host_timeout);
        cx.set_timer(Timer::PreviousList, lists.previous.map(|_| cx.now() + wait));
    }
}
