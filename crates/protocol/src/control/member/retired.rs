//! Keeps a [retired](crate::control::record::holdings::LotCopy::is_retired) copy until the gate has let it go.
//!
//! The release before this one does not see such a copy in the record, and its steward would have it deleted. So the
//! holder obeys only the steward that has briefed it. It also stores the copy under a made-up ID, so that if it is
//! rolled back itself, it keeps the bytes as [unclaimed](super::unclaimed).

use super::Members;
use super::coflow::Member;
use super::state::Admission;
use super::unclaimed::made_up_id;
use crate::control::context::{Context, Records};
use crate::control::disk::{self, Key, StoredAlias};
use crate::{CoflowId, HostId, Ticket, codec};

/// It differs from every adopted ticket's ID, which that release replaces as soon as any steward names the ticket.
fn alias_of(ticket: Ticket) -> CoflowId {
    let mut id = made_up_id(ticket);
    id.0[6] |= 8;
    id
}

impl Member {
    pub fn store_admission(&self, cx: &mut Context) {
        let (id, alias, since_ms) = (self.id, alias_of(self.ticket), self.since_ms);
        let value = match self.is_retired {
            true => codec::encode(&StoredAlias {
                alias,
                since_ms,
                id,
            }),
            false => disk::encode_since(&id, since_ms),
        };
        cx.persist(Key::Admitted(self.ticket), Some(value), None);
        cx.erase(Key::Member(self.ticket));
    }

    pub fn set_retired(&mut self, cx: &mut Context, is_retired: bool) {
        if std::mem::replace(&mut self.is_retired, is_retired) != is_retired {
            self.admission = (self.admission.key()).map_or(Admission::Restored, Admission::Stored);
            self.store_admission(cx);
        }
    }
}

impl Members {
    pub(super) fn may_drop(&self, steward: HostId, ticket: Ticket) -> bool {
        let retired = self.members.get(&ticket).filter(|it| it.is_retired);
        retired.is_none_or(|it| it.tie.leader().is_some_and(|term| term.host == steward))
            || self.sample(ticket).is_none()
    }
}
