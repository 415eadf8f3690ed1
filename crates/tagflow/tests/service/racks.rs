//! The procedures of `docs/operating.md` for a whole rack.

use std::fs;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tagflow_api::HostId;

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
    hosts_of(site, rack).for_each(|host| _ = site.ports.remove(&host));
    let list = fs::read_to_string(site.path("hosts.txt")).unwrap();
    let others = (list.lines()).filter(|line| !line.ends_with(&format!("rack=r{rack}")));
    fs::write(site.path("hosts.txt"), Vec::from_iter(others).join("\n")).unwrap();
    site.reload();
}

fn replace(site: &mut Site, rack: HostId) {
    for host in hosts_of(site, rack) {
        fs::remove_dir_all(site.path(&format!("host-{host}/data"))).unwrap();
        site.ports.insert(host, 8_400 + host);
    }
    site.init(&format!("--replace-rack r{rack} --old-machines-destroyed"));
    site.reload();
    hosts_of(site, rack).for_each(|host| site.start(host));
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
fn a_rack_is_replaced_in_one_step() {
    let mut site = racks(3, 3);
    let load = Load::start(&site);
    load.advance();
    kill(&mut site, 0);
    replace(&mut site, 0);
    load.finish(&site);
}

#[test]
fn a_rack_that_gets_work_before_its_host_list_is_out_fails_none() {
    const HOST_TIMEOUT_MS: u64 = 3_000;
    let mut site = Site::new(6, 0.05);
    site.rack_hosts = Some(2);
    site.init("");
    site.configure(|config| config.limits.host_timeout_ms = HOST_TIMEOUT_MS);
    site.start_all();
    kill(&mut site, 2);
    // One of the new machines has the old one's address.
    site.ports.insert(5, 8_405);
    site.init("--replace-rack r2 --old-machines-destroyed");
    for host in hosts_of(&site, 2) {
        fs::remove_dir_all(site.path(&format!("host-{host}/data"))).unwrap();
        site.start(host);
    }
    let (_, bytes) = site.source("a", 100_000);
    let submit = |front, flow| {
        site.run(front, &format!("submit --flow {flow}:in/a"))
            .unwrap()
    };
    let outlast = || thread::sleep(Duration::from_millis(2 * HOST_TIMEOUT_MS));
    let mut ids = vec![(submit(0, "1:4"), 4), (submit(0, "5:2"), 2)];
    outlast();
    // The new machines can now reach the others by way of host 3, but not send them bytes.
    site.run(3, "reload").unwrap();
    ids.extend([(submit(3, "5:1"), 1), (submit(3, "2:5"), 5)]);
    outlast();
    site.reload();
    for (id, receiver) in ids {
        site.run(0, &format!("wait {id}")).unwrap();
        site.run(receiver, &format!("read {id} 0 -o out-{receiver}"))
            .unwrap();
        assert!(fs::read(site.path(&format!("out-{receiver}"))).unwrap() == bytes);
    }
}

#[test]
#[ignore = "runs 360 daemons for over a minute"]
fn racks_of_forty_are_removed_replaced_and_added() {
    let mut site = racks(4, 40);
    let load = Load::start(&site);
    let mut step = |name: &str, change: &dyn Fn(&mut Site)| {
        let (start, before) = (Instant::now(), load.completed());
        change(&mut site);
        site.await_handovers();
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
    step("replaced 40", &|site| {
        kill(site, 0);
        replace(site, 0);
    });
    step("added 240", &|site| {
        site.ports
            .extend((160..400).map(|host| (host, 7_400 + host)));
        site.init("");
        site.reload();
        (160..400).for_each(|host| site.start(host));
        load.use_hosts(site.live());
    });
    load.finish(&site);
}
