//! Tells a sender that leaves when a complete coflow can do without its sources.
//!
//! A source may be its flow's last copy. So a sender is *excused* only while, for each lot that it sent to,
//! a holder that answers has vouched for its flows since it asked to go. A lot that nobody vouches for is
//! *exposed*, and gets a new holder as if its own were leaving.

use std::collections::BTreeMap;

use super::super::Crew;
use crate::control::context::Context;
use crate::control::message::{Departure, ToMember};
use crate::control::record::{Log, Record};
use crate::{HostId, Nanos, Run, Ticket};

pub struct Leaver {
    /// See [`Departure::number`].
    number: u32,
    /// By lot.
    pledges: BTreeMap<HostId, Pledge>,
    /// How many of those have no voucher.
    open: usize,
    /// The serial of the share under which it was last excused, unless that has been taken back.
    excused_under: Option<u32>,
}

/// A leaver's flows in one lot.
struct Pledge {
    flows: Vec<Run>,
    /// The holder that has vouched for them, and the serial of the share that it had.
    voucher: Option<(HostId, u32)>,
    ask_at: Nanos,
}

impl Crew {
    /// Brings the leavers up to what the members have reported.
    pub(super) fn follow_departures(&mut self, cx: &mut Context, log: &Log) {
        let departures = (self.members.iter()).filter_map(|it| Some((it.host, it.departure?)));
        let mut departures = BTreeMap::from_iter(departures);
        let leavers = &mut self.holders_mut().leavers;
        leavers.retain(|host, it| departures.get(host) == Some(&it.number));
        departures.retain(|host, _| !leavers.contains_key(host));
        let hosts = Vec::from_iter(departures.keys().copied());
        if !hosts.is_empty()
            && let Some(mut flows) = self.flows_of(log, &hosts)
        {
            for (host, number) in departures {
                let pledges =
                    BTreeMap::from_iter(flows.iter_mut().filter_map(|(&lot, senders)| {
                        let pledge = Pledge {
                            flows: Run::cover(senders.remove(&host)?),
                            voucher: None,
                            ask_at: cx.now(),
                        };
                        Some((lot, pledge))
                    }));
                self.holders_mut().stirred.extend(pledges.keys());
                let leaver = Leaver {
                    number,
                    open: pledges.len(),
                    pledges,
                    excused_under: None,
                };
                self.holders_mut().leavers.insert(host, leaver);
            }
        }
    }

    /// Forgets the word of a lot's holders that are silent or may have restarted, and asks for what is then missing.
    pub(super) fn seek_vouchers(&mut self, cx: &mut Context, record: &Record, name: HostId) {
        let (holders, mut questions) = (self.holders_mut(), Vec::new());
        for (&sender, leaver) in &mut holders.leavers {
            let Some(pledge) = leaver.pledges.get_mut(&name) else {
                continue;
            };
            let is_stale = |&mut (host, brief): &mut _| {
                !(holders.lots[&name].roster).contains(&(host, Some(brief), true))
            };
            if pledge.voucher.take_if(is_stale).is_some() {
                (leaver.open, pledge.ask_at) = (leaver.open + 1, cx.now());
            }
            if pledge.voucher.is_none() && pledge.ask_at <= cx.now() {
                pledge.ask_at = cx.now() + cx.link().patience() / 4;
                let number = leaver.number;
                questions.push((Departure { sender, number }, pledge.flows.clone()));
            }
        }
        for (departure, flows) in questions {
            let holders = self.holders_of(cx, record, name);
            for (holder, ticket) in holders.into_iter().filter(|it| it.0.answers()) {
                self.confirm_member(cx, record, holder.host);
                let question = ToMember::Vouch(departure, flows.clone());
                cx.tell_member(holder.host, ticket, question);
            }
        }
    }

    pub fn on_vouched(&mut self, from: HostId, ticket: Ticket, departure: Departure) {
        if let Some((name, Some(brief))) = self.holding(from, ticket)
            && let Some(holders) = &mut self.holders
            && let Some(leaver) = holders.leavers.get_mut(&departure.sender)
            && let Some(pledge) = leaver.pledges.get_mut(&name)
            && leaver.number == departure.number
            && pledge.voucher.is_none()
        {
            (pledge.voucher, leaver.open) = (Some((from, brief)), leaver.open - 1);
            holders.stirred.insert(name);
        }
    }

    pub(super) fn is_exposed(&self, name: HostId) -> bool {
        let leavers = self.holders.iter().flat_map(|it| it.leavers.values());
        (leavers.filter_map(|it| it.pledges.get(&name))).any(|it| it.voucher.is_none())
    }

    /// Tells each leaver whose standing has changed. A new share makes a member forget its own.
    pub(super) fn excuse_leavers(&mut self, cx: &mut Context) {
        let mut leavers = std::mem::take(&mut self.holders_mut().leavers);
        for (&host, leaver) in &mut leavers {
            let brief = self.member(host).and_then(|it| it.brief_serial);
            let under = brief.filter(|_| leaver.open == 0);
            if std::mem::replace(&mut leaver.excused_under, under) != under {
                let word = ToMember::Excused(under.and(Some(leaver.number)));
                cx.tell_member(host, self.ticket(), word);
            }
        }
        self.holders_mut().leavers = leavers;
    }
}
