//! `tagflow rescue`, on the disks of running daemons and of every released format.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use tagflow_api::Digest;

use crate::site::Site;

/// Whether it succeeded, and all that it printed.
fn rescue(data: &Path, more: &[&str]) -> (bool, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tagflow"));
    let output = command
        .args(["rescue", "--dir"])
        .arg(data)
        .args(more)
        .output()
        .unwrap();
    let printed = [output.stdout, output.stderr].concat();
    (output.status.success(), String::from_utf8(printed).unwrap())
}

fn files_in(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|it| it.unwrap().path());
    paths
        .map(|it| (it.clone(), fs::read(it).unwrap()))
        .collect()
}

/// What a coflow's directory must hold for these flows of its first batch.
fn rescued<'a>(
    directory: &Path,
    flows: impl IntoIterator<Item = (usize, &'a [u8])>,
) -> BTreeMap<PathBuf, Vec<u8>> {
    let file = |(index, bytes): (usize, &[u8])| {
        let digest = Digest(tagflow_store::digest::of(bytes).0);
        (
            directory.join(format!("0-{index}.{digest}.unconfirmed")),
            bytes.to_vec(),
        )
    };
    flows.into_iter().map(file).collect()
}

#[test]
fn a_rescue_copies_out_the_flows_of_every_released_format_and_changes_no_file() {
    let numbers: String = (1..=5_000).map(|n| format!("{n}\n")).collect();
    let archives = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/disks")).unwrap();
    for archive in archives
        .map(|it| it.unwrap().path())
        .filter(|it| !it.ends_with("write.sh"))
    {
        let root = tempfile::tempdir().unwrap();
        let mut tar = Command::new("tar");
        tar.args(["--no-same-owner", "-xzf"])
            .arg(&archive)
            .arg("-C")
            .arg(root.path());
        assert!(tar.status().unwrap().success());
        let (data, out) = (root.path().join("host-1/data"), root.path().join("out"));
        let (before, id) = (files_in(&data), "018f0000-0002-7000-8000-000000000000");
        let (succeeded, said) = rescue(&data, &[&id.to_uppercase(), "-o", out.to_str().unwrap()]);
        assert!(
            succeeded && said.contains("unconfirmed"),
            "{archive:?}: {said}"
        );
        let flows = [numbers.as_bytes(), b"xyzabc", b""].into_iter().enumerate();
        assert!(
            files_in(&out.join(id)) == rescued(&out.join(id), flows),
            "{archive:?}"
        );
        assert_eq!(fs::read_dir(&out).unwrap().count(), 1);
        assert!(files_in(&data) == before, "{archive:?}");
    }
}

#[test]
fn a_rescue_needs_no_journal_and_gives_no_damaged_or_released_flow() {
    let mut site = Site::running(2, 1.0);
    let sources = [("a", 3_000_000), ("b", 200_000)].map(|it| site.source(it.0, it.1));
    let flows = sources
        .iter()
        .map(|it| serde_json::json!({"from": 0, "to": 1, "path": it.0}));
    let manifest = site.path("manifest.json");
    fs::write(
        &manifest,
        serde_json::json!({"flows": Vec::from_iter(flows)}).to_string(),
    )
    .unwrap();
    let submit = format!("submit --wait {}", manifest.display());
    let id = site.run(0, &submit).unwrap();
    let (id, data) = (id.trim(), site.path("host-1/data"));
    let copy_to = |name: &str| {
        let out = data.with_file_name(name);
        let (succeeded, said) = rescue(&data, &[id, "-o", out.to_str().unwrap()]);
        (succeeded, said, out.join(id))
    };
    let all = || sources.iter().map(|it| &it.1[..]).enumerate();

    let (succeeded, said, out) = copy_to("beside-daemon");
    assert!(
        succeeded && files_in(&out) == rescued(&out, all()),
        "{said}"
    );
    assert_eq!(fs::metadata(&out).unwrap().permissions().mode() & 0o077, 0);
    let released = site.run(0, &submit).unwrap();
    site.run(1, &format!("release {released}")).unwrap();
    crate::site::until("it is freed", || !rescue(&data, &[released.trim()]).0);
    site.stop(1, Signal::TERM);
    let (_, list) = rescue(&data, &[]);
    assert!(
        list.contains(id) && !list.contains(released.trim()),
        "{list}"
    );

    for (path, bytes) in files_in(&data) {
        if path.to_str().unwrap().contains("journal") {
            fs::remove_file(path).unwrap();
            continue;
        }
        let file = fs::File::options().write(true).open(path).unwrap();
        for (at, _) in
            (bytes.windows(16).enumerate()).filter(|it| it.1 == &sources[1].1[5_000..5_016])
        {
            file.write_all_at(b"damage", at as u64).unwrap();
        }
    }
    let (_, said, out) = copy_to("without-journal");
    assert!(files_in(&out) == rescued(&out, all().take(1)), "{said}");
    assert!(said.contains("no journal"), "{said}");
}

#[test]
fn a_rescue_fails_for_a_damaged_flow_a_later_format_or_a_missing_directory() {
    let root = tempfile::tempdir().unwrap();
    let archive = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/disks/format-4-of-0.6.0.tar.gz"
    );
    let mut tar = Command::new("tar");
    tar.args(["--no-same-owner", "-xzf", archive, "-C"])
        .arg(root.path());
    assert!(tar.status().unwrap().success());
    let (data, out) = (root.path().join("host-1/data"), root.path().join("out"));
    for (path, bytes) in files_in(&data) {
        let file = fs::File::options().write(true).open(path).unwrap();
        for (at, _) in bytes.windows(6).enumerate().filter(|it| it.1 == b"xyzabc") {
            file.write_all_at(b"damage", at as u64).unwrap();
        }
    }
    let id = "018f0000-0002-7000-8000-000000000000";
    let (succeeded, said) = rescue(&data, &[id, "-o", out.to_str().unwrap()]);
    assert!(!succeeded && said.contains("0-1 is left out"), "{said}");
    assert_eq!(files_in(&out.join(id)).len(), 2);

    fs::rename(data.join("format-4"), data.join("format-99")).unwrap();
    for (directory, cause) in [
        (data, "version 99"),
        (root.path().join("absent"), "absent"),
        (root.path().join("host-1"), "no host's data"),
        (out, "no host's data"),
    ] {
        let (succeeded, said) = rescue(&directory, &[]);
        assert!(!succeeded && said.contains(cause), "{said}");
    }
}
