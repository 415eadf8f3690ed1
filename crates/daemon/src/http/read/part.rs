//! The runs of flows that an answer is made of: which copy each may come from, and how it is framed.

use std::io;

use bytes::{BufMut, Bytes, BytesMut};
use tagflow_api::frame::Header;
use tagflow_api::{Code, FlowId};
use tagflow_protocol::request::{Location, Sight};
use tagflow_store::{Content, Room, Span};

use crate::http::Refusal;

/// Shorter runs are copied together, which costs less than writing each to the socket.
const JOIN_BYTES: usize = 32 << 10;
/// With a checksum and a digest.
const MOST_HEADER_BYTES: usize = 36;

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
    fn write(self, flow: FlowId, content: Content, out: &mut impl BufMut) {
        let length = content.length;
        if self.headers {
            out.put_slice(&Header { flow, length }.encode());
        }
        if self.checksums {
            out.put_slice(&content.crc32c.to_be_bytes());
        }
        if self.digests {
            out.put_slice(&content.digest.0);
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
    /// Its frame has only some of the flow's bytes: from where the leading part starts, up to here.
    pub excerpt: Option<u64>,
    pub span: Span,
}

pub type Located = Result<Part, Failure>;

impl Part {
    pub fn whole(flow: FlowId, location: Location) -> Self {
        let (key, offset, length) = (location.key, 0, location.length);
        Self {
            flow,
            flow_bytes: length,
            digest: location.digest,
            original: location.original,
            joins_blindly: false,
            leads: true,
            excerpt: None,
            span: Span {
                key,
                offset,
                length,
            },
        }
    }

    /// Whether it has the last bytes of its frame.
    pub fn ends(&self) -> bool {
        self.span.offset + self.span.length == self.excerpt.unwrap_or(self.flow_bytes)
    }

    pub fn seen(flow: FlowId, sight: Sight) -> Option<Self> {
        match sight {
            Sight::Readable(location) => Some(Self::whole(flow, location)),
            Sight::Unsaved | Sight::Withheld => None,
        }
    }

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

/// Puts each part's header before its bytes. `data` is all their bytes, cut anywhere. Headers and
/// short runs are copied once, into `room` of the size that it is asked for.
pub fn framed(
    framing: Framing,
    parts: &[Part],
    contents: &[Content],
    data: Vec<Bytes>,
    room: impl FnOnce(usize) -> Room,
) -> Vec<Bytes> {
    // A run ends with its part or with its chunk, which bounds the short ones.
    let short = |length: usize| length.min(JOIN_BYTES);
    let most = parts
        .iter()
        .map(|it| MOST_HEADER_BYTES + it.span.length as usize);
    let ends = parts
        .iter()
        .map(|it| MOST_HEADER_BYTES + short(it.span.length as usize));
    let cuts = data.iter().map(|chunk| short(chunk.len()));
    let mut room = room(usize::min(most.sum(), ends.chain(cuts).sum()));
    let (size, mut free) = (room.as_ref().len(), room.as_mut());
    // Each long run, and how much is copied before it.
    let mut long = Vec::new();
    let (mut data, mut chunk, mut rest) = (data.iter(), &Bytes::new(), &[][..]);
    for (part, content) in parts.iter().zip(contents) {
        if part.leads {
            framing.write(part.flow, *content, &mut free);
        }
        let mut left = part.span.length as usize;
        while left > 0 {
            if rest.is_empty() {
                chunk = data.next().expect("the store returns every byte asked for");
                rest = chunk;
            }
            let run;
            (run, rest) = rest.split_at(left.min(rest.len()));
            left -= run.len();
            match run.len() < JOIN_BYTES {
                true => free.put_slice(run),
                false => long.push((size - free.len(), chunk.slice_ref(run))),
            }
        }
    }
    long.push((size - free.len(), Bytes::new()));
    let (copied, mut start, mut chunks) = (Bytes::from_owner(room), 0, Vec::new());
    for (end, run) in long {
        chunks.extend([copied.slice(start..end), run]);
        start = end;
    }
    chunks.retain(|chunk| !chunk.is_empty());
    chunks
}

#[cfg(test)]
#[test]
fn headers_stand_before_their_flows_wherever_the_bytes_are_cut() {
    use tagflow_protocol::request::Lapse;
    use tagflow_protocol::{FlowKey, Ticket};

    let lengths = [0, 5, 3 * JOIN_BYTES, 0, JOIN_BYTES - 1, JOIN_BYTES, 1, 0];
    let all = Bytes::from_iter((0..lengths.iter().sum()).map(|n: usize| (n % 251) as u8));
    let (headers, checksums, digests) = (true, true, true);
    let framing = Framing {
        headers,
        checksums,
        digests,
    };
    let (mut parts, mut contents, mut expected) = (Vec::new(), Vec::new(), Vec::new());
    let mut rest = all.clone();
    for (index, bytes) in (0..).zip(lengths) {
        let (batch, length, micros, host, salt) = (0, bytes as u64, 0, 0, 0);
        let (ticket, flow) = (
            Ticket { micros, host, salt },
            tagflow_protocol::FlowId { batch, index },
        );
        let (key, digest, original, lapse) = (FlowKey { ticket, flow }, None, true, Lapse::Never);
        let part = Part::whole(
            FlowId { batch, index },
            Location {
                key,
                length,
                digest,
                original,
                lapse,
            },
        );
        let content = Content {
            length,
            crc32c: index,
            ..Content::default()
        };
        framing.write(part.flow, content, &mut expected);
        expected.extend(rest.split_to(bytes));
        parts.push(part);
        contents.push(content);
    }
    for step in [
        1,
        1_000,
        JOIN_BYTES - 1,
        JOIN_BYTES + 4,
        2 * JOIN_BYTES,
        all.len(),
    ] {
        let data = all.chunks(step).map(|it| all.slice_ref(it)).collect();
        let room = |bytes| Room::new(None, bytes);
        assert!(framed(framing, &parts, &contents, data, room).concat() == expected);
    }
}
