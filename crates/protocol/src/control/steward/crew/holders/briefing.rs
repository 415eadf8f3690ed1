//! Tells the holder of each copy its share and the verdict.

use super::lending::part_of;
use super::plan::{Condition, Holder, Stock};
use super::{CopyView, load_of, stake_out};
use crate::HostId;
use crate::control::context::Context;
use crate::control::message::{Brief, Decision, Order, Role, ToMember};
use crate::control::record::holdings::LotCopy;
use crate::control::record::{Log, Record};
use crate::control::steward::crew::Crew;
use crate::control::steward::crew::dealing::of_flows;
use crate::request::Verdict;
use crate::transport::{Profile, Size};

impl Crew {
    /// Tells a lot's copies what they have yet to hear, and has them fed.
    pub(super) fn brief_copies(
        &mut self,
        cx: &mut Context,
        log: &Log,
        record: &Record,
        name: HostId,
    ) {
        let mut fed = Vec::new();
        for at in 0..self.lot(name).map_or(0, |lot| lot.copies.len()) {
            let lot = self.lot(name).expect("it has copies");
            let (view, parts) = (&lot.copies[at], lot.parts.len());
            let (host, ticket) = (view.copy.host, view.copy.ticket(record.ticket));
            let (is_new, told) = (view.parts.is_none(), view.parts.unwrap_or(0));
            if view.copy.is_retired()
                && (is_new || (!view.knows_verdict && record.failure().is_some()))
            {
                self.join_copy(cx, record, name, at);
                continue;
            } else if self.is_outdated(record, view) {
                continue;
            }
            let is_shunned = (self.holders.as_ref()).is_some_and(|it| it.shuns(cx, host));
            let (is_whole, may_retry) = (view.copy.is_whole, view.fault.is_some() && !is_shunned);
            if is_whole && !view.knows_verdict && record.failure().is_some() {
                // It will serve its flows, so it needs a share with every reading.
                self.join_copy(cx, record, name, at);
                self.stop_feeding(cx, record, name, ticket);
            } else if is_new || (may_retry && record.verdict == Some(Verdict::Complete)) {
                self.join_copy(cx, record, name, at);
            } else if told < parts {
                let holders = self.holders_mut();
                let lot = holders.lots.entry(name).or_default();
                let share = lot.copies[at].next_share(&lot.parts);
                holders.order(cx, host, ticket, Order::Add(share));
            } else if !view.knows_verdict && record.verdict.is_some() {
                self.confirm_copy(cx, record, name, at);
            }
            if told < parts && (!is_whole || record.verdict.is_none()) {
                self.feed_parts(cx, log, record, (name, at), told);
                fed.extend(is_new.then_some(host));
            }
        }
        let has_part = |it: &Holder| it.condition == Condition::Leaving && it.stock == Stock::Some;
        if self.has_leaver
            && record.verdict.is_some()
            && self.bare_holders_of(cx, record, name).iter().any(has_part)
        {
            self.poll_unfinished_copy(cx, record, name);
        }
        if record.failure().is_some() {
            self.feed_shortfall(cx, record, name);
        }
        self.follow_roster(cx, record, name, &fed);
        self.note_debt_of_copy(cx, record, name);
    }

    /// Whether the copy is retired, or must be because a reroute has changed its lot.
    pub(super) fn is_outdated(&self, record: &Record, view: &CopyView) -> bool {
        let moved = self.member(view.copy.lot).map(|it| it.moved);
        view.copy.is_retired()
            || (record.verdict != Some(Verdict::Complete) && moved != view.copy.moved)
    }

    /// A copy ranks as a coflow of its own size, which is as wide as this one until the verdict.
    pub(super) fn profile_of(&self, record: &Record, copy: &LotCopy) -> Profile {
        let whole = self.survey.profile;
        let declared = self.lot(copy.lot).and_then(|lot| load_of(&lot.parts).bytes);
        let sizes = match record.verdict {
            Some(_) => (self.saved_bytes_of(copy.lot).or(declared)).map(|bytes| (bytes, bytes)),
            None => (declared.filter(|_| whole.senders > 0)).zip(whole.size.map(|it| it.total)),
        };
        let size = sizes.map(|(own, total)| Size {
            total: total.max(own),
            most_sent: own,
            most_received: own,
        });
        Profile {
            ticket: copy.ticket(record.ticket),
            size: size.or(whole.size),
            senders: 1,
            receivers: 1,
            mesh: false,
            ..whole
        }
    }

    /// The bytes of a lot, if some holder has had all its flows.
    fn saved_bytes_of(&self, name: HostId) -> Option<u64> {
        let lot = self.lot(name)?;
        let own = self
            .member(name)
            .map(|it| (it.progress.flows, it.progress.bytes));
        let reports = lot.copies.iter().filter_map(|it| it.report.as_ref());
        let mut all = own
            .into_iter()
            .chain(reports.map(|it| (it.saved.into(), it.bytes_saved)));
        Some(all.find(|it| it.0 == u64::from(lot.flows))?.1)
    }

    fn decision_for(&self, record: &Record, copy: &LotCopy) -> Option<Decision> {
        let decision = record.decision_for(copy.lot)?;
        let serves = match decision.verdict {
            // A member that knows of a failure takes no more flows.
            Verdict::Failed(_) => copy.is_whole || copy.is_retired(),
            Verdict::Complete => !copy.is_retired(),
        };
        let revised = Some(self.holders.as_ref()?.may_have_versions);
        serves.then_some(Decision {
            revised,
            ..decision
        })
    }

    pub(super) fn brief_of(&mut self, record: &Record, copy: &LotCopy) -> Box<Brief> {
        let (profile, decision) = (
            self.profile_of(record, copy),
            self.decision_for(record, copy),
        );
        let mut brief = self.brief(record, profile, decision, Role::Copy(record.ticket));
        brief.again = copy.is_whole || copy.is_retired();
        let holders = self.holders_mut();
        if let (Some(read), lot) = (&holders.read, &holders.lots[&copy.lot]) {
            brief.read = of_flows(&lot.parts, read);
            let past = lot
                .past
                .iter()
                .filter(|_| copy.is_retired())
                .flat_map(|it| it.flows());
            (brief.read).extend(past.filter_map(|flow| Some((flow, *read.get(&flow)?))));
        }
        brief.serial = self.holders_mut().next_serial();
        brief
    }

    /// Before the verdict a copy is not given the owner's key, so it serves no reader, unless none is to come.
    pub(super) fn brief(
        &self,
        record: &Record,
        profile: Profile,
        decision: Option<Decision>,
        role: Role,
    ) -> Box<Brief> {
        Box::new(Brief {
            id: self.id,
            ballot: self.ballot,
            serial: 0,
            profile,
            tenant: record.tenant.clone(),
            label: record.label.clone(),
            key: (decision.is_some() || record.has_gone_back()).then_some(record.key),
            lease_ms: record.lease.shortest_ms(),
            permit_ms: record.lease.permit_ms,
            is_undecided: (decision.is_some() && record.verdict.is_none()).then_some(true),
            kept: record.lease.keeps_flows(),
            decision,
            again: true,
            replayed: false,
            dealt: None,
            read: Vec::new(),
            sealed: true,
            is_in_debt: false,
            sums: Vec::new(),
            role: Some(role),
            fates: None,
            has_gone_back: record.has_gone_back().then_some(true),
        })
    }

    /// Sends a copy its whole share, and forgets what it had reported.
    fn join_copy(&mut self, cx: &mut Context, record: &Record, name: HostId, at: usize) {
        let copy = self.holders_mut().lots[&name].copies[at].copy;
        let bytes = match record.failure() {
            Some(_) => self.member(name).map(|it| it.progress.bytes),
            None => self.saved_bytes_of(name),
        };
        let brief = self.brief_of(record, &copy);
        let lot = self.holders_mut().lots.entry(name).or_default();
        let ever = copy.is_retired().then(|| lot.ever());
        let view = &mut lot.copies[at];
        (view.parts, view.line, view.report, view.fault, view.excuse) = Default::default();
        (view.brief_serial, view.knows_verdict) = (Some(brief.serial), brief.decision.is_some());
        (view.has_refused, view.shortfall) = (false, None);
        let mut share = view.next_share(&lot.parts);
        if let Some(ever) = ever {
            // Nothing says which flows the lot had when it was fed.

            share.parts = ever
                .chunk_by(|a, b| a.first.batch == b.first.batch)
                .map(part_of)
                .collect();
            stake_out(&mut share.parts, &mut None);
            view.parts = Some(usize::MAX);
        }
        // With the true size, a host that has no room refuses before any byte moves.
        if let Some(mut bytes) = bytes.filter(|_| record.verdict.is_some() && !copy.is_retired()) {
            for part in &mut share.parts {
                part.reserve = std::mem::take(&mut bytes);
            }
        }
        cx.tell_member(
            copy.host,
            brief.profile.ticket,
            ToMember::Join(brief, share),
        );
    }

    /// Lets a copy of a complete coflow serve readers.
    fn confirm_copy(&mut self, cx: &mut Context, record: &Record, name: HostId, at: usize) {
        let copy = self.holders_mut().lots[&name].copies[at].copy;
        let Some(decision) = self.decision_for(record, &copy) else {
            return;
        };
        let (holders, ticket) = (self.holders_mut(), copy.ticket(record.ticket));
        let view = &mut holders.lots.entry(name).or_default().copies[at];
        if !std::mem::replace(&mut view.knows_verdict, true) {
            view.fault.take_if(|_| !view.has_refused);
            holders.order(cx, copy.host, ticket, Order::Decided(decision));
        }
        let confirm = Order::Confirm {
            key: record.key,
            kept: record.lease.keeps_flows(),
        };
        holders.order(cx, copy.host, ticket, confirm);
    }

    pub fn confirm_copies(
        &mut self,
        cx: &mut Context,
        record: &Record,
        wanted: impl Fn(HostId) -> bool,
    ) {
        for (name, at) in self.copies_on(wanted) {
            self.confirm_copy(cx, record, name, at);
        }
    }

    /// Sends these hosts the shares of their copies again.
    pub fn share_copies_again(
        &mut self,
        cx: &mut Context,
        record: &Record,
        wanted: impl Fn(HostId) -> bool,
    ) {
        for (name, at) in self.copies_on(wanted) {
            let view = &self.lot(name).expect("it has a copy").copies[at];
            if view.copy.is_retired() || !self.is_outdated(record, view) {
                self.join_copy(cx, record, name, at);
                self.stir(name);
            } else {
                // It gets its share once it is retired.
                self.holders_mut().lots.entry(name).or_default().copies[at].parts = None;
            }
        }
    }
}
