//! Adds a reroute to the log. Like a batch, it is chosen first and shared afterwards.

use super::Steward;
use super::held::Hold;
use super::quota::{check_memory, check_quota};
use super::rights::has_root_rights;
use crate::control::config::{MAX_EXPANDED_BYTES, MAX_MANIFEST_BYTES, MAX_REROUTES};
use crate::control::context::turns::Pause;
use crate::control::context::{Context, Stewardship};
use crate::control::record::payer::Payer;
use crate::control::record::{Entry, Record};
use crate::control::shares::check_none_left;
use crate::control::shares::footprint::SMALL_LOG_BYTES;
use crate::control::shares::routes::Check;
use crate::request::{Caller, Code, Error};

/// The reroute of the call that was held last. Nothing else happens until it is in the log, or refused.
pub struct Vetting {
    entry: Entry,
    check: Check,
    payer: Payer,
}

impl Steward {
    /// Returns its position in the log. If it is not there yet, [`Self::vet_reroute`] must follow.
    pub(super) fn reroute(
        &mut self,
        cx: &mut Context,
        record: &Record,
        caller: &Caller,
        entry: Entry,
    ) -> Result<u32, Error> {
        let log = &mut self.term.log;
        if let Some(position) = log.position_like(&entry) {
            let same = log.get(position).digest == entry.digest;
            return same.then_some(position).ok_or_else(conflict);
        } else if let Some(error) = record.failure() {
            return Err(error.clone());
        }
        let unreadable = || Error::new(Code::BadManifest, "the reroute cannot be decoded");
        let reroute = entry.unpack_reroute().ok_or_else(unreadable)?;
        check_none_left(reroute.moves().map(|one| one.to), cx.chain())?;
        for from in reroute.receivers.iter().map(|one| one.from) {
            // A stand-in would need the sources, which may have left too.
            if self
                .crew
                .as_ref()
                .is_some_and(|it| it.is_departed(cx, from) && it.has_heir(cx, from))
            {
                let message = format!(
                    "host {from} has handed its flows over, so reroute them after the verdict"
                );
                return Err(Error::new(Code::Conflict, message));
            }
        }
        let manifest_bytes = log.bytes_with(&entry);
        if log.reroutes().len() >= MAX_REROUTES
            || manifest_bytes > MAX_MANIFEST_BYTES as u64
            || log.expanded_bytes() + reroute.expanded_bytes() > MAX_EXPANDED_BYTES
        {
            let message = format!(
                "a coflow may have {MAX_REROUTES} reroutes, which with its manifests compress to \
                 {MAX_MANIFEST_BYTES} bytes and expand to {MAX_EXPANDED_BYTES}"
            );
            return Err(Error::new(Code::TooLarge, message));
        }
        let held_bytes = log.held_bytes_with(&entry);
        check_quota(cx, &record.tenant, self.holding, held_bytes)?;
        // A small one passes, as it may be all that can save the coflow.
        if record.is_limited && manifest_bytes - log.bytes() > SMALL_LOG_BYTES {
            check_memory(cx, &record.tenant, self.holding, held_bytes)?;
        }
        let (now, payer) = (cx.now(), Payer::of(&record.tenant));
        if !(cx.turns().0).may_reroute(now, payer, Check::most_bytes(log)) {
            let message = format!(
                "host {} is being sent too many reroutes of large coflows: put many moves in one",
                cx.host()
            );
            return Err((Error::new(Code::Overloaded, message).at(cx.host())).retry_after(200));
        }
        let by_root = has_root_rights(caller, reroute.user);
        let (check, position) = (Check::new(log, reroute, by_root)?, log.len());
        self.vetting = Some(Box::new(Vetting {
            entry,
            check,
            payer,
        }));
        Ok(position)
    }

    pub(super) fn vet_reroute(&mut self, cx: &mut Context) -> Result<(), Pause> {
        let (log, mut outcome) = (&mut self.term.log, Ok(()));
        while let Some(vetting) = self.vetting.as_mut().filter(|_| outcome.is_ok())
            && let Some(work) = vetting.check.next_work(log)
        {
            cx.spend(work)?;
            outcome = vetting.check.step(log);
        }
        let Some(vetting) = self.vetting.take() else {
            return Ok(());
        };
        let now = cx.now();
        (cx.turns().0).charge_reroute(now, vetting.payer, vetting.check.bytes);
        if let Err(error) = outcome {
            self.taken.edit(Vec::pop);
            self.held.replace_last(Hold::Error(error));
            return Ok(());
        }
        log.push(vetting.entry);
        let tip = log.tip();
        self.charge_tenant(cx);
        self.change(|record| record.tip = tip);
        Ok(())
    }
}

pub(super) fn conflict() -> Error {
    Error::new(Code::Conflict, "a reroute with this number has other moves")
}
