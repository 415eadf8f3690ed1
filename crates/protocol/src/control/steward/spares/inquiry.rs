//! One round of questions before a reroute: which spares have room, and what the unfit hosts can keep.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use super::super::crew::{Crew, Unfit};
use super::choice::Offer;
use crate::control::context::Context;
use crate::control::message::ToMember;
use crate::control::record::Record;
use crate::control::shares::columns::Column;
use crate::request::{Stock, Unfitness};
use crate::{CoflowId, FlowId, HostId, MILLISECOND, Nanos, Run};

/// How long the hosts that answer wait for the rest.
const WAIT: Nanos = 50 * MILLISECOND;

pub struct Inquiry {
    began: Nanos,
    /// If it is about a silent host, a write that was made after that had been found.
    write: Option<u32>,
    /// The best first, each with its load and then its room.
    spares: Vec<(HostId, u64, Option<u64>)>,
    leavers: BTreeMap<HostId, Leaver>,
}

#[derive(Default)]
struct Leaver {
    /// The serial of the order to take stock, until it is answered.
    awaited: Option<u32>,
    saved: Vec<Run>,
    room: u64,
}

impl Inquiry {
    pub fn begin(
        cx: &mut Context,
        crew: &mut Crew,
        (id, record, number): (CoflowId, &Record, u32),
        write: Option<u32>,
        unfit: &[&Unfit],
        spares: Vec<(HostId, u64)>,
    ) -> Self {
        let full = unfit.iter().filter(|it| it.why == Unfitness::Full);
        for host in spares.iter().map(|it| it.0).chain(full.map(|it| it.host)) {
            let question = ToMember::AskRoom(id, record.tenant.clone(), number);
            cx.tell_member(host, record.ticket, question);
        }
        let mut leaver = |it: &Unfit| Leaver {
            awaited: (!it.is_silent)
                .then(|| crew.ask_for_stock(cx, it.host))
                .flatten(),
            ..Leaver::default()
        };
        Self {
            leavers: unfit.iter().map(|it| (it.host, leaver(it))).collect(),
            began: cx.now(),
            write,
            spares: spares.into_iter().map(|it| (it.0, it.1, None)).collect(),
        }
    }

    pub fn on_room(&mut self, from: HostId, room: u64) {
        if let Some(spare) = self.spares.iter_mut().find(|it| it.0 == from) {
            spare.2 = Some(room);
        } else if let Some(leaver) = self.leavers.get_mut(&from) {
            leaver.room = room;
        }
    }

    pub fn on_stock(&mut self, from: HostId, serial: u32, stock: &Stock) {
        if let Some(leaver) = self.leavers.get_mut(&from)
            && leaver.awaited.take_if(|it| *it == serial).is_some()
        {
            leaver.saved.clone_from(&stock.saved);
        }
    }

    pub fn is_about(&self, host: HostId) -> bool {
        self.leavers.contains_key(&host)
    }

    pub fn spares(&self) -> impl Iterator<Item = HostId> {
        self.spares.iter().map(|it| it.0)
    }

    pub fn offers(&self) -> Vec<Offer> {
        let offer = |&(host, load, room): &(_, _, Option<u64>)| {
            let room = room.filter(|&it| it > 0)?;
            Some(Offer { host, room, load })
        };
        self.spares.iter().filter_map(offer).collect()
    }

    /// `chosen` is the last write that the keepers have chosen.
    pub fn has_proved_reach(&self, chosen: u32) -> bool {
        self.write.is_some_and(|it| it <= chosen)
    }

    pub fn is_over(&self, cx: &Context, chosen: u32) -> bool {
        let have_answered = self.spares.iter().all(|it| it.2.is_some())
            && self.leavers.values().all(|it| it.awaited.is_none());
        let has_enough = self.began + WAIT <= cx.now() && !self.offers().is_empty();
        (self.write.is_none_or(|it| it <= chosen) && (have_answered || has_enough))
            || self.began + cx.link().patience() <= cx.now()
    }

    pub fn deadline(&self, cx: &Context) -> Nanos {
        let first = Some(self.began + WAIT).filter(|&at| at > cx.now());
        first.unwrap_or(self.began + cx.link().patience())
    }

    /// Those of a host's entries that it must give up. A silent one can keep none, since the verdict would need its word.
    pub fn those_to_move(
        &self,
        unfit: &Unfit,
        mut columns: Vec<Column>,
        is_independent: bool,
    ) -> Vec<Column> {
        let leaver = self.leavers.get(&unfit.host).filter(|_| !unfit.is_silent);
        if let Some(leaver) = leaver {
            let saved =
                FxHashSet::<FlowId>::from_iter(leaver.saved.iter().flat_map(|it| it.flows()));
            columns.retain(|it| !it.flows.flows().all(|flow| saved.contains(&flow)));
            columns.sort_by_cached_key(|it| {
                Reverse(it.flows.flows().filter(|flow| saved.contains(flow)).count())
            });
        }
        if !unfit.is_silent {
            // It would hold them up as much as their sender, or has taken a file over to send it on.
            let is_kept = |it: &Column| is_independent && it.flows.stride == 1;
            columns.retain(|it| !(it.is_local && (unfit.why == Unfitness::Slow || is_kept(it))));
        }
        match unfit.why {
            Unfitness::Silent if columns.iter().all(|it| it.is_local) => columns.clear(),
            Unfitness::Full => keep_those_that_fit(&mut columns, leaver.map_or(0, |it| it.room)),
            Unfitness::Silent | Unfitness::Slow | Unfitness::Refused => {}
        }
        columns
    }
}

/// Takes out the first that fit the room. If all seem to, their sizes do not explain why their host is full.
fn keep_those_that_fit(columns: &mut Vec<Column>, mut room: u64) {
    let sum = |sum: u64, it: &Column| sum.checked_add(it.bytes?);
    if columns
        .iter()
        .try_fold(0, sum)
        .is_some_and(|sum| sum > room)
        && room > 0
    {
        columns.retain(|it| {
            let left = it.bytes.and_then(|bytes| room.checked_sub(bytes));
            room = left.unwrap_or(room);
            left.is_none()
        });
    }
}
