//! A voter's copy of the root's one register.
//!
//! The register holds only the chain's [`Head`]. **A voter takes a head only once its own chain
//! reaches that head's base**, and stores it behind the chain. So a quorum that has the head has
//! every entry before it too, and the register stays small.
//!
//! The root has no recall: a voter that starts is unsure until a write catches it up.

use std::collections::VecDeque;

use super::{Context, Records};
use crate::HostId;
use crate::control::chain::GroupId;
use crate::control::disk::{self, Found, Key};
use crate::control::message::membership::{Head, Message, RootCopy, ToSteward, ToVoter};
use crate::control::register::{Bonds, Slot, Version};

/// Tells the root's disk tokens from those of keepers and members.
const TOKEN_MARK: u64 = 1 << 61;

pub struct RootVoter {
    slot: Slot<Head>,
    boot: u32,
    /// The generation in which it has forgotten nothing.
    sure_in: Option<u32>,
    last_token: u64,
    /// Votes that wait for the disk, each behind its token.
    unsynced: VecDeque<(u64, HostId, ToSteward)>,
}

impl RootVoter {
    /// Only a host that is `founding` knows that it has never voted.
    pub fn boot(found: &Found, boot: u32, founding: bool) -> Self {
        let copy = found.value(Key::Root).and_then(disk::decode::<RootCopy>);
        Self {
            slot: copy.unwrap_or_default().0,
            boot,
            sure_in: founding.then_some(0),
            last_token: TOKEN_MARK,
            unsynced: VecDeque::new(),
        }
    }

    pub fn copy(&self) -> RootCopy {
        RootCopy(self.slot.clone())
    }

    pub fn slot(&self) -> &Slot<Head> {
        &self.slot
    }
}

/// The root's part in a move of its group.
impl Context {
    pub fn is_sure_of_root(&self) -> bool {
        let generation = self.generation(GroupId::ROOT);
        generation.is_some_and(|it| Some(it.generation) == self.root.sure_in)
    }

    /// Merges a copy that came `from` a peer, and stores it ahead of any later record. It refuses, and
    /// pulls, while this host's chain is too short. Then offer the copy again later.
    pub fn install_root(&mut self, from: HostId, copy: RootCopy) -> bool {
        if let Some((_, head)) = &copy.0.accepted
            && !head.follows(self.chain())
        {
            self.send(from, Message::Beat(self.chain().tip()).into());
            return false;
        }
        self.root.slot.merge(copy.0);
        self.store(Key::Root, &self.root.copy());
        true
    }

    /// That generation names this boot, which holds its copy.
    pub fn be_sure_of_root(&mut self, generation: u32) {
        self.root.sure_in = self.root.sure_in.max(Some(generation));
    }

    pub fn retire_from_root(&mut self) {
        self.root.slot = Slot::default();
        self.erase(Key::Root);
    }
}

/// A simulator's founders start out sure, so their disks must look as if the first write had been made.
pub fn skip_first_write(cx: &mut Context) {
    if (cx.generation(GroupId::ROOT)).is_some_and(|it| it.hosts.contains(&cx.host())) {
        cx.root.slot.accepted = Some((Version::default(), Head::At(cx.chain().tip())));
        cx.store(Key::Root, &cx.root.copy());
    }
}

/// Takes a request that the keeper has admitted. The head of a write must follow the chain.
pub fn vote(cx: &mut Context, from: HostId, request: ToVoter, bonds: Option<Bonds>) {
    let (ballot, boot) = (request.ballot(), cx.root.boot);
    let memory = cx.memory(GroupId::ROOT, boot, cx.is_sure_of_root());
    let slot = &mut cx.root.slot;
    let outcome = match request {
        ToVoter::Prepare { poll, .. } => slot.promise(ballot).map(|()| ToSteward::Promise {
            ballot,
            poll,
            slot: slot.clone(),
            memory,
            bonds,
        }),
        ToVoter::Accept { version, head } => {
            (slot.accept(version, head)).map(|()| ToSteward::Accepted {
                version,
                memory,
                bonds,
            })
        }
        ToVoter::CaughtUp { boot: named, .. } => {
            if named == boot {
                cx.be_sure_of_root(ballot.generation);
            }
            return;
        }
    };
    match outcome {
        Ok(vote) => {
            cx.root.last_token += 1;
            let (token, value) = (cx.root.last_token, disk::encode(&cx.root.copy()));
            cx.root.unsynced.push_back((token, from, vote));
            cx.persist(Key::Root, Some(value), Some(token));
        }
        Err(promised) => {
            let refusal = ToSteward::Refused { ballot, promised };
            cx.send(from, Message::Steward(refusal).into());
        }
    }
}

/// Returns whether the token was the root's.
pub fn on_persisted(cx: &mut Context, token: u64) -> bool {
    if !(TOKEN_MARK..=cx.root.last_token).contains(&token) {
        return false;
    }
    while let Some((_, to, vote)) = cx.root.unsynced.pop_front_if(|held| held.0 <= token) {
        cx.send(to, Message::Steward(vote).into());
    }
    true
}
