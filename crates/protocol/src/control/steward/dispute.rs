//! A coflow that may have been released, so long ago that the keeper which would know is blank.
//!
//! To go on with it could bring it back, and to call it expired could lose it. Only a release is
//! right either way. `journal/restored-keepers.md` shows that nothing tells the two apart.
//! A coflow whose stored record is wrong stops in the same way, or it would end each steward's host in turn.

use std::collections::BTreeSet;

use super::{Asked, End, Steward};
use crate::HostId;
use crate::control::context::{Context, Stewardship};
use crate::control::message::{Answer, Op};
use crate::control::record::{self, Log, Record};
use crate::request::{Code, Error, Verdict};

/// Whether it has the shape that a steward relies on.
pub fn is_sound(record: &Record, log: &Log) -> bool {
    let copies = record.holdings.as_ref().map_or(&[][..], |it| &it.copies);
    record.tip == log.tip()
        && (record.sealed || record.verdict != Some(Verdict::Complete))
        && copies.is_sorted_by_key(|copy| copy.lot)
        && BTreeSet::from_iter(copies.iter().map(|it| (it.lot, it.micros))).len() == copies.len()
}

impl Steward {
    pub(super) fn on_dispute(&mut self, cx: &mut Context, record: &Record, keeper: HostId) {
        let message = format!(
            "this coflow may have been released: host {keeper} no longer knows of releases so old, \
             and too few keepers are sure. If its data is still wanted, empty that host's disk, once \
             nothing else there is. If not, release the coflow, which deletes its data"
        );
        self.await_release(
            cx,
            record,
            Error::new(Code::Unavailable, message).at(keeper),
        );
        if self.end.is_none() {
            cx.note_dispute(self.id);
        }
    }

    /// The keepers may have dropped the ID's tombstone. If no clock finds the ID old, it is as likely to be new.
    pub(super) fn on_expiry(&mut self, cx: &mut Context) {
        self.scrap_draft(cx);
        let is_young = !self.term.finds_id_old();
        for asked in self.parked.take() {
            if is_young && matches!(asked.ask.op, Op::Submit { .. }) {
                cx.answer(asked.from, asked.ask.call, Answer::Error(record::blank()));
            } else {
                self.parked.edit(|all| all.push_back(asked));
            }
        }
        self.stop(End::Expired);
    }

    pub(super) fn on_unsound(&mut self, cx: &mut Context, record: &Record) {
        let message = "this coflow's stored record contradicts itself, which is a bug. Report that, and \
                       release the coflow, which deletes its data";
        self.await_release(cx, record, Error::new(Code::Conflict, message));
    }

    /// The term goes on asking, as one with no quorum does. If it ended, the next would start at once.
    fn await_release(&mut self, cx: &mut Context, record: &Record, error: Error) {
        self.scrap_draft(cx);
        let releases = |Asked { ask, .. }: &Asked| {
            matches!(ask.op, Op::Release) && record.permit(&ask.caller, &ask.op).is_ok()
        };
        if self.parked.iter().any(releases) {
            return self.stop(End::Buried(record.ticket));
        }
        for Asked { from, ask, .. } in self.parked.take() {
            cx.answer(from, ask.call, Answer::Error(error.clone()));
        }
    }
}
