//! Sends a file from the daemon at `TAGFLOW_SOCKET` to every host, and reads each flow back.

use std::error::Error;
use std::fs::File;
use std::io::Write;
use std::time::Duration;

use tagflow_api::{Batch, Client, DEFAULT_SOCKET, Flow, FlowRange, Submission};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let socket = std::env::var("TAGFLOW_SOCKET").unwrap_or_else(|_| DEFAULT_SOCKET.into());
    let client = Client::new(socket.parse()?)
        .with_patience(Duration::from_secs(30))
        .reading_anywhere(true);
    let (here, id) = (client.host().await?, client.new_id().await?);

    // A source must be under one of its host's roots, and stay until the release.
    let root = here.roots.first().ok_or("the host has no root")?;
    let path = format!("{root}/{id}");
    let mut file = File::create_new(&path)?;
    file.write_all(b"rows")?;
    file.sync_all()?;

    let mut batch = Batch::default();
    for peer in client.hosts().await? {
        batch.flows.push(Flow {
            // The file is synced, and will not change.
            is_final: true,
            ..Flow::file(here.host, peer.host, &path)
        });
    }
    let all = FlowRange {
        batch: 0,
        index: 0,
        count: batch.flows.len().try_into()?,
        stride: 1,
    };
    let whole = Submission::whole(batch);
    let status = client.submit_and_wait(id, &whole).await?;

    if status.failure.is_none() {
        let mut reader = client.read_many(id, &[all]).await?;
        while let Some((flow, _length)) = reader.next_flow().await? {
            let text = String::from_utf8(reader.bytes().await?)?;
            println!("flow {}: {text}", flow.index);
        }
    }
    client.release(id).await?;
    std::fs::remove_file(path)?;
    status.failure.map_or(Ok(()), |cause| Err(cause.into()))
}
