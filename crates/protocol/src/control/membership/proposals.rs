//! This host's proposals, from when they are made until its own chain shows what came of them.

use std::collections::{BTreeMap, VecDeque};

use super::{Change, Epoch, GroupId, Proposal};
use crate::control::context::{Clients, Context};
use crate::control::message::membership::{Message, Numbered};
use crate::request::{Code, Error, RequestId, Response, SEE_RECOVERY};
use crate::{HostId, Nanos, earlier};

/// The wait for an answer doubles at most so often.
const MOST_DOUBLINGS: u32 = 3;

/// So many refusals of machines wait for their next knocks.
const MOST_REFUSED: usize = 1_024;

struct Pending {
    numbered: Numbered,
    /// The call that waits for it, and until when. With none it is repeated until it is answered.
    call: Option<(RequestId, Nanos)>,
    is_sent: bool,
    /// The epoch in which it was granted or refused.
    answer: Option<(Epoch, Option<Error>)>,
}

pub struct Proposals {
    pending: BTreeMap<u64, Pending>,
    refused: VecDeque<(Proposal, Error)>,
    last_number: u64,
    /// The voter that was asked last, how many times in a row with no answer, and when to ask again.
    asked: Option<HostId>,
    tries: u32,
    repeat_at: Option<Nanos>,
}

impl Proposals {
    /// Numbers them from `first`, so that an answer meant for an earlier boot matches none.
    pub fn new(first: u32) -> Self {
        Self {
            pending: BTreeMap::new(),
            refused: VecDeque::new(),
            last_number: u64::from(first) << 16,
            asked: None,
            tries: 0,
            repeat_at: None,
        }
    }

    /// A proposal of the host's own is made only once at a time.
    pub fn add(&mut self, cx: &Context, proposal: Proposal, request: Option<RequestId>) {
        let is_same = |it: &Pending| it.call.is_none() && it.numbered.proposal == proposal;
        if request.is_none() && self.pending.values().any(is_same) {
            return;
        }
        self.last_number += 1;
        let (number, seen) = (self.last_number, cx.chain().epoch());
        let pending = Pending {
            numbered: Numbered {
                number,
                seen,
                proposal,
            },
            call: request.map(|id| (id, cx.now() + cx.config().call_timeout)),
            is_sent: false,
            answer: None,
        };
        self.pending.insert(number, pending);
    }

    pub fn take_refusal(&mut self, admit: &Proposal) -> Option<Error> {
        let at = self.refused.iter().position(|it| it.0 == *admit)?;
        Some(self.refused.remove(at)?.1)
    }

    /// Stops asking for the eviction of a host that has been heard.
    pub fn spare(&mut self, host: HostId) {
        let eviction = Proposal::Change(Change::Evict(host));
        (self.pending).retain(|_, it| it.call.is_some() || it.numbered.proposal != eviction);
    }

    pub fn on_decided(&mut self, epoch: Epoch, answers: Vec<(u64, Option<Error>)>) {
        for (number, refusal) in answers {
            if let Some(pending) = self.pending.get_mut(&number) {
                pending.answer.get_or_insert((epoch, refusal));
                self.tries = 0;
            }
        }
    }

    /// Ends the proposals that are answered or out of time. Returns whether the root answered one, and
    /// so showed that this host's chain is no older than its boot.
    pub fn settle(&mut self, cx: &mut Context) -> bool {
        let (now, epoch) = (cx.now(), cx.chain().epoch());
        let is_answered = |it: &Pending| it.answer.as_ref().is_some_and(|(at, _)| *at <= epoch);
        let is_over = |_: &u64, it: &mut Pending| {
            is_answered(it) || it.call.is_some_and(|(_, deadline)| deadline <= now)
        };
        let mut is_confirmed = false;
        for (_, pending) in self.pending.extract_if(.., is_over) {
            is_confirmed |= is_answered(&pending);
            let response = match (is_answered(&pending), pending.answer) {
                (true, Some((_, None))) => Response::Chain(cx.chain().clone()),
                (true, Some((_, Some(refusal)))) => Response::Error(refusal),
                _ => Response::Error(root_is_down(cx)),
            };
            match (pending.call, pending.numbered.proposal, response) {
                (Some((request, _)), _, response) => cx.reply(request, response),
                (None, admit @ Proposal::Admit { .. }, Response::Error(refusal)) => {
                    self.refused.push_front((admit, refusal));
                    self.refused.truncate(MOST_REFUSED);
                }
                _ => {}
            }
        }
        is_confirmed
    }

    /// Sends what is due, and returns when to call it and [`Self::settle`] again.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Nanos> {
        let calls = self.pending.values().filter_map(|it| Some(it.call?.1));
        let deadline = calls.min();
        if self.pending.values().all(|it| it.answer.is_some()) {
            (self.tries, self.repeat_at) = (0, None);
            return deadline;
        }
        let Some(voters) = cx.generation(GroupId::ROOT) else {
            return deadline;
        };
        let is_late = self.repeat_at.is_some_and(|at| at <= cx.now());
        self.tries += u32::from(is_late);
        // Hosts agree on the steward unless it fails them. One that answers and gets nowhere is passed over too.
        let is_up = |host: &HostId| cx.chain().is_peer(*host) && !cx.link().is_suspect(*host);
        let up = Vec::from_iter(voters.hosts.iter().copied().filter(is_up));
        let among = if up.is_empty() { &voters.hosts } else { &up };
        let voter = among[(self.tries / MOST_DOUBLINGS) as usize % among.len()];
        // A caller that the root fails is told which of its voters are silent.
        if is_late && deadline.is_some() {
            for host in voters.hosts.clone() {
                cx.probe(host);
            }
        }
        let repeats = self.asked.replace(voter) != Some(voter) || is_late;
        let mut due = Vec::new();
        for pending in self.pending.values_mut().filter(|it| it.answer.is_none()) {
            if !std::mem::replace(&mut pending.is_sent, true) || repeats {
                due.push(pending.numbered.clone());
            }
        }
        if !due.is_empty() {
            cx.send(voter, Message::Propose(due).into());
        }
        if repeats || self.repeat_at.is_none() {
            let wait = (2 * cx.link().patience()) << (self.tries / 2).min(MOST_DOUBLINGS);
            self.repeat_at = Some(cx.now() + wait);
        }
        earlier(deadline, self.repeat_at)
    }

    /// Whether the root has left a proposal unanswered for long.
    pub fn is_overdue(&self) -> bool {
        self.tries > 0
    }

    /// Some steward must always have them, or a root that has healed would idle until the next repeat.
    pub fn send_again(&mut self) {
        for pending in self.pending.values_mut() {
            pending.is_sent = false;
        }
    }

    /// The peer may have lost what it was sent, or may be able to take it now.
    pub fn on_reset(&mut self, peer: HostId) {
        self.asked.take_if(|asked| *asked == peer);
    }
}

fn root_is_down(cx: &Context) -> Error {
    let Some((voters, advice)) = cx.generation(GroupId::ROOT).zip(root_advice(cx)) else {
        return no_chain();
    };
    let message = format!(
        "too few of hosts {:?}, which keep the membership, answer. The change may or may not take \
         effect. {advice}. If a quorum of them is lost for good, first run `tagflow restore accept` on one \
         of those that are left, and repeat this there. {SEE_RECOVERY}",
        voters.hosts
    );
    Error::new(Code::Unavailable, message)
}

/// Names the voters that the root may be waiting for, and what to do about them.
pub fn root_advice(cx: &Context) -> Option<String> {
    let mut voters = cx.generation(GroupId::ROOT)?.hosts.clone();
    voters.sort_unstable();
    let silent = voters.iter().filter(|&&host| cx.link().is_suspect(host));
    let silent = Vec::from_iter(silent.map(|host| format!("host {host}")));
    let advice = match silent.is_empty() {
        true => format!(
            "Start or mend any that `tagflow fleet {}` finds silent or faulty, or run `tagflow hosts \
             destroyed HOST` for one that will never run again",
            Vec::from_iter(voters.iter().map(HostId::to_string)).join(" ")
        ),
        false => format!(
            "Start {}, or run `tagflow hosts destroyed HOST` for one that will never run again",
            silent.join(", ")
        ),
    };
    Some(advice + &cx.disk_advice(&voters))
}

pub fn no_chain() -> Error {
    let message = format!(
        "this host has an empty disk, and has yet to hear from its cluster. If no host has its disk, the \
         cluster must be founded again. {SEE_RECOVERY}"
    );
    Error::new(Code::Unavailable, message).retry_after(200)
}
