//! What senders and receivers tell each other about flows.

use std::ops::Range;
use std::sync::Arc;

use super::fields::{Demand, Handle, Report, Tail};
use super::usage::{Rate, UsageFields};
use crate::transport::bundle::{Lineup, Row};
use crate::transport::side::Side;
use crate::{Digest, FlowKey, FlowMeta};

/// Sender to receiver: this flow is ready, and I have room for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer {
    /// A bundle has the key and stamp of its first flow, and the length of them all.
    pub key: FlowKey,
    pub meta: FlowMeta,
    pub bundle: Option<Arc<Lineup<Row>>>,
    pub sender: Handle,
    pub demand: Demand,
    pub report: Report,
}

/// An [`Offer`] of a flow that has had credit before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reoffer {
    pub sender: Handle,
    pub receiver: Handle,
    pub demand: Demand,
    pub report: Option<Report>,
}

/// Receiver to sender: send these bytes soon, or hand the credit back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    pub sender: Handle,
    pub receiver: Handle,
    pub epoch: u16,
    pub offset: u64,
    pub length: u32,
    /// A starved coflow's turn: spend it first.
    pub turn: bool,
    /// Left out if the flow's sender has been told the same.
    pub report: Option<Report>,
}

impl Grant {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.end()
    }

    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }

    /// Takes up to `most` bytes off the front.
    pub fn split_off(&mut self, most: u32) -> Self {
        let front = Self {
            length: self.length.min(most),
            ..*self
        };
        self.offset += u64::from(front.length);
        self.length -= front.length;
        front
    }

    pub fn handed_back(self, demand: Demand) -> Frame {
        let Self {
            sender,
            receiver,
            offset,
            length,
            ..
        } = self;
        Frame::Return(Return {
            sender,
            receiver,
            offset,
            length,
            demand,
        })
    }
}

/// A [`Grant`] to a sender that knows the receiver's handle. Should it reach the wrong flow, that
/// flow's bytes still go under their own handle, so none can be saved in the wrong place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct More {
    pub sender: Tail,
    pub epoch: u16,
    pub offset: u64,
    pub length: u32,
    pub turn: bool,
    pub report: Option<Report>,
}

impl More {
    pub fn of(grant: Grant) -> Self {
        Self {
            sender: Tail::of(grant.sender),
            epoch: grant.epoch,
            offset: grant.offset,
            length: grant.length,
            turn: grant.turn,
            report: grant.report,
        }
    }

    pub fn between(self, sender: Handle, receiver: Handle) -> Grant {
        Grant {
            sender,
            receiver,
            epoch: self.epoch,
            offset: self.offset,
            length: self.length,
            turn: self.turn,
            report: self.report,
        }
    }
}

/// Sender to receiver: I am too busy to spend this credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Return {
    pub sender: Handle,
    pub receiver: Handle,
    pub offset: u64,
    pub length: u32,
    pub demand: Demand,
}

/// A credit datagram is a run of these.
#[derive(Clone, Debug, PartialEq)]
pub enum Frame {
    Offer(Offer),
    Reoffer(Reoffer),
    Grant(Grant),
    More(More),
    /// The offer stands, and credit follows when the flow's place comes up.
    Queued {
        sender: Handle,
        epoch: u16,
        report: Option<Report>,
    },
    /// The offer cannot be taken yet: make it again later.
    Later {
        sender: Handle,
        epoch: u16,
    },
    Return(Return),
    /// The whole flow is durable.
    Saved {
        sender: Handle,
        digest: Option<Digest>,
        report: Option<Report>,
    },
    /// The receiver has done with a bundle. It speaks for the flows from the one numbered `first`: those with a
    /// digest are durable, and the others are to be offered alone. With none listed, it will not take the bundle.
    BundleEnded {
        sender: Handle,
        first: u8,
        digests: Vec<Option<Digest>>,
        report: Option<Report>,
    },
    Ping,
    Pong,
    /// A burst that asked for this has come.
    Heard {
        rung: u8,
    },
    /// To a sender in another rack: so many of its bytes were lost or marked, or with a negative
    /// number came after all, while each host of the receiver's rack took `load` from the core.
    Lost {
        bytes: i64,
        load: Rate,
    },
    /// The sender's answer, unless its own rack's link was busier.
    Blamed {
        bytes: i64,
    },
    /// To a rack-mate, about the link to the core or the one from it.
    Usage(Side, UsageFields),
    /// To a sender that holds or awaits credit: its receiver has begun to rush a coflow of this priority.
    MakeWay {
        priority: i8,
    },
}
