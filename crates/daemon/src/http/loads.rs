//! The memory that reads hold between the disk and their sockets. A reader that finds the budgets
//! spent reads in smaller loads, and at worst one at a time, so a stalled one costs little.
//!
//! `journal/client-api.md` has the measurements behind its numbers.

use bytes::Bytes;
use tagflow_store::Reader;
use tokio::sync::oneshot;

use super::connections::{Connection, Undo};
use super::shares::{Allotment, Budget, Client, holding};

const LARGE_LOADS: usize = 36;
const SMALL_LOADS: usize = 192;
const SMALL_LOAD_BYTES: u64 = 128 << 10;
/// What every reader may hold.
const LEAST_LOAD_BYTES: u64 = 32 << 10;
/// Reads whose sockets have a large send buffer.
const BULK_READS: usize = 48;
/// Reads that have a thread of their own, and the least that is worth the move.
const READS_APART: usize = 8;
const LEAST_APART_BYTES: u64 = 16 << 20;
/// Flows being waited for: by all calls together, and by one.
const ALL_LOCATES: usize = 48 << 10;
const MOST_LOCATES: usize = 1_024;
const LEAST_LOCATES: usize = 8;

#[derive(Clone)]
pub struct ReadAhead {
    large: Budget,
    small: Budget,
    bulk: Budget,
    apart: Budget,
    locates: Budget,
}

impl Default for ReadAhead {
    fn default() -> Self {
        Self {
            large: Budget::new(LARGE_LOADS),
            small: Budget::new(SMALL_LOADS),
            bulk: Budget::new(BULK_READS),
            apart: Budget::new(READS_APART),
            locates: Budget::new(ALL_LOCATES),
        }
    }
}

impl ReadAhead {
    /// How many of a call's flows may be waited for at once.
    pub fn window(&self, client: Client, flows: u64) -> (usize, Option<Allotment>) {
        let wanted = flows.min(MOST_LOCATES as u64) as usize;
        let mut sizes = [wanted, wanted / 8]
            .into_iter()
            .filter(|&size| size > LEAST_LOCATES);
        let taken = sizes.find_map(|size| Some((size, Some(self.locates.try_take(client, size)?))));
        taken.unwrap_or((LEAST_LOCATES, None))
    }

    pub fn for_call(&self, connection: Connection) -> Allowance {
        Allowance {
            budgets: self.clone(),
            client: connection.client(),
            connection,
            granted: 0,
            long: None,
            bulk: None,
            apart: None,
            last_written: None,
        }
    }
}

/// Gives one call room for each of its loads.
pub struct Allowance {
    budgets: ReadAhead,
    connection: Connection,
    client: Client,
    granted: u64,
    long: Option<Undo>,
    bulk: Option<(Allotment, Undo)>,
    apart: Option<(Allotment, Undo)>,
    /// Ends when the last load that had no share has gone to the socket.
    last_written: Option<oneshot::Receiver<()>>,
}

/// Room for one load.
pub struct LoadMemory {
    pub bytes: u64,
    after: Option<oneshot::Receiver<()>>,
    _held: Box<dyn Send + Sync>,
}

impl Allowance {
    /// LoadMemory for up to `wanted` bytes, and perhaps fewer.
    pub fn take(&mut self, wanted: u64) -> LoadMemory {
        let ReadAhead {
            large,
            small,
            bulk,
            apart,
            ..
        } = &self.budgets;
        let take = |budget: &Budget| budget.try_take(self.client, 1);
        // Only a read of one small load is short work.
        if self.long.is_none() && (self.granted > 0 || wanted > SMALL_LOAD_BYTES) {
            self.long = Some(self.connection.begin_long());
        }
        self.granted = self.granted.saturating_add(wanted);
        if self.bulk.is_none() && self.granted > SMALL_LOAD_BYTES {
            self.bulk = take(bulk).map(|share| (share, self.connection.begin_bulk()));
        }
        if self.apart.is_none() && self.granted > LEAST_APART_BYTES {
            self.apart = take(apart).map(|share| (share, self.connection.begin_apart()));
        }
        let room = |bytes, share| LoadMemory {
            bytes,
            after: None,
            _held: Box::new(share),
        };
        if wanted > SMALL_LOAD_BYTES
            && let Some(share) = take(large)
        {
            return room(Reader::BATCH_BYTES, share);
        } else if let Some(share) = take(small) {
            return room(SMALL_LOAD_BYTES, share);
        }
        let (unwritten, written) = oneshot::channel();
        LoadMemory {
            bytes: LEAST_LOAD_BYTES,
            after: self.last_written.replace(written),
            _held: Box::new(unwritten),
        }
    }
}

impl LoadMemory {
    pub fn is_small(&self) -> bool {
        self.bytes <= SMALL_LOAD_BYTES
    }

    /// Waits until the load may be read.
    pub async fn ready(&mut self) {
        if let Some(written) = self.after.take() {
            let _ = written.await;
        }
    }

    /// Keeps the room taken until the socket has the last of `chunks`.
    pub fn fill(self, mut chunks: Vec<Bytes>) -> Vec<Bytes> {
        // Each of the store's buffers has the size of a large load, however little of it is used.
        if self.is_small() && !chunks.is_empty() {
            chunks = vec![chunks.concat().into()];
        }
        let last = chunks.pop().map(|bytes| holding(bytes, self));
        chunks.extend(last);
        chunks
    }
}

#[cfg(test)]
#[test]
fn only_a_read_of_one_small_load_stays_on_the_raised_thread() {
    use super::connections::ApiThread::{Ordinary, Own, Raised};
    for (loads, seat) in [
        (&[SMALL_LOAD_BYTES][..], Raised),
        (&[SMALL_LOAD_BYTES + 1], Ordinary),
        (&[1, 1], Ordinary),
        (&[1, LEAST_APART_BYTES], Own),
    ] {
        let origin = super::origin::Origin::process(1, 1);
        let admitted = super::connections::Connections::new(1).admit(None, origin);
        let connection = admitted.unwrap().0;
        let mut allowance = ReadAhead::default().for_call(connection.clone());
        loads.iter().for_each(|&bytes| drop(allowance.take(bytes)));
        assert_eq!(connection.seat(), seat);
        drop(allowance);
        assert_eq!(connection.seat(), Raised);
    }
}
