//! `tagflow new-id`: makes an ID ahead of a submission, so that a script can repeat it safely.

use std::time::Duration;

use super::connect::Connect;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: Connect,
}

/// Where no daemon issues one, it is made here.
pub fn run(args: Args) -> anyhow::Result<()> {
    let mut issued = None;
    _ = args.connect.run(async |session| {
        issued = Some(
            session
                .client
                .with_patience(Duration::ZERO)
                .new_id()
                .await?,
        );
        Ok(())
    });
    println!("{}", issued.unwrap_or_else(tagflow_api::new_id));
    Ok(())
}
