//! `tagflow drain`: empties a host, so that it can leave the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tagflow_api::{Condition, FleetHost, HostId, HostInfo, ListedHost};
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
                ..
            } = session.client.host().await?;
            let empty = live_coflows == 0 && handovers_left == 0;
            let steps = match draining && empty {
                true => obstacles(host, &session.client.fleet(&[]).await?),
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
fn obstacles(host: HostId, fleet: &[FleetHost]) -> Vec<String> {
    let peers = |is: fn(&FleetHost) -> bool| {
        let chosen = fleet.iter().filter(|peer| peer.host != host && is(peer));
        Vec::from_iter(chosen.map(|peer| peer.host))
    };
    let dead = peers(|peer| peer.condition <= Condition::Faulty);
    let leaving = peers(|peer| peer.condition == Condition::Draining);
    let behind = peers(|peer| (peer.vitals.as_ref()).is_some_and(|it| it.handovers_left > 0));
    let gone = BTreeSet::from_iter([&*dead, &leaving, &behind].concat());
    let present = roster(fleet.iter().map(|peer| (peer.host, peer.rack.clone())));
    let needs = |list: &Roster| {
        let is_down = |&peer: &HostId| gone.contains(&peer) || !present.contains(peer);
        let down = Vec::from_iter(list.hosts.iter().copied().filter(is_down));
        list.contains(host) && list.share_that_needs(host, &down) >= NEGLIGIBLE_SHARE
    };
    let is_needed = needs(&present);

    // Each host takes up a list, and leaves the one before, in its own time.
    let heard = (fleet.iter()).filter_map(|peer| Some((peer.host, peer.vitals.as_ref()?)));
    let Some((_, own)) = heard.clone().find(|it| it.0 == host) else {
        return vec![format!("let host {host} answer `tagflow fleet`")];
    };
    let holds_up = |list: &Vec<ListedHost>| {
        let list = roster(list.iter().map(|it| (it.host, Some(it.rack.to_string()))));
        // A list of one or two needs all its hosts. Waiting helps only once the cluster has outgrown it.
        needs(&list) || (list.hosts.len() <= 2 && fleet.len() > 2 && list.contains(host))
    };
    let harmless = (heard.clone().map(|it| it.1))
        .filter(|it| !it.lists.is_empty() && !it.lists.iter().any(holds_up))
        .map(|it| it.list_digests());
    let harmless = BTreeSet::from_iter(harmless.chain([(&*own.host_list, None)]));
    let in_the_way = heard.filter(|it| !harmless.contains(&it.1.list_digests()));
    if !is_needed && in_the_way.clone().next().is_none() {
        return Vec::new();
    }
    let apart = in_the_way.filter(|it| it.1.host_list != own.host_list);
    let apart = Vec::from_iter(apart.map(|it| it.0));
    let steps = [
        ("start, replace or remove", dead, ""),
        ("remove", leaving, ", or cancel the drain there"),
        ("let", behind, " catch up"),
        ("give", apart, " the same host list as this one"),
    ];
    let steps = steps.into_iter().filter(|(_, hosts, _)| !hosts.is_empty());
    let steps = steps.map(|(verb, hosts, end)| format!("{verb} {}{end}", host_ranges(&hosts)));
    let wait = "wait out limits.retention_ms from the last change of the host list, or from a restart soon after it";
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

    fn list(hosts: HostId) -> Vec<ListedHost> {
        Vec::from_iter((0..hosts).map(|host| ListedHost { host, rack: host }))
    }

    /// Has one host count a previous list of so many.
    fn counting(mut fleet: Vec<FleetHost>, peer: usize, was: HostId) -> Vec<FleetHost> {
        let lists = vec![list(fleet.len() as HostId), list(was)];
        let vitals = fleet[peer].vitals.as_mut().unwrap();
        (vitals.previous_list, vitals.lists) = (Some(was.to_string()), lists);
        fleet
    }

    #[test]
    fn every_host_that_may_not_vote_counts_as_gone() {
        use Condition::*;
        for other in [Silent, Faulty, Draining] {
            assert!(obstacles(5, &fleet(8, 1, &[other])).is_empty());
            assert_eq!(obstacles(5, &fleet(8, 1, &[other; 2])).len(), 1);
            assert!(obstacles(6, &fleet(9, 3, &[other; 2])).is_empty());
        }
        let mut hosts = fleet(8, 1, &[Silent]);
        hosts[0].vitals.as_mut().unwrap().handovers_left = 1;
        let steps = ["start, replace or remove host 7", "let host 0 catch up"];
        assert_eq!(obstacles(5, &hosts), steps);
    }

    #[test]
    fn an_outgrown_list_of_one_or_two_needs_all_its_hosts() {
        for peer in [0, 1] {
            let steps =
                |host, was, is| obstacles(host, &counting(fleet(is, 1, &[]), peer, was)).len();
            assert_eq!([steps(0, 1, 6), steps(1, 2, 6), steps(0, 2, 3)], [1; 3]);
            assert_eq!([steps(2, 2, 6), steps(0, 3, 6), steps(0, 1, 2)], [0; 3]);
        }
    }

    #[test]
    fn the_previous_list_counts_while_any_host_has_it() {
        for peer in [0, 5] {
            assert_eq!(obstacles(5, &counting(fleet(6, 1, &[]), peer, 8)).len(), 1);

            let mut grown = fleet(8, 1, &[]);
            grown[1].condition = Condition::Silent;
            assert!(obstacles(0, &grown).is_empty());
            let grown = counting(grown, peer, 4);
            assert_eq!(obstacles(0, &grown).len(), 2);
            assert!(obstacles(7, &grown).is_empty());
        }
    }

    #[test]
    fn lists_that_no_host_has_spelled_out_keep_the_gate_shut() {
        let mut hosts = counting(counting(fleet(8, 1, &[]), 1, 7), 2, 7);
        hosts[1].vitals.as_mut().unwrap().lists.clear();
        assert!(obstacles(0, &hosts).is_empty());
        hosts[2].vitals.as_mut().unwrap().previous_list = None;
        assert_eq!(obstacles(0, &hosts).len(), 1);
    }

    #[test]
    fn so_does_the_list_of_a_host_that_has_missed_a_change_if_it_needs_this_one() {
        let mut hosts = fleet(6, 1, &[]);
        let late = hosts[1].vitals.as_mut().unwrap();
        (late.host_list, late.lists) = ("old".into(), vec![list(2)]);
        assert!(obstacles(0, &hosts)[0].starts_with("give host 1 the same"));
        assert!(obstacles(2, &hosts).is_empty());
    }
}
