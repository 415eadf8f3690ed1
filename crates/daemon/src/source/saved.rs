//! Saved flows as a source, for their other holders. The store checks every byte that it reads.

use std::fmt;
use std::io::IoSliceMut;
use std::ops::Range;
use std::sync::Arc;

use tagflow_protocol::FlowKey;
use tagflow_protocol::request::{Code, Error};
use tagflow_store::{ReadError, Reader, Span};

use super::ahead::Ahead;
use super::fileless::Fileless;
use super::{Opened, Stretch, Wait};

pub struct Saved {
    reader: Reader,
    /// Each part's copy, and its length.
    flows: Vec<(FlowKey, u64)>,
    ahead: Arc<Ahead>,
}

impl fmt::Debug for Saved {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.flows.fmt(out)
    }
}

impl Opened {
    /// If its flows carry on from those of the `previous` source, so does the reading ahead.
    pub fn of_saved(reader: Reader, flows: Vec<(FlowKey, u64)>, previous: Option<&Self>) -> Self {
        let whole = |&(key, length)| Span {
            key,
            offset: 0,
            length,
        };
        let ahead = Arc::new(Ahead::new(
            reader.clone(),
            flows.iter().map(whole).collect(),
        ));
        if let Some(Fileless::Supply(previous)) = previous.and_then(|it| it.saved.as_deref())
            && let Some(((last, _), (first, _))) = previous.flows.last().zip(flows.first())
            && last.ticket == first.ticket
            && last.flow < first.flow
        {
            previous.ahead.go_on_with(&ahead);
        }
        Self {
            saved: Some(Box::new(Fileless::Supply(Saved {
                reader,
                flows,
                ahead,
            }))),
            ..Self::default()
        }
    }
}

impl Saved {
    /// Where the stretches lie among all the parts' bytes, if that is in one run.
    fn run_of(&self, stretches: &[Stretch]) -> Option<Range<u64>> {
        let mut places = stretches
            .iter()
            .filter(|it| !it.bytes.is_empty())
            .map(|it| {
                let before: u64 = self.flows[..it.part as usize].iter().map(|it| it.1).sum();
                before + it.bytes.start..before + it.bytes.end
            });
        let first = places.next()?;
        places.try_fold(first, |run, it| {
            (run.end == it.start).then_some(run.start..it.end)
        })
    }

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
        let run = self.run_of(stretches);
        let take = || self.ahead.take(run.as_ref()?, wait);
        let found = (take().or_else(|| Some(self.reader.read_promptly(&spans)?.0))).or_else(|| {
            self.ahead.begin(run.as_ref()?);
            take()
        });
        let chunks = match found {
            Some(chunks) => chunks,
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
