//! What real daemons say of each other, and how clients go round one that stalls.

use rustix::process::{Pid, Signal, kill_process};
use tagflow_api::*;

use crate::site::{Site, block_on, until};

fn available(site: &Site, at: HostId) -> Vec<Peer> {
    block_on(site.client(at).available_hosts()).unwrap()
}

fn until_available(site: &Site, at: HostId, hosts: &[HostId]) {
    until(&format!("host {at} lists {hosts:?}"), || {
        let listed = available(site, at);
        listed.iter().map(|it| &it.host).eq(hosts) && listed.iter().all(|it| it.room > Some(0))
    });
}

fn signal(site: &Site, host: HostId, signal: Signal) {
    kill_process(Pid::from_raw(site.pid(host) as i32).unwrap(), signal).unwrap();
}

#[test]
fn the_available_hosts_have_room_and_are_not_dead_paused_or_draining() {
    let mut site = Site::running(6, 1.0);
    until_available(&site, 0, &[0, 1, 2, 3, 4, 5]);
    site.run(3, "drain").unwrap();
    site.stop(1, Signal::KILL);
    signal(&site, 2, Signal::STOP);
    for at in [0, 3, 5] {
        until_available(&site, at, &[0, 4, 5]);
    }
    site.start(1);
    signal(&site, 2, Signal::CONT);
    site.run(3, "drain --cancel").unwrap();
    for at in [0, 1, 2] {
        until_available(&site, at, &[0, 1, 2, 3, 4, 5]);
    }
}

#[test]
fn commands_go_on_at_other_hosts_while_their_own_is_paused_or_dead() {
    let site = Site::running(5, 1.0);
    let (path, bytes) = site.source("a", 100_000);
    until_available(&site, 0, &[0, 1, 2, 3, 4]);
    signal(&site, 0, Signal::STOP);
    let others = format!(
        "--others {},{}",
        site.path("absent").display(),
        site.socket(3).display()
    );
    let id = site
        .run(0, &format!("submit --flow 1:2:{path} --wait {others}"))
        .unwrap();
    site.run(0, &format!("read {id} 0 --anywhere -o copy {others}"))
        .unwrap();
    assert!(std::fs::read(site.path("copy")).unwrap() == bytes);

    // A call about one host is not made at another.
    let client = Client::unix(site.path("absent")).with_others([Endpoint::Unix(site.socket(3))]);
    assert!(block_on(client.host()).is_err_and(|it| it.is_transient()));
    assert_eq!(
        block_on(client.release(id.parse().unwrap())).unwrap().state,
        State::Complete
    );
}
