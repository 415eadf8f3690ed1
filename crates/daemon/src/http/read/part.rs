//! The runs of flows that an answer is made of: which copy each may come from, and how it is framed.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use tagflow_api::frame::Header;
use tagflow_api::{Code, FlowId};
use tagflow_store::{Content, Span};

use crate::http::Refusal;

/// Shorter runs are copied together, which costs less than writing each to the socket.
const JOIN_BYTES: usize = 16 << 10;

pub fn replaced(FlowId { batch, index }: FlowId) -> Refusal {
    let message = format!(
        "flow {index} of batch {batch} has other bytes than the read began with: drop them, and \
         read it from the start"
    );
    Refusal::new(Code::SourceChanged, message)
}

fn perhaps_replaced(FlowId { batch, index }: FlowId) -> Refusal {
    let message = format!(
        "flow {index} of batch {batch} was sent again, so `offset` alone could join two versions: \
         give the `digest` that the first answer had, or read it from the start"
    );
    Refusal::new(Code::SourceChanged, message)
}

/// What goes before each flow's bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Framing {
    pub headers: bool,
    pub checksums: bool,
    pub digests: bool,
}

impl Framing {
    fn write(self, flow: FlowId, content: Content, out: &mut BytesMut) {
        let length = content.length;
        if self.headers {
            out.extend_from_slice(&Header { flow, length }.encode());
        }
        if self.checksums {
            out.extend_from_slice(&content.crc32c.to_be_bytes());
        }
        if self.digests {
            out.extend_from_slice(&content.digest.0);
        }
    }
}

/// A run of one flow's bytes.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub flow: FlowId,
    pub flow_bytes: u64,
    /// Of the copy that was located, if that is known.
    pub digest: Option<tagflow_protocol::Digest>,
    /// No earlier read can have had another version.
    pub original: bool,
    /// It carries on an earlier read, whose version the client has not named.
    pub joins_blindly: bool,
    /// It is the answer's first of this flow.
    pub leads: bool,
    pub span: Span,
}

impl Part {
    /// Refuses other bytes than were located. A slow reader's key can outlive its copy, and come to
    /// name one that has yet to be proved.
    pub fn check(&self, found: &Content) -> Result<(), Refusal> {
        let same =
            self.flow_bytes == found.length && self.digest.is_none_or(|it| it == found.digest);
        same.then_some(()).ok_or_else(|| replaced(self.flow))
    }

    /// Refuses to read from the copy that is `located` now, if that could join two versions.
    pub fn check_place(&self, located: &Self) -> Result<(), Refusal> {
        if located.flow_bytes != self.flow_bytes {
            Err(replaced(self.flow))
        } else if self.joins_blindly && !located.original {
            Err(perhaps_replaced(self.flow))
        } else {
            Ok(())
        }
    }
}

#[derive(Debug)]
pub struct Failure {
    pub flow: FlowId,
    pub refusal: Refusal,
    /// A flow's length has been promised, so there is no place left to report the failure.
    pub within_flow: bool,
}

impl From<Failure> for Refusal {
    fn from(failure: Failure) -> Self {
        failure.refusal
    }
}

impl Failure {
    pub fn into_frame(self, framing: Framing) -> io::Result<Bytes> {
        if self.within_flow {
            return Err(io::Error::other(self.refusal.0));
        }
        let (mut frame, length) = (BytesMut::new(), Header::FAILED);
        framing.write(
            self.flow,
            Content {
                length,
                ..Content::default()
            },
            &mut frame,
        );
        frame.extend(serde_json::to_vec(&self.refusal.0)?);
        Ok(frame.freeze())
    }
}

/// Puts each part's header before its bytes. `data` is all their bytes, cut anywhere.
pub fn framed(
    framing: Framing,
    parts: &[Part],
    contents: &[Content],
    data: Vec<Bytes>,
) -> Vec<Bytes> {
    let (mut data, mut current) = (data.into_iter(), Bytes::new());
    let (mut chunks, mut joined) = (Vec::new(), BytesMut::new());
    for (part, content) in parts.iter().zip(contents) {
        if part.leads {
            framing.write(part.flow, *content, &mut joined);
        }
        let mut left = part.span.length as usize;
        while left > 0 {
            if !current.has_remaining() {
                current = data.next().expect("the store returns every byte asked for");
            }
            let run = current.split_to(left.min(current.len()));
            left -= run.len();
            if run.len() < JOIN_BYTES {
                joined.extend_from_slice(&run);
            } else {
                chunks.extend([joined.split().freeze(), run]);
            }
        }
    }
    chunks.push(joined.freeze());
    chunks.retain(|chunk| !chunk.is_empty());
    chunks
}
