//! The ordinary threads that read the disk and parse long bodies. Tenants take turns on them.
//!
//! `journal/prompt-calls.md` has the measurements behind its numbers.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::shares::Group;

pub const THREADS: usize = 16;
/// The most jobs of one tenant that run, or are in the queue that all share.
const TENANT_JOBS: usize = 12;

type Job = Box<dyn FnOnce() + Send>;

#[derive(Clone)]
pub struct Pool {
    runtime: Handle,
    tenants: Arc<Mutex<FxHashMap<Group, Jobs>>>,
}

/// Not a semaphore, whose permits would stay with readers that have stalled and are not polled.
#[derive(Default)]
struct Jobs {
    started: usize,
    waiting: VecDeque<Job>,
}

impl Pool {
    pub fn new(runtime: Handle) -> Self {
        let tenants = Arc::default();
        Self { runtime, tenants }
    }

    /// Work that has not begun is dropped with its receiver.
    pub fn run<T: Send + 'static>(
        &self,
        tenant: Group,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (caller, result) = oneshot::channel();
        let job = Box::new(move || {
            if !caller.is_closed() {
                let _ = caller.send(work());
            }
        });
        let mut tenants = self.tenants.lock().unwrap();
        let jobs = tenants.entry(tenant).or_default();
        if jobs.started < TENANT_JOBS {
            jobs.started += 1;
            drop(tenants);
            self.start(tenant, job);
        } else {
            jobs.waiting.push_back(job);
        }
        result
    }

    /// Operators take their turns as one more tenant.
    pub fn for_operator<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        self.run(Group::default(), work)
    }

    fn start(&self, tenant: Group, job: Job) {
        let pool = self.clone();
        self.runtime.spawn_blocking(move || {
            job();
            let mut tenants = pool.tenants.lock().unwrap();
            let jobs = tenants.entry(tenant).or_default();
            match jobs.waiting.pop_front() {
                Some(next) => (drop(tenants), pool.start(tenant, next)).1,
                None => jobs.started -= 1,
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use super::*;

    #[test]
    fn a_tenant_whose_jobs_all_hang_holds_up_no_other() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(THREADS).build().unwrap();
        let (pool, disk) = (
            Pool::new(runtime.handle().clone()),
            Arc::new(RwLock::new(7)),
        );
        let hang = disk.write().unwrap();
        let read = |disk: Arc<RwLock<u8>>| pool.run(1, move || *disk.read().unwrap());
        let reads: Vec<_> = (0..100).map(|_| read(disk.clone())).collect();
        assert_eq!(pool.run(2, || 8).blocking_recv(), Ok(8));
        let (ran, has_run) = std::sync::mpsc::channel();
        drop(pool.run(1, move || ran.send(())));
        drop(hang);
        assert!(has_run.recv().is_err(), "its caller had left");
        assert!(reads.into_iter().all(|read| read.blocking_recv() == Ok(7)));
    }
}
