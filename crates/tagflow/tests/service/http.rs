//! The HTTP interface itself: who may call, its limits, reads, and metrics.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::os::unix::net::UnixStream;

use rustix::process::Signal;
use tagflow_api::*;
use tagflow_daemon::config::Tenant;

use crate::site::{Site, block_on};

/// The whole response to one raw request.
fn raw(site: &Site, call: &str, body: &[u8]) -> String {
    let mut stream = UnixStream::connect(site.socket(0)).unwrap();
    let length = body.len();
    write!(
        stream,
        "{call} HTTP/1.1\r\nHost: x\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n"
    )
    .unwrap();
    stream.write_all(body).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn whole(flows: Vec<Flow>) -> Submission {
    Submission {
        flows,
        ..Submission::default()
    }
}

#[test]
fn strangers_and_other_applications_are_kept_out() {
    const TOKEN: &str = "a-token-for-one-tenant";
    let mut site = Site::running(1, 1.0);
    assert_eq!(
        site.socket(0).metadata().unwrap().permissions().mode() & 0o777,
        0o600
    );
    site.stop(0, Signal::TERM);
    let address = (site.claim.address, 7_401).into();
    site.configure(|config| {
        config.api.listen = Some(address);
        config.tenants = vec![Tenant {
            name: "etl".into(),
            token: Some(TOKEN.into()),
            ..Tenant::default()
        }];
    });
    site.start(0);
    block_on(async {
        let stranger = Client::new(Endpoint::Tcp(address.to_string()));
        let tenant = stranger.clone().with_token(TOKEN);
        let (owner, id) = (tenant.clone().with_key("one"), new_id());
        owner
            .submit(id, &whole(vec![Flow::file(0, 0, site.source("a", 9).0)]))
            .await
            .unwrap();
        owner.wait(id).await.unwrap();
        stranger.health().await.unwrap();
        assert_eq!(
            stranger.hosts().await.unwrap_err().code(),
            Some(Code::Unauthorized)
        );
        assert_eq!(
            tenant.set_draining(true).await.unwrap_err().code(),
            Some(Code::Forbidden)
        );
        for (client, code) in [
            (stranger, Code::Unauthorized),
            (tenant.clone(), Code::Forbidden),
            (tenant.with_key("two"), Code::Forbidden),
            (site.client(0).with_key("one"), Code::Forbidden),
        ] {
            let read = client.read(id, FlowId { batch: 0, index: 0 }).await;
            assert_eq!(read.err().unwrap().code(), Some(code));
            assert_eq!(client.release(id).await.unwrap_err().code(), Some(code));
        }
        assert!(
            !site.client(0).status(id).await.unwrap().released,
            "an operator sees it"
        );
    });
}

#[test]
fn bad_and_oversized_requests_are_refused_by_name() {
    let site = Site::running(1, 1.0);
    let coflow = format!("/v1/coflows/{}", new_id());
    let (put, read) = (format!("PUT {coflow}"), format!("POST {coflow}/read"));
    for (call, body, expected) in [
        (
            put.as_str(),
            vec![b' '; limits::BODY_BYTES + 1],
            "limit of 64 MiB",
        ),
        (
            &put,
            b"{\n\"flows\": [{\"from\": 70000}]}".into(),
            "at line 2",
        ),
        (
            &read,
            br#"{"flows": [{"index": 0, "count": 2000000}]}"#.into(),
            "too_large",
        ),
        (
            &read,
            br#"{"flows": [{"index": 4294967295, "count": 2}]}"#.into(),
            "flows[0]",
        ),
        (&format!("GET {coflow}?wait=1"), Vec::new(), "wait_ms"),
        (&format!("GET {coflow}"), Vec::new(), "not_found"),
        (
            "PUT /v1/coflows/7c9e6679-7425-40de-944b-e07fc1f90ae7",
            br#"{"open": true}"#.into(),
            "version 7",
        ),
        ("GET /v2/coflows", Vec::new(), "openapi.json"),
        ("DELETE /v1/ids", Vec::new(), "no call DELETE"),
        ("PUT /v2/unread", vec![b' '; 8 << 20], "no call PUT"),
    ] {
        let response = raw(&site, call, &body);
        assert!(
            response.starts_with("HTTP/1.1 4") && response.contains(expected),
            "{call}: {response}"
        );
    }
}

#[test]
fn many_flows_come_framed_and_a_failure_among_them_is_an_error() {
    let site = Site::running(2, 1.0);
    let (path, pool) = site.source("pool", 5_000_000);
    let lengths = [0, 1, 20_000, 5_000_000, 0, 2 << 20, 70_000];
    let flow = |length| Flow {
        extents: Some(vec![Extent {
            path: path.clone(),
            offset: 0,
            length: Some(length),
        }]),
        from: 1,
        ..Flow::default()
    };
    let late = Flow {
        late: true,
        ..Flow::file(1, 0, format!("{path}.late"))
    };
    let flows = [late].into_iter().chain(lengths.map(flow)).collect();
    block_on(async {
        let (client, id) = (site.client(0), new_id());
        client.submit(id, &whole(flows)).await.unwrap();
        let range = |index, count| FlowRange {
            batch: 0,
            index,
            count,
            stride: 1,
        };
        let mut reader = client.read_many(id, &[range(1, 7)]).await.unwrap();
        for (index, length) in (1..).zip(lengths) {
            assert_eq!(
                reader.next_flow().await.unwrap(),
                Some((FlowId { batch: 0, index }, length))
            );
            assert!(reader.bytes().await.unwrap() == pool[..length as usize]);
        }
        assert_eq!(reader.next_flow().await.unwrap(), None);

        // The late flow is asked for first, and does not hold back the others.
        let request = ReadRequest {
            flows: vec![range(0, 8)],
            any_order: true,
            ..ReadRequest::default()
        };
        let mut reader = client.read_request(id, &request).await.unwrap();
        for _ in lengths {
            assert_ne!(reader.next_flow().await.unwrap().unwrap().0.index, 0);
        }
        client.cancel(id).await.unwrap();
        assert_eq!(
            reader.next_flow().await.unwrap_err().code(),
            Some(Code::Cancelled)
        );
    });
}

#[test]
fn damage_in_the_middle_of_a_read_is_mended_or_reported() {
    let mut site = Site::running(4, 1.0);
    let (path, bytes) = site.source("a", 12_000_000);
    let id = site.run(0, "submit --flow 1:0:in/a --wait").unwrap();
    // A store may serve a frame that it has written in this run from memory.
    let damage = |site: &mut Site| {
        site.stop(0, rustix::process::Signal::TERM);
        site.start(0);
        // It may read a new copy by itself as it starts, and would mend what it found. Reads wait for that.
        site.run(0, &format!("read {id} 0 -o sound")).unwrap();
        assert!(fs::read(site.path("sound")).unwrap() == bytes);
        // Pieces are cut at each MiB, so none is cut just after.
        let needle = &bytes[10 << 20..][..8];
        let mut copies = 0;
        for entry in fs::read_dir(site.path("host-0/data")).unwrap() {
            let path = entry.unwrap().path();
            let stored = fs::read(&path).unwrap_or_default();
            for at in (0..stored.len())
                .filter(|&at| stored[at] == needle[0] && stored[at..].starts_with(needle))
            {
                let file = fs::File::options().write(true).open(&path).unwrap();
                file.write_all_at(b"damage", at as u64)
                    .and_then(|()| file.sync_all())
                    .unwrap();
                copies += 1;
            }
        }
        assert!(copies > 0);
    };
    damage(&mut site);
    site.run(0, &format!("read {id} 0 -o out")).unwrap();
    assert!(fs::read(site.path("out")).unwrap() == bytes);

    damage(&mut site);
    fs::remove_file(path).unwrap();
    block_on(async {
        let reader = site
            .client(0)
            .read(id.parse().unwrap(), FlowId { batch: 0, index: 0 })
            .await;
        assert!(reader.unwrap().bytes().await.is_err());
    });
    let error = site.run(0, &format!("read {id} 0 -o lost")).unwrap_err();
    assert!(
        error.contains("in/a") && !site.path("lost").exists(),
        "{error}"
    );
}

#[test]
fn the_dashboard_the_alerts_and_the_manual_match_the_daemon() {
    let site = Site::running(1, 1.0);
    site.source("a", 1_234);
    site.run(0, "submit --flow 0:0:in/a --wait").unwrap();
    site.run(0, &format!("status {}", new_id())).unwrap_err();
    let page = raw(&site, "GET /metrics", &[]);
    assert!(
        page.contains("\ntagflow_flow_saved_bytes_total 1234"),
        "{page}"
    );
    let used = [
        include_str!("../../../../packaging/grafana-dashboard.json"),
        include_str!("../../../../packaging/prometheus-alerts.yml"),
        include_str!("../../../../docs/operating.md"),
    ]
    .concat();
    let words = used.split(|c: char| !c.is_ascii_lowercase() && c != '_');
    for name in words.filter(|word| word.starts_with("tagflow_") && word.len() > 8) {
        assert!(
            page.contains(&format!("\n{name} ")) || page.contains(&format!("\n{name}{{")),
            "{name}"
        );
    }
    let manual = include_str!("../../../../docs/api.md");
    for path in tagflow_daemon::http::description().paths.paths.keys() {
        assert!(manual.contains(path), "{path} is not in the manual");
    }
}
