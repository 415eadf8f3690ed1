//! Changes that reach one host after another, under load: keys, tokens and releases.

use std::fs;

use rustix::process::Signal;
use tagflow_api::{Code, HostId, new_id};
use tagflow_daemon::config::{PrivateKeys, Tenant};

use crate::load::Load;
use crate::site::{Site, block_on, until};

const GBPS: f64 = 0.05;

/// Stages must complete while only some of the hosts have reloaded.
fn reload_in_turn(site: &Site, load: &Load) {
    for host in site.live() {
        site.run(host, "reload").unwrap();
        load.advance();
    }
}

fn warnings(site: &Site, host: HostId) -> String {
    block_on(site.client(host).host())
        .unwrap()
        .warnings
        .concat()
}

#[test]
fn keys_are_replaced() {
    let site = Site::running(4, GBPS);
    let load = Load::start(&site);
    let before = fs::read_to_string(site.path("hosts.txt")).unwrap();
    for step in ["add", "switch", "finish"] {
        site.run(0, &format!("rekey {step} --dir .")).unwrap();
        reload_in_turn(&site, &load);
    }
    load.finish(&site);
    for host in site.live() {
        let keys = PrivateKeys::load(&site.path(&format!("host-{host}/host.key"))).unwrap();
        assert!((keys.iter()).all(|key| !before.contains(&key.public().to_string())));
        assert!(!warnings(&site, host).contains("handshake"));
    }
}

#[test]
fn a_token_is_replaced() {
    const OLD: &str = "the-token-from-before";
    const NEW: &str = "the-token-from-now-on";
    let mut site = Site::new(4, GBPS);
    let give = |site: &Site, token: &str, previous: Option<&str>| {
        site.configure(|config| {
            config.tenants = vec![Tenant {
                name: "etl".into(),
                token: Some(token.into()),
                previous_token: previous.map(String::from),
                roots: Some(config.roots.clone()),
                ..Tenant::default()
            }];
        });
    };
    give(&site, OLD, None);
    site.start_all();
    let load = Load::start_as(&site, Some(OLD));
    give(&site, NEW, Some(OLD));
    reload_in_turn(&site, &load);
    load.use_token(NEW);
    give(&site, NEW, None);
    reload_in_turn(&site, &load);
    load.finish(&site);
    let late = block_on(site.client(0).with_token(OLD).status(new_id()));
    assert_eq!(late.unwrap_err().code(), Some(Code::Unauthorized));
}

#[test]
fn the_next_release_is_rolled_out_and_back() {
    let mut site = Site::running(6, GBPS);
    let load = Load::start(&site);
    for next in [true, false] {
        site.configure(|config| config.link.as_next_version = next);
        for host in site.live() {
            site.stop(
                host,
                if host % 2 == 0 {
                    Signal::TERM
                } else {
                    Signal::KILL
                },
            );
            site.start(host);
            load.advance();
            if (next, host) == (true, 0) {
                until("both ends name what the other does not know", || {
                    warnings(&site, 0).contains("did not know a message from this host")
                        && warnings(&site, 1).contains("host 0 sent a message")
                });
            }
        }
    }
    load.finish(&site);
}
