//! `tagflow ideal`: runs a workload through a fluid model of published schedulers.

use tagflow_measure::fluid::{self, Network, Scheduler};
use tagflow_measure::report::{self, Conditions, Report};

use crate::cluster_args::RackArgs;
use crate::run_args::{OutputArgs, WorkloadArgs, positive};

#[derive(clap::Args)]
pub struct Args {
    /// Several, with commas between, run side by side
    #[arg(long, value_delimiter = ',', default_value = "fair,sincronia")]
    scheduler: Vec<Scheduler>,
    /// Hold rates for at least this long, which is quicker and a little pessimistic [default: a
    /// 500th of the stages' mean time alone]
    #[arg(long, value_name = "MS", value_parser = positive)]
    step_ms: Option<f64>,
    /// The disk's rate over the link's
    #[arg(long, value_name = "RATIO", default_value_t = 1.0, value_parser = positive)]
    disk_ratio: f64,
    #[command(flatten)]
    racks: RackArgs,
    #[command(flatten)]
    output: OutputArgs,
    #[command(flatten)]
    workload: WorkloadArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let scale = args.workload.scale().unwrap_or_default();
    let workload = args.workload.load()?.scaled(scale);
    workload.check_scale()?;
    let mut conditions = Conditions::new(&args.workload.name(), &workload, scale);
    let mut network = Network::flat(&workload);
    anyhow::ensure!(
        network.link_rate >= 1.0,
        "at this scale a link carries nothing"
    );
    network.disk_rate = (network.link_rate * args.disk_ratio).max(1.0);
    conditions.set("disk_ratio", args.disk_ratio);
    if let Some(racks) = args.racks.racks() {
        anyhow::ensure!(
            (1.0..=1e3).contains(&racks.oversubscription),
            "the oversubscription must be from 1 to 1000"
        );
        network = network.in_racks(racks.hosts_per_rack, racks.oversubscription);
        conditions.set("rack_hosts", racks.hosts_per_rack);
        conditions.set("oversubscription", racks.oversubscription);
    }
    let step_ms = (args.step_ms).unwrap_or_else(|| fluid::usual_step_ms(&workload));
    let model =
        |scheduler| fluid::report(&workload, &network, scheduler, step_ms, conditions.clone());
    let reports: Vec<Report> = std::thread::scope(|scope| {
        let start = |&scheduler| scope.spawn(move || model(scheduler));
        let runs: Vec<_> = args.scheduler.iter().map(start).collect();
        let finish = |run: std::thread::ScopedJoinHandle<_>| run.join().expect("no run panicked");
        runs.into_iter().map(finish).collect()
    });
    if reports.len() == 1 {
        print!("{}", report::comparison(&reports));
    }
    args.output.finish(&reports)
}
