//! Gives a read's flows in the order of its request. One look finds a window of them, and only
//! those that cannot be read yet are waited for one by one.

use std::sync::Arc;

use futures_util::{Stream, StreamExt, stream};
use tagflow_api::FlowRange;
use tagflow_protocol::request::Sight;

use super::part::{Located, Part};
use super::reading::Reading;

/// The next window is looked for while this one is read.
const LOOKS_AHEAD: usize = 2;

/// Each item has the flows that were located together.
pub fn located(
    reading: Arc<Reading>,
    ranges: Arc<[FlowRange]>,
    window: usize,
) -> impl Stream<Item = Vec<Located>> {
    let flows = (0..ranges.len())
        .filter_map(move |at| ranges[at].flows())
        .flatten();
    let windows = stream::iter(flows).chunks(window).map(move |flows| {
        let reading = reading.clone();
        async move {
            let sights = match flows.len() {
                1 => vec![Sight::Unsaved],
                _ => reading.look(flows.iter().copied()).await,
            };
            let readable = |(&flow, &sight)| Part::seen(flow, sight).map(Ok);
            if let Some(parts) = flows.iter().zip(&sights).map(readable).collect() {
                return stream::iter([parts]).left_stream();
            }
            let locates = stream::iter(flows.into_iter().zip(sights))
                .map(move |(flow, sight)| reading.clone().locate_seen(flow, sight));
            locates.buffered(window).ready_chunks(window).right_stream()
        }
    });
    windows.buffered(LOOKS_AHEAD).flatten()
}
