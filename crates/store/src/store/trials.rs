//! Trial writes, which tell whether a disk that has failed works again. They wait for the disk.

use std::thread;
use std::time::Duration;

use crate::buffer::BUFFER_BYTES;
use crate::error::Context;
use crate::{Error, Event, Store};

/// Not a segment's name, so recovery ignores it.
const TRIAL_FILE: &str = "segment-trial";

impl Store {
    /// Syncs a change of nothing to the journal. It swallows events, so call it before any other
    /// use. After an error the store has stopped.
    pub fn try_journal(&self) -> Result<(), Error> {
        self.persist(Vec::new(), None, Some(0));
        self.commit();
        loop {
            thread::sleep(Duration::from_millis(1));
            for event in self.poll() {
                match event {
                    Event::Persisted(_) => return Ok(()),
                    Event::Failed(error) => return Err(error),
                    _ => {}
                }
            }
        }
    }

    /// A job for another thread, which does to a new file what is done to a segment.
    pub fn segment_trial(&self) -> impl FnOnce() -> Result<(), Error> + Send + use<> {
        let storage = self.storage.clone();
        move || {
            let (disk, mut zeros) = (&storage.disk, storage.pool.take(BUFFER_BYTES, false));
            zeros.fill(0);
            let file = disk.open(TRIAL_FILE, true).to("create", TRIAL_FILE)?;
            let written = file.write_at(&zeros, 0).and_then(|()| file.sync());
            let removed = disk.remove(TRIAL_FILE).and_then(|()| disk.sync());
            written.and(removed).to("write", TRIAL_FILE)
        }
    }
}
