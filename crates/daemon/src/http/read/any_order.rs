//! Gives a read's flows as they are saved, however many it has. It can wait for only a window of
//! them, so now and then it also looks for saved ones among the rest.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use tagflow_api::{FlowId, FlowRange};
use tagflow_protocol::request::Sight;

use super::part::Located;
use super::reading::Reading;

/// Between two looks. It grows with the flows, so that looking takes a small share of a core.
const PAUSE: Duration = Duration::from_millis(100);
const PAUSE_PER_FLOW: Duration = Duration::from_micros(2);
const FLOWS_A_QUESTION: usize = 1_024;
/// The flows that a look finds are saved, so one part in this many of a window does for them.
const FOUND_SHARE: usize = 8;

struct Wanted {
    ranges: Arc<[FlowRange]>,
    /// A bit for each flow, by its place in the request.
    claimed: Vec<AtomicU64>,
}

impl Wanted {
    fn unclaimed(self: Arc<Self>) -> impl Stream<Item = (usize, FlowId)> {
        let this = self.clone();
        let ranges = (0..self.ranges.len()).filter_map(move |at| this.ranges[at].flows());
        let is_left = move |at: usize| self.claimed[at / 64].load(Relaxed) & 1 << (at % 64) == 0;
        stream::iter(ranges.flatten().enumerate().filter(move |it| is_left(it.0)))
    }

    /// Succeeds once for each place.
    fn claim(&self, at: usize) -> bool {
        let bit = 1 << (at % 64);
        self.claimed[at / 64].fetch_or(bit, Relaxed) & bit == 0
    }
}

/// What [`located`] keeps for so many flows, besides their ranges.
pub fn bytes_for(count: usize) -> usize {
    count.div_ceil(8)
}

/// `ranges` has `count` flows.
pub fn located(
    reading: Arc<Reading>,
    ranges: Arc<[FlowRange]>,
    count: usize,
    window: usize,
) -> impl Stream<Item = Located> {
    let claimed = (0..count.div_ceil(64)).map(|_| AtomicU64::new(0)).collect();
    let wanted = Arc::new(Wanted { ranges, claimed });
    let in_turn = seen(reading.clone(), wanted.clone().unclaimed().chunks(window));
    let looks = if count > window { usize::MAX } else { 0 };
    let found = found(reading.clone(), wanted.clone(), count).take(looks);
    let locate = move |(at, flow, sight)| {
        let reading = wanted.claim(at).then(|| reading.clone());
        ready(reading.map(|reading| reading.locate_seen(flow, sight)))
    };
    let in_turn = in_turn.filter_map(locate.clone()).buffer_unordered(window);
    let found = found.filter_map(locate);
    let found = found.buffer_unordered(window.div_ceil(FOUND_SHARE));
    stream::select(in_turn, found).take(count)
}

/// The unclaimed flows that are saved, look after look. It never ends.
fn found(
    reading: Arc<Reading>,
    wanted: Arc<Wanted>,
    count: usize,
) -> impl Stream<Item = (usize, FlowId, Sight)> {
    let pause = PAUSE + PAUSE_PER_FLOW * count as u32;
    let looks = stream::repeat(pause).then(tokio::time::sleep);
    let questions = looks.flat_map(move |()| wanted.clone().unclaimed().chunks(FLOWS_A_QUESTION));
    seen(reading, questions).filter(|it| ready(it.2 != Sight::Unsaved))
}

/// Looks at each group of flows, with their places in the request.
fn seen(
    reading: Arc<Reading>,
    groups: impl Stream<Item = Vec<(usize, FlowId)>>,
) -> impl Stream<Item = (usize, FlowId, Sight)> {
    let answers = groups.then(move |flows| {
        let reading = reading.clone();
        async move {
            let sights = reading.look(flows.iter().map(|it| it.1)).await;
            let both = flows.into_iter().zip(sights);
            stream::iter(both.map(|((at, flow), sight)| (at, flow, sight)))
        }
    });
    answers.flatten()
}
