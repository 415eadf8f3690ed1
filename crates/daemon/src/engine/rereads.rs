//! The threads that read saved copies again, and probe the disks, for the control plane. They exist only while there is work.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use tagflow_protocol::{Checksums, FlowKey, Nanos, SECOND, Ticket};
use tagflow_store::{ReadError, Reader};

use super::{Mail, Mailer, clock, tuning};

/// So many work at once, and more if the queue has not moved for a while, as behind a disk that hangs.
const THREADS: usize = 4;
const MOST_THREADS: usize = 32;
const WHILE: Nanos = SECOND;

#[derive(Clone, Copy)]
enum Job {
    Reread(FlowKey),
    Probe(Ticket, u64),
}

#[derive(Default)]
struct Unstarted {
    /// The control plane asks for each copy or ticket once at a time.
    waiting: VecDeque<Job>,
    threads: usize,
    moved_at: Nanos,
}

type Queue = Arc<Mutex<Unstarted>>;

#[derive(Clone)]
pub struct Rereads {
    rereads: Queue,
    /// These are short, and a client waits for them.
    probes: Queue,
    pub reader: Reader,
    mailer: Mailer,
}

impl Rereads {
    pub fn new(reader: Reader, mailer: Mailer) -> Self {
        Self {
            rereads: Queue::default(),
            probes: Queue::default(),
            reader,
            mailer,
        }
    }

    /// A [`Mail::Reread`] follows.
    pub fn start(&self, key: FlowKey) {
        self.push(&self.rereads, Job::Reread(key));
    }

    /// A [`Mail::Probed`] follows, once the disks have answered.
    pub fn probe(&self, ticket: Ticket, number: u64) {
        self.push(&self.probes, Job::Probe(ticket, number));
    }

    fn push(&self, queue: &Queue, job: Job) {
        let Unstarted {
            waiting,
            threads,
            moved_at,
        } = &mut *queue.lock().unwrap();
        waiting.push_back(job);
        if *threads < THREADS || (*threads < MOST_THREADS && *moved_at + WHILE < clock::now()) {
            *moved_at = clock::now();
            let (this, queue) = (self.clone(), queue.clone());
            let builder = thread::Builder::new().name("reread".into());
            *threads += usize::from(builder.spawn(move || this.serve(&queue)).is_ok());
        }
        if let (0, Job::Reread(key)) = (*threads, job) {
            // The copy is then set aside, and tried again later. A probe waits for the next one's thread.
            waiting.clear();
            self.mailer.send(Mail::Reread { key, sums: None });
        }
    }

    fn serve(&self, queue: &Queue) {
        tuning::be_prompt(false);
        while let Some(job) = next(queue) {
            match job {
                Job::Reread(key) => {
                    let sums = self.reread(key);
                    self.mailer.send(Mail::Reread { key, sums });
                }
                Job::Probe(ticket, number) => {
                    if let Some(unread) = self.reader.probe(ticket) {
                        self.mailer.send(Mail::Probed((ticket, number), unread));
                    }
                }
            }
        }
    }

    fn reread(&self, key: FlowKey) -> Option<Checksums> {
        let read = loop {
            match self.reader.reread(key) {
                // The only disk hangs, so no other copy could be saved.
                Err(ReadError::Busy(error)) if error.kind() == ErrorKind::TimedOut => {
                    thread::sleep(Duration::from_nanos(WHILE));
                }
                read => break read,
            }
        };
        read.ok().map(|found| Checksums {
            crc32c: found.crc32c,
            digest: Some(found.digest),
        })
    }
}

fn next(queue: &Queue) -> Option<Job> {
    let mut queue = queue.lock().unwrap();
    queue.threads -= usize::from(queue.waiting.is_empty());
    queue.moved_at = clock::now();
    queue.waiting.pop_front()
}
