//! `tagflow submit`: admits a coflow, whole or open.

use std::time::Duration;

use anyhow::{Result, ensure};
use tagflow_api::{CoflowId, State};

use super::binding::{BindingArgs, warn_if_unbound};
use super::connect::{Connect, prompt};
use super::manifest::ManifestArgs;
use super::{sizes, wait};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    manifest: ManifestArgs,
    /// Admit it with no flows yet, to `add` batches and then `seal` it
    #[arg(long)]
    open: bool,
    /// Open it so that each batch is saved, fails or is withdrawn on its own
    #[arg(long, conflicts_with = "wait")]
    independent: bool,
    /// The coflow's ID, from `new-id`. With it, the command is safe to repeat
    #[arg(long)]
    id: Option<CoflowId>,
    /// Text by which operators can tell what the coflow is for
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
    /// Free the coflow, even if it is complete, once nobody has read it or asked about it for this long
    #[arg(long, value_name = "SECONDS")]
    lease: Option<u32>,
    /// From -3 to 3. A higher one goes first. Above 0, the operator must have allowed it
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    priority: Option<i32>,
    /// With 2, it is complete only once two hosts have every flow, in two racks where there are any
    #[arg(long, value_name = "N")]
    copies: Option<u8>,
    /// Wait for the verdict
    #[arg(long, conflicts_with = "open")]
    wait: bool,
    #[command(flatten)]
    binding: BindingArgs,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(mut args: Args) -> Result<()> {
    // It succeeds only with the verdict, so no source need be read twice.
    args.binding.allow_unbound |= args.wait;
    let mut manifest = args.manifest.load()?;
    manifest.open |= args.open || args.independent;
    manifest.independent |= args.independent;
    manifest.label = args.label.or(manifest.label);
    manifest.copies = args.copies.or(manifest.copies);
    manifest.priority = args.priority.or(manifest.priority);
    manifest.lease_ms = args
        .lease
        .map(|seconds| u64::from(seconds) * 1_000)
        .or(manifest.lease_ms);
    let empty = manifest.flows.is_empty() && manifest.shuffles.is_empty();
    ensure!(
        manifest.open || !empty,
        "there are no flows: give a manifest, --flow FROM:TO:PATH, or --open"
    );
    args.connect.run(async |session| {
        let id = async {
            match args.id {
                Some(id) => Ok(id),
                None => Ok(prompt(session.client.new_id()).await?),
            }
        };
        let (id, ()) = tokio::try_join!(id, sizes::add_estimate(&session.client, &mut manifest))?;
        // The ID is printed only after this, so it waits no longer than a progress bar would.
        let patience = if args.wait {
            wait::REDRAW
        } else {
            Duration::ZERO
        };
        let status = args
            .binding
            .client(&session.client)
            .submit_and_poll(id, &manifest, patience)
            .await
            .map_err(|error| match error.is_transient() {
                true => anyhow::Error::new(error).context(format!(
                    "it may have been admitted, so repeat with --id {id}"
                )),
                false => error.into(),
            })?;
        println!("{id}");
        match (status.state, args.wait) {
            (State::Failed, _) | (State::Complete, true) => wait::report(&status),
            (_, true) => wait::follow(&session.client, id, None, false).await,
            (_, false) => {
                warn_if_unbound(&status);
                Ok(())
            }
        }
    })
}
