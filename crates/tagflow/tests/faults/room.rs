//! Room on a real receiver's disk.

use tagflow_api::State;

use super::storage::{complete, until};
use super::{client, flow, start, submit};

#[tokio::test]
async fn the_written_part_of_a_flow_leaves_room_for_another() {
    let cluster = start(0.02, &["storage.max_bytes = 10_000_000"]);
    let (driver, receiver) = (client(&cluster, 3), client(&cluster, 1));
    let first = submit(&driver, flow(&cluster, 0, 1, 1, 6_000_000).0).await;
    until("a third is written", async || {
        receiver.host().await.unwrap().counters.bytes_saved > 2_000_000
    })
    .await;
    cluster.pause(0).unwrap();
    // Counted twice, what is written would leave under 2 MB.
    let second = flow(&cluster, 2, 1, 2, 3_000_000).0;
    complete(&driver, second).await;
    cluster.resume(0).unwrap();
    assert_eq!(driver.wait(first).await.unwrap().state, State::Complete);
}
