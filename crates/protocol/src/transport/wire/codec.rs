//! Frames as bytes: a lead byte, the frame's fields in postcard encoding, and then its report.
//!
//! The lead byte has the frame's type in its high four bits, then whether additions follow the
//! report, whether it is a turn or a bundle, and in the low two bits the words of the report. On a slow link
//! every byte here counts against 1%.

use serde::{Deserialize, Serialize};

use super::fields::{Report, Six};
use super::frames::{Frame, Grant, More, Offer, Reoffer, Return};
use super::rows;
use super::usage::{Rough, UsageFields};
use crate::transport::bundle::Row;
use crate::transport::side::Side;
use crate::{FlowKey, Ticket};

// No type is 0, which marks a datagram of the control plane.
const OFFER: u8 = 1;
const REOFFER: u8 = 2;
const GRANT: u8 = 3;
const MORE: u8 = 4;
const QUEUED: u8 = 5;
const LATER: u8 = 6;
const RETURN: u8 = 7;
const SAVED: u8 = 8;
const PING: u8 = 9;
const PONG: u8 = 10;
const HEARD: u8 = 11;
const LOST: u8 = 12;
const USAGE: u8 = 13;
const MAKE_WAY: u8 = 14;
/// Has no fields. The kinds of later versions are in its additions, where this one can skip them.
const NEW_KIND: u8 = 15;

/// What a later version has added follows, as a string of bytes with its length.
const ADDITIONS: u8 = 0b1000;
/// Marks a grant as a turn, and an offer or an acknowledgement as that of a bundle.
const VARIANT: u8 = 0b100;
const REPORT_WORDS: u8 = 0b11;

/// No frame encodes to more than this.
pub const FRAME_BYTES: usize = 1_152;

struct Writer<'a>(&'a mut [u8; FRAME_BYTES]);

impl<'a> Writer<'a> {
    fn put(
        self,
        kind: u8,
        variant: bool,
        fields: impl Serialize,
        report: Option<Report>,
    ) -> &'a [u8] {
        let report = Report::trimmed(&report);
        let lead = kind << 4 | (u8::from(variant) * VARIANT) | (report.len() / Report::WORD) as u8;
        let written = postcard::to_slice(&(lead, fields), self.0);
        let end = written.expect("frames have a bounded size").len();
        self.0[end..][..report.len()].copy_from_slice(report);
        &self.0[..end + report.len()]
    }
}

pub fn encode(frame: Frame, buffer: &mut [u8; FRAME_BYTES]) -> &[u8] {
    let (out, six) = (Writer(buffer), Six::of);
    match frame {
        Frame::Offer(offer) => {
            let (FlowKey { ticket, flow }, meta) = (offer.key, offer.meta);
            // Random numbers are shorter at their full width than as varints.
            let ticket = (ticket.micros, ticket.host, ticket.salt.to_le_bytes());
            let fields = (ticket, flow, meta, six(offer.sender), offer.demand);
            match offer.bundle {
                None => out.put(OFFER, false, fields, Some(offer.report)),
                Some(rows) => out.put(OFFER, true, (fields, rows::pack(&rows)), Some(offer.report)),
            }
        }
        Frame::Reoffer(offer) => {
            let fields = (six(offer.sender), six(offer.receiver), offer.demand);
            out.put(REOFFER, false, fields, offer.report)
        }
        Frame::Grant(grant) => {
            let handles = (six(grant.sender), six(grant.receiver));
            let fields = (
                handles,
                grant.epoch.to_le_bytes(),
                grant.offset,
                grant.length,
            );
            out.put(GRANT, grant.turn, fields, grant.report)
        }
        Frame::More(more) => {
            let fields = (
                more.sender,
                more.epoch.to_le_bytes(),
                more.offset,
                more.length,
            );
            out.put(MORE, more.turn, fields, more.report)
        }
        Frame::Queued {
            sender,
            epoch,
            report,
        } => out.put(QUEUED, false, (six(sender), epoch.to_le_bytes()), report),
        Frame::Later { sender, epoch } => {
            out.put(LATER, false, (six(sender), epoch.to_le_bytes()), None)
        }
        Frame::Return(back) => {
            let handles = (six(back.sender), six(back.receiver));
            out.put(
                RETURN,
                false,
                (handles, back.offset, back.length, back.demand),
                None,
            )
        }
        Frame::Saved {
            sender,
            digest,
            report,
        } => out.put(SAVED, false, (six(sender), digest), report),
        Frame::BundleEnded {
            sender,
            first,
            digests,
            report,
        } => out.put(SAVED, true, (six(sender), first, digests), report),
        Frame::MakeWay { priority } => out.put(MAKE_WAY, false, priority, None),
        Frame::Ping => out.put(PING, false, (), None),
        Frame::Pong => out.put(PONG, false, (), None),
        Frame::Heard { rung } => out.put(HEARD, false, rung, None),
        Frame::Lost { bytes, load } => out.put(LOST, false, (bytes, Some(Rough::of(load))), None),
        Frame::Blamed { bytes } => out.put(LOST, false, (bytes, None::<Rough>), None),
        Frame::Usage(side, usage) => out.put(USAGE, false, (side == Side::Receives, usage), None),
    }
}

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn take<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(value)
    }

    fn handle(&mut self) -> Option<u64> {
        self.take().map(Six::get)
    }

    fn epoch(&mut self) -> Option<u16> {
        self.take().map(u16::from_le_bytes)
    }

    /// The outer `None` is for a report that does not decode.
    fn report(&mut self, lead: u8) -> Option<Option<Report>> {
        let bytes = usize::from(lead & REPORT_WORDS) * Report::WORD;
        let sent = self.0.split_off(..bytes);
        sent.filter(|_| bytes <= size_of::<Report>())
            .map(Report::padded)
    }

    /// The inner `None` is for a frame of a new kind.
    fn whole_frame(&mut self) -> Option<Option<Frame>> {
        let lead: u8 = self.take()?;
        let frame = match lead >> 4 {
            NEW_KIND => None,
            _ => Some(self.frame(lead)?),
        };
        if lead & ADDITIONS != 0 {
            self.take::<&[u8]>()?;
        }
        Some(frame)
    }

    fn offer(&mut self, lead: u8) -> Option<Offer> {
        let ticket = Ticket {
            micros: self.take()?,
            host: self.take()?,
            salt: u32::from_le_bytes(self.take()?),
        };
        let (flow, meta) = self.take()?;
        Some(Offer {
            key: FlowKey { ticket, flow },
            meta,
            sender: self.handle()?,
            demand: self.take()?,
            bundle: match lead & VARIANT {
                0 => None,
                _ => Some(rows::unpack(Row { flow, meta }, self.take()?)?),
            },
            report: self.report(lead)??,
        })
    }

    fn frame(&mut self, lead: u8) -> Option<Frame> {
        let turn = lead & VARIANT != 0;
        Some(match lead >> 4 {
            OFFER => Frame::Offer(self.offer(lead)?),
            REOFFER => Frame::Reoffer(Reoffer {
                sender: self.handle()?,
                receiver: self.handle()?,
                demand: self.take()?,
                report: self.report(lead)?,
            }),
            GRANT => Frame::Grant(Grant {
                sender: self.handle()?,
                receiver: self.handle()?,
                epoch: self.epoch()?,
                offset: self.take()?,
                length: self.take()?,
                turn,
                report: self.report(lead)?,
            }),
            MORE => Frame::More(More {
                sender: self.take()?,
                epoch: self.epoch()?,
                offset: self.take()?,
                length: self.take()?,
                turn,
                report: self.report(lead)?,
            }),
            QUEUED => Frame::Queued {
                sender: self.handle()?,
                epoch: self.epoch()?,
                report: self.report(lead)?,
            },
            LATER => Frame::Later {
                sender: self.handle()?,
                epoch: self.epoch()?,
            },
            RETURN => Frame::Return(Return {
                sender: self.handle()?,
                receiver: self.handle()?,
                offset: self.take()?,
                length: self.take()?,
                demand: self.take()?,
            }),
            SAVED if lead & VARIANT != 0 => Frame::BundleEnded {
                sender: self.handle()?,
                first: self.take()?,
                digests: self.take()?,
                report: self.report(lead)?,
            },
            SAVED => Frame::Saved {
                sender: self.handle()?,
                digest: self.take()?,
                report: self.report(lead)?,
            },
            MAKE_WAY => Frame::MakeWay {
                priority: self.take()?,
            },
            PING => Frame::Ping,
            PONG => Frame::Pong,
            LOST => match self.take::<(i64, Option<Rough>)>()? {
                (bytes, Some(load)) => Frame::Lost {
                    bytes,
                    load: load.finite(),
                },
                (bytes, None) => Frame::Blamed { bytes },
            },
            USAGE => {
                let (inward, fields): (bool, UsageFields) = self.take()?;
                Frame::Usage(if inward { Side::Receives } else { Side::Sends }, fields)
            }
            HEARD => Frame::Heard { rung: self.take()? },
            _ => return None,
        })
    }
}

/// The frames of a datagram but for those of new kinds, up to the first that does not decode.
pub struct Frames<'a> {
    reader: Reader<'a>,
    all_known: bool,
}

impl Frames<'_> {
    /// Whether none has been left out so far.
    pub fn all_known(&self) -> bool {
        self.all_known
    }
}

impl Iterator for Frames<'_> {
    type Item = Frame;

    fn next(&mut self) -> Option<Frame> {
        while !self.reader.0.is_empty() {
            match self.reader.whole_frame() {
                Some(Some(frame)) => return Some(frame),
                Some(None) => {}
                None => self.reader.0 = &[],
            }
            self.all_known = false;
        }
        None
    }
}

pub fn frames(datagram: &[u8]) -> Frames<'_> {
    Frames {
        reader: Reader(datagram),
        all_known: true,
    }
}

/// An encoded frame with made-up additions. A `Saved` also gets a frame of a new kind before it.
pub fn as_next_version(frame: &[u8]) -> Vec<u8> {
    const MADE_UP: &[u8] = b"\x04next";
    let new_kind = match frame[0] >> 4 {
        SAVED => [&[NEW_KIND << 4 | ADDITIONS], MADE_UP].concat(),
        _ => Vec::new(),
    };
    [&new_kind[..], &[frame[0] | ADDITIONS], &frame[1..], MADE_UP].concat()
}
