//! The procedures of `docs/operating.md` for a whole rack.

use std::fs;

use rustix::process::Signal;

use crate::load::Load;
use crate::site::Site;

fn three_racks_of_three() -> Site {
    let mut site = Site::new(9, 0.05);
    site.rack_hosts = Some(3);
    site.init("");
    site.start_all();
    site
}

#[test]
fn a_dead_rack_holds_up_no_one_and_is_removed_in_one_step() {
    let mut site = three_racks_of_three();
    (6..9).for_each(|host| site.stop(host, Signal::KILL));
    let load = Load::start(&site);
    load.advance();
    let list = fs::read_to_string(site.path("hosts.txt")).unwrap();
    let others = list.lines().filter(|line| !line.ends_with("rack=r2"));
    fs::write(site.path("hosts.txt"), Vec::from_iter(others).join("\n")).unwrap();
    site.reload();
    load.advance();
    load.finish(&site);
}

#[test]
fn a_rack_is_replaced_in_one_step() {
    let mut site = three_racks_of_three();
    let load = Load::start(&site);
    load.advance();
    for host in 0..3 {
        site.stop(host, Signal::KILL);
        fs::remove_dir_all(site.path(&format!("host-{host}/data"))).unwrap();
        site.ports.insert(host, 7_500 + host);
    }
    site.init("--replace-rack r0");
    site.reload();
    (0..3).for_each(|host| site.start(host));
    load.finish(&site);
}
