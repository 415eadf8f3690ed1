//! Every host's part in the membership: it follows the chain, passes it on, and makes proposals.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use super::founding::Founding;
use super::heir::Heir;
use super::neighbours::{BEATS_TO_EVICT, Neighbours};
use super::proposals::{Proposals, root_advice};
use super::pull::Pull;
use super::steward::RootSteward;
use super::upgrade::{Seconders, lacks_hosts};
use super::{
    Chain, Change, Entry, GroupId, Machine, Proposal, Replica, Seat, Snapshot, Standing, Tip,
    replica, seconding,
};
use crate::control::context::{Clients, Context, Epochs, Records, Timer, root};
use crate::control::disk::{self, Key, StoredLists};
use crate::control::keeper::Keeper;
use crate::control::message::membership::{Head, Message, ToVoter};
use crate::control::mover::Movers;
use crate::request::{Error, RequestId, Response, SEE_RECOVERY};
use crate::transport::Port;
use crate::{HostId, Nanos, earlier};

pub struct Membership {
    replica: Replica,
    pull: Pull,
    neighbours: Neighbours,
    proposals: Proposals,
    steward: RootSteward,
    /// Only a boot at the first epoch has it.
    founding: Option<Founding>,
    /// Only a disk from before the upgrade has them, until it is confirmed.
    seconders: Option<Seconders>,
    /// The hosts that such a disk last ran with, and that the host list lacks.
    unlisted: Vec<HostId>,
    /// The root's last request that this host's chain was too short for, or that came while it waited as wiped.
    held_request: Option<(HostId, ToVoter)>,
    /// What the driver says of this machine, and whether the latest epoch has been seen to say the same.
    machine: Option<Machine>,
    is_seated: bool,
    /// See [`Self::may_take`].
    pub leads: Vec<(HostId, Machine)>,
    /// Stewards whose shares came before there was a chain to show whom they were meant for.
    put_off: BTreeSet<HostId>,
    heir: Heir,
    rack_mates: Vec<HostId>,
    beat_at: Nanos,
    /// A datagram from an unknown host starts no search for later epochs before then.
    curious_at: Nanos,
    /// An unsure voter of the root does not ask for another write before then.
    catch_up_at: Nanos,
}

/// What the chain has gained.
pub enum News {
    Changes(Vec<Change>),
    Anything,
}

impl Membership {
    pub fn boot(cx: &mut Context, replica: Replica, contacts: Vec<HostId>) -> Self {
        let mut pull = Pull::default();
        pull.contacts = contacts;
        Self {
            replica,
            pull,
            neighbours: Neighbours::default(),
            proposals: Proposals::new(cx.rng().u32(..)),
            steward: RootSteward::default(),
            founding: None,
            seconders: None,
            unlisted: Vec::new(),
            held_request: None,
            machine: None,
            is_seated: false,
            leads: Vec::new(),
            put_off: BTreeSet::new(),
            heir: Heir::default(),
            rack_mates: Vec::new(),
            beat_at: cx.now(),
            curious_at: 0,
            catch_up_at: 0,
        }
    }

    /// Starts a disk that has no chain, from the `first` epoch if there is one. That `is_current` only
    /// if this host has never voted under a later one.
    pub fn begin(&mut self, cx: &mut Context, first: Option<Arc<Chain>>, is_current: bool) {
        let Some(first) = first else {
            return;
        };
        match is_current {
            true => cx.confirm(),
            false => cx.store(Key::Unconfirmed, &()),
        }
        self.replica.replace(cx, first);
        if cx.is_confirmed() {
            root::skip_first_write(cx);
        }
    }

    /// Asks whether the cluster is new, if it may be.
    pub fn inquire(&mut self, cx: &mut Context) {
        self.founding = (cx.chain().epoch() == 1).then(|| Founding::new(cx, &self.pull.contacts));
    }

    /// Starts a disk from before the upgrade that is not yet confirmed.
    pub fn begin_upgrade(
        &mut self,
        cx: &mut Context,
        first: Option<Arc<Chain>>,
        lists: &StoredLists,
    ) {
        self.seconders = Some(Seconders::default());
        self.unlisted = lists.current.hosts.clone();
        (self.unlisted).retain(|&host| first.as_ref().is_some_and(|it| it.seat(host).is_none()));
        let first = first.filter(|_| self.unlisted.is_empty());
        let first = first.map(|first| Arc::new(Arc::unwrap_or_clone(first).upgraded()));
        if cx.chain().epoch() == 0 {
            self.begin(cx, first, false);
        } else if let Some(first) =
            first.filter(|it| cx.chain().epoch() == 1 && it.tip() != cx.chain().tip())
        {
            cx.retire_from_root();
            self.begin(cx, Some(first), false);
        }
    }

    /// What a host that is not yet confirmed waits for, if it knows.
    pub fn awaited(&self, cx: &Context) -> Option<String> {
        if let Some(disk) = cx.disk_with_past() {
            return Some(format!(
                "this host takes no part in any cluster while {disk} cannot be read, since that may have all of \
                 its records. Mount it, or run `tagflow disk remove --give-up {disk}`"
            ));
        }
        let Some(seconders) = &self.seconders else {
            let advice = root_advice(cx).filter(|_| !cx.is_confirmed() || cx.is_provisional)?;
            return Some(format!(
                "this host's disk was empty, and it votes on no older ID until the hosts that keep the \
                 membership have answered. {advice}. If a quorum of them is gone or has empty disks, and the \
                 cluster runs nowhere else, first run `tagflow restore accept` here. {SEE_RECOVERY}"
            ));
        };
        match cx.chain().epoch() {
            0 => Some(lacks_hosts(&self.unlisted)),
            1 => Some(seconders.complaint(cx)),
            _ => None,
        }
    }

    /// Returns whether the token was the root's.
    pub fn on_persisted(cx: &mut Context, token: u64) -> bool {
        root::on_persisted(cx, token)
    }

    pub fn on_reset(&mut self, cx: &mut Context, peer: HostId) {
        self.proposals.on_reset(peer);
        self.steward.on_reset(cx, peer);
        cx.hasten_seconding();
        if let Some(founding) = &self.founding {
            founding.on_reset(cx, peer);
        }
        cx.hasten_timer(Timer::Membership, cx.now());
    }

    /// The sender of a datagram is unknown here, and may have joined in a later epoch.
    pub fn on_stranger(&mut self, cx: &mut Context) {
        if cx.now() >= self.curious_at {
            self.curious_at = cx.now() + cx.link().patience();
            self.pull.look_around(cx);
        }
    }

    pub fn store_acceptance(&mut self, cx: &mut Context, keeper: &mut Keeper) {
        if cx.acceptance().is_some() {
            let token = Some(keeper.token_for_setting());
            self.replica.store_snapshot(cx, cx.chain().epoch(), token);
        }
    }

    pub fn put_off(&mut self, steward: HostId) {
        self.put_off.insert(steward);
    }

    pub fn describe(&mut self, cx: &mut Context, machine: Machine) {
        self.is_seated &= self.machine.as_ref() == Some(&machine);
        (self.machine, self.catch_up_at) = (Some(machine), cx.now());
        cx.hasten_timer(Timer::Membership, cx.now());
    }

    /// The address of another machine that has taken this host's seat since it started.
    pub fn displaced_by(&self, cx: &Context) -> Option<SocketAddr> {
        let (own, seat) = (self.machine.as_ref()?, cx.chain().seat(cx.host())?);
        Some(seat.machine.address).filter(|&address| self.is_seated && address != own.address)
    }

    /// Whether the root has answered in this boot, and still seems to, and some neighbour does.
    pub fn is_in_touch(&self, cx: &Context) -> bool {
        cx.lag.has_heard_root
            && !cx.is_behind()
            && !self.proposals.is_overdue()
            && !self.hears_no_neighbour()
    }

    pub fn hears_no_neighbour(&self) -> bool {
        self.neighbours.are_all_silent()
    }

    pub fn propose(&mut self, cx: &mut Context, proposal: Proposal) {
        self.proposals.add(cx, proposal, None);
        cx.hasten_timer(Timer::Membership, cx.now());
    }

    pub fn take_refusal(&mut self, admit: &Proposal) -> Option<Error> {
        self.proposals.take_refusal(admit)
    }

    pub fn add_contacts(&mut self, cx: &mut Context, contacts: &[HostId]) {
        cx.vouch_for(contacts);
        for &host in contacts {
            cx.send(host, Message::Beat(cx.chain().tip()).into());
        }
    }

    /// Whether it [may](Context::heeds_only_voters) take this peer's later chain. If not, it asks the voters
    /// that this names.
    fn may_take(&mut self, cx: &mut Context, from: HostId, later: &Chain) -> bool {
        let is_voter = from == cx.host() || later.votes_of(from) > 0;
        if !cx.heeds_only_voters()
            || is_voter
            || later.progress().moves == cx.chain().progress().moves
        {
            return true;
        }
        let mut voters = later
            .voters(GroupId::ROOT)
            .map_or(Vec::new(), |it| it.hosts.clone());
        voters.retain(|&host| host != cx.host() && !cx.link().is_suspect(host));
        let lead = |&host: &HostId| Some((host, later.seat(host)?.machine.clone()));
        self.leads = voters.iter().filter_map(lead).collect();
        self.add_contacts(cx, &voters);
        false
    }

    fn on_entries(&mut self, cx: &mut Context, from: HostId, entries: Vec<Entry>) -> Option<News> {
        if cx.heeds_only_voters() {
            let mut later = Chain::clone(cx.chain());
            for entry in &entries {
                if entry.parent == later.tip() {
                    later.apply(entry);
                }
            }
            self.may_take(cx, from, &later).then_some(())?;
        }
        self.append(cx, entries)
    }

    fn append(&mut self, cx: &mut Context, entries: Vec<Entry>) -> Option<News> {
        let mut changes = Vec::new();
        for entry in entries {
            if entry.parent == cx.chain().tip() {
                changes.extend_from_slice(&entry.changes);
                self.replica.append(cx, entry);
            }
        }
        (!changes.is_empty()).then_some(News::Changes(changes))
    }

    /// A first epoch that the root has yet to confirm may have other addresses than its peers' copies, or
    /// be of a cluster that was never founded.
    fn replace(&mut self, cx: &mut Context, from: HostId, snapshot: Snapshot) -> Option<News> {
        let (chain, own) = (Chain::from(snapshot), cx.chain());
        let is_bound = cx.is_confirmed() || own.epoch() > 1;
        let fits = match is_bound {
            true if cx.is_confirmed() => chain.epoch() > own.epoch() && chain.extends(own),
            true => chain.epoch() > own.epoch() && chain.cluster() == own.cluster(),
            false => chain.epoch() > own.epoch() || chain.tip() == own.tip() && chain != **own,
        };
        let is_sound = fits && chain.groups() == cx.groups() && chain.check().is_ok();
        let is_vouched_for = own.epoch() > 0
            || (self.seconders.as_ref()).is_none_or(|it| it.vouch_for(&chain, &self.unlisted));
        (is_sound && is_vouched_for && self.may_take(cx, from, &chain)).then(|| {
            // No sooner, since one of the host's own disks may yet bring a chain that is confirmed.
            let is_first = cx.chain().epoch() == 0;
            if is_first && !cx.is_confirmed() {
                cx.store(Key::Unconfirmed, &());
            }
            self.replica.replace(cx, Arc::new(chain));
            // The operator's word came before there was a chain to give it for.
            if is_first && cx.is_accepted {
                cx.accept_chain();
                self.replica.store_snapshot(cx, cx.chain().epoch(), None);
            }
            News::Anything
        })
    }

    /// An empty disk may have founded a new cluster of the very hosts that are upgrading theirs.
    fn join_upgrade(&mut self, cx: &mut Context, tip: Tip) -> Option<News> {
        let own = cx.chain();
        let is_new = own.epoch() == 1 && own.forebears().is_none() && !cx.is_confirmed();
        (is_new && tip == own.tip().upgraded()).then(|| {
            let first = Arc::new(Chain::clone(cx.chain()).upgraded());
            self.replica.replace(cx, first);
            News::Anything
        })
    }

    /// Makes the proposals that this host's own state calls for. Returns when to look again.
    fn propose_own(&mut self, cx: &mut Context) -> Option<Nanos> {
        for change in cx.take_proposals() {
            self.proposals.add(cx, Proposal::Change(change), None);
        }
        let (host, chain) = (cx.host(), cx.chain().clone());
        let seat = chain.seat(host).filter(|_| chain.is_peer(host))?;
        let claim = self.machine.as_ref().filter(|_| !self.is_seated);
        let machine = claim.unwrap_or(&seat.machine);
        let is_stale = !seat.has_left() && *machine != seat.machine;
        // Until the root has answered, the seat may be of an old epoch.
        let is_unchecked = claim.is_some() && !cx.lag.has_heard_root;
        self.is_seated |= claim == Some(&seat.machine) && !is_unchecked;
        let is_voter = cx.votes_in_root();
        let awaits_root = !cx.is_confirmed() || (cx.lag.has_lost_state && !cx.lag.has_heard_root);
        let proposal = if let Some(at_ms) = cx.acceptance() {
            Proposal::Change(Change::Restored(at_ms))
        } else if is_stale || seat.standing == Standing::Evicted {
            let machine = machine.clone();
            Proposal::Change(Change::Update { host, machine })
        } else if is_unchecked || awaits_root || is_voter && !cx.is_sure_of_root() {
            Proposal::Confirm
        } else if seat.retiring && !seat.has_left() && !cx.is_draining() {
            // A drain is on the disk, and ends with it.
            let retiring = false;
            Proposal::Change(Change::SetRetiring { host, retiring })
        } else {
            return None;
        };
        if cx.now() >= self.catch_up_at {
            self.catch_up_at = cx.now() + cx.link().patience();
            self.proposals.add(cx, proposal, None);
        }
        Some(self.catch_up_at)
    }

    fn beat(&mut self, cx: &mut Context) {
        self.beat_at = cx.now() + cx.config().evict_after / Nanos::from(BEATS_TO_EVICT);
        if self.neighbours.are_few_left() {
            self.pull.look_around(cx);
        }
        for (host, unanswered) in self.neighbours.beat() {
            cx.send_casually(host, Message::Beat(cx.chain().tip()).into());
            if unanswered >= BEATS_TO_EVICT {
                let eviction = Proposal::Change(Change::Evict(host));
                self.proposals.add(cx, eviction, None);
            }
        }
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        keeper: &mut Keeper,
        from: HostId,
        message: Message,
    ) -> Option<News> {
        let mut news = None;
        match message {
            Message::At(tip) | Message::Beat(tip) => {
                self.neighbours
                    .on_heard(from, matches!(message, Message::Beat(_)));
                self.proposals.spare(from);
                news = self.join_upgrade(cx, tip);
                if let Some(seconders) = &mut self.seconders {
                    seconders.hear(cx, from, tip);
                }
                self.pull.hear(cx, from, tip);
                if matches!(message, Message::Beat(_)) {
                    cx.send(from, Message::At(cx.chain().tip()).into());
                }
            }
            Message::Pull(tip) => {
                let answer = self.replica.since(cx.chain(), tip);
                cx.send(from, answer.into());
            }
            Message::Entries(entries) => {
                news = self.on_entries(cx, from, entries);
                self.pull.on_answer(from, news.is_some());
            }
            Message::Snapshot(packed) => {
                news = replica::expand(&packed).and_then(|it| self.replace(cx, from, it));
                self.pull.on_answer(from, news.is_some());
            }
            Message::Propose(proposals) => self.steward.take(cx, from, proposals),
            Message::Claim(number) => self.heir.on_claim(cx, from, number),
            Message::NoClaim(number, others) => self.heir.on_no_claim(from, number, others),
            Message::GaveUp => self.proposals.send_again(),
            Message::Decided(tip, answers) => {
                self.pull.hear(cx, from, tip);
                if tip.epoch != cx.chain().epoch() || tip == cx.chain().tip() {
                    self.proposals.on_decided(tip.epoch, answers);
                }
            }
            Message::IsNew(number, address) => {
                // A first epoch has its addresses from a host list, and that of a second machine names itself.
                let is_elsewhere = |seat: &Seat| seat.machine.address != address;
                if cx.is_confirmed() && cx.chain().seat(from).is_some_and(is_elsewhere) {
                    let whole = self.replica.since(cx.chain(), Tip::default());
                    cx.send(from, whole.into());
                }
                let is_open = seconding::has_open_office(cx, keeper);
                let answer = match &self.founding {
                    Some(founding) => Message::Testimony(founding.testify(cx, number, is_open)),
                    None => Message::At(cx.chain().tip()),
                };
                cx.send(from, answer.into());
            }
            Message::Testimony(testimony) => {
                if let Some(founding) = &mut self.founding {
                    founding.hear(cx, from, testimony);
                    if founding.shows_loss(cx, testimony)
                        && !std::mem::replace(&mut cx.lag.has_lost_state, true)
                    {
                        keeper.on_epoch(cx);
                        cx.lag.began_with_loss = true;
                        seconding::ask(cx);
                    }
                }
                return self.handle(cx, keeper, from, Message::At(testimony.tip));
            }
            Message::Voter(request) => self.vote_on_root(cx, keeper, from, request),
            Message::Steward(vote) => {
                if let Some(Head::Next(entry)) = self.steward.on_vote(cx, from, vote) {
                    let voters = cx.generation(GroupId::ROOT).map(|it| it.hosts.clone());
                    let named = entry.changes.iter().filter_map(|change| match change {
                        Change::Join { .. } => None,
                        other => other.host(),
                    });
                    // Hosts that are not active are nobody's neighbours, and may still be voters.
                    for host in Vec::from_iter(named.chain(voters.into_iter().flatten())) {
                        cx.send(host, Message::At(entry.tip()).into());
                    }
                    news = self.append(cx, vec![entry]);
                }
            }
        }
        news
    }

    /// Whether the founders all seem to run, and this host has yet to become sure among them.
    pub fn is_meeting(&self, cx: &Context, keeper: &Keeper) -> bool {
        let is_unsure = || {
            let is_voter = keeper.office(GroupId::ROOT).is_some();
            !cx.lag.has_heard_root
                || is_voter && !cx.is_sure_of_root()
                || keeper.recalls_left(cx) > 0
                || !keeper.settings_synced()
        };
        (self.founding.as_ref()).is_some_and(|it| it.was_empty && is_unsure() && !it.misses_one(cx))
    }

    fn vote_on_root(
        &mut self,
        cx: &mut Context,
        keeper: &mut Keeper,
        from: HostId,
        request: ToVoter,
    ) {
        if let ToVoter::Accept { head, .. } = &request
            && !head.follows(cx.chain())
        {
            self.pull.hear(cx, from, head.base());
            self.held_request = Some((from, request));
        } else if keeper.admits(cx, from, GroupId::ROOT, request.ballot().generation) {
            let bonds = keeper.bonds(cx, GroupId::ROOT);
            root::vote(cx, from, request, bonds);
        } else if cx.waits_as_wiped() {
            self.held_request = Some((from, request));
        } else {
            cx.send(from, Message::Beat(cx.chain().tip()).into());
        }
    }

    /// The chain has gained these changes, or with `None` any at all.
    pub fn on_epoch(&mut self, cx: &mut Context, net: &mut Port, changes: Option<&[Change]>) {
        let (own, chain) = (cx.host(), cx.chain().clone());
        cx.publish_chain();
        cx.review_bareness();
        self.steward.forget_defeats(cx);
        cx.hasten_seconding();
        for steward in std::mem::take(&mut self.put_off) {
            cx.ask_again(steward);
        }
        for host in self.neighbours.update(&chain, own, changes) {
            cx.send_casually(host, Message::At(chain.tip()).into());
        }
        let is_near = |host| chain.share_a_rack(own, host) || self.rack_mates.contains(&host);
        if changes.is_none_or(|all| all.iter().filter_map(Change::host).any(is_near)) {
            let mates = chain.rack_mates(own);
            if mates != self.rack_mates {
                net.set_rack(mates.clone());
                self.rack_mates = mates;
            }
        }
        self.catch_up_at = self.catch_up_at.min(cx.now() + cx.link().patience() / 10);
        cx.hasten_timer(Timer::Membership, cx.now());
    }

    /// Call it once the keeper has followed a longer chain, or the host may have been seconded.
    pub fn retry_held_request(&mut self, cx: &mut Context, keeper: &mut Keeper) {
        if let Some((from, request)) = self.held_request.take() {
            self.vote_on_root(cx, keeper, from, request);
        }
    }

    /// Returns whether this boot has just been confirmed, if only provisionally.
    pub fn confirm_if_due(&mut self, cx: &mut Context, keeper: &mut Keeper) -> bool {
        let is_answered = self.proposals.settle(cx);
        cx.lag.has_heard_root |= is_answered;
        let is_seconded = (self.seconders.as_ref()).is_some_and(|it| it.are_enough(cx));
        let has_heard_root = cx.lag.has_heard_root;
        let is_young =
            |it: &Founding| it.shows_youth(cx) || has_heard_root && cx.chain().epoch() == 1;
        if !cx.is_young() && self.founding.as_ref().is_some_and(is_young) {
            cx.be_young();
            keeper.on_young(cx);
        }
        let is_open = !cx.is_confirmed() || cx.is_provisional;
        if (has_heard_root || is_seconded) && is_open {
            cx.is_provisional = false;
            self.seconders = None;
            cx.confirm();
            // Until the keeper has noted a loss in each of its groups, this key alone shows it.
            keeper.on_epoch(cx);
            cx.persist(Key::Unconfirmed, None, Some(keeper.token_for_setting()));
            true
        } else if cx.is_young() && !cx.is_confirmed() {
            cx.is_provisional = true;
            let value = Some(disk::encode_since(&(), cx.running_ms()));
            cx.persist(Key::Unconfirmed, value, Some(keeper.token_for_setting()));
            cx.confirm();
            true
        } else {
            false
        }
    }

    /// Does what is due, and sets the timer.
    pub fn advance(&mut self, cx: &mut Context) {
        if cx.now() >= self.beat_at {
            self.beat(cx);
        }
        let due = [
            self.propose_own(cx),
            self.seconders.as_mut().and_then(|it| it.advance(cx)),
            self.founding.as_mut().and_then(|it| it.advance(cx)),
            self.heir.advance(cx),
            self.pull.advance(cx),
            self.proposals.advance(cx),
            self.steward.advance(cx),
        ];
        let next = due.into_iter().fold(Some(self.beat_at), earlier);
        cx.set_timer(Timer::Membership, next);
    }

    /// Answers with the chain, once it shows what came of the proposal.
    pub fn take_proposal(&mut self, cx: &mut Context, request: RequestId, mut proposal: Proposal) {
        // The root may need this declaration before it can record it.
        if let Proposal::Change(Change::Destroyed(host)) = proposal {
            if cx.may_give_up() {
                proposal = Proposal::GiveUp(host);
            }
            if let Err(error) = cx
                .chain()
                .judge(&proposal, cx.chain().epoch(), cx.wall_ms())
            {
                return cx.reply(request, Response::Error(error));
            }
            Movers::declare_destroyed(cx, &[host]);
            self.heir.give_up(cx, host);
        }
        self.proposals.add(cx, proposal, Some(request));
        cx.hasten_timer(Timer::Membership, cx.now());
    }
}
