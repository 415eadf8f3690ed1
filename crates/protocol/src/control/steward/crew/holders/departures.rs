//! Tells a host that leaves when the coflow can do without it.
//!
//! A source may be its flow's last copy. So a sender is *excused* only while, for each lot that it sent to,
//! a holder that answers has read its flows back since it asked to go, and has just said so.
//! A lot that nobody vouches for is
//! *exposed*, and gets a new holder as if its own were leaving. Unless the coflow is complete, the host must
//! also have [handed over](super::handover) what it holds.

use std::collections::BTreeMap;

use super::super::{Crew, MemberView};
use super::gate::{Cover, Place, Wish, shelf_life};
use super::plan::{Condition, Holder};
use crate::control::context::Context;
use crate::control::message::{Departure, Excuse, ToMember};
use crate::control::record::{Log, Record};
use crate::request::{Error, Verdict};
use crate::{Digest, HostId, Nanos, Run, Ticket};

pub struct Leaver {
    /// See [`Departure::number`].
    number: u32,
    /// Before the verdict, the serial of the last order that gave it work.
    work: Option<u32>,
    /// Most coflows have their verdict by then, and a host that goes first leaves them open to more faults.
    stays_until: Nanos,
    /// By lot.
    pledges: BTreeMap<HostId, Pledge>,
    /// How many of those have no voucher.
    open: usize,
    /// Every voucher has answered a question from then or later, and how often that has been too long ago.
    asked_at: Nanos,
    repeats: u32,
    /// What it was last told, and the serial of the share that it had.
    told: Option<(Option<Excuse>, Option<u32>)>,
}

/// A leaver's flows in one lot.
struct Pledge {
    flows: Vec<Run>,
    /// The holder that has vouched for them, and the serial of the share that it had.
    voucher: Option<(HostId, u32)>,
    ask_at: Nanos,
    /// Why a holder last refused to.
    obstacle: Option<Error>,
}

impl Crew {
    /// Brings the leavers up to what the members have reported. Before the verdict only those that are done count.
    pub(super) fn follow_departures(&mut self, cx: &mut Context, log: &Log, record: &Record) {
        let departure = |member: &MemberView| match record.verdict {
            Some(_) => Some((member.host, (member.departure?, None))),
            None => member
                .is_done()
                .then_some((member.host, (member.departure?, Some(member.busy_serial)))),
        };
        let leaving = self.members.marked(super::super::Mark::Leaving);
        let mut departures = BTreeMap::from_iter(leaving.filter_map(departure));
        let leavers = &mut self.holders_mut().leavers;
        leavers.retain(|host, it| departures.get(host) == Some(&(it.number, it.work)));
        departures.retain(|host, _| !leavers.contains_key(host));
        let mut flows = match record.failure() {
            _ if departures.is_empty() => return,
            Some(_) => BTreeMap::new(),
            None if let Some(flows) =
                self.flows_of(log, &Vec::from_iter(departures.keys().copied())) =>
            {
                flows
            }
            None => return,
        };
        for (host, (number, work)) in departures {
            let stays_until = cx.now() + work.map_or(0, |_| cx.config().host_timeout / 4);
            let pledges = BTreeMap::from_iter(flows.iter_mut().filter_map(|(&lot, senders)| {
                let pledge = Pledge {
                    flows: Run::cover(senders.remove(&host)?),
                    voucher: None,
                    ask_at: stays_until,
                    obstacle: None,
                };
                Some((lot, pledge))
            }));
            self.holders_mut().stirred.extend(pledges.keys());
            let leaver = Leaver {
                number,
                work,
                stays_until,
                asked_at: stays_until,
                repeats: 0,
                open: pledges.len(),
                pledges,
                told: None,
            };
            self.holders_mut().leavers.insert(host, leaver);
        }
    }

    /// Forgets the word of a lot's holders that are silent or may have restarted, and asks for what is then missing.
    pub(super) fn seek_vouchers(&mut self, cx: &mut Context, record: &Record, name: HostId) {
        let (holders, mut questions) = (self.holders_mut(), Vec::new());
        let mut is_pledged = false;
        for (&sender, leaver) in &mut holders.leavers {
            let Some(pledge) = leaver.pledges.get_mut(&name) else {
                continue;
            };
            is_pledged = true;
            let is_stale = |&mut (host, brief): &mut _| {
                !(holders.lots[&name].roster.iter())
                    .any(|it| (it.0, it.1, it.2) == (host, Some(brief), true))
            };
            if pledge.voucher.take_if(is_stale).is_some() {
                (leaver.open, pledge.ask_at) = (leaver.open + 1, cx.now());
            }
            if let Some((host, _)) = pledge.voucher {
                // Its death must take the leave back at once.
                cx.probe(host);
            } else if pledge.ask_at <= cx.now() {
                pledge.ask_at = cx.now() + cx.link().patience() / 4;
                let number = leaver.number;
                questions.push((Departure { sender, number }, pledge.flows.clone()));
            }
        }
        if is_pledged {
            holders.look_again(cx, name);
        }
        for (departure, flows) in questions {
            let holders = self.holders_of(cx, record, name);
            for (holder, ticket) in holders
                .into_iter()
                .filter(|it| it.0.answers() && !it.0.is_broken)
            {
                self.confirm_member(cx, record, holder.host);
                let question = ToMember::Vouch(departure, flows.clone());
                cx.tell_member(holder.host, ticket, question);
            }
        }
    }

    pub fn on_vouched(
        &mut self,
        (from, ticket): (HostId, Ticket),
        departure: Departure,
        obstacle: Option<Error>,
    ) {
        if let Some((name, Some(brief))) = self.holding(from, ticket)
            && let Some(holders) = &mut self.holders
            && let Some(leaver) = holders.leavers.get_mut(&departure.sender)
            && let Some(pledge) = leaver.pledges.get_mut(&name)
            && leaver.number == departure.number
            && pledge.voucher.is_none()
        {
            pledge.obstacle = obstacle;
            if pledge.obstacle.is_none() {
                (pledge.voucher, leaver.open) = (Some((from, brief)), leaver.open - 1);
                holders.stirred.insert(name);
            }
        }
    }

    /// Why a leaver stays for a flow that this lot lacks, if its source is in doubt.
    pub(super) fn obstacle_to_leaving(&self, name: HostId) -> Option<Error> {
        let mut leavers = self.holders.iter().flat_map(|it| &it.leavers);
        leavers.find_map(|(sender, leaver)| {
            let cause = leaver.pledges.get(&name)?.obstacle.clone()?;
            let message = format!(
                "{cause}. Mend that, or give the flow up with `tagflow leave --now` on host {sender}"
            );
            Some(Error { message, ..cause })
        })
    }

    pub(super) fn is_exposed(&self, name: HostId) -> bool {
        let leavers = self.holders.iter().flat_map(|it| it.leavers.values());
        (leavers.filter_map(|it| it.pledges.get(&name))).any(|it| it.voucher.is_none())
    }

    /// What a leaver's flows of a lot sum to, if another host has taken them over.
    fn handed_over(
        &mut self,
        cx: &mut Context,
        (log, record): (&Log, &Record),
        place: Place,
        number: u32,
    ) -> Option<Digest> {
        let holders = self.bare_holders_of(cx, record, place.lot);
        let member = self
            .member(place.host)
            .filter(|_| place.ticket == record.ticket);
        if let Some(former) = member.filter(|it| it.has_former_copies && it.receives == 0) {
            let held = match record.verdict {
                Some(Verdict::Complete) => return None,
                Some(Verdict::Failed(_)) => *former.held.as_deref()?,
                None => Digest::default(),
            };
            let wish = Wish {
                place,
                is_of_formers: true,
                departure: Some(number),
            };
            return self
                .clear(cx, (log, record), wish, Cover::Succeeded)
                .map(|_| held);
        }
        let leaver = holders.iter().find(|it| it.host == place.host)?;
        let (flows, held) = leaver.tally?;
        // A complete coflow's copy is served and kept even if it is unfinished.
        let is_complete = record.verdict == Some(Verdict::Complete);
        let counts = |it: &&Holder| {
            it.condition == Condition::Sound
                && (is_complete || (it.is_whole && record.hands_over()))
        };
        let heir = holders
            .iter()
            .filter(counts)
            .find(|it| it.may_be_level_with(leaver));
        let cover = match heir {
            Some(heir) => Cover::Level(heir.host),
            None if flows == 0 && record.failure().is_some() => Cover::Succeeded,
            None => return None,
        };
        let wish = Wish {
            departure: Some(number),
            ..Wish::to_drop(place)
        };
        self.clear(cx, (log, record), wish, cover).map(|_| held)
    }

    /// Tells each leaver whose standing has changed. A new share makes a member forget its own.
    pub(super) fn excuse_leavers(&mut self, cx: &mut Context, log: &Log, record: &Record) {
        let mut leavers = std::mem::take(&mut self.holders_mut().leavers);
        for (&host, leaver) in &mut leavers {
            if cx.now() < leaver.stays_until {
                let soon = leaver.stays_until.min(cx.now() + cx.link().patience() / 2);
                self.holders_mut().review_at.get_or_insert(soon);
                continue;
            }
            let (lot, ticket) = (host, record.ticket);
            let held = self.handed_over(
                cx,
                (log, record),
                Place { lot, host, ticket },
                leaver.number,
            );
            let member = self.member(host).expect("a leaver is a member");
            let is_succeeded = held.is_some()
                && record.verdict.is_none()
                && member.receives == 0
                && member.has_former_copies;
            let held = match held {
                None if record.hands_over() && member.receives > 0 => None,
                held => Some(held.unwrap_or_default()),
            };
            let is_heard = record.verdict.is_some() || self.has_last_word_of(host, record.tip.len);
            let (number, held) = (leaver.number, held.filter(|_| leaver.open == 0 && is_heard));
            let excuse = held.map(|held| Excuse {
                number,
                held,
                is_succeeded: is_succeeded.then_some(true),
            });
            let word = Some((excuse, member.brief_serial));
            let is_old = leaver.asked_at + shelf_life(cx, leaver.repeats) < cx.now();
            if excuse.is_some() && leaver.told != word && is_old && !leaver.pledges.is_empty() {
                // Its vouchers have read the flows for this departure, and only say again that they have them.
                for pledge in leaver.pledges.values_mut() {
                    (pledge.voucher, pledge.ask_at) = (None, cx.now());
                }
                (leaver.open, leaver.asked_at) = (leaver.pledges.len(), cx.now());
                leaver.repeats += 1;
                self.holders_mut().stirred.extend(leaver.pledges.keys());
            } else if std::mem::replace(&mut leaver.told, word) != word {
                cx.tell_member(host, self.ticket(), ToMember::Excused(excuse));
            }
        }
        self.holders_mut().leavers = leavers;
    }

    /// The same for the hosts of a lot's copies.
    pub(super) fn excuse_copies(
        &mut self,
        cx: &mut Context,
        log: &Log,
        record: &Record,
        name: HostId,
    ) {
        for at in 0..self
            .lot(name)
            .filter(|_| self.has_leaver)
            .map_or(0, |lot| lot.copies.len())
        {
            let view = &self.holders_mut().lots[&name].copies[at];
            let (lot, host, ticket) = (name, view.copy.host, view.copy.ticket(record.ticket));
            let number = view
                .report
                .as_ref()
                .and_then(|it| it.departure)
                .filter(|_| !view.copy.is_retired());
            let held = number.and_then(|it| {
                self.handed_over(cx, (log, record), Place { lot, host, ticket }, it)
            });
            let view = &mut self.holders_mut().lots.entry(name).or_default().copies[at];
            let excuse = number
                .zip(held)
                .map(|(number, held)| Excuse::new(number, held));
            if std::mem::replace(&mut view.excuse, excuse) != excuse {
                cx.tell_member(
                    host,
                    view.copy.ticket(record.ticket),
                    ToMember::Excused(excuse),
                );
            }
        }
    }
}
