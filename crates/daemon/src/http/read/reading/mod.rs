//! Flows are located, cut into loads of a good size for the disk, and read a few loads ahead of the
//! socket.

mod locating;
mod vigil;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use axum::body::Body;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use tagflow_api::{Code, CoflowId, FlowId, LEASE_HEADER};
use tagflow_protocol::FlowKey;
use tagflow_protocol::request::{self, Call, Caller, Lapse};
use tagflow_store::{Content, Reader, Span, Whole, crc};

use super::loan::Loan;
use super::part::{Failure, Framing, Located, Part, framed, replaced};
use crate::http::connections::Connection;
use crate::http::lease::Hold;
use crate::http::loads::{Allowance, LoadMemory};
use crate::http::shares::{Client, holding};
use crate::http::{App, Refusal};

const LOADS_AHEAD: usize = 4;
/// An answer that those would hold is cut into so many, and so waits for the disk only once.
const SHORT_LOADS: usize = 6;
/// An answer's first loads are read side by side, and sent in turn. So they grow by at least this
/// step, and the socket has work sooner: `journal/reading-small-flows.md`.
const LOAD_STEP_BYTES: u64 = 128 << 10;
/// A peek that reaches no further into its flows, all together, is worth no other thread's waking.
const PROMPT_PEEK_BYTES: u64 = 128 << 10;
/// How often a load is read, with its flows fetched again in between, before the read fails.
const ATTEMPTS: u32 = 8;
/// How often a read under a lease that can delete flows makes sure that it still renews it.
const RECHECK: Duration = Duration::from_secs(1);

/// What is read from the disk in one call.
struct Load {
    parts: Vec<Part>,
    room: LoadMemory,
}

struct Loaded {
    chunks: Vec<Bytes>,
    /// The flow that it carries on from the load before, as it was found this time.
    continues: Option<(FlowId, Content)>,
    /// Of its last flow.
    content: Content,
    /// The flows whose last bytes it has.
    ended: Vec<FlowId>,
    /// Its last flow has more to come.
    is_cut: bool,
}

impl Loaded {
    /// Refuses to join two versions of a flow that was fetched again between two loads.
    fn after(self, before: Content) -> Result<Self, Failure> {
        match self.continues {
            Some((flow, content)) if content != before => Err(Failure {
                flow,
                refusal: replaced(flow),
                within_flow: true,
            }),
            _ => Ok(self),
        }
    }
}

/// One client's read of one coflow.
pub struct Reading {
    app: App,
    id: CoflowId,
    caller: Caller,
    framing: Framing,
    /// It has found damage.
    repairing: AtomicBool,
    /// The copies that have taken the place of those that it located first.
    replacements: Mutex<FxHashMap<FlowKey, FlowKey>>,
    connection: Connection,
    /// As of the flow that it located last.
    lapse: Mutex<Lapse>,
    /// A whole lease is known to follow this time.
    renewed_at: Mutex<Instant>,
    _hold: Hold,
    loan: Loan,
    /// The flow that it found on this host last.
    found_here: Mutex<Option<FlowId>>,
    awaited: vigil::Awaited,
}

impl Reading {
    pub fn start(
        app: App,
        id: CoflowId,
        mut caller: Caller,
        framing: Framing,
        connection: &Connection,
        loan: Loan,
        anywhere: bool,
    ) -> Arc<Self> {
        caller.loan = Some(Loan::next_number());
        if anywhere {
            loan.open(&app, id, &caller);
        }
        Arc::new(Self {
            repairing: AtomicBool::new(false),
            loan,
            found_here: Mutex::default(),
            awaited: Default::default(),
            _hold: Hold::start(&app, id, &caller, connection),
            connection: connection.clone(),
            app,
            id,
            caller,
            framing,

            replacements: Mutex::default(),
            lapse: Mutex::new(Lapse::MayDelete),
            renewed_at: Mutex::new(Instant::now()),
        })
    }

    /// The answer's header that says what the end of the coflow's lease would do.
    pub fn lease_header(&self) -> [(&'static str, &'static str); 1] {
        let lapse = match *self.lapse.lock().unwrap() {
            Lapse::MayDelete => "deletes",
            Lapse::Fails => "fails",
            Lapse::Never => "none",
        };
        [(LEASE_HEADER, lapse)]
    }

    /// Refuses to go on with a read that no steward could hear of in time.
    async fn keep_lease(&self, next: &Part) -> Result<(), Failure> {
        let now = Instant::now();
        if *self.lapse.lock().unwrap() != Lapse::MayDelete
            || now < *self.renewed_at.lock().unwrap() + RECHECK
        {
            return Ok(());
        }
        match self.app.call(self.id, &self.caller, Call::ReadOn).await {
            Err(refusal) if refusal.0.code == Code::Unavailable => Err(Failure {
                flow: next.flow,
                refusal,
                within_flow: !next.leads,
            }),
            _ => {
                *self.renewed_at.lock().unwrap() = now;
                Ok(())
            }
        }
    }

    /// Reads the first load before it returns, so that an early failure is a plain refusal.
    /// Also gives the content of that load's last flow.
    pub async fn body(
        self: Arc<Self>,
        parts: impl Stream<Item = Vec<Located>> + Send + 'static,
        connection: Connection,
    ) -> Result<(Body, Content), Refusal> {
        let (framing, this, watcher) = (self.framing, self.clone(), self.clone());
        let mut allowance = self.app.read_ahead.for_call(connection);
        let mut parts = parts.fuse().boxed();
        let mut waiting = VecDeque::from(self.in_time(parts.next()).await?.unwrap_or_default());
        let mut early = early_loads(waiting.iter().flatten().map(|it| it.span.length).sum());
        let ahead = early.len();
        let cut = stream::poll_fn(move |cx| {
            if waiting.is_empty() {
                waiting = ready!(parts.poll_next_unpin(cx)).unwrap_or_default().into();
            }
            let enough = early.next().unwrap_or(u64::MAX);
            Poll::Ready(next_load(&mut waiting, &mut allowance, enough))
        });
        let mut loads = cut
            .map(move |load| self.clone().load(load))
            .buffered(ahead)
            .flatten()
            .inspect_ok(move |it| this.loan.spend(&this.app, this.id, &this.caller, &it.ended))
            .boxed();
        let first = watcher.in_time(loads.next()).await?.transpose()?;
        let content = first
            .as_ref()
            .map(|first| first.content)
            .unwrap_or_default();
        let loads = stream::iter(first.map(Ok)).chain(loads);
        // A failure ends the body at once, without waiting for the flows after it.
        let start = Some((watcher, loads, content, false));
        let chunks = stream::unfold(start, move |state| async move {
            let (watcher, mut loads, before, is_cut) = state?;
            let next = match watcher.in_time(loads.next()).await {
                Ok(next) => next?,
                Err(refusal) => Err(watcher.failure_of_wait(refusal, is_cut)),
            };
            let (chunks, rest) = match next.and_then(|next| next.after(before)) {
                Ok(next) => {
                    let chunks = next.chunks.into_iter().map(Ok).collect();
                    (chunks, Some((watcher, loads, next.content, next.is_cut)))
                }
                Err(failure) => (vec![failure.into_frame(framing)], None),
            };
            Some((stream::iter(chunks), rest))
        });
        Ok((Body::from_stream(chunks.flatten()), content))
    }

    /// An error's frame must name a flow, and cannot stand within one.
    fn failure_of_wait(&self, refusal: Refusal, is_cut: bool) -> Failure {
        let flow = self.awaited.first();
        Failure {
            flow: flow.unwrap_or(FlowId { batch: 0, index: 0 }),
            refusal,
            within_flow: is_cut || flow.is_none(),
        }
    }

    /// A load that cannot be read at once is read part by part. So each flow has its own answer, and none waits
    /// for a later one, which may need its room.
    async fn load(
        self: Arc<Self>,
        load: Result<Load, Failure>,
    ) -> impl Stream<Item = Result<Loaded, Failure>> {
        let Load { parts, mut room } = match load {
            Ok(load) => load,
            Err(failure) => return stream::iter([Err(failure)]).left_stream(),
        };
        room.ready().await;
        if let Some(next) = parts.first()
            && let Err(failure) = self.keep_lease(next).await
        {
            return stream::iter([Err(failure)]).left_stream();
        }
        let (parts, is_small) = (Arc::new(parts), room.is_small());
        if let Ok(loaded) = self.try_load(&parts, is_small).await {
            return stream::iter([Ok(self.charged(loaded, room))]).left_stream();
        }
        self.repairing.store(true, Relaxed);
        tokio::time::sleep(pause_after(1)).await;
        let (mut room, count) = (Some(room), parts.len());
        let load_part = move |at: usize| {
            let (this, part, room) = (
                self.clone(),
                parts[at],
                room.take_if(|_| at + 1 == parts.len()),
            );
            async move {
                let loaded = this.load_part(part, is_small).await?;
                Ok(match room {
                    Some(room) => this.charged(loaded, room),
                    None => loaded,
                })
            }
        };
        stream::iter(0..count)
            .then(load_part)
            .boxed()
            .right_stream()
    }

    /// Keeps the room and the lease while the bytes wait for the socket.
    fn charged(self: &Arc<Self>, loaded: Loaded, room: LoadMemory) -> Loaded {
        let mut chunks = room.fill(loaded.chunks);
        let last = chunks.pop().map(|bytes| holding(bytes, self.clone()));
        chunks.extend(last);
        Loaded { chunks, ..loaded }
    }

    async fn try_load(
        self: &Arc<Self>,
        parts: &Arc<Vec<Part>>,
        is_small: bool,
    ) -> Result<Loaded, Refusal> {
        let (chunks, contents) = self.read(parts, is_small).await??;
        (parts.iter().zip(&contents)).try_for_each(|(part, is)| part.check(is))?;
        let ended = parts.iter().filter(|it| it.ends());
        Ok(Loaded {
            ended: ended.map(|it| it.flow).collect(),
            is_cut: !parts[parts.len() - 1].ends(),
            chunks,
            continues: (!parts[0].leads).then_some((parts[0].flow, contents[0])),
            content: contents[contents.len() - 1],
        })
    }

    async fn load_part(self: &Arc<Self>, part: Part, is_small: bool) -> Result<Loaded, Failure> {
        let fail = |refusal| Failure {
            flow: part.flow,
            refusal,
            within_flow: !part.leads,
        };
        let (parts, mut attempt) = (Arc::new(vec![part]), 1);
        loop {
            // A damaged flow is being read or fetched again, and locating it waits for that.
            *self.found_here.lock().unwrap() = Some(part.flow);
            let located = self
                .locate(part.flow)
                .await
                .map_err(|it| fail(it.refusal))?;
            part.check_place(&located).map_err(fail)?;
            // A flow can also come back under its first key.
            (self.replacements.lock().unwrap()).insert(part.span.key, located.span.key);
            attempt += 1;
            match self.try_load(&parts, is_small).await {
                Err(refusal) if refusal.0.code == Code::Unavailable && attempt < ATTEMPTS => {}
                Err(refusal) => return Err(fail(refusal)),
                // Each part would otherwise keep one of the store's large buffers.
                Ok(loaded) => {
                    return Ok(Loaded {
                        chunks: vec![loaded.chunks.concat().into()],
                        ..loaded
                    });
                }
            }
            tokio::time::sleep(pause_after(attempt)).await;
        }
    }

    /// Gives the framed bytes. A small load whose bytes are in memory is worth no other thread's waking.
    async fn read(
        self: &Arc<Self>,
        parts: &Arc<Vec<Part>>,
        is_small: bool,
    ) -> Result<Result<Whole, request::Error>, Refusal> {
        let is_cut = |part: &Part| part.leads && part.excerpt.is_some() && !part.ends();
        if is_small
            && !parts.iter().any(is_cut)
            && let Some(whole) = self.app.engine.read_promptly(&self.spans(parts))
        {
            return Ok(self.framed(parts, whole));
        }
        let (this, parts) = (self.clone(), parts.clone());
        let read = move || this.framed(&parts, this.app.engine.read(&this.spans(&parts))?);
        let group = Client::group_of(&self.caller.tenant);
        let outcome = self.app.threads.pool.run(group, read).await;
        outcome.map_err(|_| Refusal::stopping())
    }

    fn framed(&self, parts: &[Part], (data, contents): Whole) -> Result<Whole, request::Error> {
        let room = |bytes| self.app.engine.room(bytes);
        let chunks = match parts[0].excerpt {
            Some(_) => framed(
                self.framing,
                parts,
                &self.excerpts(parts, &data)?,
                data,
                room,
            ),
            None => framed(self.framing, parts, &contents, data, room),
        };
        Ok((chunks, contents))
    }

    /// What the headers of excerpts say. The store sums one that goes on past `data`.
    fn excerpts(&self, parts: &[Part], data: &[Bytes]) -> Result<Vec<Content>, request::Error> {
        let (mut chunks, mut rest, mut contents) = (data.iter(), &[][..], Vec::new());
        for part in parts {
            let (length, mut crc32c) = (
                part.excerpt.unwrap_or(part.flow_bytes) - part.span.offset,
                0,
            );
            let mut left = if self.framing.checksums {
                part.span.length as usize
            } else {
                0
            };
            while left > 0 {
                if rest.is_empty() {
                    rest = chunks
                        .next()
                        .expect("the store returns every byte asked for");
                }
                let run;
                (run, rest) = rest.split_at(left.min(rest.len()));
                crc32c = crc::join(crc32c, crc_fast::crc32_iscsi(run), run.len() as u32);
                left -= run.len();
            }
            if self.framing.checksums && part.leads && !part.ends() {
                crc32c = self.crc32c_of(Span {
                    length,
                    ..self.spans(&[*part])[0]
                })?;
            }
            contents.push(Content {
                length,
                crc32c,
                ..Content::default()
            });
        }
        Ok(contents)
    }

    /// A join is its own inverse, so it takes the bytes before the span out of those up to its end.
    fn crc32c_of(&self, span: Span) -> Result<u32, request::Error> {
        let up_to = |offset| self.app.engine.crc32c_before(Span { offset, ..span });
        let (mut before, mut left) = (up_to(span.offset)?, span.length);
        while left > 0 {
            let step = u32::try_from(left).unwrap_or(u32::MAX);
            (before, left) = (crc::join(before, 0, step), left - u64::from(step));
        }
        Ok(before ^ up_to(span.offset + span.length)?)
    }

    /// What `keep` makes of the bytes of parts that lead no frame, if all can be read now. They take no room,
    /// since only the thread that reads them ever holds them.
    pub async fn peek_at_once<T: Send + 'static>(
        self: &Arc<Self>,
        parts: Vec<Part>,
        keep: impl FnOnce(Vec<Bytes>) -> T + Send + 'static,
    ) -> Option<T> {
        let (engine, spans) = (self.app.engine.clone(), self.spans(&parts));
        let checked = move |(data, contents): Whole| {
            let is_same = |(part, is): (&Part, _)| part.check(is).is_ok();
            parts.iter().zip(&contents).all(is_same).then(|| keep(data))
        };
        if spans.iter().map(|it| it.offset + it.length).sum::<u64>() <= PROMPT_PEEK_BYTES
            && let Some(whole) = engine.read_promptly(&spans)
        {
            return checked(whole);
        }
        let read = move || checked(engine.read(&spans).ok()?);
        let group = Client::group_of(&self.caller.tenant);
        self.app.threads.pool.run(group, read).await.ok()?
    }

    /// The bytes of one short part, which it has fetched again if need be.
    pub async fn peek(self: &Arc<Self>, part: Part) -> Result<Vec<Bytes>, Failure> {
        self.repairing.store(true, Relaxed);
        match self.load_part(part, true).await {
            Ok(loaded) => Ok(loaded.chunks),
            Err(failure) => Err(Failure {
                within_flow: false,
                ..failure
            }),
        }
    }

    /// The CRC-32C of the bytes that a part skips, once its first load has been read.
    pub async fn crc32c_before(self: Arc<Self>, part: Part) -> Result<u32, Refusal> {
        let (engine, span) = (self.app.engine.clone(), self.spans(&[part])[0]);
        let group = Client::group_of(&self.caller.tenant);
        let sum = self
            .app
            .threads
            .pool
            .run(group, move || engine.crc32c_before(span));
        Ok(sum.await.map_err(|_| Refusal::stopping())??)
    }

    fn spans(&self, parts: &[Part]) -> Vec<Span> {
        let replacements = self.replacements.lock().unwrap();
        let span = |&Part { span, .. }: &Part| Span {
            key: *replacements.get(&span.key).unwrap_or(&span.key),
            ..span
        };
        parts.iter().map(span).collect()
    }
}

/// The sizes of the loads that are read at once, for an answer that starts with so many `bytes`. Each ends
/// with the flow that takes it past its size.
fn early_loads(bytes: u64) -> impl ExactSizeIterator<Item = u64> {
    let steps = |loads: usize| (2..2 + loads).map(|count| count as u64);
    let (loads, step) = match bytes <= LOADS_AHEAD as u64 * Reader::BATCH_BYTES {
        true => (SHORT_LOADS, bytes.div_ceil(steps(SHORT_LOADS).sum())),
        false => (LOADS_AHEAD, 0),
    };
    steps(loads).map(move |count| count * step.max(LOAD_STEP_BYTES))
}

fn pause_after(attempt: u32) -> Duration {
    Duration::from_millis(1 << attempt)
}

pub fn inward(FlowId { batch, index }: FlowId) -> tagflow_protocol::FlowId {
    tagflow_protocol::FlowId { batch, index }
}

/// Takes a load's worth from the front of `parts`, or the failure that stands there. It begins no
/// further flow once it has `enough` bytes.
fn next_load(
    parts: &mut VecDeque<Located>,
    allowance: &mut Allowance,
    enough: u64,
) -> Option<Result<Load, Failure>> {
    if parts.front()?.is_err() {
        return parts.pop_front()?.err().map(Err);
    }
    let located = parts.iter().map_while(|part| part.as_ref().ok());
    let room = allowance.take(located.map(|part| part.span.length).sum());
    let mut left = room.bytes;
    let mut taken = Vec::new();
    while let (Some(Ok(part)), 1..) = (parts.front_mut(), left)
        && room.bytes - left < enough
    {
        let length = part.span.length.min(left);
        left -= length;
        taken.push(Part {
            span: Span {
                length,
                ..part.span
            },
            ..*part
        });
        part.leads = false;
        part.span.offset += length;
        part.span.length -= length;
        if part.span.length == 0 {
            parts.pop_front();
        }
    }
    Some(Ok(Load { parts: taken, room }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn located(bytes: &[u8], original: bool) -> (Part, Content) {
        let (digest, length) = (tagflow_store::digest::of(bytes), bytes.len() as u64);
        let key = FlowKey {
            ticket: tagflow_protocol::Ticket {
                micros: 0,
                host: 0,
                salt: 0,
            },
            flow: tagflow_protocol::FlowId { batch: 0, index: 0 },
        };
        let part = Part {
            flow: FlowId { batch: 0, index: 0 },
            flow_bytes: length,
            digest: Some(digest),
            original,
            joins_blindly: true,
            leads: true,
            excerpt: None,
            span: Span {
                key,
                offset: 1,
                length,
            },
        };
        (
            part,
            Content {
                digest,
                length,
                ..Content::default()
            },
        )
    }

    #[test]
    fn a_short_answer_is_read_all_at_once_and_a_long_one_four_loads_ahead() {
        for bytes in [1, 1 << 20, 5_000_001, 8 << 20] {
            assert!(early_loads(bytes).sum::<u64>() >= bytes);
            assert!(early_loads(bytes).is_sorted() && early_loads(bytes).len() == SHORT_LOADS);
        }
        assert_eq!(early_loads(1 << 30).len(), LOADS_AHEAD);
    }

    #[test]
    fn a_read_takes_no_other_copy_for_the_one_that_it_located() {
        let ((part, old), (again, new)) = (located(b"old", true), located(b"new", false));
        assert!(part.check(&old).is_ok() && part.check(&new).is_err());
        assert!(part.check_place(&part).is_ok() && part.check_place(&again).is_err());
    }

    #[test]
    fn a_load_carries_on_only_the_version_that_the_answer_began_with() {
        let content = |bytes: &[u8]| Content {
            digest: tagflow_store::digest::of(bytes),
            ..Content::default()
        };
        let goes_on = |found| {
            let loaded = Loaded {
                chunks: Vec::new(),
                continues: Some((FlowId { batch: 0, index: 0 }, found)),
                content: found,
                ended: Vec::new(),
                is_cut: false,
            };
            loaded.after(content(b"old")).is_ok()
        };
        assert!(goes_on(content(b"old")) && !goes_on(content(b"new")));
    }
}
