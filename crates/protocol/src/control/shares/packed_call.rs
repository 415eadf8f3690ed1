//! All the work on a call's manifest that needs none of the host's state. It grows with the flows, so a
//! driver does it on a thread of its own, and other coflows do not wait for it.

use std::collections::{BTreeMap, BTreeSet};

use crate::HostId;
use crate::control::record::Entry;
use crate::control::shares::sizes::{self, Fan};
use crate::control::shares::survey::Survey;
use crate::control::shares::{self, Part};
use crate::manifest::Batch;
use crate::request::{Call, Error, Estimate};

/// A call whose batch has been checked and compressed.
#[derive(Clone, Debug)]
pub struct PackedCall {
    pub(in crate::control) entry: Entry,
    /// Those that it names, which only the chain can check.
    pub(in crate::control) hosts: BTreeSet<HostId>,
    pub(in crate::control) expanded_bytes: u64,
    pub(in crate::control) purpose: Purpose,
}

#[derive(Clone, Debug)]
pub(in crate::control) enum Purpose {
    Submit {
        estimate: Option<Estimate>,
        lease_ms: Option<u64>,
        cut: Box<Cut>,
    },
    Add,
}

/// A whole coflow, cut into its members' parts.
#[derive(Clone, Debug)]
pub struct Cut {
    pub flows: u64,
    pub bytes: Option<u64>,
    pub has_late: bool,
    pub survey: Survey,
    pub fans: Vec<Fan>,
    pub parts: BTreeMap<HostId, Part>,
}

impl Cut {
    pub fn of(batch: Batch, estimate: Option<Estimate>) -> Self {
        let has_late = batch.senders().any(|sender| sender.late);
        let mut survey = Survey::new(Some(&batch), estimate);
        Self {
            flows: shares::flows(&batch),
            bytes: sizes::bytes(&batch),
            has_late,
            fans: sizes::fans(0, &batch),
            parts: shares::split(&mut survey, 0, batch, |_| true),
            survey,
        }
    }
}

impl PackedCall {
    fn of(
        number: u32,
        batch: Batch,
        purpose: impl FnOnce(Batch) -> Purpose,
    ) -> Result<Self, Error> {
        let expanded_bytes = shares::check(&batch)?;
        let mut hosts = BTreeSet::new();
        hosts.extend(shares::hosts(&batch));
        Ok(Self {
            entry: Entry::pack(number, &batch)?,
            hosts,
            expanded_bytes,
            purpose: purpose(batch),
        })
    }
}

impl Call {
    pub fn is_submission(&self) -> bool {
        match self {
            Self::Packed(packed) => matches!(packed.purpose, Purpose::Submit { .. }),
            call => matches!(call, Self::Submit { .. }),
        }
    }

    /// Turns a call that has a batch into a [`Call::Packed`], and leaves any other as it is.
    pub fn packed(self) -> Result<Self, Error> {
        let packed = match self {
            Self::Submit {
                whole: Some(batch),
                estimate,
                lease_ms,
            } => PackedCall::of(0, batch, |batch| Purpose::Submit {
                estimate,
                lease_ms,
                cut: Box::new(Cut::of(batch, estimate)),
            }),
            Self::Add { number, batch } => PackedCall::of(number, batch, |_| Purpose::Add),
            Self::Attempt {
                number,
                task,
                batch,
            } => PackedCall::of(number, batch, |_| Purpose::Add).map(|call| PackedCall {
                entry: call.entry.of_task(task),
                ..call
            }),
            call => return Ok(call),
        };
        Ok(Self::Packed(Box::new(packed?)))
    }
}
