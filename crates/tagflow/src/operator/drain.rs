//! `tagflow drain`: empties a host, so that it can leave the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tagflow_api::{Condition, FleetHost, HostId, HostInfo, PreviousHost};
use tagflow_daemon::ops::host_ranges;
use tagflow_protocol::control::Roster;

use crate::client::connect::Connect;

/// How many of the coflows that hold up a drain are named, oldest first.
const SHOWN: usize = 5;
/// A few of thousands of hosts are always dead. Below this share of IDs, it is likely that no coflow at
/// all depends on the host: among 4,000 that takes about thirty dead ones.
const NEGLIGIBLE_SHARE: f64 = 1e-6;

#[derive(clap::Args)]
pub struct Args {
    /// Wait until the host can be removed
    #[arg(long)]
    wait: bool,
    /// Take new coflows again
    #[arg(long, conflicts_with = "wait")]
    cancel: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        session.client.set_draining(!args.cancel).await?;
        let mut last = String::new();
        loop {
            let HostInfo {
                host,
                draining,
                live_coflows,
                handovers_left,
                previous_hosts,
                ..
            } = session.client.host().await?;
            let empty = live_coflows == 0 && handovers_left == 0;
            let steps = match draining && empty {
                true => obstacles(host, &session.client.fleet(&[]).await?, &previous_hosts),
                false => Vec::new(),
            };
            let line = match (draining, empty) {
                (false, _) => format!("Host {host} takes new coflows."),
                (true, true) if !steps.is_empty() => format!(
                    "Host {host} holds no coflow, but without it some would have too few keepers. \
                     First {}.",
                    steps.join("; or ")
                ),
                (true, true) => format!("Host {host} is drained, and can be removed."),
                (true, false) => format!(
                    "Host {host} is draining: {live_coflows} coflows are not released, and \
                     {handovers_left} records or peers are still to catch up on."
                ),
            };
            if line != last {
                println!("{line}");
                if draining && live_coflows > 0 {
                    let oldest = session.client.list(None, SHOWN).await?;
                    print!("{}", super::list::table(&oldest));
                }
            }
            last = line;
            if (draining && empty && steps.is_empty()) || !args.wait {
                return Ok(());
            }
            anyhow::ensure!(draining, "the drain was cancelled");
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    })
}

/// What must change before the other keepers can do without this host, each as a phrase. Keepers follow
/// from the host list alone, so no drain can give its records to another.
fn obstacles(host: HostId, fleet: &[FleetHost], previous: &[PreviousHost]) -> Vec<String> {
    let peers = |is: fn(&FleetHost) -> bool| {
        let chosen = fleet.iter().filter(|peer| peer.host != host && is(peer));
        Vec::from_iter(chosen.map(|peer| peer.host))
    };
    let dead = peers(|peer| peer.condition <= Condition::Faulty);
    let leaving = peers(|peer| peer.condition == Condition::Draining);
    let behind = peers(|peer| (peer.vitals.as_ref()).is_some_and(|it| it.handovers_left > 0));
    let vitals = fleet.iter().filter_map(|peer| peer.vitals.as_ref());
    let removed = Vec::from_iter(vitals.flat_map(|it| &it.removed_hosts).copied());
    let gone = BTreeSet::from_iter([&*dead, &leaving, &behind, &removed].concat());

    let present = || fleet.iter().map(|peer| (peer.host, peer.rack.clone()));
    let before = match previous {
        // Other hosts may still count a list that this one has left.
        [] => roster(present().chain(removed.iter().map(|&host| (host, None)))),
        all => roster(all.iter().map(|it| (it.host, Some(it.rack.to_string())))),
    };
    let needs = |list: &Roster| {
        let down = Vec::from_iter(gone.iter().copied().filter(|&peer| list.contains(peer)));
        list.contains(host) && list.share_that_needs(host, &down) >= NEGLIGIBLE_SHARE
    };
    let is_needed = needs(&roster(present()));
    // A list of one or two needs all its hosts. Waiting helps only once the cluster has outgrown it.
    let was_vital =
        previous.len() <= 2 && fleet.len() > 2 && previous.iter().any(|it| it.host == host);
    if !is_needed && !was_vital && !needs(&before) {
        return Vec::new();
    }
    let steps = [
        ("start, replace or remove", dead, ""),
        ("remove", leaving, ", or cancel the drain there"),
        ("let", behind, " catch up"),
    ];
    let steps = steps.into_iter().filter(|(_, hosts, _)| !hosts.is_empty());
    let steps = steps.map(|(verb, hosts, end)| format!("{verb} {}{end}", host_ranges(&hosts)));
    let wait = "wait out limits.retention_ms from the last change of the host list";
    Vec::from_iter(steps.chain((!is_needed).then(|| wait.into())))
}

fn roster(hosts: impl Iterator<Item = (HostId, Option<String>)>) -> Roster {
    let hosts = BTreeMap::from_iter(hosts);
    let racks = (hosts.iter()).filter_map(|(&host, rack)| Some((host, rack.clone()?)));
    Roster::new(hosts.keys().copied().collect(), &Arc::new(racks.collect()))
}

#[cfg(test)]
mod tests {
    use tagflow_api::Vitals;

    use super::*;

    /// Hosts in racks of `rack` hosts, of which the last ones are in these conditions.
    fn fleet(hosts: HostId, rack: HostId, last: &[Condition]) -> Vec<FleetHost> {
        let peer = |host: HostId| FleetHost {
            host,
            address: String::new(),
            rack: Some((host / rack).to_string()),
            condition: *(last.get(usize::from(hosts - 1 - host))).unwrap_or(&Condition::Ok),
            remarks: Vec::new(),
            vitals: Some(Vitals::default()),
        };
        (0..hosts).map(peer).collect()
    }

    fn previous(hosts: HostId, rack: HostId) -> Vec<PreviousHost> {
        Vec::from_iter((0..hosts).map(|host| PreviousHost {
            host,
            rack: host / rack * rack,
        }))
    }

    #[test]
    fn every_host_that_may_not_vote_counts_as_gone() {
        use Condition::*;
        for other in [Silent, Faulty, Draining] {
            assert!(obstacles(5, &fleet(8, 1, &[other]), &[]).is_empty());
            assert_eq!(obstacles(5, &fleet(8, 1, &[other; 2]), &[]).len(), 1);
            assert!(obstacles(6, &fleet(9, 3, &[other; 2]), &[]).is_empty());
        }
        let mut hosts = fleet(8, 1, &[Silent]);
        hosts[0].vitals.as_mut().unwrap().handovers_left = 1;
        let steps = ["start, replace or remove host 7", "let host 0 catch up"];
        assert_eq!(obstacles(5, &hosts, &[]), steps);
    }

    #[test]
    fn an_outgrown_list_of_one_or_two_needs_all_its_hosts() {
        let steps = |host, was, is| obstacles(host, &fleet(is, 1, &[]), &previous(was, 1)).len();
        assert_eq!([steps(0, 1, 6), steps(1, 2, 6), steps(0, 2, 3)], [1; 3]);
        assert_eq!([steps(2, 2, 6), steps(0, 3, 6), steps(0, 1, 2)], [0; 3]);
    }

    #[test]
    fn the_previous_list_counts_while_any_host_has_it() {
        let mut hosts = fleet(6, 1, &[]);
        hosts[0].vitals.as_mut().unwrap().removed_hosts = vec![6, 7];
        assert_eq!(obstacles(5, &hosts, &previous(8, 1)).len(), 1);
        assert_eq!(obstacles(5, &hosts, &[]).len(), 1);

        let mut grown = fleet(8, 1, &[]);
        grown[1].condition = Condition::Silent;
        assert!(obstacles(0, &grown, &[]).is_empty());
        assert_eq!(obstacles(0, &grown, &previous(4, 1)).len(), 2);
        assert!(obstacles(7, &grown, &previous(4, 1)).is_empty());
    }
}
