//! Streams of saved bytes. A stream that ends early is always an error, and so is a flow whose
//! bytes do not make its CRC-32C. Its last bytes are withheld then, so it never looks whole.

use bytes::Bytes;

use crc_fast::CrcAlgorithm::Crc32Iscsi;

use crate::awaited::Awaited;
use crate::frame::Header;
use crate::{
    CRC32C_HEADER, DIGEST_HEADER, Digest, Endpoint, Error, FlowId, Problem, SKIPPED_CRC32C_HEADER,
    subject,
};

/// A flow's CRC-32C and digest.
const SUMS_BYTES: usize = 20;

/// A response body, cut at chosen places.
pub(crate) struct Body {
    response: reqwest::Response,
    endpoint: Endpoint,
    /// What an unfinished call has so far. It goes before `pending`.
    gathered: Vec<u8>,
    pending: Bytes,
    /// After an error, the library reports an orderly end.
    is_broken: bool,
}

impl Body {
    /// `asked` is the [`subject`] of the request.
    pub(crate) fn new(
        response: reqwest::Response,
        endpoint: Endpoint,
        asked: &str,
    ) -> Result<Self, Error> {
        let answered = response.headers().get(subject::HEADER);
        if answered.is_some_and(|it| it != asked) {
            return Err(damaged("the daemon has answered another request"));
        }
        Ok(Self {
            response,
            endpoint,
            gathered: Vec::new(),
            pending: Bytes::new(),
            is_broken: false,
        })
    }

    fn cut_short(&self) -> Error {
        (self.endpoint).unreachable(&std::io::Error::other("the read was cut short"))
    }

    /// The next piece of the `left` bytes that must still come.
    async fn take(&mut self, left: u64) -> Result<Bytes, Error> {
        match self.gathered.is_empty() {
            true => self.next(left).await,
            false => Ok(std::mem::take(&mut self.gathered).into()),
        }
    }

    /// From one byte up to `most`.
    async fn next(&mut self, most: u64) -> Result<Bytes, Error> {
        if !self.fill().await? {
            return Err(self.cut_short());
        }
        let length = most.min(self.pending.len() as u64);
        Ok(self.pending.split_to(length as usize))
    }

    /// Returns false at the end of the body.
    async fn fill(&mut self) -> Result<bool, Error> {
        while self.pending.is_empty() {
            match self.response.chunk().await {
                Ok(Some(chunk)) => self.pending = chunk,
                Ok(None) if self.is_broken => return Err(self.cut_short()),
                Ok(None) => return Ok(false),
                Err(error) => {
                    self.is_broken = true;
                    return Err(self.endpoint.unreachable(&error));
                }
            }
        }
        Ok(true)
    }

    /// Takes nothing unless all have come, so a call that fails or is dropped loses no byte.
    async fn exactly(&mut self, count: u64) -> Result<Vec<u8>, Error> {
        while (self.gathered.len() as u64) < count {
            let chunk = self.next(count - self.gathered.len() as u64).await?;
            self.gathered.extend_from_slice(&chunk);
        }
        Ok(std::mem::take(&mut self.gathered))
    }

    fn header<T: std::str::FromStr>(&self, name: &str) -> Result<T, Error> {
        let value = self.response.headers().get(name);
        let value = value.and_then(|value| value.to_str().ok()?.parse().ok());
        value.ok_or_else(|| Error::Garbled(format!("a flow came without its {name} header")))
    }

    async fn rest(&mut self) -> Result<Vec<u8>, Error> {
        while self.fill().await? {
            self.gathered.extend_from_slice(&self.pending);
            self.pending.clear();
        }
        Ok(std::mem::take(&mut self.gathered))
    }
}

/// How far a read has come, and in which version of its flow. See
/// [`Client::resume`](crate::Client::resume).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Position {
    pub offset: u64,
    /// Of the bytes before `offset`, as they were received.
    pub crc32c_so_far: u32,
    /// Of the whole flow.
    pub crc32c: u32,
    pub digest: Digest,
}

/// The flow that a body is at. Every byte that a reader returns passes through [`Self::accept`].
#[derive(Default)]
struct Current {
    position: Position,
    left: u64,
    is_checked: bool,
    is_damaged: bool,
}

impl Current {
    async fn chunk(&mut self, body: &mut Body) -> Result<Option<Bytes>, Error> {
        self.accept(&[])?;
        if self.left == 0 {
            return Ok(None);
        }
        let chunk = body.take(self.left).await?;
        self.accept(&chunk).map(|()| Some(chunk))
    }

    async fn rest(&mut self, body: &mut Body) -> Result<Vec<u8>, Error> {
        self.accept(&[])?;
        let rest = body.exactly(self.left).await?;
        self.accept(&rest).map(|()| rest)
    }

    /// Moves past `bytes`, unless they end the flow with another checksum than it has.
    fn accept(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let (left, mut so_far) = (self.left - bytes.len() as u64, self.position.crc32c_so_far);
        if self.is_checked && !bytes.is_empty() {
            let mut sum = crc_fast::Digest::new_with_init_state(Crc32Iscsi, (!so_far).into());
            sum.update(bytes);
            so_far = sum.finalize() as u32;
        }
        self.is_damaged |= self.is_checked && left == 0 && so_far != self.position.crc32c;
        if self.is_damaged {
            return Err(damaged("a flow's bytes do not make its checksum"));
        }
        self.position.offset += bytes.len() as u64;
        (self.left, self.position.crc32c_so_far) = (left, so_far);
        Ok(())
    }
}

fn damaged(sign: &str) -> Error {
    let advice = "so the answer was damaged on its way: drop the flow, and read it again";
    Error::Garbled(format!("{sign}, {advice}"))
}

/// One flow's saved bytes.
pub struct FlowReader {
    body: Body,
    current: Current,
}

impl FlowReader {
    /// Without `crc32c_so_far`, the daemon must have sent that of the bytes before `offset`.
    pub(crate) fn new(body: Body, offset: u64, crc32c_so_far: Option<u32>) -> Result<Self, Error> {
        let position = Position {
            offset,
            crc32c_so_far: match crc32c_so_far {
                Some(known) => known,
                None if offset == 0 => 0,
                None => body.header(SKIPPED_CRC32C_HEADER)?,
            },
            crc32c: body.header(CRC32C_HEADER)?,
            digest: body.header(DIGEST_HEADER)?,
        };
        let mut current = Current {
            position,
            left: body.header("content-length")?,
            is_checked: true,
            is_damaged: false,
        };
        current.accept(&[])?;
        Ok(Self { body, current })
    }

    pub fn position(&self) -> Position {
        self.current.position
    }

    /// Bytes not yet returned.
    pub fn remaining(&self) -> u64 {
        self.current.left
    }

    /// The next bytes, or `None` once all have come. They are known to be right only then.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Error> {
        self.current.chunk(&mut self.body).await
    }

    pub async fn bytes(mut self) -> Result<Vec<u8>, Error> {
        self.current.rest(&mut self.body).await
    }
}

/// Many flows' saved bytes, in the order asked for. Call [`next_flow`](Self::next_flow), then
/// [`chunk`](Self::chunk) or [`bytes`](Self::bytes), and repeat.
pub struct FlowsReader {
    body: Body,
    awaited: Awaited,
    /// The rest of the body is an error.
    failed: bool,
    current: Current,
    /// What follows each header.
    sums_bytes: usize,
}

impl FlowsReader {
    pub(crate) fn new(body: Body, awaited: Awaited, is_checked: bool) -> Self {
        Self {
            body,
            awaited,
            failed: false,
            sums_bytes: if is_checked { SUMS_BYTES } else { 0 },
            current: Current {
                is_checked,
                ..Current::default()
            },
        }
    }

    /// Its frames are parts of flows, and have no digests.
    pub(crate) fn of_partitions(body: Body, is_checked: bool) -> Result<Self, Error> {
        let awaited = Awaited::Rising {
            left: body.header(crate::FRAMES_HEADER)?,
            last: None,
        };
        Ok(Self {
            sums_bytes: if is_checked { size_of::<u32>() } else { 0 },
            ..Self::new(body, awaited, is_checked)
        })
    }

    /// Of the bytes that have been returned of the current flow.
    pub fn position(&self) -> Position {
        self.current.position
    }

    /// How many flows have yet to begin. If a read of partitions is resumed and has another number
    /// left, its batches have changed, and `skip` has left out the wrong frames.
    pub fn flows_left(&self) -> u64 {
        self.awaited.left()
    }

    /// Skips what is left of the current flow, and returns the next one's name and length.
    /// Only `None` shows that the answer was whole.
    pub async fn next_flow(&mut self) -> Result<Option<(FlowId, u64)>, Error> {
        while self.chunk().await?.is_some() {}
        if self.failed {
            return Err(self.failure().await);
        } else if self.awaited.is_empty() {
            // No checksum covers the count of frames.
            return match self.body.fill().await? {
                true => Err(damaged("bytes came after the last flow")),
                false => Ok(None),
            };
        }
        let length = Header::BYTES + self.sums_bytes;
        let mut head = self.body.exactly(length as u64).await?;
        head.resize(Header::BYTES + SUMS_BYTES, 0);
        let (header, sums) = head.split_first_chunk().expect("read exactly");
        let header = Header::decode(*header);
        if header.length == Header::FAILED {
            self.failed = true;
            return Err(self.failure().await);
        } else if !self.awaited.take(header.flow) {
            self.current.is_damaged = true;
            return Err(damaged("a flow came that was not due"));
        }
        let (crc32c, digest) = sums.split_first_chunk().expect("read exactly");
        self.current.left = header.length;
        self.current.position = Position {
            crc32c: u32::from_be_bytes(*crc32c),
            digest: Digest(digest.try_into().expect("read exactly")),
            ..Position::default()
        };
        self.current.accept(&[])?;
        Ok(Some((header.flow, header.length)))
    }

    async fn failure(&mut self) -> Error {
        match self
            .body
            .rest()
            .await
            .map(|json| serde_json::from_slice::<Problem>(&json))
        {
            Ok(Ok(problem)) => problem.into(),
            Ok(Err(error)) => Error::Garbled(error.to_string()),
            Err(error) => error,
        }
    }

    /// The current flow's next bytes, or `None` once all have come. They are known to be right only then.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Error> {
        self.current.chunk(&mut self.body).await
    }

    /// The rest of the current flow. If this fails or is dropped, the position stays where it was.
    pub async fn bytes(&mut self) -> Result<Vec<u8>, Error> {
        self.current.rest(&mut self.body).await
    }
}
