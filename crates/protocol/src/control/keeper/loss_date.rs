//! When a group lost a quorum, and which IDs that bars.
//!
//! Keepers' clocks may be slow at the loss, as after a machine's snapshot. So **a date also has an age, which no
//! wall clock counts, and is never taken to be earlier than that age before the present.** They may stay slow too, so
//! **it is the [latest time](Context::latest_ms) that any of them knows of.** They may all have gone back, so **a steward
//! counts the age back from its own clock too.**
//!
//! A quorum that was declared destroyed may only be cut off, and go on as a second cluster. So **once the chain
//! has given one up, issued IDs bear the mark of that, and neither side admits those that the other has issued.**

use minicbor::{Decode, Encode};

use super::archive::MAX_ID_LEAD_MS;
use super::copy::RegisterCopy;
use super::{Keeper, StoredTenure};
use crate::control::chain::GroupId;
use crate::control::context::Context;
use crate::control::message::Message;
use crate::control::message::groups::LossDate;
use crate::control::record::LastLoss;
use crate::{CoflowId, MILLISECOND};

/// Keepers find one loss within so long of each other, as a rule.
const SAME_LOSS_MS: u64 = 60_000;
/// The age of a date from format 5 or earlier, which had none. Only clocks say what came before it.
const AGELESS: u64 = u64::MAX;

impl LossDate {
    /// That of a loss which is found now.
    pub fn after(cx: &Context, earlier: Option<Self>) -> Self {
        let ms = cx.latest_ms().max(earlier.map_or(0, |it| it.ms + 1));
        Self { ms, age_ms: 0 }
    }

    pub fn latest(one: Option<Self>, other: Option<Self>) -> Option<Self> {
        let Some((one, other)) = one.zip(other) else {
            return one.or(other);
        };
        let (ms, age_ms) = (one.ms.max(other.ms), one.age_ms.min(other.age_ms));
        Some(Self { ms, age_ms })
    }

    /// Whether it may bar new IDs, by some host's clock.
    pub(super) fn is_young(self, cx: &Context) -> bool {
        self.age_ms < 2 * (MAX_ID_LEAD_MS + cx.config().retention / MILLISECOND)
    }

    /// It is not stored, so a clock that is fast for a while does no lasting harm.
    fn at_latest_ms(self, cx: &Context) -> u64 {
        self.ms.max(cx.wall_ms().saturating_sub(self.age_ms))
    }
}

/// Whether the ID could have been admitted before a loss of this age, by this host's clock. That may be slow too, and for
/// the first day it would clear only IDs that are dated ahead of it. So it then clears none.
pub fn may_predate_loss(cx: &Context, id: CoflowId, age_ms: u64) -> bool {
    age_ms < MAX_ID_LEAD_MS
        || id.created_ms() <= cx.wall_ms().saturating_sub(age_ms) + MAX_ID_LEAD_MS
}

/// A date's age, as a keeper stores it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct StoredAge {
    #[n(0)]
    pub age_ms: u64,
    /// The host's running time when it had that age.
    #[n(1)]
    pub running_ms: u64,
}

impl StoredTenure {
    pub(super) fn loss_date(&self, cx: &Context) -> Option<LossDate> {
        let ms = self.lost_ms?;
        let age_ms = self.loss_age.map_or(AGELESS, |it| {
            (it.age_ms).saturating_add(cx.running_ms().saturating_sub(it.running_ms))
        });
        Some(LossDate { ms, age_ms })
    }
}

impl Keeper {
    pub(super) fn loss_date(&self, cx: &Context, group: GroupId) -> Option<LossDate> {
        self.tenures.get(&group)?.stored.loss_date(cx)
    }

    pub(super) fn last_loss(&self, cx: &Context, id: CoflowId) -> Option<LastLoss> {
        let LossDate { ms, age_ms } = self.loss_date(cx, cx.group_of(id))?;
        let was_told = age_ms != AGELESS;
        Some(LastLoss { ms, was_told })
    }

    /// The keeper has found that a quorum of the group has lost state. A mate that has run on asks nobody, so it is told.
    /// Or it would not note which IDs are issued, and would count against them.
    pub(super) fn date_loss(&mut self, cx: &mut Context, group: GroupId) {
        if let Some(tenure) = self.tenures.get_mut(&group)
            && !std::mem::replace(&mut tenure.has_dated_loss, true)
        {
            let date = LossDate::after(cx, self.loss_date(cx, group));
            self.raise_loss_date(cx, group, Some(date));
            let (own, voters) = (cx.host(), self.tenures[&group].voters());
            let mates = voters.hosts.iter().copied().filter(|&it| it != own);
            cx.send_each(mates, Message::Lost(group, date));
        }
    }

    /// The keepers that showed the loss may have answered before one that knows a later time.
    pub(super) fn correct_loss_date(&mut self, cx: &mut Context, group: GroupId) {
        if let Some(date) = self.loss_date(cx, group)
            && let ms = cx.latest_ms().saturating_sub(date.age_ms)
            && ms > date.ms + SAME_LOSS_MS
        {
            self.raise_loss_date(cx, group, Some(LossDate { ms, ..date }));
        }
    }

    pub fn keep_time(&self, cx: &mut Context) {
        if !self.tenures.is_empty() {
            cx.keep_latest();
        }
    }

    /// Returns whether the date is news.
    pub fn raise_loss_date(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        date: Option<LossDate>,
    ) -> bool {
        let known = self.loss_date(cx, group);
        // Slow clocks may have dated a later loss, whose finder did not know of the earlier.
        let is_younger = |it: LossDate| {
            known.is_some_and(|known| {
                it.ms != known.ms && it.age_ms < known.age_ms.saturating_sub(SAME_LOSS_MS)
            })
        };
        let is_news =
            date.is_some_and(|it| known.is_none_or(|known| known.ms < it.ms) || is_younger(it));
        let date = LossDate::latest(known, date).filter(|_| is_news);
        let Some((tenure, date)) = self.tenures.get_mut(&group).zip(date) else {
            return false;
        };
        let running_ms = cx.start_ageing();
        let LossDate { ms, age_ms } = date;
        tenure.stored.lost_ms = Some(ms);
        tenure.stored.loss_age = Some(StoredAge { age_ms, running_ms });
        self.store_tenure(cx, group);
        self.recalled_token = self.last_token;
        true
    }

    /// Whether some date would bar new IDs again, if a restart took the running time back.
    pub fn has_young_loss(&self, cx: &Context) -> bool {
        let mut dates = self
            .tenures
            .values()
            .filter_map(|it| it.stored.loss_date(cx));
        dates.any(|it| it.is_young(cx))
    }

    /// Whether a quorum that was given up, or a cluster that has given this one up, may admit the ID too.
    pub(super) fn is_foreign(&self, cx: &Context, id: CoflowId) -> bool {
        let given_up = cx.chain().given_up();
        match id.is_marked() {
            true => given_up.is_none() || id != id.as_issued_after(given_up),
            false => {
                given_up.is_some()
                    && id.is_issued()
                    && self.loss_date(cx, cx.group_of(id)).is_some()
            }
        }
    }

    /// The latest time at which the ID's group may have lost a quorum, if others could have admitted the ID.
    pub(super) fn loss_date_for(&self, cx: &Context, id: CoflowId) -> Option<u64> {
        let lost_ms = (self.loss_date(cx, cx.group_of(id))).map(|it| it.at_latest_ms(cx));
        match self.is_foreign(cx, id) {
            true => Some(lost_ms.unwrap_or(0)),
            false => lost_ms.filter(|ms| id.created_ms() <= ms + MAX_ID_LEAD_MS),
        }
    }

    /// The same, if they may have a record where this copy has none.
    pub(super) fn loss_date_of(
        &self,
        cx: &Context,
        id: CoflowId,
        copy: &RegisterCopy,
    ) -> Option<u64> {
        (self.loss_date_for(cx, id)).filter(|_| copy.value().is_none() && !self.boot.has_issued(id))
    }
}
