//! Saved flows as a source, for their other holders. The store checks every byte that it reads.

use std::fmt;
use std::io::IoSliceMut;

use tagflow_protocol::FlowKey;
use tagflow_protocol::request::{Code, Error};
use tagflow_store::{ReadError, Reader, Span};

use super::{Opened, Stretch, Wait};

pub struct Saved {
    reader: Reader,
    /// Each part's copy, and its length.
    flows: Vec<(FlowKey, u64)>,
}

impl fmt::Debug for Saved {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.flows.fmt(out)
    }
}

impl Opened {
    pub fn of_saved(reader: Reader, flows: Vec<(FlowKey, u64)>) -> Self {
        Self {
            saved: Some(Box::new(Saved { reader, flows })),
            ..Self::default()
        }
    }
}

impl Saved {
    /// As [`Cursor::read`](super::Cursor::read).
    pub(super) fn read(
        &self,
        stretches: &[Stretch],
        mut buffers: &mut [IoSliceMut],
        wait: Wait,
    ) -> Result<bool, Error> {
        let span = |stretch: &Stretch| {
            let &(key, whole) = self.flows.get(stretch.part as usize)?;
            (stretch.bytes.end <= whole).then(|| Span {
                key,
                offset: stretch.bytes.start,
                length: stretch.length().into(),
            })
        };
        let wanted = stretches.iter().filter(|it| !it.bytes.is_empty());
        let Some(spans) = wanted.map(span).collect::<Option<Vec<_>>>() else {
            return Ok(false);
        };
        let chunks = match self.reader.read_promptly(&spans) {
            Some((chunks, _)) => chunks,
            None if wait == Wait::Never => return Ok(false),
            None => match self.reader.read(&spans) {
                Ok(chunks) => chunks,
                Err(ReadError::Busy(_)) => return Ok(false),
                Err(error) => return Err(Error::new(Code::DataLost, error.to_string())),
            },
        };
        for chunk in chunks {
            let copied = std::io::Read::read_vectored(&mut &chunk[..], buffers);
            IoSliceMut::advance_slices(&mut buffers, copied.expect("a slice can be read"));
        }
        Ok(true)
    }
}
