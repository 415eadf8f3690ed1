//! The cluster as of one epoch: its hosts, its tokens and each group's recorded voters.
//!
//! Every host applies the same entries in the same order, and so holds the same [`Chain`] at the
//! same epoch. [`Chain::check`] checks these invariants:
//!
//! 1. **One key, one number.** No two seats have the same key.
//! 2. **A number has one holder ever.** It stays used after its seat is dropped.
//! 3. **Every voter has a seat.** So its key stays accepted until no group names it.
//! 4. **Every group has voters**: one to four, or six, all different.
//! 5. **Some stable host has not left**, so every group has somewhere to go.
//! 6. **No quorum is destroyed.** Destroyed hosts count as having lost their state.
//!
//! Two more hold from one epoch to the next: a host that has left never returns, and a group's
//! generation only rises. [`super::rules`] refuses any change that would break one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use rangemap::RangeSet;
use xxhash_rust::xxh3::Xxh3;

use super::entry::{Change, Entry, Epoch, Machine, PublicKey, Seat, Standing, Tip, Token, TokenId};
use super::{GroupId, Groups, HostList, Restore, Voters, format_4};
use crate::HostId;
use crate::control::register::Keepers;

/// Past this many seats of hosts that are not active, some are dropped.
const MAX_ABSENT: usize = 16_384;
const SKIPPED_GENERATIONS: u32 = 1 << 10;
/// No list says which higher numbers were removed before the upgrade, and old coflows may still name them.
/// So new hosts get numbers that no host list could have.
const FIRST_AFTER_UPGRADE: HostId = 1 << 16;
const DROPPED_AT_ONCE: usize = 1_024;
pub(super) const MAX_TOKENS: usize = 256;
/// A token for every hour of seven years.
const MAX_DROPPED_TOKENS: usize = 65_536;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chain {
    /// The ID of the first epoch.
    cluster: u64,
    tip: Tip,
    seats: BTreeMap<HostId, Arc<Seat>>,
    /// Every number that has had a seat.
    used: RangeSet<HostId>,
    /// Where the search for an unused number begins.
    next_number: HostId,
    /// By group. It is empty at epoch 0.
    groups: Arc<Vec<Voters>>,
    pub(super) nominees: Arc<BTreeMap<GroupId, Vec<HostId>>>,
    /// Oldest first.
    tokens: Vec<Token>,
    /// The revoked tokens that have made room for others.
    dropped_tokens: DroppedTokens,
    /// Oldest first.
    pub(super) restores: Vec<Restore>,
    given_up: Option<u64>,
    /// The last host list of an upgraded cluster, until every group has brought in what was kept under it.
    forebears: Option<Arc<HostList>>,
    index: Index,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct DroppedTokens {
    ids: Arc<Vec<TokenId>>,
    /// There were too many, or a snapshot of format 4 had none.
    lacks_some: bool,
}

/// What follows from the seats and the groups.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Index {
    /// Active hosts, and those of them that may vote, in ascending order.
    active: Vec<HostId>,
    stable: Vec<HostId>,
    /// How many groups name each voter.
    votes: BTreeMap<HostId, u16>,
}

/// A chain, as it is stored and sent.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Snapshot {
    #[n(0)]
    cluster: u64,
    #[n(1)]
    tip: Tip,
    #[n(2)]
    seats: Vec<(HostId, Seat)>,
    #[n(3)]
    used: Vec<Range<HostId>>,
    #[n(4)]
    next_number: HostId,
    #[n(5)]
    groups: Vec<Voters>,
    #[n(6)]
    tokens: Vec<Token>,
    #[n(7)]
    forebears: Option<HostList>,
    #[n(8)]
    nominees: BTreeMap<GroupId, Vec<HostId>>,
    /// If they are all known. Format 4 has them only once `tokens` is full.
    #[n(9)]
    dropped_tokens: Option<Vec<TokenId>>,
    /// [Format 4](format_4) has them among the tokens instead.
    #[n(10)]
    restores: Option<Vec<Restore>>,
    #[n(11)]
    given_up: Option<u64>,
}

impl Chain {
    /// The first epoch of a cluster of these hosts, which are all stable. Hosts that found it from
    /// the same numbers, keys and racks get the same cluster.
    pub fn found(hosts: impl IntoIterator<Item = (HostId, Machine)>) -> Self {
        Self::found_with(Groups::STANDARD, hosts)
    }

    pub fn found_with(groups: Groups, hosts: impl IntoIterator<Item = (HostId, Machine)>) -> Self {
        let mut chain = Self::default();
        chain.tip.epoch = 1;
        let mut digest = Xxh3::new();
        for (host, machine) in BTreeMap::from_iter(hosts) {
            digest.update(&host.to_le_bytes());
            digest.update(&machine.key.0);
            digest.update(machine.rack.as_deref().unwrap_or_default().as_bytes());
            digest.update(b"\n");
            chain.seat_host(host, machine, true);
            chain.next_number = host.wrapping_add(1);
        }
        (chain.cluster, chain.tip.id) = (digest.digest(), digest.digest());
        let first = |group| Voters {
            generation: 0,
            epoch: 1,
            hosts: chain.wanted(group),
            inherits: false,
            addresses: 0,
        };
        chain.groups = Arc::new(groups.all().map(first).collect());
        chain.index = chain.make_index();
        chain
    }

    /// This first epoch, for hosts that have kept registers under a list of the same hosts and racks.
    pub fn upgraded(mut self) -> Self {
        let racks = self
            .seats()
            .map(|(host, seat)| (host, seat.machine.rack.as_deref()));
        self.forebears = Some(Arc::new(HostList::new(racks)));
        for (group, voters) in self.groups().all().zip(Arc::make_mut(&mut self.groups)) {
            (voters.generation, voters.inherits) = (HostList::HEIR, group != GroupId::ROOT);
        }
        self.next_number = self.next_number.max(FIRST_AFTER_UPGRADE);
        self.tip = self.tip.upgraded();
        self.cluster = self.tip.id;
        self
    }

    pub fn forebears(&self) -> Option<&HostList> {
        self.forebears.as_deref()
    }

    /// Whether the group has yet to be recorded as having all that was kept under the last list.
    pub fn inherits(&self, group: GroupId) -> bool {
        self.voters(group).is_some_and(|it| it.inherits)
    }

    /// Whether the host may have the only copy of something: a group names it, may be moving onto it, or
    /// has yet to inherit from it.
    pub fn depends_on(&self, host: HostId) -> bool {
        self.is_voter_or_forebear(host) || self.nominations_of(host) > 0
    }

    pub(super) fn is_voter_or_forebear(&self, host: HostId) -> bool {
        self.votes_of(host) > 0 || self.forebears().is_some_and(|list| list.contains(host))
    }

    pub fn cluster(&self) -> u64 {
        self.cluster
    }

    pub fn epoch(&self) -> Epoch {
        self.tip.epoch
    }

    pub fn tip(&self) -> Tip {
        self.tip
    }

    pub fn seat(&self, host: HostId) -> Option<&Seat> {
        self.seats.get(&host).map(Arc::as_ref)
    }

    /// In ascending order, with hosts that are evicted or have lately left.
    pub fn seats(&self) -> impl Iterator<Item = (HostId, &Seat)> {
        self.seats.iter().map(|(&host, seat)| (host, &**seat))
    }

    pub fn joined(&self, host: HostId) -> Option<Epoch> {
        Some(self.seat(host)?.joined)
    }

    /// The last epoch in which any of these hosts took another address, or 0.
    pub fn last_relocation(&self, hosts: &[HostId]) -> Epoch {
        let seats = hosts.iter().filter_map(|&host| self.seat(host));
        seats.map(|seat| seat.relocated).max().unwrap_or(0)
    }

    pub fn holder_of(&self, key: PublicKey) -> Option<(HostId, &Seat)> {
        self.seats().find(|(_, seat)| seat.machine.key == key)
    }

    /// In ascending order.
    pub fn active(&self) -> &[HostId] {
        &self.index.active
    }

    /// The active hosts that may vote, in ascending order.
    pub fn stable(&self) -> &[HostId] {
        &self.index.stable
    }

    pub fn is_active(&self, host: HostId) -> bool {
        self.standing(host) == Some(Standing::Active)
    }

    pub fn is_destroyed(&self, host: HostId) -> bool {
        self.standing(host) == Some(Standing::Destroyed)
    }

    /// Whether new work may name the host. Eviction is only suspicion, so it does not count.
    pub fn is_member(&self, host: HostId) -> bool {
        self.seat(host).is_some_and(|seat| !seat.has_left())
    }

    /// Whether the host's key is accepted.
    pub fn is_peer(&self, host: HostId) -> bool {
        match self.standing(host) {
            Some(Standing::Active | Standing::Evicted) => true,
            Some(Standing::Left) => self.depends_on(host),
            Some(Standing::Destroyed) | None => false,
        }
    }

    /// Whether any host has had the number.
    pub fn has_used(&self, host: HostId) -> bool {
        self.used.contains(&host)
    }

    /// The same, with the numbers that a host list before the upgrade may have had.
    pub fn may_have_used(&self, host: HostId) -> bool {
        self.has_used(host)
            || (host < FIRST_AFTER_UPGRADE && self.next_number >= FIRST_AFTER_UPGRADE)
    }

    pub fn highest_number(&self) -> HostId {
        self.seats.last_key_value().map_or(0, |(&host, _)| host)
    }

    /// The number for the next host to join.
    pub fn free_number(&self) -> Option<HostId> {
        let first = |from| self.used.gaps(&(from..HostId::MAX)).next();
        Some(first(self.next_number).or_else(|| first(0))?.start)
    }

    /// A chain at epoch 0 has none.
    pub fn groups(&self) -> Groups {
        Groups(self.groups.len().saturating_sub(1) as u16)
    }

    /// The group's latest recorded generation. The group itself may be further on.
    pub fn voters(&self, group: GroupId) -> Option<&Voters> {
        self.groups.get(self.groups().position(group)?)
    }

    /// The groups whose recorded generations name the host.
    pub fn groups_of(&self, host: HostId) -> impl Iterator<Item = GroupId> {
        let groups = self.groups().all().zip(self.groups.iter());
        let named = groups.filter(move |(_, voters)| voters.hosts.contains(&host));
        named.map(|(group, _)| group).take(self.votes_of(host))
    }

    /// How many groups those are.
    pub fn votes_of(&self, host: HostId) -> usize {
        self.index.votes.get(&host).map_or(0, |&count| count.into())
    }

    /// Every host that some group names, in ascending order.
    pub fn all_voters(&self) -> impl Iterator<Item = HostId> {
        self.index.votes.keys().copied()
    }

    pub fn tokens(&self) -> &[Token] {
        &self.tokens
    }

    pub fn token(&self, id: TokenId) -> Option<&Token> {
        self.tokens.iter().find(|token| token.id == id)
    }

    /// Whether a removed host may know this token. A full list may have dropped it once it was revoked.
    pub fn may_have_revoked(&self, id: TokenId) -> bool {
        let DroppedTokens { ids, lacks_some } = &self.dropped_tokens;
        (self.token(id)).map_or_else(|| *lacks_some || ids.contains(&id), |token| token.revoked)
    }

    fn standing(&self, host: HostId) -> Option<Standing> {
        Some(self.seat(host)?.standing)
    }

    /// Takes the next entry. The root's steward has judged its changes, so none can fail here.
    /// **What a released kind of change does never changes,** since one host replays it where another has a snapshot.
    pub fn apply(&mut self, entry: &Entry) {
        assert_eq!(entry.parent, self.tip, "an entry follows its parent");
        self.begin(entry.id);
        for change in &entry.changes {
            self.change(change);
        }
    }

    /// Begins the next epoch, with no changes yet.
    pub(in crate::control) fn begin(&mut self, id: u64) {
        let epoch = self.tip.epoch + 1;
        self.tip = Tip { epoch, id };
    }

    pub(in crate::control) fn change(&mut self, change: &Change) {
        let epoch = self.epoch();
        match change.clone() {
            Change::Join {
                host,
                machine,
                stable,
            } => {
                if self.free_number() == Some(host) {
                    self.next_number = host + 1;
                }
                self.seat_host(host, machine, stable);
            }
            Change::Update { host, machine } => self.edit(host, |seat| {
                if seat.machine.address != machine.address {
                    seat.relocated = epoch;
                }
                if seat.machine.key != machine.key {
                    seat.former_keys.push(seat.machine.key.prefix());
                }
                seat.machine = machine;
                if seat.standing == Standing::Evicted {
                    seat.standing = Standing::Active;
                }
            }),
            Change::SetStable { host, stable } => self.edit(host, |seat| seat.stable = stable),
            Change::SetRetiring { host, retiring } => {
                self.edit(host, |seat| seat.retiring = retiring)
            }
            Change::Evict(host) => self.demote(host, Standing::Evicted),
            Change::Leave(host) => self.demote(host, Standing::Left),
            Change::Destroyed(host) => self.demote(host, Standing::Destroyed),
            Change::GivenUp(host) => {
                if self.lacks_quorum_without(host) {
                    self.given_up = Some(self.restored_ms());
                }
                self.demote(host, Standing::Destroyed);
                self.refill_groups_of(host);
            }
            Change::Moved { group, voters } => self.record_move(group, voters),
            Change::Nominate { group, hosts } => {
                let nominees = Arc::make_mut(&mut self.nominees);
                nominees.entry(group).or_default().extend(hosts);
            }
            Change::Restored(at_ms) => self.restores.push(Restore { at_ms, epoch }),
            Change::AddToken(token) => match format_4::restore_in(&token) {
                Some(restore) => self.restores.push(restore),
                None => self.add_token(token),
            },
            Change::RevokeToken(id) => {
                for token in &mut self.tokens {
                    token.revoked |= token.id == id;
                }
            }
        }
    }

    fn add_token(&mut self, token: Token) {
        if self.tokens.len() >= MAX_TOKENS
            && let Some(at) = self.tokens.iter().position(|token| token.revoked)
        {
            let (id, dropped) = (self.tokens.remove(at).id, &mut self.dropped_tokens);
            dropped.lacks_some |= dropped.ids.len() == MAX_DROPPED_TOKENS;
            match dropped.lacks_some {
                true => dropped.ids = Arc::default(),
                false => Arc::make_mut(&mut dropped.ids).push(id),
            }
        }
        self.tokens.push(token);
    }

    fn seat_host(&mut self, host: HostId, machine: Machine, stable: bool) {
        let seat = Seat {
            machine,
            stable,
            standing: Standing::Active,
            joined: self.epoch(),
            changed: self.epoch(),
            retiring: false,
            relocated: 0,
            former_keys: Vec::new(),
        };
        self.used.insert(host..host + 1);
        self.index.note(host, &seat);
        self.seats.insert(host, Arc::new(seat));
    }

    fn edit(&mut self, host: HostId, edit: impl FnOnce(&mut Seat)) {
        if let Some(seat) = self.seats.get_mut(&host).map(Arc::make_mut) {
            edit(seat);
            seat.changed = self.tip.epoch;
            self.index.note(host, seat);
        }
    }

    /// The date of the last acceptance under which a quorum of some group was declared destroyed.
    pub fn given_up(&self) -> Option<u64> {
        self.given_up
    }

    /// Hosts that have left are dropped before evicted ones, and transient ones before stable ones.
    fn demote(&mut self, host: HostId, standing: Standing) {
        self.edit(host, |seat| seat.standing = standing);
        if self.seats.len() - self.active().len() <= MAX_ABSENT {
            return;
        }
        let is_droppable = |&(other, seat): &(HostId, &Seat)| {
            seat.standing != Standing::Active && other != host && !self.depends_on(other)
        };
        let worth =
            |(host, seat): (HostId, &Seat)| (!seat.has_left(), seat.stable, seat.changed, host);
        let mut droppable = Vec::from_iter(self.seats().filter(is_droppable).map(worth));
        droppable.sort_unstable();
        for (.., dropped) in droppable.into_iter().take(DROPPED_AT_ONCE) {
            self.seats.remove(&dropped);
        }
    }

    /// A group with no voter left goes to one other host, which knows that it has none of its records.
    fn refill_groups_of(&mut self, destroyed: HostId) {
        for group in Vec::from_iter(self.groups_of(destroyed)) {
            let is_gone = |it: &&Voters| it.hosts.iter().all(|&host| self.is_destroyed(host));
            if let Some(old) = self.voters(group).filter(is_gone)
                && let Some(&heir) = self.wanted(group).first()
            {
                self.record_move(group, self.refilled(old, heir));
            }
        }
    }

    /// The generation that follows one with no voter left. It skips those that the lost voters may have chosen.
    pub fn refilled(&self, old: &Voters, heir: HostId) -> Voters {
        Voters {
            generation: old.generation + SKIPPED_GENERATIONS,
            epoch: self.epoch(),
            hosts: vec![heir],
            inherits: false,
            addresses: self.last_relocation(&[heir]),
        }
    }

    fn record_move(&mut self, group: GroupId, voters: Voters) {
        let Some(position) = self.groups().position(group) else {
            return;
        };
        for &host in &voters.hosts {
            *self.index.votes.entry(host).or_default() += 1;
        }
        Arc::make_mut(&mut self.nominees).remove(&group);
        let held = &mut Arc::make_mut(&mut self.groups)[position];
        for host in std::mem::replace(held, voters).hosts {
            match self.index.votes.get_mut(&host) {
                Some(count) if *count > 1 => *count -= 1,
                _ => _ = self.index.votes.remove(&host),
            }
        }
        (self.forebears).take_if(|_| !self.groups.iter().any(|it| it.inherits));
    }

    fn make_index(&self) -> Index {
        let mut index = Index::default();
        for (host, seat) in self.seats() {
            index.note(host, seat);
        }
        for &host in self.groups.iter().flat_map(|voters| &voters.hosts) {
            *index.votes.entry(host).or_default() += 1;
        }
        index
    }

    pub fn snapshot(&self) -> Snapshot {
        let DroppedTokens { ids, lacks_some } = &self.dropped_tokens;
        Snapshot {
            cluster: self.cluster,
            tip: self.tip,
            seats: self.seats().map(|(n, seat)| (n, seat.clone())).collect(),
            used: self.used.iter().cloned().collect(),
            next_number: self.next_number,
            groups: self.groups.to_vec(),
            nominees: (*self.nominees).clone(),
            tokens: self.tokens.clone(),
            dropped_tokens: (!lacks_some).then(|| ids.to_vec()),
            restores: Some(self.restores.clone()),
            given_up: self.given_up,
            forebears: self.forebears().cloned(),
        }
    }

    /// Returns the first invariant that does not hold.
    pub fn check(&self) -> Result<(), &'static str> {
        let keys = BTreeSet::from_iter(self.seats().map(|(_, seat)| seat.machine.key));
        let is_ordered = |(host, seat): (HostId, &Seat)| {
            self.has_used(host) && [seat.joined, seat.changed, self.epoch()].is_sorted()
        };
        let is_sized = |Voters { hosts, .. }: &Voters| {
            let count = BTreeSet::from_iter(hosts).len();
            count > 0 && count == hosts.len() && count == Keepers::size_for(count)
        };
        let is_lost = |Voters { hosts, .. }: &Voters| {
            let destroyed = hosts.iter().filter(|&&host| self.is_destroyed(host));
            destroyed.count() == hosts.len()
        };
        let checks = [
            (keys.len() == self.seats.len(), "two seats have one key"),
            (
                self.seats().all(is_ordered),
                "a seat's number is not recorded as used",
            ),
            (
                self.all_voters().all(|host| self.seat(host).is_some()),
                "a voter has no seat",
            ),
            (
                self.groups.len() > 1 && self.groups.iter().all(is_sized),
                "a group has the wrong number of voters",
            ),
            (
                self.seats().any(|(_, it)| it.may_vote() && !it.has_left()),
                "every stable host has left",
            ),
            (
                !self.groups.iter().any(is_lost),
                "a whole group is destroyed",
            ),
            (self.index == self.make_index(), "the index is out of date"),
        ];
        match checks.into_iter().find(|(holds, _)| !holds) {
            Some((_, broken)) => Err(broken),
            None => Ok(()),
        }
    }
}

impl From<Snapshot> for Chain {
    fn from(snapshot: Snapshot) -> Self {
        let seats = snapshot.seats.into_iter();
        let mut tokens = snapshot.tokens;
        let may_have_dropped = snapshot.restores.is_some() || tokens.len() >= MAX_TOKENS;
        let restores = snapshot.restores.unwrap_or_else(|| {
            let restores = tokens.iter().filter_map(format_4::restore_in).collect();
            tokens.retain(|it| format_4::restore_in(it).is_none());
            restores
        });
        let mut chain = Self {
            cluster: snapshot.cluster,
            tip: snapshot.tip,
            seats: seats.map(|(host, seat)| (host, Arc::new(seat))).collect(),
            used: (snapshot.used.into_iter().filter(|it| !it.is_empty())).collect(),
            next_number: snapshot.next_number,
            groups: Arc::new(snapshot.groups),
            nominees: Arc::new(snapshot.nominees),
            dropped_tokens: DroppedTokens {
                lacks_some: may_have_dropped && snapshot.dropped_tokens.is_none(),
                ids: Arc::new(snapshot.dropped_tokens.unwrap_or_default()),
            },
            tokens,
            restores,
            given_up: snapshot.given_up,
            forebears: snapshot.forebears.map(Arc::new),
            index: Index::default(),
        };
        chain.index = chain.make_index();
        chain
    }
}

impl Index {
    fn note(&mut self, host: HostId, seat: &Seat) {
        let is_active = seat.standing == Standing::Active;
        for (list, belongs) in [
            (&mut self.active, is_active),
            (&mut self.stable, is_active && seat.may_vote()),
        ] {
            match (list.binary_search(&host), belongs) {
                (Err(at), true) => list.insert(at, host),
                (Ok(at), false) => _ = list.remove(at),
                _ => {}
            }
        }
    }
}

impl Machine {
    /// A machine for tests and simulations, where keys and addresses mean nothing.
    pub fn imagined(serial: u32, rack: Option<String>) -> Self {
        let mut key = [0; 32];
        key[..4].copy_from_slice(&serial.to_le_bytes());
        Self {
            key: PublicKey(key),
            address: ((10 << 24 | serial).to_be_bytes(), 7400).into(),
            rack,
        }
    }
}

/// The list of tokens is full and has dropped one, so it looks whole once the restore has left it.
#[test]
fn a_restore_of_format_4_leaves_the_tokens_and_no_revoked_one_is_forgotten() {
    let token = |id, secret, expires_ms| Token {
        id,
        secret,
        expires_ms,
        admits_voters: false,
        revoked: false,
    };
    let secret = [&b"restored"[..], &77_u64.to_le_bytes(), &[0; 16]].concat();
    let record = token(0, secret.try_into().unwrap(), Some(2));
    let mut by_entry = Chain::found([(0, Machine::imagined(0, None))]);
    by_entry.begin(2);
    let mut old = by_entry.snapshot();
    by_entry.change(&Change::AddToken(record.clone()));
    let others = (1..MAX_TOKENS as TokenId).map(|id| token(id, [1; 32], None));
    old.tokens = [record].into_iter().chain(others).collect();
    (old.restores, old.dropped_tokens) = (None, Some(vec![999]));
    let by_snapshot = Chain::from(Chain::from(old).snapshot());
    for chain in [&by_entry, &by_snapshot] {
        let (at_ms, epoch) = (77, 2);
        assert_eq!(chain.branch().last_restore, Restore { at_ms, epoch });
        assert_eq!(chain.token(0), None);
    }
    assert!(by_snapshot.may_have_revoked(999) && !by_snapshot.may_have_revoked(998));
}
