//! Streams of saved bytes. A stream that ends early is always an error.

use bytes::Bytes;

use crate::frame::Header;
use crate::{CRC32C_HEADER, DIGEST_HEADER, Digest, Endpoint, Error, FlowId, Problem};

/// A flow's CRC-32C and digest.
const SUMS_BYTES: usize = 20;

/// A response body, cut at chosen places.
pub(crate) struct Body {
    response: reqwest::Response,
    endpoint: Endpoint,
    /// What an unfinished call has so far. It goes before `pending`.
    gathered: Vec<u8>,
    pending: Bytes,
}

impl Body {
    pub(crate) fn new(response: reqwest::Response, endpoint: Endpoint) -> Self {
        Self {
            response,
            endpoint,
            gathered: Vec::new(),
            pending: Bytes::new(),
        }
    }

    /// The next piece of the `left` bytes that must still come.
    async fn take(&mut self, left: &mut u64) -> Result<Option<Bytes>, Error> {
        if *left == 0 {
            return Ok(None);
        }
        let chunk = match self.gathered.is_empty() {
            true => self.next(*left).await?,
            false => std::mem::take(&mut self.gathered).into(),
        };
        *left -= chunk.len() as u64;
        Ok(Some(chunk))
    }

    /// From one byte up to `most`.
    async fn next(&mut self, most: u64) -> Result<Bytes, Error> {
        if !self.fill().await? {
            return Err(self
                .endpoint
                .unreachable(&std::io::Error::other("the read was cut short")));
        }
        let length = most.min(self.pending.len() as u64);
        Ok(self.pending.split_to(length as usize))
    }

    /// Returns false at the end of the body.
    async fn fill(&mut self) -> Result<bool, Error> {
        while self.pending.is_empty() {
            match self.response.chunk().await {
                Ok(Some(chunk)) => self.pending = chunk,
                Ok(None) => return Ok(false),
                Err(error) => return Err(self.endpoint.unreachable(&error)),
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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub offset: u64,
    /// Of the whole flow.
    pub crc32c: u32,
    pub digest: Digest,
}

/// One flow's saved bytes.
pub struct FlowReader {
    body: Body,
    left: u64,
    end: u64,
    crc32c: u32,
    digest: Digest,
}

impl FlowReader {
    pub(crate) fn new(body: Body, offset: u64) -> Result<Self, Error> {
        let header = |name| body.response.headers().get(name)?.to_str().ok();
        let crc32c = header(CRC32C_HEADER).and_then(|text| text.parse().ok());
        let digest = header(DIGEST_HEADER).and_then(|text| text.parse().ok());
        let (Some(left), Some(crc32c), Some(digest)) =
            (body.response.content_length(), crc32c, digest)
        else {
            let message = "a flow came without its length, checksum and digest";
            return Err(Error::Garbled(message.into()));
        };
        let end = offset.saturating_add(left);
        Ok(Self {
            body,
            left,
            end,
            crc32c,
            digest,
        })
    }

    pub fn position(&self) -> Position {
        Position {
            offset: self.end - self.left,
            crc32c: self.crc32c,
            digest: self.digest,
        }
    }

    /// Bytes not yet returned.
    pub fn remaining(&self) -> u64 {
        self.left
    }

    /// The next bytes, or `None` once all have come.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Error> {
        self.body.take(&mut self.left).await
    }

    pub async fn bytes(mut self) -> Result<Vec<u8>, Error> {
        self.body.exactly(self.left).await
    }
}

/// Many flows' saved bytes, in the order asked for. Call [`next_flow`](Self::next_flow), then
/// [`chunk`](Self::chunk) or [`bytes`](Self::bytes), and repeat.
pub struct FlowsReader {
    body: Body,
    flows_left: u64,
    /// The rest of the body is an error.
    failed: bool,
    left: u64,
    length: u64,
    checksums: bool,
    crc32c: u32,
    digest: Digest,
}

impl FlowsReader {
    pub(crate) fn new(body: Body, flows: u64, checksums: bool) -> Self {
        Self {
            body,
            flows_left: flows,
            failed: false,
            left: 0,
            length: 0,
            checksums,
            crc32c: 0,
            digest: Digest::default(),
        }
    }

    /// Of the bytes that have been returned of the current flow.
    pub fn position(&self) -> Position {
        Position {
            offset: self.length - self.left,
            crc32c: self.crc32c,
            digest: self.digest,
        }
    }

    /// Skips what is left of the current flow, and returns the next one's name and length.
    pub async fn next_flow(&mut self) -> Result<Option<(FlowId, u64)>, Error> {
        while self.chunk().await?.is_some() {}
        if self.failed {
            return Err(self.failure().await);
        } else if self.flows_left == 0 {
            // Reaching the end of the body lets the connection be used again.
            self.body.rest().await?;
            return Ok(None);
        }
        let length = Header::BYTES + if self.checksums { SUMS_BYTES } else { 0 };
        let mut head = self.body.exactly(length as u64).await?;
        head.resize(Header::BYTES + SUMS_BYTES, 0);
        let (header, sums) = head.split_first_chunk().expect("read exactly");
        let header = Header::decode(*header);
        if header.length == Header::FAILED {
            self.failed = true;
            return Err(self.failure().await);
        }
        self.flows_left -= 1;
        (self.left, self.length) = (header.length, header.length);
        let (crc32c, digest) = sums.split_first_chunk().expect("read exactly");
        self.crc32c = u32::from_be_bytes(*crc32c);
        self.digest = Digest(digest.try_into().expect("read exactly"));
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

    /// The current flow's next bytes, or `None` once all have come.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Error> {
        self.body.take(&mut self.left).await
    }

    /// The rest of the current flow. If this fails or is dropped, the position stays where it was.
    pub async fn bytes(&mut self) -> Result<Vec<u8>, Error> {
        let bytes = self.body.exactly(self.left).await?;
        self.left = 0;
        Ok(bytes)
    }
}
