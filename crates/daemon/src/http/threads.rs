//! Which thread serves a connection. See `journal/prompt-calls.md`.
//!
//! | Thread | Serves |
//! |---|---|
//! | `api`, [raised](crate::priority) | Every connection at first, and between calls |
//! | The server's own, an ordinary one | Reads and long bodies, and clients that have spent their ration |
//! | `read` | One long read. One thread cannot copy to sockets as fast as a disk reads |
//! | `refused`, raised too | Connections that have just had `overloaded`, in rounds. A call costs several times less among many |

use std::cell::RefCell;
use std::future::{pending, poll_fn};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, mpsc};
use std::task::Poll;
use std::time::Duration;
use std::{io, thread};

use rustc_hash::FxHashMap;
use tagflow_protocol::{MILLISECOND, Nanos};
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinHandle;

use super::connections::{ApiThread, Connection};
use super::pool::Pool;
use super::shares::{Client, Group};
use crate::clock;
use crate::priority::{Raised, Ration};

/// The percent of a core that the raised threads may use, and of that one tenant and one process.
const THREAD_PERCENT: u64 = 50;
const TENANT_PERCENT: u64 = 25;
const PROCESS_PERCENT: u64 = 15;
/// Each may save up its share of this long.
const SAVED: Nanos = 100 * MILLISECOND;
/// A connection that is always ready takes this many steps before other sockets are looked at.
const STEPS_PER_LOOK: u32 = 4;
/// Between two rounds of the `refused` thread.
const REST: Duration = Duration::from_millis(50);

thread_local! {
    /// Only a raised thread has one, and when it is next to be raised again.
    static RAISED: RefCell<Option<(Raised, Option<Nanos>)>> = const { RefCell::new(None) };
}

type Serving = Pin<Box<dyn Future<Output = ()> + Send>>;

pub struct Threads {
    pub pool: Pool,
    raised: Handle,
    ordinary: Handle,
    refused: Handle,
    /// Of the clients that have used the raised thread lately.
    rations: Mutex<FxHashMap<Group, Ration>>,
}

impl Threads {
    /// Starts the `api` and `refused` threads, for the life of the process. The caller's runtime is the ordinary one.
    pub fn start(realtime: bool) -> io::Result<Arc<Self>> {
        let runtime = Builder::new_current_thread()
            .enable_all()
            .event_interval(STEPS_PER_LOOK)
            .build()?;
        let rounds = Builder::new_current_thread()
            .enable_all()
            .on_thread_park(|| thread::sleep(REST))
            .build()?;
        let threads = Self {
            refused: rounds.handle().clone(),
            pool: Pool::new(Handle::current()),
            raised: runtime.handle().clone(),
            ordinary: Handle::current(),
            rations: Mutex::default(),
        };
        let shared = ration(THREAD_PERCENT);
        for (name, runtime) in [("api", runtime), ("refused", rounds)] {
            let ration = shared.clone();
            thread::Builder::new().name(name.into()).spawn(move || {
                RAISED.set(Some((Raised::begin(realtime, ration), None)));
                runtime.block_on(pending::<()>());
            })?;
        }
        Ok(Arc::new(threads))
    }

    /// Runs short work on the raised thread.
    pub fn prompt(&self, work: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        self.raised.spawn(rationed(work))
    }

    /// Runs `serving`, which is all of the connection's work, to its end.
    pub fn serve(self: Arc<Self>, connection: Connection, serving: Serving, seat: ApiThread) {
        let runtime = match seat {
            ApiThread::Raised => &self.raised,
            ApiThread::Ordinary | ApiThread::Own => &self.ordinary,
            ApiThread::Refused => &self.refused,
        };
        let runtime = runtime.clone();
        let mut stay: Serving = Box::pin(async move {
            let mut serving = serving;
            let next = poll_fn(|cx| self.step(&connection, seat, || serving.as_mut().poll(cx)));
            if let Some(next) = next.await {
                self.serve(connection, serving, next);
            }
        });
        // With no thread to spare, a long read shares the ordinary one.
        if seat == ApiThread::Own
            && let Ok(own) = own_thread(runtime.clone())
        {
            let Err(unsent) = own.send(stay) else { return };
            stay = unsent.0;
        }
        runtime.spawn(stay);
    }

    /// Ready with the seat to move to, or with `None` once the connection has ended.
    fn step(
        &self,
        connection: &Connection,
        seat: ApiThread,
        poll: impl FnOnce() -> Poll<()>,
    ) -> Poll<Option<ApiThread>> {
        let (client, start) = (connection.client(), clock::now());
        if seat == ApiThread::Raised && !self.has_ration(client, seat, start) {
            return Poll::Ready(Some(ApiThread::Ordinary));
        }
        let polled = poll();
        // A token may just have named its tenant.
        let (client, now) = (connection.client(), clock::now());
        if seat == ApiThread::Raised {
            self.charge(client, now, now - start);
        }
        check_ration(now);
        let wanted = match connection.seat() {
            ApiThread::Raised if !self.has_ration(client, seat, now) => ApiThread::Ordinary,
            wanted => wanted,
        };
        match polled {
            Poll::Ready(()) => Poll::Ready(None),
            Poll::Pending if wanted != seat => Poll::Ready(Some(wanted)),
            Poll::Pending => Poll::Pending,
        }
    }

    /// A connection comes back only once much is saved up, or it would move at every call.
    fn has_ration(&self, client: Client, seat: ApiThread, now: Nanos) -> bool {
        let rations = self.rations.lock().unwrap();
        let groups = [client.tenant(), client.process()];
        let mut own = groups.iter().filter_map(|group| rations.get(group));
        own.all(|ration| match seat {
            ApiThread::Raised => !ration.is_spent(now),
            _ => ration.restored_at() <= now,
        })
    }

    fn charge(&self, client: Client, now: Nanos, time: Nanos) {
        let mut rations = self.rations.lock().unwrap();
        if rations.len() == rations.capacity() {
            rations.retain(|_, ration| ration.restored_at() + SAVED > now);
        }
        let shares = [
            (client.tenant(), TENANT_PERCENT),
            (client.process(), PROCESS_PERCENT),
        ];
        for (group, percent) in shares {
            let own = rations.entry(group).or_insert_with(|| ration(percent));
            own.spend(now, time);
        }
    }
}

fn ration(percent: u64) -> Ration {
    Ration::new(percent, SAVED * percent / 100)
}

/// Starts a thread that runs the one future that is sent to it.
fn own_thread(runtime: Handle) -> io::Result<mpsc::Sender<Serving>> {
    let (sender, work) = mpsc::channel();
    let run = move || work.recv().map(|work| runtime.block_on(work));
    thread::Builder::new().name("read".into()).spawn(run)?;
    Ok(sender)
}

/// Every task that may run on the raised thread goes through this, or through [`Threads::serve`].
pub async fn rationed<T>(work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    poll_fn(|cx| (work.as_mut().poll(cx), check_ration(clock::now())).0).await
}

fn check_ration(now: Nanos) {
    RAISED.with_borrow_mut(|raised| {
        if let Some((raised, alarm)) = raised
            && let Some(due) = raised.check(now)
            && alarm.replace(due) != Some(due)
        {
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_nanos(due.saturating_sub(now))).await;
                check_ration(clock::now());
            });
        }
    });
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use futures_util::FutureExt;
    use tagflow_protocol::SECOND;
    use tokio::io::AsyncReadExt;
    use tokio::sync::oneshot;
    use tokio::task::yield_now;

    use super::*;
    use crate::http::connections::Connections;
    use crate::http::origin::Origin;
    use crate::http::stream::Stream;
    use crate::priority::cpu_time;

    /// What `work` returns, when it is run as a connection of this client.
    async fn served<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        threads: &Arc<Threads>,
        (tenant, pid): (&str, i32),
        work: impl FnOnce(Connection) -> F,
    ) -> T {
        let admitted = Connections::new(1).admit(Some(tenant), Origin::process(1, pid));
        let (connection, (report, result)) = (admitted.unwrap().0, oneshot::channel());
        let work = work(connection.clone());
        let serving = Box::pin(async move { drop(report.send(work.await)) });
        threads
            .clone()
            .serve(connection, serving, ApiThread::Raised);
        result.await.unwrap()
    }

    fn seat() -> ApiThread {
        match thread::current().name() {
            Some("api") => ApiThread::Raised,
            Some("read") => ApiThread::Own,
            Some("refused") => ApiThread::Refused,
            _ => ApiThread::Ordinary,
        }
    }

    #[tokio::test]
    async fn a_connection_leaves_the_raised_thread_for_bulk_work_and_comes_back() {
        let threads = Threads::start(false).unwrap();
        let visit = async |connection: Connection| {
            assert_eq!(seat(), ApiThread::Raised);
            let _long = connection.begin_long();
            yield_now().await;
            assert_eq!(seat(), ApiThread::Ordinary);
            let apart = connection.begin_apart();
            yield_now().await;
            assert_eq!(seat(), ApiThread::Own);
            drop((_long, apart));
            while seat() != ApiThread::Raised {
                yield_now().await;
            }
        };
        served(&threads, ("a", 1), visit).await;
    }

    #[tokio::test]
    async fn a_refused_connection_is_served_in_rounds_for_a_few_calls() {
        let threads = Threads::start(false).unwrap();
        let visit = async |connection: Connection| {
            for is_overloaded in [true, false, false] {
                connection.note_answer(is_overloaded);
                yield_now().await;
                assert_eq!(seat(), ApiThread::Refused);
            }
            connection.note_answer(false);
            yield_now().await;
            assert_ne!(seat(), ApiThread::Refused);
        };
        served(&threads, ("a", 1), visit).await;
    }

    #[tokio::test]
    async fn a_client_that_has_spent_its_ration_leaves_the_raised_thread_to_others() {
        let threads = Threads::start(false).unwrap();
        let seat_of = async |client| served(&threads, client, async |_| seat()).await;
        let hog = async |_| {
            thread::sleep(Duration::from_nanos(10 * SAVED));
            yield_now().await;
            assert_eq!(seat(), ApiThread::Ordinary);
        };
        served(&threads, ("a", 1), hog).await;
        let overdraw = |group| {
            let spent = ration(1);
            spent.spend(clock::now(), 3_600 * SECOND);
            threads.rations.lock().unwrap().insert(group, spent);
        };
        overdraw(Client::group_of("a"));
        overdraw(Client::new(Some("b"), Origin::process(1, 1)).process());
        // Debts outlast the clearing away of other clients.
        for pid in 10..200 {
            let client = Client::new(Some("c"), Origin::process(1, pid));
            threads.charge(client, clock::now(), 0);
        }
        assert_eq!(seat_of(("a", 2)).await, ApiThread::Ordinary);
        assert_eq!(seat_of(("b", 1)).await, ApiThread::Ordinary);
        assert_eq!(seat_of(("b", 2)).await, ApiThread::Raised);
    }

    #[tokio::test]
    async fn the_thread_is_lowered_for_long_work_and_raises_itself_when_idle() {
        // SAFETY: the call has no preconditions.
        let policy = |thread| unsafe { libc::sched_getscheduler(thread) };
        let is_raised = move |thread| policy(thread) & !libc::SCHED_RESET_ON_FORK == libc::SCHED_RR;
        let spin = move |_| async move {
            let (was_raised, start) = (is_raised(0), cpu_time());
            while was_raised && cpu_time() - start < 2 * SAVED {}
            // This runs next, before any alarm.
            let next = tokio::spawn(async move { is_raised(0) });
            (rustix::thread::gettid(), was_raised, next)
        };
        let threads = Threads::start(true).unwrap();
        let (thread, was_raised, next) = served(&threads, ("a", 1), spin).await;
        assert!(!next.await.unwrap());
        let start = clock::now();
        while is_raised(thread.as_raw_nonzero().get()) != was_raised {
            assert!(clock::now() - start < 30 * SECOND, "it stays lowered");
            thread::sleep(Duration::from_millis(10));
        }
    }

    #[tokio::test]
    async fn a_socket_that_has_left_the_raised_thread_does_not_need_it() {
        let threads = Threads::start(false).unwrap();
        let (ours, mut theirs) = UnixStream::pair().unwrap();
        ours.set_nonblocking(true).unwrap();
        let visit = async |connection: Connection| {
            let mut stream = Stream::new(ours.into(), connection);
            assert!(stream.read_u8().now_or_never().is_none());
            stream
        };
        let mut stream = served(&threads, ("a", 1), visit).await;
        let (_until_the_end, end) = mpsc::channel::<()>();
        let (begun, has_begun) = oneshot::channel();
        threads.prompt(async move { _ = (begun.send(()), end.recv()) });
        has_begun.await.unwrap();
        theirs.write_all(&[7]).unwrap();
        let read = tokio::time::timeout(Duration::from_secs(30), stream.read_u8());
        assert_eq!(read.await.unwrap().unwrap(), 7);
    }
}
