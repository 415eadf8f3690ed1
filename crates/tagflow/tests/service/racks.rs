//! The procedures of `docs/operating.md` for a whole rack.

use std::ops::Range;
use std::time::Instant;

use rustix::process::Signal;
use tagflow_api::{HostId, Standing};

use crate::load::Load;
use crate::site::Site;

fn racks(count: HostId, hosts_each: HostId) -> Site {
    let mut site = Site::new(count * hosts_each, 0.05);
    site.rack_hosts = Some(hosts_each);
    site.init("");
    site.start_all();
    site
}

/// The hosts of a rack.
fn hosts_of(site: &Site, rack: HostId) -> Range<HostId> {
    let size = site.rack_hosts.unwrap();
    rack * size..(rack + 1) * size
}

fn kill(site: &mut Site, rack: HostId) {
    hosts_of(site, rack).for_each(|host| site.stop(host, Signal::KILL));
}

fn remove(site: &mut Site, rack: HostId) {
    let hosts = Vec::from_iter(hosts_of(site, rack).map(|host| host.to_string()));
    let line = format!("hosts remove --wait {}", hosts.join(" "));
    site.run(site.live()[0], &line).unwrap();
}

fn add(site: &mut Site, racks: Range<HostId>) {
    let hosts = hosts_of(site, racks.start).start..hosts_of(site, racks.end).start;
    (site.ports).extend(hosts.clone().map(|host| (host, 7_400 + host as u16)));
    site.init("");
    site.reload();
    hosts.clone().for_each(|host| site.start(host));
    hosts.for_each(|host| site.await_standing(host, Standing::Active));
}

#[test]
fn a_dead_rack_holds_up_no_one_and_is_removed_in_one_step() {
    let mut site = racks(3, 3);
    kill(&mut site, 2);
    let load = Load::start(&site);
    load.advance();
    remove(&mut site, 2);
    load.advance();
    load.finish(&site);
}

#[test]
fn a_rack_is_replaced_by_adding_one_and_removing_the_other() {
    let mut site = racks(3, 3);
    let load = Load::start(&site);
    load.advance();
    load.use_hosts((3..9).collect());
    (0..3).for_each(|host| load.vacate(host));
    kill(&mut site, 0);
    add(&mut site, 3..4);
    remove(&mut site, 0);
    load.use_hosts(site.live());
    // Every group again outlasts a rack.
    load.advance();
    load.use_hosts((6..12).collect());
    (3..6).for_each(|host| load.vacate(host));
    kill(&mut site, 1);
    load.advance();
    load.finish(&site);
}

#[test]
fn a_rack_that_dies_under_load_comes_back_with_empty_disks() {
    let mut site = racks(3, 3);
    let load = Load::start(&site);
    load.advance();
    kill(&mut site, 0);
    for host in hosts_of(&site, 0) {
        std::fs::remove_dir_all(site.path(&format!("host-{host}/data"))).unwrap();
        site.start(host);
    }
    load.finish(&site);
}

#[test]
#[ignore = "runs 360 daemons for over a minute"]
fn racks_of_forty_are_removed_and_added() {
    let mut site = racks(4, 40);
    let load = Load::start(&site);
    let mut step = |name: &str, change: &dyn Fn(&mut Site)| {
        let (start, before) = (Instant::now(), load.completed());
        change(&mut site);
        site.await_moves();
        let stages = load.completed() - before;
        println!("{name} in {:.0?}, beside {stages} stages", start.elapsed());
    };
    // A stage with a host that never returns would rightly fail.
    load.use_hosts((0..120).collect());
    (120..160).for_each(|host| load.vacate(host));
    step("removed 40 dead hosts", &|site| {
        kill(site, 3);
        load.advance();
        remove(site, 3);
    });
    step("added 240", &|site| {
        add(site, 4..10);
        load.use_hosts(site.live());
    });
    load.finish(&site);
}
