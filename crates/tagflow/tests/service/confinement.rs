//! Which files a tenant or a user can have sent.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown, lchown, symlink};
use std::process::Command;

use rustix::process::Signal;
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
use tagflow_api::*;
use tagflow_daemon::config::Tenant;

use crate::site::{Site, as_user, block_on, is_root};

const TOKEN: &str = "a-token-for-one-tenant";
const ALICE: u32 = 54_321;
const BOB: u32 = 54_322;
const FORBIDDEN: Result<(), Code> = Err(Code::SourceForbidden);

/// Has host `from` send a file to host 0, in a whole manifest and in a batch, which must agree.
fn send(site: &Site, client: &Client, from: HostId, name: &str) -> Result<(), Code> {
    let flows = vec![Flow::file(from, 0, site.path(name).to_str().unwrap())];
    let attempt = async |open: bool| {
        let (id, mut flows) = (new_id(), flows.clone());
        let submission = Submission {
            flows: if open { vec![] } else { flows.split_off(0) },
            open,
            ..Submission::default()
        };
        client.submit(id, &submission).await?;
        if open {
            let shuffles = Vec::new();
            client.add(id, 0, &Batch { flows, shuffles }).await?;
            client.seal(id).await?;
        }
        let failure = client.wait(id).await?.failure;
        failure.map_or(Ok(()), |problem| Err(Error::from(problem)))
    };
    let outcome = |open| block_on(attempt(open)).map_err(|error| error.code().unwrap());
    let whole = outcome(false);
    assert_eq!(whole, outcome(true), "{name}");
    whole
}

fn set_mode(site: &Site, name: &str, mode: u32) {
    fs::set_permissions(site.path(name), Permissions::from_mode(mode)).unwrap();
}

/// Makes a file, or a directory if the name ends in a slash.
fn make(site: &Site, name: &str, mode: u32, owner: Option<u32>) {
    match name.ends_with('/') {
        true => fs::create_dir(site.path(name)).unwrap(),
        false => fs::write(site.path(name), name).unwrap(),
    }
    set_mode(site, name, mode);
    chown(site.path(name), owner, owner).unwrap();
}

fn with_token(site: &Site, root: Option<&str>) -> Vec<Tenant> {
    vec![Tenant {
        name: "etl".into(),
        token: Some(TOKEN.into()),
        roots: root.map(|root| vec![site.path(root)]),
        ..Tenant::default()
    }]
}

#[test]
fn a_sender_that_does_not_list_a_tenant_sends_it_nothing() {
    let mut site = Site::new(2, 1.0);
    make(&site, "in/a", 0o644, None);
    site.configure(|config| {
        if config.host == Some(0) {
            config.tenants = with_token(&site, Some("in"));
        }
    });
    site.start_all();
    let client = site.client(0).with_token(TOKEN);
    assert_eq!(send(&site, &client, 0, "in/a"), Ok(()));
    assert_eq!(send(&site, &client, 1, "in/a"), FORBIDDEN);
}

#[test]
fn a_token_with_no_roots_gets_only_what_every_user_can_read() {
    let mut site = Site::new(1, 1.0);
    set_mode(&site, "in", 0o755);
    make(&site, "in/closed/", 0o700, None);
    for (name, mode) in [("in/a", 0o644), ("in/b", 0o640), ("in/closed/c", 0o644)] {
        make(&site, name, mode, None);
    }
    site.configure(|config| config.tenants = with_token(&site, None));
    site.start_all();
    let send = |name| send(&site, &site.client(0).with_token(TOKEN), 0, name);
    assert_eq!(send("in/a"), Ok(()));
    assert_eq!(send("in/absent"), Err(Code::SourceMissing));
    for name in ["in/b", "in/closed/c", "in/closed/absent"] {
        assert_eq!(send(name), FORBIDDEN, "{name}");
    }
}

#[test]
fn a_tenants_root_may_be_missing_and_cannot_be_redirected() {
    let mut site = Site::new(1, 1.0);
    make(&site, "in/other/", 0o755, None);
    make(&site, "in/other/a", 0o644, None);
    site.configure(|config| {
        config.roots.push(site.path("unmounted"));
        config.tenants = with_token(&site, Some("in/etl"));
    });
    site.start_all();
    let client = site.client(0).with_token(TOKEN);
    let absent = send(&site, &client, 0, "in/etl/a");
    assert_eq!(absent, Err(Code::SourceMissing));

    symlink("other", site.path("in/etl")).unwrap();
    site.reload();
    assert_eq!(send(&site, &client, 0, "in/etl/a"), FORBIDDEN);
    site.stop(0, Signal::TERM);
    site.start(0);
    for name in ["in/etl/a", "in/other/a"] {
        assert_eq!(send(&site, &client, 0, name), FORBIDDEN);
    }

    fs::remove_file(site.path("in/etl")).unwrap();
    make(&site, "in/etl/", 0o700, None);
    make(&site, "in/etl/a", 0o600, None);
    symlink(site.path("in/etl/a"), site.path("in/etl/inside")).unwrap();
    symlink(site.path("in/other/a"), site.path("in/etl/outside")).unwrap();
    assert_eq!(send(&site, &client, 0, "in/etl/a"), Ok(()));
    assert_eq!(send(&site, &client, 0, "in/etl/inside"), Ok(()));
    assert_eq!(send(&site, &client, 0, "in/etl/outside"), FORBIDDEN);

    site.configure(|config| config.tenants = with_token(&site, Some("in/../host-0")));
    assert!(site.run(0, "reload").unwrap_err().contains("not under"));
}

#[test]
fn only_an_operators_link_leads_to_a_hosts_root() {
    if !is_root() {
        return;
    }
    let mut site = Site::new(1, 1.0);
    make(&site, "in/a", 0o644, None);
    for (name, owner) in [("operators", 0), ("users", ALICE)] {
        symlink("in", site.path(name)).unwrap();
        lchown(site.path(name), Some(owner), None).unwrap();
    }
    site.configure(|config| config.roots = vec![site.path("operators"), site.path("users")]);
    site.start_all();
    assert_eq!(send(&site, &site.client(0), 0, "operators/a"), Ok(()));
    assert_eq!(send(&site, &site.client(0), 0, "users/a"), FORBIDDEN);
}

#[test]
fn a_root_that_leads_elsewhere_sends_nothing_under_its_name() {
    let mut site = Site::new(1, 1.0);
    make(&site, "in/a", 0o644, None);
    symlink("in", site.path("current")).unwrap();
    symlink(site.path("current/a"), site.path("in/absolute")).unwrap();
    site.configure(|config| config.roots = vec![site.path("current")]);
    site.start_all();
    let send = |path| send(&site, &site.client(0), 0, path);
    assert_eq!([send("current/a"), send("in/absolute")], [Ok(()); 2]);
    std::fs::remove_file(site.path("current")).unwrap();
    std::fs::create_dir(site.path("current")).unwrap();
    make(&site, "current/a", 0o644, None);
    assert_eq!([send("current/a"), send("in/absolute")], [FORBIDDEN; 2]);
    assert_eq!(send("in/a"), Ok(()));
}

/// Root in a container often lacks the capability.
fn may_grant_privilege() -> bool {
    let held = rustix::thread::capabilities(None).unwrap().permitted;
    is_root() && held.contains(rustix::thread::CapabilitySet::DAC_READ_SEARCH)
}

/// As the packaged unit runs it, or without the unit's right to read.
fn start_as_own_user(site: &mut Site, host: HostId, privileged: bool) {
    const DAEMON: u32 = 54_300;
    set_mode(site, "", 0o755);
    for name in ["", "tagflow.toml", "host.key"] {
        let path = site.path(&format!("host-{host}/{name}"));
        chown(path, Some(DAEMON), None).unwrap();
    }
    let sign = if privileged { '+' } else { '-' };
    let mut command = Command::new("setpriv");
    command
        .args([format!("--reuid={DAEMON}"), format!("--regid={DAEMON}")])
        .args(["--inh-caps", "--ambient-caps"].map(|set| format!("{set}={sign}dac_read_search")))
        .args(["--clear-groups", env!("CARGO_BIN_EXE_tagflow"), "daemon"])
        .args(["--log-level=error", "--config"])
        .arg(site.path(&format!("host-{host}/tagflow.toml")));
    site.spawn(host, &mut command);
}

#[test]
fn a_user_gets_its_own_closed_files_and_no_other_users() {
    if !may_grant_privilege() {
        return;
    }
    let mut site = Site::new(2, 1.0);
    set_mode(&site, "in", 0o755);
    for (name, mode, owner) in [
        ("in/alice/", 0o700, ALICE),
        ("in/alice/a", 0o600, ALICE),
        ("in/bob/", 0o700, BOB),
        ("in/bob/a", 0o644, BOB),
        ("in/private", 0o600, BOB),
        ("in/public", 0o644, BOB),
        ("in/listed", 0o600, BOB),
    ] {
        make(&site, name, mode, Some(owner));
    }
    symlink("../bob/a", site.path("in/alice/link")).unwrap();
    // An access control list that lets Alice read: version 2, then tags with their bits and IDs.
    let acl = [
        2,
        6 << 16 | 1,
        !0,
        4 << 16 | 2,
        ALICE,
        4,
        !0,
        4 << 16 | 16,
        !0,
        32,
        !0,
    ];
    let (acl, flags) = (acl.map(u32::to_le_bytes), rustix::fs::XattrFlags::empty());
    let key = "system.posix_acl_access";
    let _ = rustix::fs::setxattr(site.path("in/listed"), key, acl.as_flattened(), flags);
    site.configure(|config| {
        config.tenants = with_token(&site, None);
        config.tenants[0].users = vec![ALICE, BOB];
    });
    (0..2).for_each(|host| start_as_own_user(&mut site, host, true));

    for user in [ALICE, BOB] {
        as_user(user, || {
            let client = site.client(0);
            for name in ["alice/a", "bob/a", "private", "public", "listed"] {
                let name = format!("in/{name}");
                let direct = fs::read(site.path(&name)).map(drop).or(FORBIDDEN);
                assert_eq!(send(&site, &client, 1, &name), direct, "{user} {name}");
            }
            let drained = block_on(client.set_draining(true));
            assert_eq!(drained.unwrap_err().code(), Some(Code::Forbidden));
        });
    }
    as_user(ALICE, || {
        let client = site.client(0).with_token(TOKEN);
        assert_eq!(send(&site, &client, 1, "in/alice/a"), Ok(()));
        for name in ["in/alice/link", "in/bob/absent"] {
            assert_eq!(send(&site, &client, 1, name), FORBIDDEN, "{name}");
        }
    });
}

#[test]
fn check_finds_what_the_daemon_cannot_read() {
    if !may_grant_privilege() {
        return;
    }
    let mut site = Site::new(1, 1.0);
    set_mode(&site, "in", 0o755);
    make(&site, "in/spark/", 0o755, Some(ALICE));
    site.configure(|config| {
        config.tenants = with_token(&site, Some("in/gone"));
        config.tenants[0].users = vec![ALICE];
    });
    let check = |site: &Site| site.run(0, "check --config host-0/tagflow.toml");
    start_as_own_user(&mut site, 0, false);
    let said = check(&site).unwrap();
    assert!(said.contains("CAP_DAC_READ_SEARCH"), "{said}");
    assert!(said.contains("of tenant \"etl\": No such file"), "{said}");
    make(&site, "in/spark/blocks/", 0o700, Some(ALICE));
    let said = check(&site).unwrap_err();
    assert!(said.contains("in/spark/blocks cannot be read"), "{said}");

    site.stop(0, Signal::TERM);
    start_as_own_user(&mut site, 0, true);
    let said = check(&site).unwrap();
    assert!(!said.contains("CAP_DAC_READ_SEARCH"), "{said}");
    let host = block_on(site.client(0).with_token(TOKEN).host()).unwrap();
    assert_eq!(host.roots, [site.path("in/gone").to_str().unwrap()]);
}

#[test]
fn without_openat2_check_fails_and_the_daemon_does_not_start() {
    let site = Site::new(1, 1.0);
    let rules = [(libc::SYS_openat2, Vec::new())].into();
    let absent = SeccompAction::Errno(libc::ENOSYS as u32);
    let machine = std::env::consts::ARCH.try_into().unwrap();
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, absent, machine).unwrap();
    // It holds for this thread, and the processes that it starts.
    seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
    for command in ["check", "daemon"] {
        let said = site.run(0, &format!("{command} --config host-0/tagflow.toml"));
        assert!(said.unwrap_err().contains("openat2"));
    }
}
