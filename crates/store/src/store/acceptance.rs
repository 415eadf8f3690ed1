//! Takes an operator's [acceptance](Restore::Accepted) while the store runs.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use super::{amend, commit_everywhere};
use crate::catalog::history::Header;
use crate::errand;
use crate::event::Event;
use crate::index::VolumeId;
use crate::journal::restore::Restore;
use crate::storage::Storage;

/// How long a disk may take to list its files, and the owner to confirm the store.
const PATIENCE_SECONDS: u32 = 5;

/// A look at every directory that is under way.
pub struct Acceptance {
    storage: Arc<Storage>,
    looks: Vec<Receiver<()>>,
}

impl Acceptance {
    pub(crate) fn look_for(storage: &Arc<Storage>) -> Self {
        let look = |at| {
            let shared = storage.clone();
            storage.gauges.run(move || take(&shared, at))
        };
        let (storage, looks) = (storage.clone(), (0..storage.volumes.len()).map(look));
        let looks = looks.collect();
        Self { storage, looks }
    }

    /// Blocks until the owner has [confirmed](crate::Store::confirm) any that was found, and a disk has that.
    /// Returns false if it takes too long: the operator's file is gone, so a stop would undo the acceptance.
    pub fn settle(self) -> bool {
        for (look, volume) in self.looks.iter().zip(&self.storage.volumes) {
            let mut seconds = (0..PATIENCE_SECONDS).take_while(|_| !volume.watch.is_hung());
            seconds.find_map(|_| errand::wait(look, 1));
        }
        if !self.storage.owes_acceptance.load(SeqCst) {
            return true;
        }
        let deadline = Instant::now() + Duration::from_secs(PATIENCE_SECONDS.into());
        while self.storage.ledger.lock().catalog.header.is_copy {
            if Instant::now() > deadline {
                return false;
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        let is_stored = commit_everywhere(&self.storage, &[]).len() < self.storage.volumes.len();
        self.storage.owes_acceptance.store(!is_stored, SeqCst);
        is_stored
    }
}

fn take(storage: &Arc<Storage>, at: VolumeId) {
    let disk = &*storage.volumes[at].disk;
    for file in disk.list().unwrap_or_default() {
        // It is removed first, so that it cannot accept what happens after this start.
        if Restore::read(disk, &file).is_ok_and(|it| it == Some(Restore::Accepted))
            && disk.remove(&file).and_then(|()| disk.sync()).is_ok()
        {
            storage.owes_acceptance.store(true, SeqCst);
            amend(storage, Header::accept);
            storage.post(vec![Event::Accepted]);
            storage.announce();
        }
    }
}
