//! The one case in which clocks have a say in whether an ID is new, and what narrows it.
//!
//! After a power cut with a keeper still down, nothing can prove that an ID which a client made is
//! new. It is admitted if all the other keepers find it so by its date. `journal/new-ids.md` has the
//! argument. An issued ID needs none of this.

use crate::control::context::Context;
use crate::control::message::{Dated, Promise};
use crate::control::register::{Keepers, Memory};
use crate::sparse::Sparse;
use crate::{CoflowId, HostId};

/// What the keepers that have promised make of the ID's date.
#[derive(Default)]
pub struct Dates(Sparse<Vec<Opinion>>);

struct Opinion {
    host: HostId,
    memory: Memory,
    dated: Dated,
    placed: bool,
}

/// Among three or fewer, one wrong keeper would be enough, so no date counts.
fn sets_that_go_by_date(cx: &Context, id: CoflowId) -> Option<Vec<Keepers>> {
    let sets = (!id.is_issued()).then(|| cx.placement().sets(id))?;
    sets.iter().all(|set| set.size > 3).then_some(sets)
}

impl Dates {
    pub fn on_promise(&mut self, host: HostId, promise: &Promise) {
        self.forget(host);
        let (memory, dated) = (promise.memory, promise.dated);
        self.0.edit(|all| {
            all.push(Opinion {
                host,
                memory,
                dated,
                placed: promise.placed,
            })
        });
    }

    pub fn forget(&mut self, host: HostId) {
        self.0
            .edit(|all| all.retain(|opinion| opinion.host != host));
    }

    /// The one keeper that has not promised, if all others take the ID for new, some only by its date.
    pub fn sole_absentee(&self, cx: &Context, id: CoflowId) -> Option<HostId> {
        let agrees = |it: &Opinion| it.memory == Memory::Sure || it.dated.in_this_boot;
        if self.unsure().next().is_none() || !self.0.iter().all(agrees) {
            return None;
        }
        let hosts = sets_that_go_by_date(cx, id)?
            .into_iter()
            .flat_map(|set| set.hosts);
        let mut absent = hosts.filter(|&host| self.0.iter().all(|it| it.host != host));
        let first = absent.next()?;
        absent.all(|host| host == first).then_some(first)
    }

    /// The keepers that are not sure, each with its boot.
    pub fn unsure(&self) -> impl Iterator<Item = (HostId, u32)> + '_ {
        self.0.iter().filter_map(|opinion| match opinion.memory {
            Memory::Unsure { boot } => Some((opinion.host, boot)),
            Memory::Sure => None,
        })
    }

    /// Whether the ID may have been admitted under a host list that none of these keepers knows of.
    pub fn may_be_elsewhere(&self, cx: &Context, id: CoflowId) -> bool {
        let has_promised = |&host: &HostId| self.0.iter().any(|it| it.host == host);
        let is_new = |set: &Keepers| {
            let agrees = |it: &&Opinion| it.dated.in_this_boot && set.hosts.contains(&it.host);
            self.0.iter().filter(agrees).count() >= set.quorum()
        };
        !(self.0.iter().any(|it| it.placed)
            || cx.placement().current().iter().all(has_promised)
            || sets_that_go_by_date(cx, id).is_some_and(|sets| sets.iter().all(is_new)))
    }

    /// Whether the ID could later pass for new although no keeper's clock goes back. One keeper may be
    /// down then, so two must find its date past, or else more than a quorum must have a trace of it.
    pub fn is_premature(&self, cx: &Context, id: CoflowId) -> bool {
        let is_short = |set: &Keepers| {
            let opinions = || self.0.iter().filter(|it| set.hosts.contains(&it.host));
            opinions().filter(|it| !it.dated.in_future).count() < 2
                && opinions().count() < set.hosts.len().min(set.quorum() + 1)
        };
        self.0.iter().any(|opinion| opinion.dated.in_future)
            && sets_that_go_by_date(cx, id).is_some_and(|sets| sets.iter().any(is_short))
    }
}
