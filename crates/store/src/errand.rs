//! Threads for calls that may never return, so that their callers can give up.

use std::sync::mpsc::{Receiver, SendError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, ThreadId};
use std::time::Duration;

/// A thread that has had nothing to do for this long ends.
const LINGER: Duration = Duration::from_secs(2);

type Task = Box<dyn FnOnce() + Send>;
type Idle = Mutex<Vec<(ThreadId, Sender<Task>)>>;

/// A thread has the priority of the caller that started it, so callers of different kinds need one each.
#[derive(Clone, Default)]
pub struct Errands(Arc<Idle>);

impl Errands {
    /// Starts `work` at once. If the system gives no thread, it is done before this returns.
    pub fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Receiver<T> {
        let (answer, result) = channel();
        let idle = self.0.lock().expect("no holder panics").pop();
        let thread = idle.map_or_else(|| self.start(), |(_, thread)| thread);
        if let Err(SendError(task)) = thread.send(Box::new(move || drop(answer.send(work())))) {
            task();
        }
        result
    }

    fn start(&self) -> Sender<Task> {
        let (sender, tasks) = channel::<Task>();
        let (idle, own) = (self.0.clone(), sender.clone());
        let serve = move || {
            let (me, mut next) = (thread::current().id(), tasks.recv().ok());
            while let Some(task) = next {
                task();
                (idle.lock().expect("no holder panics")).push((me, own.clone()));
                next = tasks.recv_timeout(LINGER).ok().or_else(|| {
                    let mut idle = idle.lock().expect("no holder panics");
                    let is_called = idle.extract_if(.., |it| it.0 == me).count() == 0;
                    drop(idle);
                    is_called.then(|| tasks.recv().ok())?
                });
            }
        };
        let _ = thread::Builder::new().name("errand".into()).spawn(serve);
        sender
    }
}

/// Counts the seconds that it waits, and does not read a clock, so that a paused process blames no disk.
pub fn wait<T>(result: &Receiver<T>, seconds: u32) -> Option<T> {
    (0..seconds).find_map(|_| result.recv_timeout(Duration::from_secs(1)).ok())
}
