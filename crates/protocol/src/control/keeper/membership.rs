//! What a keeper does when the host list changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Keeper;
use super::catch_up::FEW_HOSTS;
use crate::control::context::{Context, Timer};
use crate::control::disk::{self, Key};
use crate::control::message::{Message, Want};
use crate::control::placement::Placement;
use crate::{CoflowId, HostId};

impl Keeper {
    pub fn change_list(&mut self, cx: &mut Context, hosts: Arc<[HostId]>) {
        cx.placement = Placement::new(hosts, Some(cx.placement.current().clone()));
        self.catch_up_if_three(cx);
        self.store_lists(cx);
        self.hand_over(cx);
    }

    /// Passes released coflows to all their keepers, since an old one may have missed the release.
    /// The others move when a new term writes to both the old keepers and the new.
    pub fn hand_over(&mut self, cx: &mut Context) {
        let hosts = cx.placement.current();
        let mut told = if hosts.len() <= FEW_HOSTS {
            hosts.iter().copied().collect()
        } else {
            BTreeSet::new()
        };
        for id in self.archive.ids() {
            if let [now, _] = &cx.placement.sets(id)[..] {
                now.hosts
                    .iter()
                    .for_each(|&host| self.pass_final(cx, id, host));
                told.extend(&now.hosts);
            }
        }
        self.catch_up.ask(cx, Want::Receipt, &Vec::from_iter(told));
        for (&id, copy) in &mut self.copies {
            if copy.watched.is_some() && cx.placement.sets(id).len() > 1 {
                // The steward starts a new term when it gets the list. Step in if it never does.
                self.handovers.insert(id);
                copy.vacant = true;
                let at = cx.now + 4 * cx.link.patience() + super::turn(cx, id);
                cx.timers.hasten(Timer::Keeper(id), at);
            }
        }
    }

    pub(super) fn pass_final(&self, cx: &mut Context, id: CoflowId, to: HostId) {
        if let Some(last) = self.archive.get(id).filter(|_| to != cx.host) {
            cx.send(to, Message::Final(id, last));
        }
    }

    /// Every register made under the previous list has moved or expired by now.
    pub fn forget_previous_list(&mut self, cx: &mut Context) {
        cx.placement = Placement::new(cx.placement.current().clone(), None);
        self.store_lists(cx);
    }

    /// Stores the host lists, and starts the time for which the previous one counts. A disk
    /// without them is an empty one, so they wait for the end of its repair.
    pub(super) fn store_lists(&mut self, cx: &mut Context) {
        let lists = (
            cx.placement.current().clone(),
            cx.placement.previous().cloned(),
        );
        if !self.is_empty_disk() {
            self.lists_token = self.next_token();
            cx.persist(
                Key::Hosts,
                Some(disk::encode(&lists)),
                Some(self.lists_token),
            );
        }
        let wait = cx.config.retention.max(10 * cx.config.host_timeout);
        cx.timers
            .set(Timer::PreviousList, lists.1.map(|_| cx.now + wait));
    }
}
