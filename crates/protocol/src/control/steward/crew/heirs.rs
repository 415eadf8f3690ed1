//! Moves an independent coflow's saved batches after a reroute of their receiver.
//!
//! Their sources may be gone, so the new receiver, their *heir*, gets them from the former ones, and from the
//! sources only what none of those has. The coflow does not complete while an heir lacks one of its batches or
//! is absent. The former receivers keep their copies until the [gate](super::holders) lets those go.

use std::collections::{BTreeMap, BTreeSet};

use super::Crew;
use super::batches::{is_absent, next_look};
use super::dealing::parts_of;
use crate::control::context::Context;
use crate::control::message::{Order, Shortage, Supply, ToMember};
use crate::control::record::fates::Fates;
use crate::control::record::{Log, Reading, Record};
use crate::control::shares::routes::Plans;
use crate::control::shares::survey::Survey;
use crate::request::Code;
use crate::{FlowId, HostId, Nanos, Run};

/// The hosts between which a batch has moved since it was saved.
#[derive(Default)]
pub struct Succession {
    formers: Vec<HostId>,
    heirs: BTreeMap<HostId, Heir>,
}

#[derive(Clone, Copy)]
struct Heir {
    /// The position in the log of the last reroute that gave it flows.
    since: u32,
    has_all: bool,
    /// Its word counts for nothing meanwhile.
    is_absent: bool,
}

/// What keeps heirs from their former receivers. No batch is lost for that within the host timeout.
#[derive(Default)]
pub struct Reach {
    /// By former receiver and heir, when the one first and last said that it cannot reach the other.
    cuts: BTreeMap<(HostId, HostId), (Nanos, Nanos)>,

    /// Each heir, with whether it was absent at the last review. `None` once the successions have changed.
    pub(super) reviewed: Option<BTreeMap<HostId, bool>>,
    /// The heirs have been told to read their batches back for the verdict.
    has_asked_for_verdict: bool,
}

impl Reach {
    fn note_cut(&mut self, cx: &Context, link: (HostId, HostId)) {
        let now = cx.now();
        (self.cuts).retain(|_, &mut (_, last)| now < last + cx.config().host_timeout);
        self.cuts.entry(link).or_insert((now, now)).1 = now;
    }

    /// If a former receiver has lately failed to reach an heir, whether that has lasted for the host timeout.
    pub(super) fn cut(&self, cx: &Context, link: (HostId, HostId)) -> Option<bool> {
        let ((first, last), timeout) = (self.cuts.get(&link)?, cx.config().host_timeout);
        (cx.now() < last + timeout / 2).then(|| first + timeout <= cx.now())
    }
}

impl Succession {
    /// An heir's word in `before` stands, unless it has been given more flows since.
    pub fn of((log, plans): (&Log, &Plans), number: u32, before: Option<&Self>) -> Option<Self> {
        let (added, saved_at) = (log.position_of(number)?, log.saved_at(number)?);
        plans.concerning(number).next()?;
        let batch = (added, log.get(added).unpack()?);
        let parts = parts_of(&mut Survey::new(None, None), (log, plans), batch, |_| true).ok()?;
        let mut succession = Self::default();
        for (host, parts) in parts {
            let (mut inherited, mut since) = (BTreeSet::new(), 0);
            for part in parts {
                let Some(change) = part.change.as_ref().filter(|it| it.position > saved_at) else {
                    continue;
                };
                for index in change.leaving.iter().flat_map(|it| it.0.indexes()) {
                    inherited.remove(&index);
                }
                if !change.leaving.is_empty() && !succession.formers.contains(&host) {
                    succession.formers.push(host);
                }
                if !part.receives.is_empty() {
                    inherited.extend(part.incoming());
                    since = change.position;
                }
            }
            if !inherited.is_empty() {
                let fresh = Heir {
                    since,
                    has_all: false,
                    is_absent: false,
                };
                let known = before.and_then(|it| it.heirs.get(&host));
                let heir = known.filter(|it| it.since == since).unwrap_or(&fresh);
                succession.heirs.insert(host, *heir);
            }
        }
        (!succession.formers.is_empty()).then_some(succession)
    }

    fn may_have_former_copies(&self, cx: &Context) -> bool {
        self.formers.iter().any(|&it| cx.chain().is_member(it))
    }

    pub fn has_heir(&self, host: HostId) -> bool {
        self.heirs.contains_key(&host)
    }

    pub fn is_owed(&self) -> bool {
        self.heirs.values().any(|it| !it.has_all || it.is_absent)
    }
}

impl Crew {
    fn succession(&self, batch: u32) -> Option<&Succession> {
        self.batches.as_ref()?.moved.get(&batch)
    }

    /// Takes back the words of the heirs that have become absent, and counts those of the returned again.
    pub fn review_heirs(&mut self, cx: &mut Context) {
        let Some(batches) = &mut self.batches else {
            return;
        };
        let before = batches.reach.reviewed.take();
        let hosts = match &before {
            Some(before) => Vec::from_iter(before.keys()),
            None => Vec::from_iter(batches.moved.values().flat_map(|it| it.heirs.keys())),
        };
        let now = BTreeMap::from_iter(hosts.into_iter().map(|&host| (host, is_absent(cx, host))));
        batches.look_at = now
            .values()
            .any(|&is_absent| is_absent)
            .then(|| next_look(cx));
        batches.reach.reviewed = Some(now);
        if batches.reach.reviewed != before {
            for batch in Vec::from_iter(batches.moved.keys().copied()) {
                self.change_heirs(cx, batch, |cx, host, heir| {
                    heir.is_absent = is_absent(cx, host)
                });
            }
        }
    }

    /// The host restarted, perhaps with an empty disk.
    pub(super) fn forget_words_of_heir(&mut self, cx: &mut Context, host: HostId) {
        for batch in Vec::from_iter(self.batches.iter().flat_map(|it| it.moved.keys().copied())) {
            self.hear_heir(cx, host, batch, false);
        }
    }

    /// Whether the heirs have read their batches back. Their sources may be gone, and an index proves no bytes.
    pub fn confirm_heirs(&mut self, cx: &mut Context) -> bool {
        let Some(batches) = &mut self.batches else {
            return true;
        };
        if !std::mem::replace(&mut batches.reach.has_asked_for_verdict, true) {
            self.ask_to_read_back(cx, |cx, it| it.may_have_former_copies(cx));
        }
        let mut moved = self.batches.iter().flat_map(|it| it.moved.values());
        !moved.any(|it| it.is_owed() && it.may_have_former_copies(cx))
    }

    fn ask_to_read_back(
        &mut self,
        cx: &mut Context,
        wanted: impl Fn(&Context, &Succession) -> bool,
    ) {
        let moved = self.batches.iter().flat_map(|it| &it.moved);
        let mut by_heir = BTreeMap::<HostId, Vec<u32>>::new();
        for (&batch, succession) in moved.filter(|it| wanted(cx, it.1)) {
            for &heir in succession.heirs.keys() {
                by_heir.entry(heir).or_default().push(batch);
            }
        }
        for (heir, owed) in by_heir {
            for &batch in &owed {
                self.hear_heir(cx, heir, batch, false);
            }
            let (ticket, fates) = (
                self.ticket(),
                Fates {
                    owed,
                    ..Fates::default()
                },
            );
            if let Some(at) = self.find(heir) {
                self.members
                    .edit(at)
                    .order(cx, ticket, Order::Fates(fates.into()));
            }
        }
    }

    /// The absent heirs of batches that a former receiver may still have.
    pub fn absent_heirs(&self, cx: &Context) -> impl Iterator<Item = HostId> {
        let all = self
            .batches
            .iter()
            .flat_map(|it| it.reach.reviewed.iter().flatten());
        all.filter(|it| *it.1).map(|it| *it.0).filter(|host| {
            let mut moved = self.batches.iter().flat_map(|it| it.moved.values());
            moved.any(|it| it.heirs.contains_key(host) && it.may_have_former_copies(cx))
        })
    }

    /// Takes a host's word on a saved batch.
    pub(super) fn hear_heir(&mut self, cx: &mut Context, from: HostId, batch: u32, has_all: bool) {
        self.change_heirs(cx, batch, |_, host, heir| {
            if host == from {
                heir.has_all = has_all;
            }
        });
    }

    /// Tells the batch's former receivers if the change frees or binds them.
    fn change_heirs(
        &mut self,
        cx: &mut Context,
        batch: u32,
        change: impl Fn(&Context, HostId, &mut Heir),
    ) {
        let ticket = self.ticket();
        let Some(succession) = self
            .batches
            .as_mut()
            .and_then(|it| it.moved.get_mut(&batch))
        else {
            return;
        };
        let was_owed = succession.is_owed();
        for (&host, heir) in &mut succession.heirs {
            change(cx, host, heir);
        }
        if succession.is_owed() == was_owed {
            return;
        }
        let fates = Fates {
            saved: vec![batch],
            owed: Vec::from_iter((!was_owed).then_some(batch)),
            ..Fates::default()
        };
        let mut formers = succession.formers.clone();
        formers.sort_unstable();
        for former in formers {
            if let Some(mut former) = self.members.edit_host(former) {
                former.order(cx, ticket, Order::Fates(fates.clone().into()));
            }
        }
    }

    /// Takes the flows of moved batches out of those that a receiver asks for, and finds them a supplier.
    pub(super) fn fetch_moved(
        &mut self,
        cx: &mut Context,
        (log, record): (&Log, &Record),
        heir: HostId,
        (flows, terms): &mut (Vec<FlowId>, Vec<Reading>),
    ) {
        let mut moved =
            Vec::from_iter(flows.extract_if(.., |it| self.succession(it.batch).is_some()));
        // An heir that has restarted asks again once it has its next share.
        let Some(brief) = self.member(heir).and_then(|it| it.brief_serial) else {
            return;
        };
        moved.sort_unstable();
        moved.dedup();
        for flows in moved.chunk_by(|a, b| a.batch == b.batch) {
            let mut supply = Supply::new(heir, heir, self.survey.profile, brief);
            supply.flows = Run::cover(flows.to_vec());
            supply
                .terms
                .extend(terms.iter().filter(|it| it.0.batch == flows[0].batch));
            self.pass_to_former(cx, (log, record), supply);
        }
    }

    /// Gives each batch of an order to a former receiver that answers and has not had it, or else to the senders.
    pub(super) fn pass_to_former(
        &mut self,
        cx: &mut Context,
        (log, record): (&Log, &Record),
        mut order: Supply,
    ) {
        let all = std::mem::take(&mut order.flows);
        let Some(batches) = &mut self.batches else {
            return;
        };
        if let (Some(Shortage::Lasting(cause)), Some(&former)) =
            (&order.shortage, order.tried.last())
            && cause.code == Code::HostLost
        {
            batches.reach.note_cut(cx, (former, order.to));
        }
        for runs in all.chunk_by(|a, b| a.first.batch == b.first.batch) {
            let formers = self
                .succession(runs[0].first.batch)
                .into_iter()
                .flat_map(|it| &it.formers);
            // A supplier returns flows with its latest order, which may be another batch's. So only its own
            // number, the last one tried, says where to go on.
            let is_next =
                |&&host: &&HostId| order.tried.last() < Some(&host) && !cx.link().is_suspect(host);
            if let Some(&former) = formers.filter(is_next).min() {
                let supply = Supply {
                    flows: runs.to_vec(),
                    tried: vec![former],
                    // An heir's order comes back with this host's own reason.
                    shortage: None,
                    ..order.clone()
                };
                cx.tell_member(former, record.ticket, ToMember::Supply(supply.into()));
            } else {
                let flows = runs.iter().copied().flat_map(Run::flows).collect();
                let heir = (order.to, (order.to, record.ticket));
                self.fetch_from_sources(cx, log, Some(record), heir, (flows, order.terms.clone()));
            }
        }
    }
}
