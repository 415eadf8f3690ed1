//! `tagflow tcp-host`: one host of plain TCP, which a testbed starts for itself.

#[derive(clap::Args)]
pub struct Args {
    setup: String,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    tagflow_lab::testbed::tcp::serve(&args.setup)
}
