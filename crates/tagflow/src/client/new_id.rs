//! `tagflow new-id`: makes an ID ahead of a submission, so that a script can repeat it safely.

#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: Args) -> anyhow::Result<()> {
    println!("{}", tagflow_api::new_id());
    Ok(())
}
