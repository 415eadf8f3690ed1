//! `tagflow disk`: lists a running host's disks, removes one, and adds one back.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tagflow_api::{Client, Disk, DiskState};
use tagflow_measure::report::bytes;

use crate::client::connect::Connect;
use crate::output::plain;

const POLL: Duration = Duration::from_millis(250);
const PROGRESS_PERIOD: Duration = Duration::from_secs(5);
/// Flows that cannot be read are fetched again, and released space takes a while to show. So an
/// obstacle ends the wait only once nothing has changed for this long.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show each directory of storage.dir, and whether it is in use
    List {
        #[command(flatten)]
        connect: Connect,
    },
    /// Move a disk's flows and records to the host's other disks, and wait until it can be unmounted
    Remove {
        /// A directory of storage.dir
        directory: PathBuf,
        /// Leave behind what cannot be read from it. Those flows are lost, unless their sources are still there
        #[arg(long)]
        give_up: bool,
        #[command(flatten)]
        connect: Connect,
    },
    /// Use whatever is mounted at a removed or emptied disk's path, or cancel a removal
    Add {
        /// A directory of storage.dir
        directory: PathBuf,
        #[command(flatten)]
        connect: Connect,
    },
}

pub fn run(args: Args) -> Result<()> {
    match args.action {
        Action::List { connect } => connect.run(async |session| list(&session.client).await),
        Action::Remove {
            directory,
            give_up,
            connect,
        } => connect.run(async |session| remove(&session.client, &directory, give_up).await),
        Action::Add { directory, connect } => {
            connect.run(async |session| add(&session.client, &directory).await)
        }
    }
}

async fn list(client: &Client) -> Result<()> {
    let row = |[state, used, free, rest]: [&str; 4]| {
        println!("{state:<10} {used:>10} {free:>10}  {}", plain(rest));
    };
    row(["state", "used", "free", "directory"]);
    for disk in client.disks().await? {
        let state = match disk.state {
            DiskState::InUse => "in use",
            DiskState::OutOfUse => "out of use",
            DiskState::Leaving => "leaving",
            DiskState::Removed => "removed",
        };
        let cause = disk.cause.map(|it| format!(": {it}")).unwrap_or_default();
        let (used, free) = (bytes(disk.stored_bytes), bytes(disk.free_bytes));
        row([state, &used, &free, &(disk.path + &cause)]);
    }
    Ok(())
}

/// The disk that the daemon lists under this path, or under its absolute form.
async fn find(client: &Client, directory: &Path) -> Result<Disk> {
    let (disks, absolute) = (client.disks().await?, std::path::absolute(directory)?);
    let is_meant = |disk: &&Disk| [directory, &absolute].contains(&Path::new(&disk.path));
    disks.iter().find(is_meant).cloned().with_context(|| {
        let listed = Vec::from_iter(disks.iter().map(|disk| &*disk.path)).join(", ");
        format!(
            "{} is not in the storage.dir that the daemon started with: {listed}",
            directory.display()
        )
    })
}

async fn remove(client: &Client, directory: &Path, give_up: bool) -> Result<()> {
    let (found, name) = (find(client, directory).await, directory.to_string_lossy());
    // The daemon gives such a name to a disk that 0.5.0 had, and whose path it does not know.
    if found.is_err() && name.starts_with("disk-") {
        client.remove_disk(&name, give_up).await?;
        println!("{} is no longer awaited.", plain(&name));
        return Ok(());
    }
    let mut last = found?;
    client.remove_disk(&last.path, give_up).await?;
    let name = plain(&last.path).to_string();
    let (mut changed_at, mut shown_at) = (Instant::now(), Instant::now());
    let mut answered_at = Instant::now();
    loop {
        let disk = match find(client, directory).await {
            // A daemon that has started without its only journal starts again once that is read or given up.
            Err(_) if give_up && answered_at.elapsed() < PATIENCE => {
                tokio::time::sleep(POLL).await;
                continue;
            }
            disk => disk?,
        };
        answered_at = Instant::now();
        match disk.state {
            DiskState::Removed => break,
            DiskState::Leaving => {}
            _ => {
                bail!("the removal of {name} was cancelled, or a crash came before it was recorded")
            }
        }
        if disk.stored_bytes != last.stored_bytes || disk.cause.is_none() {
            changed_at = Instant::now();
        }
        if let Some(cause) = disk
            .cause
            .as_ref()
            .filter(|_| changed_at.elapsed() > PATIENCE)
        {
            bail!(
                "the removal of {name} waits, because {cause}. It goes on when it can, unless \
                 `tagflow disk add` cancels it"
            );
        }
        if shown_at.elapsed() > PROGRESS_PERIOD {
            println!("{name} has {} left.", bytes(disk.stored_bytes));
            shown_at = Instant::now();
        }
        last = disk;
        tokio::time::sleep(POLL).await;
    }
    println!(
        "{name} is removed, and can be unmounted. Take it off storage.dir, or mount another disk there \
         and run `tagflow disk add`."
    );
    Ok(())
}

async fn add(client: &Client, directory: &Path) -> Result<()> {
    let (path, began) = (find(client, directory).await?.path, Instant::now());
    client.add_disk(&path).await?;
    loop {
        let disk = find(client, directory).await?;
        if disk.state == DiskState::InUse {
            println!("{} is in use.", plain(&path));
            return Ok(());
        } else if began.elapsed() > PATIENCE {
            let cause = disk.cause.as_deref().unwrap_or("it is being removed again");
            bail!("{path} is added, and will be used as soon as it works: {cause}");
        }
        tokio::time::sleep(POLL).await;
    }
}
