//! Machines that join with a token, leave, fall silent and return.

use std::fs;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tagflow_api::{HostId, Standing};
use tagflow_daemon::config::{Config, Join, JoinToken};

use crate::load::Load;
use crate::site::{Site, block_on, until};

const GBPS: f64 = 0.05;

impl Site {
    /// Writes the configuration of a machine that is to get this number. It has host 0's settings.
    fn prepare(&mut self, host: HostId, token: &str, transient: bool) {
        let text = fs::read_to_string(self.path("host-0/tagflow.toml")).unwrap();
        let mut config: Config = toml::from_str(&text).unwrap();
        let address = |port: &u16| format!("{}:{port}", self.claim.address);
        config.join = Some(Join {
            seeds: self.ports.values().map(address).collect(),
            token: Some(token.into()),
            transient,
            address: address(&(7_400 + host as u16)).parse().ok(),
            ..Join::default()
        });
        (config.host, config.hosts_file) = (None, None);
        fs::create_dir_all(self.path(&format!("host-{host}"))).unwrap();
        let path = self.path(&format!("host-{host}/tagflow.toml"));
        fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    }

    pub fn join(&mut self, host: HostId, transient: bool) {
        let token = self.run(self.live()[0], "token create --stable").unwrap();
        self.prepare(host, &token, transient);
        self.ports.insert(host, 7_400 + host as u16);
        self.start(host);
        assert_eq!(block_on(self.client(host).host()).unwrap().host, host);
        self.await_standing(host, Standing::Active);
    }

    /// Waits until every running host that has not left knows it.
    pub fn await_standing(&self, host: HostId, standing: Standing) {
        for asked in self.live() {
            until("the news has spread", || {
                let client = self.client(asked);
                let members = block_on(client.membership()).unwrap().hosts;
                (members.iter()).any(|it| (it.host, it.standing) == (host, standing))
                    || block_on(client.host()).unwrap().has_left
            });
        }
    }

    pub fn await_moves(&self) {
        until("every group has moved", || {
            let membership = block_on(self.client(self.live()[0]).membership());
            membership.unwrap().groups_to_move == 0
        });
    }

    /// Completes a coflow of one flow, and returns a check that it can still be read.
    fn save(&self, from: HostId, to: HostId) -> impl Fn(&Self) + use<> {
        let (path, bytes) = self.source("saved", 50_000);
        let line = format!("submit --wait --flow {from}:{to}:in/saved");
        let id = self.run(from, &line).unwrap();
        fs::remove_file(path).unwrap();
        move |site| {
            site.run(to, &format!("read {id} 0 -o out")).unwrap();
            assert!(fs::read(site.path("out")).unwrap() == bytes);
        }
    }

    fn move_to(&mut self, host: HostId, port: u16) {
        let old = format!(":{}", self.ports.insert(host, port).unwrap());
        let configs = self
            .ports
            .keys()
            .map(|it| format!("host-{it}/tagflow.toml"));
        for name in configs.chain(["hosts.txt".into()]) {
            let text = fs::read_to_string(self.path(&name)).unwrap();
            fs::write(self.path(&name), text.replace(&old, &format!(":{port}"))).unwrap();
        }
    }
}

#[test]
fn transient_hosts_join_serve_and_leave_under_load_and_no_group_moves() {
    let mut site = Site::running(3, GBPS);
    let load = Load::start(&site);
    (3..6).for_each(|host| site.join(host, true));
    load.use_hosts(site.live());
    load.advance();
    load.use_hosts((0..5).collect());
    load.vacate(5);
    assert!(site.run(5, "leave").unwrap().contains("Host 5 has left"));
    site.stop(5, Signal::TERM);
    let lines =
        "groups    0 have yet to move\nstable    hosts 0-2\ntransient hosts 3-4\nleft      host 5";
    site.await_standing(5, Standing::Left);
    assert!(site.run(4, "hosts").unwrap().ends_with(lines));
    site.source("a", 10);
    let refusal = site.run(0, "submit --flow 0:5:in/a").unwrap_err();
    assert!(refusal.contains("host 5"), "{refusal}");
    load.finish(&site);
}

#[test]
fn a_cluster_grows_from_one_host_and_outlives_it() {
    let mut site = Site::running(1, GBPS);
    site.join(1, true);
    let check = site.save(0, 1);
    (2..8).for_each(|host| site.join(host, false));
    site.await_moves();
    site.run(0, "leave --now").unwrap();
    site.stop(0, Signal::TERM);
    site.stop(1, Signal::KILL);
    site.start(1);
    check(&site);

    // Its founder's file is spent, so with an empty disk it is nobody.
    fs::remove_dir_all(site.path("host-0/data")).unwrap();
    site.start(0);
    assert_eq!(block_on(site.client(0).host()).unwrap().epoch, 0);
}

#[test]
fn a_bad_token_ends_the_daemon_with_its_cause() {
    let mut site = Site::new(1, GBPS);
    site.configure(|config| config.limits.call_timeout_ms = 2_000);
    site.start_all();
    let create = |flags: &str| site.run(0, &format!("token create {flags}")).unwrap();
    let revoked = create("--stable");
    let id = revoked.split('-').nth(1).unwrap();
    site.run(0, &format!("token revoke {id}")).unwrap();
    for (token, cause) in [
        (create("--stable --ttl 0"), "has expired"),
        (revoked.clone(), "has been revoked"),
        (create(""), "admits only transient hosts"),
        (JoinToken::generate().to_string(), "cluster has no token"),
        (revoked[..50].into(), "not a whole token"),
    ] {
        site.prepare(1, &token, false);
        let said = site.run(1, "daemon --config host-1/tagflow.toml");
        assert!(said.as_ref().unwrap_err().contains(cause), "{said:?}");
    }
    assert_eq!(block_on(site.client(0).hosts()).unwrap().len(), 1);
}

#[test]
fn a_removed_host_gets_nothing_and_says_why_though_its_token_is_good() {
    let mut site = Site::running(1, GBPS);
    site.join(1, true);
    site.stop(1, Signal::KILL);
    site.run(0, "hosts remove 1").unwrap();
    site.start(1);
    until("it is told", || {
        block_on(site.client(1).host()).unwrap().has_left
    });
    assert!(block_on(site.client(1).health()).is_err());
    assert_eq!(block_on(site.client(0).host()).unwrap().peers_connected, 0);
    site.stop(1, Signal::KILL);
    fs::remove_file(site.path("host-1/host.contacts")).unwrap();
    let said = site.run(1, "daemon --config host-1/tagflow.toml");
    assert!(said.unwrap_err().contains("host 1 has left"));
}

#[test]
fn a_silent_host_is_evicted_and_returns_at_another_address_with_its_flows() {
    let mut site = Site::new(3, GBPS);
    site.configure(|config| config.limits.evict_after_ms = 2_000);
    site.start_all();
    site.join(3, true);
    let check = site.save(0, 3);
    site.stop(3, Signal::KILL);
    site.await_standing(3, Standing::Evicted);
    site.join(4, true);
    site.move_to(3, 7_900);
    site.start(3);
    site.await_standing(3, Standing::Active);
    check(&site);
    site.save(4, 3)(&site);
}

#[test]
fn a_cluster_whose_hosts_all_start_at_new_addresses_finds_itself_through_its_seeds() {
    let mut site = Site::running(1, GBPS);
    (1..3).for_each(|host| site.join(host, false));
    site.await_moves();
    let check = site.save(1, 2);
    for host in 0..3 {
        site.stop(host, Signal::KILL);
        site.move_to(host, 7_900 + host as u16);
    }
    let began = Instant::now();
    site.start_all();
    check(&site);
    until("the chain has the new addresses", || {
        let hosts = block_on(site.client(0).hosts()).unwrap();
        hosts.iter().all(|peer| peer.address.contains(":790"))
    });
    assert!(began.elapsed() < Duration::from_secs(30));
}

#[test]
fn a_host_that_returns_when_every_peer_is_new_keeps_its_flows() {
    let mut site = Site::running(1, GBPS);
    // Its seeds name a machine that has yet to come, as a name would.
    site.ports.insert(2, 7_402);
    site.join(1, true);
    let check = site.save(0, 1);
    site.stop(1, Signal::KILL);
    site.join(2, false);
    site.run(0, "leave --now").unwrap();
    site.stop(0, Signal::TERM);
    site.start(1);
    check(&site);
}

#[test]
fn a_list_that_lacks_a_host_is_refused_until_that_is_removed() {
    let mut site = Site::running(1, GBPS);
    let first = fs::read_to_string(site.path("hosts.txt")).unwrap();
    site.ports.insert(1, 7_401);
    site.init("");
    site.reload();
    site.start(1);
    site.await_standing(1, Standing::Active);
    fs::write(site.path("hosts.txt"), first).unwrap();
    let refusal = site.run(0, "reload").unwrap_err();
    assert!(refusal.contains("lacks host 1"), "{refusal}");
    site.run(1, "drain --wait").unwrap();
    site.run(1, "drain --cancel").unwrap();
    until("it votes again", || {
        block_on(site.client(1).host()).unwrap().groups > 0
    });
    site.run(1, "drain --wait").unwrap();
    site.stop(1, Signal::TERM);
    assert_eq!(site.run(0, "reload").unwrap_err(), refusal);
    site.run(0, "hosts remove 1").unwrap();
    site.run(0, "reload").unwrap();
    site.await_standing(1, Standing::Left);
}

fn await_warning(site: &Site, host: HostId, words: &str) {
    until(words, || {
        let warnings = block_on(site.client(host).host()).unwrap().warnings;
        warnings.iter().any(|it| it.contains(words))
    });
}

#[test]
fn a_second_machine_with_a_hosts_key_gets_no_session_until_the_first_stops() {
    let mut site = Site::running(2, GBPS);
    site.join(2, false);
    site.await_moves();
    let token = site.run(0, "token create").unwrap();
    site.prepare(9, &token, false);
    for name in ["host.key", "host.contacts"] {
        let [from, to] = [2, 9].map(|host| site.path(&format!("host-{host}/{name}")));
        fs::copy(from, to).unwrap();
    }
    site.start(9);
    await_warning(&site, 9, "another runs with the same key");
    std::thread::sleep(Duration::from_secs(2));
    site.save(0, 2)(&site);
    assert_eq!(block_on(site.client(9).host()).unwrap().peers_connected, 0);
    site.stop(2, Signal::KILL);
    until("the chain has the second machine", || {
        let hosts = block_on(site.client(0).hosts()).unwrap();
        hosts[2].address.ends_with(":7409")
    });
}

#[test]
fn a_host_that_was_down_for_a_whole_change_of_keys_is_told_how_to_return() {
    let mut site = Site::running(4, GBPS);
    let check = site.save(0, 3);
    site.stop(3, Signal::KILL);
    for step in ["add", "switch", "finish"] {
        let line = format!("rekey {step} --dir . --hosts 3");
        site.run(0, &line).unwrap();
        site.reload();
    }
    site.start(3);
    await_warning(&site, 3, "before-finish.key");
    let key = site.path("host-3/host.key");
    let newest = fs::read(&key).unwrap();
    fs::copy(site.path("host-3/before-finish.key"), &key).unwrap();
    site.run(3, "reload").unwrap();
    fs::write(&key, newest).unwrap();
    until("it needs only the new key", || {
        site.run(3, "reload").is_ok()
    });
    check(&site);
}

#[test]
fn a_reload_refuses_a_new_line_whose_number_a_joiner_has() {
    let mut site = Site::running(1, GBPS);
    site.join(1, true);
    let list = fs::read_to_string(site.path("hosts.txt")).unwrap();
    let line = format!("1 {}:9 {:064x}\n", site.claim.address, 9);
    fs::write(site.path("hosts.txt"), list + &line).unwrap();
    let refusal = site.run(0, "reload").unwrap_err();
    assert!(refusal.contains("has given that number"), "{refusal}");
}
