//! Real daemons go on without one that is killed or paused.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use tagflow_api::*;
use tagflow_daemon::config::Tenant;

use crate::site::{Site, block_on};

#[test]
fn the_commands_finish_a_coflow_whose_sender_and_receiver_are_dead() {
    let mut site = Site::running(6, 1.0);
    let [(kept, first), (lost, _), (rerun, second)] =
        [("a", 300_000), ("b", 200_000), ("c", 100_000)]
            .map(|(name, size)| site.source(name, size));
    site.stop(3, Signal::KILL);
    let run = |host, line: String| site.run(host, &line);
    let flows = format!("--flow 0:1:{kept} --flow 0:3:{kept} --flow 3:1:{lost}");
    let id = run(0, format!("submit --allow-unbound {flows}")).unwrap();
    let id = id.trim();

    let output = site
        .command(0, &format!("wait {id} --until-trouble"))
        .output()
        .unwrap();
    assert_eq!(
        (output.status.success(), &output.stdout[..]),
        (false, &b"3\n"[..])
    );
    let listed = run(2, format!("flows {id}")).unwrap();
    assert!(
        listed.contains("host 1 lacks") && listed.contains("host 3 did not answer"),
        "{listed}"
    );

    let new_source = format!("reroute {id} 3:5 --only sender --flow 2 --path {rerun} --number 1");
    for line in [&new_source, &new_source, &format!("reroute {id} 3:4")] {
        run(2, line.clone()).unwrap();
    }
    run(1, format!("wait {id}")).unwrap();
    assert_eq!(
        run(0, format!("flows {id}")).unwrap().trim(),
        "host 1 has 0 2\nhost 4 has 1"
    );
    let copy = site.path("copy");
    for (host, flow, bytes) in [(1, 0, &first), (4, 1, &first), (1, 2, &second)] {
        run(host, format!("read {id} {flow} -o {}", copy.display())).unwrap();
        assert!(fs::read(&copy).unwrap() == *bytes, "flow {flow}");
    }
    let late = run(0, format!("reroute {id} 4:5")).unwrap_err();
    assert!(late.contains("(decided)"), "{late}");
}

#[test]
fn a_reroute_gets_no_file_that_its_caller_could_not_name() {
    const TOKEN: &str = "a-token-for-one-tenant";
    let mut site = Site::new(2, 1.0);
    let [(open, _), (closed, _)] = ["open", "closed"].map(|name| site.source(name, 10));
    for (path, mode) in [(site.path("in"), 0o755), (closed.clone().into(), 0o600)] {
        fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    }
    site.configure(|config| {
        config.tenants = vec![Tenant {
            name: "etl".into(),
            token: Some(TOKEN.into()),
            ..Tenant::default()
        }]
    });
    site.start_all();
    let (client, id) = (site.client(0).with_token(TOKEN), new_id());
    let batch = Batch {
        flows: vec![Flow::file(0, 0, open)],
        ..Batch::default()
    };
    let sender = Move {
        flow: Some(0),
        source: Some(Source {
            path: Some(closed),
            ..Source::default()
        }),
        ..Move::new(0, 1)
    };
    let reroute = Reroute {
        senders: vec![sender],
        ..Reroute::default()
    };
    let failure = block_on(async {
        client.submit(id, &Submission::open(None)).await.unwrap();
        client.add(id, 0, &batch).await.unwrap();
        _ = client.reroute(id, 0, &reroute).await;
        client.wait(id).await.unwrap().failure
    });
    assert_eq!(failure.unwrap().code, Code::SourceForbidden);
}
