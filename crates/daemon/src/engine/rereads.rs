//! The threads that read saved copies again for the control plane. They exist only while there is work.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use tagflow_protocol::{Checksums, FlowKey, Nanos, SECOND};
use tagflow_store::{ReadError, Reader};

use super::{Mail, Mailer, clock, tuning};

/// So many work at once, and more if the queue has not moved for a while, as behind a disk that hangs.
const THREADS: usize = 4;
const MOST_THREADS: usize = 32;
const WHILE: Nanos = SECOND;

#[derive(Default)]
struct Unstarted {
    /// The control plane asks for each copy once at a time.
    waiting: VecDeque<FlowKey>,
    threads: usize,
    moved_at: Nanos,
}

#[derive(Clone)]
pub struct Rereads {
    queue: Arc<Mutex<Unstarted>>,
    pub reader: Reader,
    mailer: Mailer,
}

impl Rereads {
    pub fn new(reader: Reader, mailer: Mailer) -> Self {
        let queue = Arc::default();
        Self {
            queue,
            reader,
            mailer,
        }
    }

    /// A [`Mail::Reread`] follows.
    pub fn start(&self, key: FlowKey) {
        let Unstarted {
            waiting,
            threads,
            moved_at,
        } = &mut *self.queue.lock().unwrap();
        waiting.push_back(key);
        if *threads < THREADS || (*threads < MOST_THREADS && *moved_at + WHILE < clock::now()) {
            *moved_at = clock::now();
            let (this, builder) = (self.clone(), thread::Builder::new().name("reread".into()));
            *threads += usize::from(builder.spawn(move || this.serve()).is_ok());
        }
        if *threads == 0 {
            // The copy is then set aside, and tried again later.
            waiting.drain(..).for_each(|key| self.report(key, None));
        }
    }

    fn serve(&self) {
        tuning::be_prompt(false);
        while let Some(key) = self.next() {
            let read = loop {
                match self.reader.reread(key) {
                    // The only disk hangs, so no other copy could be saved.
                    Err(ReadError::Busy(error)) if error.kind() == ErrorKind::TimedOut => {
                        thread::sleep(Duration::from_nanos(WHILE));
                    }
                    read => break read,
                }
            };
            let sums = read.ok().map(|found| Checksums {
                crc32c: found.crc32c,
                digest: Some(found.digest),
            });
            self.report(key, sums);
        }
    }

    fn next(&self) -> Option<FlowKey> {
        let mut queue = self.queue.lock().unwrap();
        queue.threads -= usize::from(queue.waiting.is_empty());
        queue.moved_at = clock::now();
        queue.waiting.pop_front()
    }

    fn report(&self, key: FlowKey, sums: Option<Checksums>) {
        self.mailer.send(Mail::Reread { key, sums });
    }
}
