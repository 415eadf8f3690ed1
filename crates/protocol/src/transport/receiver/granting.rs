//! Grants credit in rank order, and takes back what is returned or overdue.
//!
//! Credit goes out a quantum at a time, at the link's pace, so that senders which spend it promptly
//! build no queue however many they are. The window bounds what those that are late can build.

use super::Receiver;

use crate::transport::coflows::Way;
use crate::transport::common::Common;
use crate::transport::outstanding::Cause;
use crate::transport::paths::{Issue, Paths};
use crate::transport::queue::Pending;
use crate::transport::reserve::{MOST_AT_ONCE, RESUME};
use crate::transport::side::Side;
use crate::transport::timing::catch_up;
use crate::transport::wire::{Frame, Grant, Handle, More, Return};
use crate::{HostId, Nanos};

/// A switch marks far more than a full queue drops, and marked bytes do arrive.
const MARKS_PER_LOSS: u64 = 16;

impl Receiver {
    /// Issues credit while the window has room, then answers the offers that got none.
    pub fn make_grants(&mut self, now: Nanos, common: &mut Common) {
        let since = self.next_grant.take().map_or(now, |due| catch_up(due, now));
        self.set_apart(now, common, common.paths.passed_before());
        self.is_blocked = false;
        let before = self.window.granted + self.window.apart;
        self.window.unread = match common.has_backlog {
            true => self.outstanding.cost_of_overtaken(),
            false => 0,
        };
        for count in 0.. {
            self.call_up(now, common);
            let handle;
            (handle, self.rack_opens) = self.next_flow(now, common);
            let Some(handle) = handle else {
                break;
            };
            let begun = (self.window.granted + self.window.apart).saturating_sub(before);
            let Some(most) = self.room_for(now, common, handle, begun) else {
                self.is_blocked = true;
                break;
            };
            if count == MOST_AT_ONCE {
                self.next_grant = Some(now + RESUME);
                break;
            }
            self.grant(now, since, common, handle, Some(most));
        }
        while self.window.has_room_for_turn(&common.paths)
            && let Some(slot) = (common.coflows.downlink).poll_turn(now, common.paths.timeout())
            && let Some(handle) = (common.coflows.downlink)
                .flow_for_turn(slot, |sender| !common.paths.is_silent(sender))
        {
            self.grant(now, since, common, handle, None);
        }
        for handle in self.answers.drain(..) {
            if let Some(flow) = self.flows.get_mut(&handle)
                && std::mem::take(&mut flow.owes_answer)
                && let Some((to, sender)) = flow.sender
            {
                let report = flow.fresh_report(common);
                common.outbox.push(
                    to,
                    Frame::Queued {
                        sender,
                        epoch: flow.demand.epoch,
                        report,
                    },
                );
            }
        }
    }

    /// Takes the credit of flows that have been quiet since before `until` out of the window.
    fn set_apart(&mut self, now: Nanos, common: &mut Common, until: Nanos) {
        for (since, handle, sender) in self.outstanding.take_quiet(until) {
            let paths = &mut common.paths;
            (paths.lagging_senders).owes(now, &paths.sizes, sender, since);
            self.settle(now, common, handle);
        }
    }

    /// When the link will have idled too long for credit that keeps a flow waiting.
    pub(super) fn idles_at(&self, paths: &Paths) -> Option<Nanos> {
        let fits = self.window.granted + self.window.apart + paths.window() <= paths.sizes.buffer;
        let since = (self.is_blocked && fits).then(|| self.outstanding.next_quiet())??;
        Some(since.max(self.arrived_at) + paths.idle_time())
    }

    /// The best waiting flow whose path can take more, and when a better one may go.
    fn next_flow(&self, now: Nanos, common: &mut Common) -> (Option<Handle>, Option<Nanos>) {
        common.next_flow(now, Side::Receives, |paths, sender| {
            let granted = || self.outstanding.cost_of_sender(sender);
            paths.has_room(sender, granted, self.window.apart)
        })
    }

    /// How much credit the flow whose turn it is may have now, if any. `begun` has just been granted.
    fn room_for(&mut self, now: Nanos, common: &Common, handle: Handle, begun: u64) -> Option<u64> {
        let flow = &self.flows[&handle];
        let headroom = common.coflows.headroom(flow.place.slot);
        self.next_grant = match common.coflows.way(now, flow.place.slot) {
            Some(Way::Stops(until)) => Some(until),
            Some(Way::Crawls(until, spared)) if !self.window.can_spare(&common.paths, spared) => {
                Some(until)
            }
            _ => (common.coflows.due_before(now, flow.place.slot))
                .filter(|&due| !self.window.has_room_beside(&common.paths, due))
                .map(|(_, until)| until),
        };
        let coflow = (flow.key.ticket, flow.disk_rank(now, common));
        if self.next_grant.is_some() || !self.window.has_disk_room(&common.paths, coflow, headroom)
        {
            return None;
        } else if flow.is_from(common.host) {
            return Some(common.config.burst_bytes.into());
        }
        let (quantum, left) = (
            common.config.quantum(),
            flow.meta.length - flow.claimed.prefix(),
        );
        let skips_pace = common.coflows.is_slight(flow.place.slot)
            && (self.window).can_skip_pace(now, &common.paths, common.config.cost_of(left));
        let opens_at = (self.window).opens_at(&common.paths, flow.granted, left, skips_pace)?;
        // A flow's last bytes go with those before them, which saves short flows a round trip.
        let usual = if left <= 2 * quantum { left } else { quantum };
        let narrow = common.paths.narrow_grant(&common.config, flow.offerer());
        // Short flows share a quantum, and so its message and the wake-ups at both ends.
        let shares = begun > 0 && begun + common.config.cost_of(left) <= narrow.unwrap_or(quantum);
        self.next_grant = Some(opens_at).filter(|&at| at > now && !shares);
        (self.next_grant.is_none()).then_some(narrow.unwrap_or(usual))
    }

    /// Grants up to `most` bytes, or else a turn, and books the link for them from `since`.
    fn grant(
        &mut self,
        now: Nanos,
        since: Nanos,
        common: &mut Common,
        handle: Handle,
        most: Option<u64>,
    ) {
        let turn = most.is_none();
        let most = most.unwrap_or_else(|| common.config.turn_bytes().into());
        let flow = self.flows.get_mut(&handle).expect("a waiting flow exists");
        let (to, sender) = flow.sender.expect("a waiting flow was offered");
        if let Some(silent) = common.paths.silent(to) {
            let (downlink, offset) = (&common.coflows.downlink, flow.claimed.prefix());
            let key = downlink.key(&flow.place, offset, flow.meta.length, Pending::default());
            let is_scout = self.reserve.set_aside((flow.place.slot, to), key.2, handle);
            silent.incoming.extend(is_scout.then_some(handle));
            flow.asleep = true;
            return self.settle(now, common, handle);
        }
        let gap = flow.claimed.first_gap(0..flow.meta.length);
        let gap = gap.expect("a waiting flow lacks bytes");
        let length = (gap.end - gap.start).min(most) as u32;
        let report = flow.fresh_report(common);
        let grant = Grant {
            sender,
            receiver: handle,
            epoch: flow.demand.epoch,
            offset: gap.start,
            length,
            turn,
            report,
        };
        flow.claimed.insert(grant.range());
        flow.furthest = flow.furthest.max(grant.end());
        flow.owes_answer = false;
        let frame = match flow.named && !flow.lapsed {
            true => Frame::More(More::of(grant)),
            false => Frame::Grant(grant),
        };
        common.outbox.push(to, frame);
        common.counters.grants += 1;
        common.counters.turns += u64::from(turn);
        let downlink = &mut common.coflows.downlink;
        downlink.charge(&mut flow.place, common.config.cost_of(length));
        let has_more = grant.end() < flow.meta.length;
        common.ask(now, (Side::Receives, to), &flow.place, gap.start, has_more);
        common.pass(now, Side::Receives, flow.place.slot, to, length.into());
        let issue = common.paths.issue(now, self.window.granted, length.into());
        let is_slight = common.coflows.is_slight(flow.place.slot);
        let patience = common.paths.patience(to);
        (self.outstanding).add(&common.config, to, &grant, issue, patience);
        self.settle(now, common, handle);
        if to != common.host {
            self.open_inlet(now, common, handle, length);
            self.window.book(
                since,
                &common.paths,
                common.config.cost_of(length),
                is_slight,
            );
        }
    }

    pub fn handle_return(&mut self, now: Nanos, common: &mut Common, from: HostId, back: Return) {
        if (self.flows.get(&back.receiver)).is_some_and(|flow| flow.displaced.is_some()) {
            self.count_arrivals(now, common);
            self.shut_inlet(common, back.receiver);
        }
        let flow = self.flows.get_mut(&back.receiver);
        if let Some(flow) = flow.filter(|flow| flow.is_from(from)) {
            if flow.sender == Some((from, back.sender)) {
                flow.demand.update(back.demand);
                if let Some((sender, demand)) = flow.displaced.take_if(|_| flow.demand.quanta == 0)
                {
                    (flow.sender, flow.demand, flow.named) = (Some(sender), demand, false);
                }
            }
            common.counters.grants_returned += 1;
            common.paths.excuse(from);
            let end = back.offset.saturating_add(back.length.into());
            let voided = self.outstanding.void(back.receiver, back.offset..end);
            let bytes = voided.into_iter().map(|range| flow.unclaim(range)).sum();
            self.window.refund(&common.paths, bytes);
            common.pass(now, Side::Receives, flow.place.slot, from, -(bytes as i64));
            self.settle(now, common, back.receiver);
        }
    }

    pub fn handle_marked(&mut self, now: Nanos, common: &mut Common, from: HostId, bytes: u64) {
        let issue = common.paths.issue_of_marked(now, self.window.granted);
        self.lost(now, common, from, issue, bytes.div_ceil(MARKS_PER_LOSS));
    }

    /// Tells every limit on the way that bytes were lost or marked.
    pub fn lost(&self, now: Nanos, common: &mut Common, from: HostId, issue: Issue, bytes: u64) {
        let path = (from, common.route(from));
        (common.paths).lost(now, path, issue, bytes, self.window.granted);
        common.lose(now, Side::Receives, from, bytes as i64);
    }

    /// Lets overdue credit lapse, so that a dead or paused sender holds none of the window.
    pub fn handle_timeout(&mut self, now: Nanos, common: &mut Common) {
        let (timeout, read) = (common.paths.timeout(), common.heard_up_to(now));
        // Credit that a sender's patience keeps from lapsing leaves the window all the same.
        let counts_for = match self.idles_at(&common.paths).is_some_and(|at| at <= read) {
            true => timeout.min(common.paths.idle_time()),
            false => timeout,
        };
        self.set_apart(now, common, (read + 1).saturating_sub(counts_for));
        for _ in 0..MOST_AT_ONCE {
            let Some((credit, cause)) = self.outstanding.poll_overdue(read, timeout) else {
                break;
            };
            // What was overtaken is not dropped with its flow.
            let Some(flow) = self.flows.get_mut(&credit.handle) else {
                continue;
            };
            flow.given_up = Some(cause);
            let bytes = flow.unclaim(credit.range);
            common.counters.bytes_lost += bytes;
            match cause {
                Cause::Overtaken if bytes == 0 => {}
                Cause::Overtaken => self.lost(now, common, credit.sender, credit.issue, bytes),
                Cause::Silence => {
                    flow.lapsed = true;
                    common.counters.grants_lapsed += 1;
                    common.paths.suspect(now, credit.sender).lapsed = Some((credit.issue, bytes));
                }
            }
            self.settle(now, common, credit.handle);
        }
    }
}
