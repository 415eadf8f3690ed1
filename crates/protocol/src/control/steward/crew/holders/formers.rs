//! Lets a rerouted receiver delete its [former copies](crate::control::member::coflow), or leave with them.

use super::super::Crew;
use super::gate::{Cover, Place, Wish};
use crate::Digest;
use crate::control::context::Context;
use crate::control::message::{Excuse, ToMember};
use crate::control::record::{Log, Record};
use crate::request::Verdict;

impl Crew {
    pub(super) fn tend_formers(&mut self, cx: &mut Context, log: &Log, record: &Record) {
        let (is_complete, ticket) = (record.verdict == Some(Verdict::Complete), record.ticket);
        for host in self.holders_mut().formers.clone() {
            let Some(at) = self.find(host) else { continue };
            let (lot, member) = (host, &self.members[at]);
            let wish = Wish {
                place: Place { lot, host, ticket },
                is_of_formers: true,
                departure: member.departure.filter(|_| !is_complete),
            };
            if !member.has_former_copies {
                continue;
            } else if is_complete {
                if let Some(clearance) = self.clear(cx, (log, record), wish, Cover::Succeeded) {
                    self.members
                        .edit(at)
                        .drop_former_copies(cx, record, clearance);
                    self.stir(host);
                }
            } else if record.verdict.is_none()
                && self.batches.is_some()
                && let Some(number) = wish.departure
            {
                let held = Digest::default();
                let clearance = self.clear(cx, (log, record), wish, Cover::Succeeded);
                let excuse = clearance.map(|_| Excuse::new(number, held));
                let word = excuse.and(Some(number));
                if std::mem::replace(&mut self.members.edit(at).excused_departure, word) != word {
                    cx.tell_member(host, ticket, ToMember::Excused(excuse));
                }
            }
        }
    }
}
