//! What a keeper does when it starts, and when the host list changes.

use std::sync::Arc;

use super::Keeper;
use crate::HostId;
use crate::control::context::{Context, Timer};
use crate::control::disk::Key;
use crate::control::message::{Mark, Message, ToKeeper};
use crate::control::placement::{self, Placement};

impl Keeper {
    /// Greets the peers that this host must hear from. One of three keepers needs the copies of
    /// both others. A host with an empty disk asks a few whether it has joined an older cluster.
    pub fn greet(&mut self, cx: &mut Context, empty_disk: bool) {
        let hosts = cx.placement.current().clone();
        let others = |list: &[HostId]| list.iter().copied().filter(|&h| h != cx.host).collect();
        let mut peers: Vec<_> = Vec::new();
        if hosts.len() == 3 {
            peers = others(&hosts);
        } else if empty_disk {
            // Added hosts tend to get higher numbers, so the lower half is the older one.
            peers = others(&placement::best(
                &hosts[..hosts.len().div_ceil(2)],
                cx.host.into(),
                3,
            ));
        }
        self.behind = (hosts.len() == 3).then(|| peers.clone());
        peers.into_iter().for_each(|peer| self.hello(cx, peer));
    }

    fn hello(&self, cx: &mut Context, to: HostId) {
        let (list, catch_up) = (cx.placement.digests().0, self.behind.is_some());
        cx.send(to, Message::Hello { list, catch_up });
    }

    /// Whether this keeper has caught up, and so is known to remember all its votes.
    pub(super) fn is_sure(&self) -> bool {
        self.behind.as_ref().is_some_and(Vec::is_empty)
    }

    /// The peer has restarted or come back, so a greeting to it may be unanswered.
    pub fn greet_again(&self, cx: &mut Context, peer: HostId) {
        if self
            .behind
            .as_ref()
            .is_some_and(|peers| peers.contains(&peer))
        {
            self.hello(cx, peer);
        }
    }

    pub fn on_hello(&self, cx: &mut Context, from: HostId, list: u32, catch_up: bool) {
        if catch_up {
            for (&id, copy) in &self.copies {
                cx.tell_keeper(
                    from,
                    id,
                    ToKeeper::Copy(copy.slot.clone(), copy.log.since(0)),
                );
            }
            for id in self.archive.ids() {
                self.pass_final(cx, id, from);
            }
        }
        let same = list == cx.placement.digests().0;
        let other = if same {
            cx.placement.previous()
        } else {
            Some(cx.placement.current())
        };
        let welcome = Message::Welcome {
            list: other.cloned(),
            mark: self.archive.mark(),
            caught_up: catch_up,
        };
        cx.send(from, welcome);
    }

    pub fn on_welcome(
        &mut self,
        cx: &mut Context,
        from: HostId,
        list: Option<Arc<[HostId]>>,
        mark: Mark,
        caught_up: bool,
    ) {
        self.archive.raise_mark(cx, mark);
        if let Some(peers) = self.behind.as_mut().filter(|_| caught_up) {
            peers.retain(|&peer| peer != from);
        }
        if list.is_some() && cx.placement.previous().is_none() {
            set_lists(cx, cx.placement.current().clone(), list);
        }
    }

    /// Takes up a new host list. Released coflows are passed to their new keepers here. The
    /// others move when a new term writes to both the old keepers and the new.
    pub fn change_list(&mut self, cx: &mut Context, hosts: Arc<[HostId]>) {
        set_lists(cx, hosts, Some(cx.placement.current().clone()));
        self.greet(cx, false);
        self.hand_over(cx);
    }

    pub fn hand_over(&mut self, cx: &mut Context) {
        for id in self.archive.ids() {
            if let [now, former] = &cx.placement.sets(id)[..] {
                for &host in now.hosts.iter().filter(|host| !former.hosts.contains(host)) {
                    self.pass_final(cx, id, host);
                }
            }
        }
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

    fn pass_final(&self, cx: &mut Context, id: crate::CoflowId, to: HostId) {
        if let Some(last) = self.archive.get(id) {
            cx.send(to, Message::Final(id, last));
        }
    }

    /// Every register made under the previous list has moved or expired by now.
    pub fn forget_previous_list(cx: &mut Context) {
        set_lists(cx, cx.placement.current().clone(), None);
    }
}

fn set_lists(cx: &mut Context, current: Arc<[HostId]>, previous: Option<Arc<[HostId]>>) {
    cx.placement = Placement::new(current, previous);
    Keeper::store_lists(cx);
}

impl Keeper {
    /// Stores the host lists, and starts the time for which the previous one counts.
    pub fn store_lists(cx: &mut Context) {
        let lists = (
            cx.placement.current().clone(),
            cx.placement.previous().cloned(),
        );
        cx.store(Key::Hosts, &lists);
        let wait = cx.config.retention.max(10 * cx.config.host_timeout);
        cx.timers
            .set(Timer::PreviousList, lists.1.map(|_| cx.now + wait));
    }
}
