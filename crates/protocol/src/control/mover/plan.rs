//! What a voter makes of one of its groups: whether it should move, and where to.

use std::collections::BTreeSet;

use crate::control::chain::{Epoch, GroupId, HostList, Voters};
use crate::control::context::Context;
use crate::control::keeper::{Estate, Keeper};
use crate::control::register::Keepers;
use crate::{HostId, Nanos};

/// Fewer stable hosts could not do without any of them.
const FEWEST_LEFT: usize = 3;

pub struct Plan {
    pub old: Voters,
    /// The old voters that a mover counts, which are all but the destroyed.
    pub counted: Keepers,
    /// The voters that the chain of this epoch wants.
    pub wanted: Vec<HostId>,
    epoch: Epoch,
    pub is_sealed: bool,
    /// The highest round that this voter has promised on `next`.
    pub round: u32,
    pub mover_heard_at: Option<Nanos>,
    /// The counted voters that this one's recall still waits for.
    unheard: Vec<HostId>,
    /// The chain has this generation, so what it wants is no older than that.
    pub is_recorded: bool,
    holds_back_nominee: bool,
    /// A voter has a new address, and is only a substitute until the group has moved.
    has_relocated: bool,
    /// What this voter has of the registers from before the upgrade, if the group has yet to bring them in.
    estate: Option<Estate>,
}

impl Plan {
    /// `None` unless this host votes in the group, and the destroyed could not be going on by themselves.
    pub fn of(
        cx: &Context,
        keeper: &Keeper,
        group: GroupId,
        declared: &BTreeSet<HostId>,
    ) -> Option<Self> {
        let (tenure, chain) = (keeper.office(group)?, cx.chain());
        if group != GroupId::ROOT && !cx.is_confirmed() {
            return None;
        }
        let old = tenure.voters().clone();
        let is_declared = |host: &HostId| group == GroupId::ROOT && declared.contains(host);
        let mut counted = old.keepers();
        counted
            .hosts
            .retain(|host| !is_declared(host) && !chain.is_destroyed(*host));
        if !counted.hosts.contains(&cx.host()) {
            return None;
        }
        let is_unrecorded = |host: &HostId| is_declared(host) && !chain.is_destroyed(*host);
        if old.hosts.iter().any(is_unrecorded)
            && old.could_go_on_alone(|host| !counted.hosts.contains(&host))
            && cx.acceptance().is_none()
        {
            return None;
        }
        let mut wanted = chain.wanted(group);
        wanted.retain(|&host| !is_declared(&host) && !chain.is_destroyed(host));
        // Only the recorded generation has nominees.
        let is_recorded = chain.voters(group)?.generation == old.generation;
        let nominees = if is_recorded {
            chain.nominees(group)
        } else {
            &[]
        };
        if !(wanted.iter()).all(|host| old.hosts.contains(host) || nominees.contains(host)) {
            wanted.clone_from(&counted.hosts);
        }
        wanted.truncate(Keepers::size_for(wanted.len()));
        Some(Self {
            is_recorded,
            holds_back_nominee: chain.holds_back_nominee(group),
            has_relocated: chain.last_relocation(&old.hosts) > old.addresses,
            estate: keeper.estate(cx, group),
            epoch: chain.epoch().max(old.epoch),
            unheard: (tenure.unheard(cx.host()))
                .filter(|it| counted.hosts.contains(it))
                .collect(),
            old,
            counted,
            wanted,
            is_sealed: tenure.is_sealed(),
            round: tenure.stored.next.promised.round,
            mover_heard_at: tenure.mover_heard_at,
        })
    }

    /// Whether the voter has anything to do: to move the group, or to have its generation recorded.
    pub fn is_duty(&self) -> bool {
        self.should_move() || !self.is_recorded || self.estate.is_some()
    }

    pub fn should_move(&self) -> bool {
        let differs =
            self.wanted.len() != self.old.hosts.len() || self.newcomers().next().is_some();
        let has_destroyed = self.counted.hosts.len() < self.old.hosts.len();
        let is_asked_to =
            self.is_recorded && (differs || self.holds_back_nominee || self.has_relocated);
        match self.estate {
            Some(Estate::Whole) => true,
            Some(Estate::Coming) => false,
            // Its voters are unsure of the coflows that wait, and a move makes them sure.
            Some(Estate::Partial) if self.old.generation == HostList::HEIR => true,
            Some(Estate::Partial) | None => self.is_sealed || has_destroyed || is_asked_to,
        }
    }

    /// The old voters and the wanted ones.
    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.counted.hosts.iter().copied().chain(self.newcomers())
    }

    /// Whether a look would fail. If enough voters were sure, they would have ended this one's recall.
    pub fn is_hopeless(&self, cx: &Context) -> bool {
        let mut needed = self.newcomers().chain(self.unheard.iter().copied());
        !self.is_sealed && needed.any(|host| cx.link().is_suspect(host))
    }

    /// The silent hosts that the group wants, if a voter waits for the move and enough others could take it.
    pub fn obstacles(&self, cx: &Context) -> Vec<HostId> {
        let is_silent = |host: &HostId| cx.link().is_suspect(*host);
        let is_departing = |&host: &HostId| cx.chain().is_departing(host);
        let is_awaited = self.has_relocated
            || self.holds_back_nominee
            || self.old.hosts.iter().any(is_departing);
        let silent = Vec::from_iter(self.wanted.iter().copied().filter(is_silent));
        let quorum = Keepers::quorum_of(self.wanted.len());
        let mut others = cx.chain().stable().iter().filter(|host| !is_silent(host));
        match is_awaited && others.nth(FEWEST_LEFT - 1).is_some() {
            true if self.wanted.len() - silent.len() < quorum => silent,
            true => self.newcomers().filter(is_silent).collect(),
            false => Vec::new(),
        }
    }

    fn newcomers(&self) -> impl Iterator<Item = HostId> {
        let wanted = self.wanted.iter().copied();
        wanted.filter(|host| !self.counted.hosts.contains(host))
    }

    /// Where a sealed group goes if the wanted voters do not answer: to those that it has, without
    /// the destroyed if the others are too few for a quorum.
    pub fn fallback(&self) -> Vec<HostId> {
        let mut hosts = self.counted.hosts.clone();
        if hosts.len() >= self.old.keepers().quorum() {
            return self.old.hosts.clone();
        }
        hosts.truncate(Keepers::size_for(hosts.len()));
        hosts
    }

    /// The epoch whose holders of these numbers are meant.
    pub fn epoch_of(&self, target: &[HostId]) -> Epoch {
        match target == self.wanted {
            true => self.epoch,
            false => self.old.epoch,
        }
    }

    /// How long this voter leaves to the live ones before it, so that they do not all start at once.
    pub fn delay(&self, cx: &Context) -> Nanos {
        let is_live = |&&host: &&HostId| !cx.link().is_suspect(host) && cx.chain().is_active(host);
        let hosts = self.counted.hosts.iter();
        let ahead = match cx.chain().is_active(cx.host()) {
            true => hosts
                .take_while(|&&it| it != cx.host())
                .filter(is_live)
                .count(),
            false => hosts.filter(is_live).count(),
        };
        2 * ahead as u64 * cx.link().patience()
    }
}
