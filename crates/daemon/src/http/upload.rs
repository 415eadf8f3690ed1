//! Reads request bodies within a bound on memory. An upload is charged only for what has arrived.
//! One that finds no room waits for the spare, which fits any body, so some upload always finishes.
//!
//! `journal/sharing-the-api.md` has the measurements behind its numbers.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header::EXPECT;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use serde::de::DeserializeOwned;
use tagflow_api::{Code, limits};
use tagflow_protocol::Nanos;
use tokio::sync::{Mutex as FairMutex, MutexGuard, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use super::connections::Connection;
use super::lines::Lines;
use super::shares::{Allotment, Budget, Client};
use super::threads::Threads;
use super::{Refusal, pool};
use crate::clock::Awake;
use crate::engine::Parsed;

/// What any call may hold without a share of the budget.
const FREE_BYTES: usize = 16 << 10;
/// Bodies up to this size are taken and parsed on the raised thread.
const SMALL_BODY_BYTES: usize = 64 << 10;
/// The most memory that bodies take from their parse until the engine has them, and what each object and string takes of it.
const PARSED_BYTES: usize = 256 << 20;
const OBJECT_BYTES: usize = 160;
const STRING_BYTES: usize = 48;
/// In place of an object and its keys. One flow's extents cannot be split among batches.
const EXTENT_BYTES: usize = 96;
/// The parser also takes a list of values for an object, and that counts for the keys that it spares.
const ROW_BYTES: usize = OBJECT_BYTES + 4 * STRING_BYTES;
/// A number in a list.
const NUMBER_BYTES: usize = 8;
/// A body that is no manifest has lists of numbers and ranges, which take at most so many times their text.
const NUMBERS_GROWTH: usize = 3;
/// Raw bytes of this size are worth [a connection of their own](Connection::widen).
const WIDE_BODY_BYTES: usize = 1 << 20;
const UPLOAD_TIME: Duration = Duration::from_secs(30);
/// While others wait for room, an upload that holds some may fall this far behind this rate.
const SLACK: Duration = Duration::from_secs(1);
const LEAST_BYTES_PER_S: f64 = (16 << 20) as f64;
const PACE_CHECK: Duration = Duration::from_millis(100);
const CLOCK_CHECK: Duration = Duration::from_millis(500);

/// A request's body, and who sends it. It comes after the extractor that knows the tenant.
pub struct Upload(Body, Connection);

impl Upload {
    /// Whether it may have to wait for room, and for a thread to parse it.
    pub fn may_wait(&self) -> bool {
        self.0
            .size_hint()
            .upper()
            .is_none_or(|most| most > FREE_BYTES as u64)
    }

    /// The most bytes that [`Self::bytes`] can give.
    pub fn most_bytes(&self) -> usize {
        let most = self.0.size_hint().upper().unwrap_or(u64::MAX);
        // Of one that is too large, nothing is taken.
        match self.0.size_hint().lower() > limits::BODY_BYTES as u64 {
            true => 0,
            false => most.min(limits::BODY_BYTES as u64) as usize,
        }
    }

    /// Reads the body as it is, into room that the caller has taken, and for which so many others are `waiting`.
    pub async fn bytes(self, waiting: &AtomicUsize) -> Result<Vec<u8>, Refusal> {
        let mut bytes = Vec::with_capacity(self.most_bytes());
        let Self(mut body, connection) = self;
        let _long = connection.begin_long();
        if bytes.capacity() >= WIDE_BODY_BYTES {
            connection.widen();
            crate::tuning::prefer_huge_pages(bytes.spare_capacity_mut());
        }
        let received = async {
            let (mut pace, holds_room) = (Pace::new(waiting), bytes.capacity() > FREE_BYTES);
            while let Some(data) = pace.next(&mut body, bytes.len(), holds_room).await? {
                bytes.extend_from_slice(&data);
            }
            Ok(bytes)
        };
        let received = received.await;
        discard_if_too_large(&mut body, received).await
    }
}

impl<S: Sync + Send> FromRequest<S> for Upload {
    type Rejection = Refusal;

    async fn from_request(request: Request, state: &S) -> Result<Self, Refusal> {
        let (mut parts, body) = request.into_parts();
        let connection = Connection::from_request_parts(&mut parts, state).await?;
        // Such a client sends nothing until the body is read, so it can hear of this at once.
        if parts.headers.contains_key(EXPECT)
            && body.size_hint().lower() > limits::BODY_BYTES as u64
        {
            return Err(too_large());
        }
        Ok(Self(body, connection))
    }
}

pub struct Uploads {
    threads: Arc<Threads>,
    budget: Budget,
    spare: FairMutex<()>,
    for_spare: Lines,
    waiting: AtomicUsize,
    /// The memory of the bodies that are being parsed, or that wait for the engine.
    parsing: Arc<Semaphore>,
    for_parsing: Lines,
}

/// The memory that one body holds.
struct BodyMemory<'a> {
    share: Allotment,
    spare: Option<MutexGuard<'a, ()>>,
}

impl Uploads {
    pub fn new(threads: Arc<Threads>) -> Self {
        Self {
            threads,
            budget: Budget::new(limits::BODY_BYTES),
            spare: FairMutex::default(),
            for_spare: Lines::default(),
            for_parsing: Lines::default(),
            waiting: AtomicUsize::new(0),
            parsing: Arc::new(Semaphore::new(PARSED_BYTES)),
        }
    }

    /// Reads a JSON body and passes it through `convert`. Bad JSON is refused with `code`.
    /// Other long bodies may wait until the [`Parsed`] is dropped.
    pub async fn json<T: DeserializeOwned + 'static, U: Send + 'static>(
        &self,
        upload: Upload,
        code: Code,
        convert: impl FnOnce(T) -> Result<U, Refusal> + Send + 'static,
    ) -> Result<(U, Parsed), Refusal> {
        let measure = match code {
            Code::BadManifest => parsed_bytes,
            _ => |json: &[u8]| json.len() * NUMBERS_GROWTH,
        };
        self.weighed_json(upload, (code, measure), convert).await
    }

    /// The same for a body of paths, each of which becomes a flow.
    pub async fn paths<T: DeserializeOwned + 'static, U: Send + 'static>(
        &self,
        upload: Upload,
        convert: impl FnOnce(T) -> Result<U, Refusal> + Send + 'static,
    ) -> Result<(U, Parsed), Refusal> {
        let measure = |json: &[u8]| {
            parsed_bytes(json) + memchr::memchr_iter(b'"', json).count() / 2 * ROW_BYTES
        };
        (self.weighed_json(upload, (Code::BadManifest, measure), convert)).await
    }

    async fn weighed_json<T: DeserializeOwned + 'static, U: Send + 'static>(
        &self,
        Upload(mut body, connection): Upload,
        (code, measure): (Code, fn(&[u8]) -> usize),
        convert: impl FnOnce(T) -> Result<U, Refusal> + Send + 'static,
    ) -> Result<(U, Parsed), Refusal> {
        let most = body.size_hint().upper().unwrap_or(u64::MAX);
        let _long = (most > SMALL_BODY_BYTES as u64).then(|| connection.begin_long());
        let (bytes, _room) = self
            .receive_or_discard(&mut body, connection.client())
            .await?;
        let parse = move |bytes: Vec<u8>| {
            let value = tagflow_api::parse_json(&bytes).map_err(|cause| Refusal::new(code, cause));
            drop(bytes);
            convert(value?)
        };
        if bytes.len() <= SMALL_BODY_BYTES {
            return Ok((parse(bytes)?, None));
        }
        let parse = move |bytes, needed| {
            crate::tuning::make_room(needed);
            parse(bytes)
        };
        let (pool, tenant) = (&self.threads.pool, || connection.client().tenant());
        let parsing = self.parsing.clone();
        let first_try = pool.run(tenant(), move || {
            let needed = measure(&bytes);
            match parsing.try_acquire_many_owned(needed.min(PARSED_BYTES + 1) as u32) {
                Ok(permit) => Break(parse(bytes, needed).map(|value| (value, Some(permit)))),
                Err(_) => Continue((needed, bytes, parse)),
            }
        });
        let (needed, bytes, parse) = match first_try.await.map_err(|_| Refusal::stopping())? {
            Break(parsed) => return parsed,
            Continue(unparsed) => unparsed,
        };
        if needed > PARSED_BYTES {
            let message = format!(
                "the body would take {needed} bytes of memory, and the limit is {PARSED_BYTES}: send it in several batches"
            );
            return Err(Refusal::new(Code::TooLarge, message));
        }
        // The parser has the permit, because it goes on if the client leaves.
        let front = self.for_parsing.front([tenant()]).await;
        let permit = self.parsing.clone().acquire_many_owned(needed as u32).await;
        drop(front);
        let parsed = pool
            .run(tenant(), move || Ok((parse(bytes, needed)?, permit.ok())))
            .await;
        parsed.map_err(|_| Refusal::stopping())?
    }

    async fn receive_or_discard(
        &self,
        body: &mut Body,
        client: Client,
    ) -> Result<(Vec<u8>, BodyMemory<'_>), Refusal> {
        let received = self.receive(body, client).await;
        discard_if_too_large(body, received).await
    }

    /// Charges a client for what its call keeps of a request's body, or of an answer's.
    pub fn keep(&self, client: Client, bytes: usize) -> Result<Allotment, Refusal> {
        let mut share = self.budget.share(client);
        let fits = bytes <= FREE_BYTES || share.try_grow(bytes);
        let refusal = || Refusal::busy("this client's other calls hold too much memory");
        fits.then_some(share).ok_or_else(refusal)
    }

    async fn receive(
        &self,
        body: &mut Body,
        client: Client,
    ) -> Result<(Vec<u8>, BodyMemory<'_>), Refusal> {
        let (share, mut bytes) = (self.budget.share(client), Vec::new());
        let mut room = BodyMemory { share, spare: None };
        let mut pace = Pace::new(&self.waiting);
        while let Some(data) = pace
            .next(body, bytes.len(), bytes.len() > FREE_BYTES)
            .await?
        {
            let size = bytes.len() + data.len();
            if size > FREE_BYTES && room.spare.is_none() && !room.share.try_grow(data.len()) {
                room.spare = Some(pace.excuse(self.take_spare(client)).await);
            }
            bytes.extend_from_slice(&data);
        }
        Ok((bytes, room))
    }

    async fn take_spare(&self, client: Client) -> MutexGuard<'_, ()> {
        let _waiting = Counted::new(&self.waiting);
        let _front = self.for_spare.front(client.0.into_iter().rev()).await;
        self.spare.lock().await
    }
}

/// Holds one body to its limits of size and time.
struct Pace<'a> {
    /// The calls that wait for the kind of room that it holds.
    waiting: &'a AtomicUsize,
    /// The daemon's own pause is not the client's fault.
    clock: Awake,
    deadline: Nanos,
    /// When it has fallen behind.
    due: Instant,
}

impl<'a> Pace<'a> {
    fn new(waiting: &'a AtomicUsize) -> Self {
        let mut clock = Awake::default();
        Self {
            waiting,
            deadline: clock.now() + UPLOAD_TIME.as_nanos() as Nanos,
            clock,
            due: Instant::now() + SLACK,
        }
    }

    /// The body's next bytes, after `so_far`.
    async fn next(
        &mut self,
        body: &mut Body,
        so_far: usize,
        holds_room: bool,
    ) -> Result<Option<Bytes>, Refusal> {
        let left = limits::BODY_BYTES - so_far;
        if body.size_hint().lower() > left as u64 {
            return Err(too_large());
        }
        let Some(data) = self.frame(body, holds_room).await? else {
            return Ok(None);
        };
        if data.len() > left {
            return Err(too_large());
        }
        let earned = Duration::from_secs_f64(data.len() as f64 / LEAST_BYTES_PER_S);
        self.due = (self.due + earned).min(Instant::now() + SLACK);
        // An upload that trickles never waits long enough for `frame` to see that it is behind.
        if holds_room && self.is_in_the_way() && body.size_hint().upper() != Some(0) {
            return Err(too_slow());
        }
        Ok(Some(data))
    }

    async fn frame(&mut self, body: &mut Body, holds_room: bool) -> Result<Option<Bytes>, Refusal> {
        loop {
            let left = Duration::from_nanos(self.deadline.saturating_sub(self.clock.now()));
            let wake = Instant::now() + left.min(CLOCK_CHECK);
            let check = holds_room.then(|| self.due.max(Instant::now() + PACE_CHECK));
            match timeout_at(wake.min(check.unwrap_or(wake)), body.frame()).await {
                Ok(None) => return Ok(None),
                Ok(Some(Ok(frame))) => return Ok(Some(frame.into_data().unwrap_or_default())),
                Ok(Some(Err(error))) => {
                    return Err(Refusal::new(Code::BadRequest, error.to_string()));
                }
                Err(_) if self.clock.now() >= self.deadline => {
                    let message = format!("the body took over {UPLOAD_TIME:?} to arrive");
                    return Err(Refusal::new(Code::BadRequest, message));
                }
                Err(_) if holds_room && self.is_in_the_way() => return Err(too_slow()),
                Err(_) => {}
            }
        }
    }

    fn is_in_the_way(&self) -> bool {
        self.waiting.load(Relaxed) > 0 && Instant::now() > self.due
    }

    /// The time of this wait does not count against the client.
    async fn excuse<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let (start, awake) = (Instant::now(), self.clock.now());
        let outcome = wait.await;
        self.deadline += self.clock.now() - awake;
        self.due += start.elapsed();
        outcome
    }
}

async fn discard_if_too_large<T>(
    body: &mut Body,
    received: Result<T, Refusal>,
) -> Result<T, Refusal> {
    if matches!(&received, Err(refusal) if refusal.0.code == Code::TooLarge) {
        // Clients that are still sending would see a broken pipe in place of the refusal.
        let discard = async { while let Some(Ok(_)) = body.frame().await {} };
        let _ = timeout(UPLOAD_TIME, discard).await;
    }
    received
}

/// Adds one to a count, until it is dropped.
pub struct Counted<'a>(&'a AtomicUsize);

impl<'a> Counted<'a> {
    pub fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// About the memory that this JSON takes once it is parsed and converted. Short names take many times their length.
fn parsed_bytes(json: &[u8]) -> usize {
    let count = |byte| memchr::memchr_iter(byte, json).count();
    let lists = count(b'[') * ROW_BYTES + count(b',') * NUMBER_BYTES;
    let objects = count(b'{') * OBJECT_BYTES + count(b'"').div_ceil(2) * STRING_BYTES;
    let most = json.len() + lists + objects;
    // A scan gives a quarter less, which matters only if the threads' bodies may not all fit.
    match most <= PARSED_BYTES / pool::THREADS {
        true => most,
        false => scanned_bytes(json),
    }
}

/// The lists whose entries count for less than others.
#[derive(Clone, Copy, PartialEq)]
enum List {
    Extents,
    /// Pairs of names.
    Files,
    Other,
}

fn scanned_bytes(json: &[u8]) -> usize {
    let (mut bytes, mut rest) = (json.len(), json.iter());
    // The innermost list that an object's field holds, and how deep in it the scan is.
    let (mut list, mut depth) = (List::Other, 0_usize);
    let (mut last, mut named) = (b' ', List::Other);
    while let Some(&byte) = rest.next() {
        match byte {
            b' ' | b'\t' | b'\r' | b'\n' => continue,
            b'[' if last == b':' => (list, depth) = (named, 1),
            b'[' if list == List::Files && depth == 1 => depth += 1,
            b'[' => (bytes, depth) = (bytes + ROW_BYTES, depth + 1),
            b']' if depth > 1 => depth -= 1,
            b']' => (list, depth) = (List::Other, 0),
            b'{' if list == List::Extents => bytes += EXTENT_BYTES,
            b'{' => bytes += OBJECT_BYTES,
            b':' if list == List::Extents && last == b'"' => bytes -= STRING_BYTES,
            b'0'..=b'9' if last == b',' => bytes += NUMBER_BYTES,
            b'"' => {
                bytes += STRING_BYTES;
                named = match rest.as_slice() {
                    text if text.starts_with(b"extents\"") => List::Extents,
                    text if text.starts_with(b"files\"") => List::Files,
                    _ => List::Other,
                };
                while let Some(b'\\') = rest.find(|it| matches!(it, b'"' | b'\\')) {
                    rest.next();
                }
            }
            _ => {}
        }
        last = byte;
    }
    bytes
}

fn too_slow() -> Refusal {
    Refusal::busy("the body was arriving too slowly while others waited for room")
}

fn too_large() -> Refusal {
    let message = format!(
        "the body is over the limit of {} MiB: use shuffles, or add the flows in batches",
        limits::BODY_BYTES >> 20
    );
    Refusal::new(Code::TooLarge, message)
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use futures_util::{StreamExt, stream};

    use super::*;
    use crate::http::connections::ApiThread;
    use crate::http::connections::Connections;
    use crate::http::origin::Origin;

    const MIB: usize = 1 << 20;

    /// Sends a JSON number after `mib` MiB of spaces, with `pause` before each further space.
    async fn upload(
        uploads: &Uploads,
        tenant: &str,
        mib: usize,
        pause: Option<Duration>,
    ) -> Result<u8, Code> {
        let start = stream::repeat(Bytes::from(vec![b' '; MIB])).take(mib);
        let start = start.then(async |bytes| (tokio::task::yield_now().await, bytes).1);
        let end = match pause {
            None => stream::iter([Bytes::from("7")]).boxed(),
            Some(pause) => stream::repeat(Bytes::from(" "))
                .then(move |bytes| async move { (tokio::time::sleep(pause).await, bytes).1 })
                .boxed(),
        };
        let body = Body::from_stream(start.chain(end).map(Ok::<_, std::io::Error>));
        let admitted = Connections::new(1).admit(Some(tenant), Origin::process(1, 1));
        let parsed = uploads
            .json(Upload(body, admitted.unwrap().0), Code::BadRequest, Ok)
            .await;
        parsed.map(|it| it.0).map_err(|refusal| refusal.0.code)
    }

    /// How long, on a virtual clock, an upload takes behind `count` of tenant a's that never end.
    async fn behind(
        count: usize,
        their_mib: usize,
        pause: Duration,
        tenant: &str,
        mib: usize,
    ) -> Duration {
        let uploads = Uploads::new(Threads::start(false).unwrap());
        let others = (0..count).map(|_| upload(&uploads, "a", their_mib, Some(pause)));
        let timed = async {
            tokio::time::sleep(Duration::from_millis(1)).await;
            let start = Instant::now();
            assert_eq!(upload(&uploads, tenant, mib, None).await, Ok(7));
            start.elapsed()
        };
        tokio::select! {
            _ = join_all(others) => panic!("they ended first"),
            took = timed => took,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_that_stall_or_trickle_cost_others_little() {
        for pause in [Duration::from_secs(3_600), Duration::from_millis(10)] {
            assert_eq!(behind(100, 0, pause, "a", 63).await, Duration::ZERO);
            assert_eq!(behind(20, 63, pause, "b", 1).await, Duration::ZERO);
            assert!(behind(20, 63, pause, "b", 63).await < 3 * SLACK);
        }
    }

    #[tokio::test]
    async fn only_a_short_body_is_taken_on_the_raised_thread() {
        let uploads = Uploads::new(Threads::start(false).unwrap());
        for (spaces, seat) in [
            (SMALL_BODY_BYTES - 1, ApiThread::Raised),
            (SMALL_BODY_BYTES, ApiThread::Ordinary),
        ] {
            let connection = Connections::new(1)
                .admit(None, Origin::process(1, 1))
                .unwrap()
                .0;
            let upload = Upload((" ".repeat(spaces) + "7").into(), connection.clone());
            let asked = uploads.json(upload, Code::BadRequest, move |_: u8| Ok(connection.seat()));
            assert_eq!(asked.await.unwrap().0, seat);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn more_uploads_than_fit_all_finish() {
        let uploads = Uploads::new(Threads::start(false).unwrap());
        let all = join_all((0..4).map(|_| upload(&uploads, "a", 63, None))).await;
        assert_eq!(all, [Ok(7); 4]);
        assert_eq!(upload(&uploads, "a", 64, None).await, Err(Code::TooLarge));
    }

    #[tokio::test]
    async fn a_parsed_body_is_charged_until_it_is_handed_on() {
        let uploads = Uploads::new(Threads::start(false).unwrap());
        let admitted = Connections::new(1).admit(None, Origin::process(1, 1));
        let upload = Upload((" ".repeat(MIB - 1) + "7").into(), admitted.unwrap().0);
        let parsed = uploads.json(upload, Code::BadManifest, Ok::<u8, _>).await;
        assert_eq!(uploads.parsing.available_permits(), PARSED_BYTES - MIB);
        drop(parsed);
        assert_eq!(uploads.parsing.available_permits(), PARSED_BYTES);
    }

    #[test]
    fn only_extents_count_for_less_than_an_object_and_its_keys() {
        for (json, objects, extents, strings) in [
            (
                r#"{"b":[{"extents" : [{"path" :"a","offset":1},{"path":"]"}]},{"a":1}]}"#,
                3,
                2,
                5,
            ),
            (
                r#"{"c":[{"path":"extents"},{"extents":null},{"a":[{"b":1}]}]}"#,
                5,
                0,
                6,
            ),
            (r#"{"extents":["a"::::"#, 1, 0, 1),
        ] {
            let weights = objects * OBJECT_BYTES + extents * EXTENT_BYTES + strings * STRING_BYTES;
            assert_eq!(
                scanned_bytes(json.as_bytes()),
                json.len() + weights,
                "{json}"
            );
            assert!(parsed_bytes(json.as_bytes()) >= json.len() + weights);
        }
    }

    #[test]
    fn a_list_in_place_of_an_object_counts_for_one_with_its_keys() {
        for (json, rows, numbers, strings) in [
            (r#"{"flows":[[0,1], [0, 1,"files"],[0,1]]}"#, 3, 3, 2),
            (r#"{"extents":[["a"],["b"]]}"#, 2, 0, 3),
            (r#"{"files": [["a","b"], ["c","d"]],"e":[[0]]}"#, 1, 0, 6),
            (r#"{"partitions":[0,10,200]}"#, 0, 2, 1),
            (r#"[[[0]],{}]"#, 3, 0, 0),
        ] {
            let weights = rows * ROW_BYTES + numbers * NUMBER_BYTES + strings * STRING_BYTES;
            let expected = json.len() + OBJECT_BYTES + weights;
            assert_eq!(scanned_bytes(json.as_bytes()), expected, "{json}");
            assert!(parsed_bytes(json.as_bytes()) >= expected);
        }
    }

    #[test]
    fn the_text_of_a_string_counts_only_for_its_length() {
        let json = br#"{"a{\"{":"\\"}"#;
        assert_eq!(
            scanned_bytes(json),
            json.len() + OBJECT_BYTES + 2 * STRING_BYTES
        );
        assert!(parsed_bytes(json) >= scanned_bytes(json));
    }
}
