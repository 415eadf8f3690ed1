//! The threads that read saved copies again for the control plane. They exist only while there is work.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::thread;

use tagflow_protocol::{Checksums, FlowKey};
use tagflow_store::Reader;

use super::{Mail, Mailer, tuning};

/// Enough that a long flow holds up no short one for long.
const MOST_THREADS: usize = 4;

#[derive(Clone)]
pub struct Rereads {
    /// The copies that wait, each at most once, and how many threads there are.
    queue: Arc<Mutex<(VecDeque<FlowKey>, usize)>>,
    reader: Reader,
    mailer: Mailer,
    boot: u64,
}

impl Rereads {
    pub fn new(reader: Reader, mailer: Mailer, boot: u64) -> Self {
        let queue = Arc::default();
        Self {
            queue,
            reader,
            mailer,
            boot,
        }
    }

    /// A [`Mail::Reread`] follows.
    pub fn start(&self, key: FlowKey) {
        let (waiting, threads) = &mut *self.queue.lock().unwrap();
        waiting.push_back(key);
        if *threads < MOST_THREADS {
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
            let sums = self.reader.reread(key).ok().map(|found| Checksums {
                crc32c: found.crc32c,
                digest: Some(found.digest),
            });
            self.report(key, sums);
        }
    }

    fn next(&self) -> Option<FlowKey> {
        let (waiting, threads) = &mut *self.queue.lock().unwrap();
        *threads -= usize::from(waiting.is_empty());
        waiting.pop_front()
    }

    fn report(&self, key: FlowKey, sums: Option<Checksums>) {
        let boot = self.boot;
        self.mailer.send(Mail::Reread { boot, key, sums });
    }
}
