//! `tagflow add`: adds a batch of flows to an open coflow.

use anyhow::{Result, ensure};
use tagflow_api::{Batch, CoflowId, Submission};

use super::connect::Connect;
use super::manifest::ManifestArgs;
use super::{describe, sizes};

#[derive(clap::Args)]
pub struct Args {
    id: CoflowId,
    /// A number of your choice for the batch. Repeating it with the same flows changes nothing
    batch: u32,
    #[command(flatten)]
    manifest: ManifestArgs,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    let mut manifest = args.manifest.load()?;
    ensure!(
        !manifest.open
            && manifest.copies.is_none()
            && !manifest.await_senders
            && manifest.estimate.is_none()
            && manifest.lease_ms.is_none()
            && manifest.priority.is_none()
            && manifest.label.is_none(),
        "a batch has only flows and shuffles: open, estimate, label, priority, lease_ms, \
         copies and await_senders belong to `submit`"
    );
    args.connect.run(async |session| {
        sizes::declare(&session.client, &mut manifest).await?;
        let Submission {
            flows, shuffles, ..
        } = manifest;
        let status = session
            .client
            .add(args.id, args.batch, &Batch { flows, shuffles })
            .await?;
        println!("{}", describe::status(&status));
        Ok(())
    })
}
