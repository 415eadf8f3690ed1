//! `tagflow add`: adds a batch of flows to an open coflow.

use anyhow::{Result, ensure};
use tagflow_api::{Batch, CoflowId, Submission};

use super::binding::{BindingArgs, warn_if_unbound};
use super::connect::Connect;
use super::describe;
use super::manifest::ManifestArgs;

#[derive(clap::Args)]
pub struct Args {
    id: CoflowId,
    /// A number of your choice for the batch. Repeating it with the same flows changes nothing
    batch: u32,
    /// The task that it is an attempt at. The first of a task's batches to be saved supersedes the others
    #[arg(long, value_name = "N")]
    task: Option<u32>,
    #[command(flatten)]
    manifest: ManifestArgs,
    #[command(flatten)]
    binding: BindingArgs,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(
        args.manifest.is_given(),
        "there are no flows: give a manifest, - for standard input, or --flow FROM:TO:PATH"
    );
    let manifest = args.manifest.load()?;
    ensure!(
        !manifest.open
            && !manifest.independent
            && manifest.copies.is_none()
            && manifest.estimate.is_none()
            && manifest.lease_ms.is_none()
            && manifest.priority.is_none()
            && manifest.label.is_none(),
        "a batch has only flows and shuffles: open, estimate, label, priority, lease_ms, \
         independent and copies belong to `submit`"
    );
    args.connect.run(async |session| {
        let Submission {
            flows, shuffles, ..
        } = manifest;
        let (client, batch) = (
            args.binding.client(&session.client),
            &Batch { flows, shuffles },
        );
        let status = match args.task {
            Some(task) => client.add_attempt(args.id, args.batch, task, batch).await?,
            None => client.add(args.id, args.batch, batch).await?,
        };
        warn_if_unbound(&status);
        println!("{}", describe::status(&status));
        Ok(())
    })
}
