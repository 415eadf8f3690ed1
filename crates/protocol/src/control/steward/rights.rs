//! A sender judges a source by the coflow's tenant and by the user that the source names. So the
//! log takes only sources for which those give the rights of whoever made the call.

use super::Steward;
use crate::control::context::portion::DEFAULT_TENANT;
use crate::control::record::{Entry, Record};
use crate::control::shares::routes::undecodable;
use crate::manifest::{ROOT_RIGHTS, Source};
use crate::request::{Caller, Code, Error};

impl Steward {
    /// A batch or a reroute as the log is to have it. An operator's call on another tenant's
    /// coflow may name or move sources only if it is root's, and they then say so.
    pub(super) fn with_rights_of(
        &self,
        caller: &Caller,
        record: &Record,
        entry: Entry,
    ) -> Result<Entry, Error> {
        let log = &self.term.log;
        let is_stored = |at| log.get(at).digest == entry.digest;
        if caller.tenant == record.tenant || log.position_like(&entry).is_some_and(is_stored) {
            return Ok(entry);
        }
        let permit = |user: Option<u32>| {
            let message = "only root or the daemon's user, with no tenant of its own, may name or \
                           move sources in another tenant's coflow";
            has_root_rights(caller, user)
                .then_some(())
                .ok_or_else(|| Error::new(Code::SourceForbidden, message))
        };
        if let Some(mut batch) = entry.unpack() {
            (batch.senders()).try_for_each(|sender| permit(sender.source.user()))?;
            batch.limit_to(ROOT_RIGHTS);
            let packed = Entry::pack(entry.number(), &batch)?;
            return Ok(entry.task.into_iter().fold(packed, Entry::of_task));
        }
        let mut reroute = entry.unpack_reroute().ok_or_else(undecodable)?;
        for one in &mut reroute.senders {
            permit(reroute.user)?;
            one.source = one.source.take().map(|(source, bytes)| {
                let (user, source) = (ROOT_RIGHTS, source.into());
                (Source::AsUser { user, source }, bytes)
            });
        }
        Entry::pack_reroute(entry.number(), &reroute)
    }
}

/// Whether a call is that of root or the daemon's user. The default tenant has no token, and its
/// other callers are known by their user IDs.
pub(super) fn has_root_rights(caller: &Caller, user: Option<u32>) -> bool {
    caller.tenant == DEFAULT_TENANT && user.is_none()
}
