//! How a host that [may lack records](crate::control::context::Context::may_lack_roles) finds the coflows that
//! it sends for, once it drains.
//!
//! In each group it asks enough keepers to include one of every quorum. It then calls the steward of each coflow that
//! they name, which sends its share ahead of the answer. No clock has a say.

use std::collections::{BTreeMap, BTreeSet};

use super::{Origin, own_caller};
use crate::control::Control;
use crate::control::chain::GroupId;
use crate::control::context::Timer;
use crate::control::message::{Message, Op, RolesQuestion};
use crate::request::{Code, Response};
use crate::{CoflowId, HostId, Ticket};

/// So many groups are asked about at a time, and so many stewards called.
const WINDOW: usize = 32;

pub struct Search {
    doubt: u32,
    unasked: Vec<GroupId>,
    /// The keepers that have answered, each with its generation.
    open: BTreeMap<GroupId, BTreeSet<(u32, HostId)>>,
    uncalled: BTreeMap<CoflowId, Ticket>,
    called: BTreeMap<CoflowId, Ticket>,
}

impl Control {
    fn doubt_to_end(&self) -> Option<u32> {
        self.cx.doubt_of_roles().filter(|_| self.cx.is_draining())
    }

    #[inline]
    pub(in crate::control) fn begin_search_of_roles(&mut self) {
        if let Some(doubt) = self.doubt_to_end()
            && self.front.roles.as_ref().is_none_or(|it| it.doubt != doubt)
        {
            let groups = self.cx.groups().all().filter(|&it| it != GroupId::ROOT);
            self.front.roles = Some(Box::new(Search {
                doubt,
                unasked: groups.collect(),
                open: BTreeMap::new(),
                uncalled: BTreeMap::new(),
                called: BTreeMap::new(),
            }));
            self.cx.hasten_timer(Timer::Roles, self.cx.now());
        }
    }

    /// Repeats what has had no answer.
    pub(in crate::control) fn review_roles(&mut self) {
        let doubt = self.doubt_to_end();
        self.front.roles.take_if(|it| Some(it.doubt) != doubt);
        if let Some(search) = &self.front.roles {
            for group in Vec::from_iter(search.open.keys().copied()) {
                self.ask_about_roles(group);
            }
            let again = self.cx.now() + self.cx.link().patience();
            self.cx.set_timer(Timer::Roles, again);
            self.advance_search();
        }
    }

    fn ask_about_roles(&mut self, group: GroupId) {
        let cx = &mut self.cx;
        let (Some(search), Some(voters)) = (&self.front.roles, cx.generation(group).cloned())
        else {
            return;
        };
        let (doubt, generation) = (search.doubt, voters.generation);
        let question = Message::WhichRoles(RolesQuestion {
            doubt,
            group,
            generation,
        });
        for host in voters.hosts {
            match search.open[&group].contains(&(generation, host)) {
                true => {}
                false if host == cx.host() => cx.send(host, question.clone()),
                false => cx.send_casually(host, question.clone()),
            }
        }
    }

    fn advance_search(&mut self) {
        while let Some(search) = &mut self.front.roles {
            if search.open.len() < WINDOW
                && let Some(group) = search.unasked.pop()
            {
                search.open.insert(group, BTreeSet::new());
                self.ask_about_roles(group);
            } else if search.called.len() < WINDOW
                && let Some((id, ticket)) = search.uncalled.pop_first()
            {
                if !self.members.has(ticket) && search.called.insert(id, ticket).is_none() {
                    let origin = Origin::Role(search.doubt);
                    self.start_call(id, own_caller(), Op::Rejoin(ticket, None), origin);
                }
            } else {
                if search.open.is_empty() && search.called.is_empty() {
                    self.cx.end_doubt_of_roles(search.doubt);
                    self.front.roles = None;
                }
                return;
            }
        }
    }

    pub(in crate::control) fn on_roles(
        &mut self,
        from: HostId,
        question: RolesQuestion,
        coflows: Vec<(CoflowId, Ticket)>,
    ) {
        let RolesQuestion {
            doubt,
            group,
            generation,
        } = question;
        let search = self.front.roles.as_mut().filter(|it| it.doubt == doubt);
        let Some((search, voters)) = search.zip(self.cx.generation(group)) else {
            return;
        };
        let Some(answers) = search.open.get_mut(&group) else {
            return;
        };
        answers.insert((generation, from));
        search.uncalled.extend(coflows);
        let has_answered = |host: &&HostId| answers.contains(&(voters.generation, **host));
        if voters.hosts.iter().filter(has_answered).count() >= voters.keepers().witnesses() {
            search.open.remove(&group);
        }
        self.advance_search();
    }

    pub(super) fn on_role_called(&mut self, doubt: u32, id: CoflowId, response: &Response) {
        if let Some(search) = self.front.roles.as_mut().filter(|it| it.doubt == doubt)
            && let Some(ticket) = search.called.remove(&id)
        {
            if matches!(response, Response::Error(it) if matches!(it.code, Code::Unavailable | Code::Overloaded))
            {
                // The timer takes it up again.
                search.uncalled.insert(id, ticket);
            } else {
                self.advance_search();
            }
        }
    }
}
