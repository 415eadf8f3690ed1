//! Keeps the holds in a coflow's record, so that every steward waits for their hosts.
//!
//! A hold's number names its host's boot, and no later boot reports its end. Such a hold is dropped
//! once the host has recorded another, or has run for long enough to have done so.

use std::collections::{BTreeMap, BTreeSet};

use super::Steward;
use crate::control::context::Context;
use crate::control::link::Watch;
use crate::control::message::HoldNews;
use crate::control::record::Record;
use crate::{HostId, Nanos, SECOND};

const PERIOD: Nanos = 10 * SECOND;
/// How long a daemon may take to read its stored holds, and have them recorded again.
const TIME_TO_TAKE_UP: Nanos = 60 * SECOND;

#[derive(Default)]
pub struct Review {
    pub due: Nanos,
    /// So that their links show a restart.
    watched: BTreeSet<HostId>,
    /// The hosts that have holds of earlier boots, with the present one and when that was first seen.
    restarted: BTreeMap<(HostId, u32), Nanos>,
}

impl Review {
    pub fn watch(&mut self, cx: &mut Context, hosts: BTreeSet<HostId>) {
        for &host in hosts.difference(&self.watched) {
            cx.rewatch(None, Some(host), Watch::Loose);
        }
        for &host in self.watched.difference(&hosts) {
            cx.rewatch(Some(host), None, Watch::Loose);
        }
        self.watched = hosts;
    }
}

impl Steward {
    pub(super) fn note_hold(&mut self, record: &Record, host: HostId, news: HoldNews) {
        if record.released || record.lease.keeps_flows() {
            return;
        }
        let (hold, boot) = ((host, news.number), HoldNews::boot_of(news.number));
        if news.has_ended {
            return self.drop_holds(|it| it == hold);
        }
        self.change(|record| _ = record.holds.get_or_insert_default().insert(hold));
        self.drop_holds(|it| it.0 == host && HoldNews::boot_of(it.1) != boot);
    }

    fn drop_holds(&mut self, has_ended: impl Fn((HostId, u64)) -> bool) {
        self.change(|record| {
            record.holds.take_if(|all| {
                all.retain(|&it| !has_ended(it));
                all.is_empty()
            });
        });
    }

    pub(super) fn review_holds(&mut self, cx: &mut Context) {
        let Some(holds) = self.term.value.as_ref().and_then(|it| it.holds.as_ref()) else {
            return self.lease.end_review(cx);
        };
        let (now, due) = (cx.now(), cx.now() + PERIOD);
        let review = (self.lease.review).get_or_insert_with(|| {
            Box::new(Review {
                due,
                ..Review::default()
            })
        });
        if now < review.due {
            return;
        }
        review.due = due;
        review.watch(cx, holds.iter().map(|it| it.0).collect());
        let (before, mut ended) = (std::mem::take(&mut review.restarted), Vec::new());
        for &(host, number) in holds {
            let is_own = host == cx.host();
            let boot = is_own.then(|| cx.link().boot()).or(cx.link().boot_of(host));
            if let Some(boot) = boot.filter(|&it| it != HoldNews::boot_of(number)) {
                let since = before.get(&(host, boot)).copied().unwrap_or(now);
                review.restarted.insert((host, boot), since);
                let end = since + TIME_TO_TAKE_UP;
                if end <= now && (is_own || !cx.link().is_quiet_since(end, host)) {
                    ended.push((host, number));
                }
            }
        }
        if !ended.is_empty() {
            self.drop_holds(|it| ended.binary_search(&it).is_ok());
        }
    }
}
