//! A source is all its files as they stood together, under the rights in force.

use super::*;
use crate::config::Tenant;

fn cut_sources(disk: &Disk) -> [(Source, u32); 2] {
    let (path, index) = (disk.path("in/data"), disk.path("in/index"));
    let slices = Source::Slices {
        prefix: String::new(),
        files: vec![(path.clone(), index.clone())],
        first: 0,
        end: 1,
    };
    [(Source::Partitioned { path, index }, 2), (slices, 1)]
}

#[test]
fn an_index_that_changes_while_its_data_is_sent_is_seen() {
    let cases = (0..16).map(|n| (n & 1, n & 2 > 0, n & 4 > 0, n & 8 > 0));
    for (which, check, renamed, settled) in cases {
        let mut disk = Disk::new();
        disk.write("in/data", "0123456789");
        disk.write_index("in/index", &[0, 4, 10]);
        let (source, parts) = cut_sources(&disk)[which].clone();
        disk.check = check;
        if settled {
            // Its times can then vouch for it.
            std::thread::sleep(Duration::from_millis(30));
        }
        let opened = disk.open(source, parts).unwrap();
        let (mut cursor, length) = (
            Cursor::new(disk.roots.clone(), Wait::AsNeeded),
            opened.info().lengths[0],
        );
        let mut read = |offset, bytes| {
            let buffer = &mut vec![0; bytes as usize];
            super::read_part(
                &mut cursor,
                &opened,
                0,
                offset,
                &mut [IoSliceMut::new(buffer)],
            )
        };
        assert!(read(0, length - 1).unwrap());
        disk.write_index(["in/index", "in/new"][usize::from(renamed)], &[0, 6, 10]);
        if renamed {
            fs::rename(disk.path("in/new"), disk.path("in/index")).unwrap();
        }
        assert_eq!(read(length - 1, 1).unwrap_err().code, Code::SourceChanged);
    }
}

#[test]
fn a_file_that_should_be_closed_is_taken_only_once_its_writer_has_left() {
    for mut disk in Disk::each() {
        let path = disk.write("in/a", "old old");
        let open = || fs::File::options().write(true).open(&path).unwrap();
        (disk.check, disk.writers) = (true, Writers::Await);
        let writer = open();
        writer.write_all_at(b"new", 0).unwrap();
        let error = disk.open(disk.whole("in/a"), 1).unwrap_err();
        assert_eq!(error.code, Code::SourceChanged);

        writer.set_len(1).unwrap();
        disk.ask(1, disk.extents(&[("in/a", 0, Some(7))], None), 1, false);
        std::thread::sleep(Duration::from_millis(50));
        writer.write_all_at(b"new new", 0).unwrap();
        drop(writer);
        let digest = tagflow_store::digest::of(b"new new");
        assert_eq!(disk.answer(1).unwrap().info().digests, [digest]);
    }
}

#[test]
fn the_writer_of_a_file_or_its_index_is_found_however_old_its_times() {
    let cases = ["in/data", "in/index"].map(|name| Disk::each().map(move |disk| (name, disk)));
    for (name, mut disk) in cases.into_iter().flatten() {
        disk.write("in/data", "0123456789");
        disk.write_index("in/index", &[0, 4, 10]);
        disk.writers = Writers::Await;
        let writer = fs::File::options()
            .write(true)
            .open(disk.path(name))
            .unwrap();
        for (source, parts) in cut_sources(&disk) {
            assert_eq!(
                disk.open(source, parts).unwrap_err().code,
                Code::SourceChanged
            );
        }
        drop(writer);
        for (source, parts) in cut_sources(&disk) {
            disk.open(source, parts).unwrap();
        }
    }
}

#[test]
fn a_writer_of_a_file_that_gives_no_bytes_has_digests_taken_too() {
    for (name, cut) in [("in/index", 4), ("in/data", 0)] {
        let mut disk = Disk::new();
        disk.write("in/data", "0123456789");
        disk.write_index("in/index", &[0, cut, 2 * cut]);
        let _writer = fs::File::options()
            .write(true)
            .open(disk.path(name))
            .unwrap();
        for (source, parts) in cut_sources(&disk) {
            let digests = disk.open(source, parts).unwrap().info().digests;
            assert_eq!(digests.len(), parts as usize, "{name}");
        }
    }
}

#[test]
fn what_follows_an_extent_is_of_its_version_even_if_the_file_has_a_writer() {
    let mut disk = Disk::new();
    let path = disk.write("in/a", "0123456789");
    let source = disk.extents(&[("in/a", 2, Some(3))], None);
    let mut length = || disk.open(source.clone(), 1).unwrap().files[0].length;
    assert_eq!(length(), 10);
    let _writer = fs::File::options().write(true).open(path).unwrap();
    assert_eq!(length(), 10);
}

#[test]
fn a_reload_stops_an_open_source_only_if_it_takes_something_from_its_tenant() {
    let mut disk = Disk::new();
    fs::create_dir(disk.path("in/a")).unwrap();
    disk.write("in/a/file", "abc");
    let host = disk.roots.clone();
    let confined = |disk: &Disk, roots: &[&str]| {
        let tenant = Tenant {
            name: "etl".into(),
            roots: Some(roots.iter().map(|it| disk.path(it).into()).collect()),
            ..Tenant::default()
        };
        Confined::new(&host, &[tenant]).unwrap()
    };
    let mut in_force = confined(&disk, &["in/a"]);
    disk.roots = in_force.get("etl", None);
    let opened = disk.open(disk.whole("in/a/file"), 1).unwrap();
    in_force.replace(confined(&disk, &["in/b", "in/a"]));
    assert_eq!(disk.read(&opened, 0).unwrap(), b"abc");
    in_force.replace(confined(&disk, &["in/b"]));
    assert_eq!(disk.read(&opened, 0).unwrap_err().code, Code::SourceChanged);
}

#[test]
fn a_key_stays_private_when_its_link_leads_to_a_new_version() {
    let mut disk = Disk::new();
    let link = |disk: &Disk, target: &str| {
        symlink(target, disk.path("in/secret/new")).unwrap();
        fs::rename(disk.path("in/secret/new"), disk.path("in/secret/key")).unwrap();
    };
    for version in ["secret/1", "secret/2", "other"] {
        fs::create_dir_all(disk.path(&format!("in/{version}"))).unwrap();
        disk.write(&format!("in/{version}/key"), version);
    }
    link(&disk, "1/key");
    let private = Private::new(&[disk.path("in/secret/key").as_ref()], &[]);
    disk.roots = Arc::new(Roots::new(&[disk.path("in").into()], private).unwrap());
    assert!(disk.open(disk.whole("in/other/key"), 1).is_ok());
    link(&disk, "../other/key");
    for name in ["secret/key", "secret/1/key", "secret/2/key", "other/key"] {
        let refusal = disk.open(disk.whole(&format!("in/{name}")), 1).unwrap_err();
        assert_eq!(refusal.code, Code::SourceForbidden);
    }
}

#[test]
fn a_new_key_is_private_before_its_rename() {
    let mut disk = Disk::new();
    let key = disk.write("in/host.key", "old");
    let private = Private::new(&[&key], &[]);
    disk.roots = Arc::new(Roots::new(&[disk.path("in").into()], private).unwrap());
    fs::write(crate::config::files::staged_name(&key), "new").unwrap();
    let refusal = disk.open(disk.whole("in/host.new"), 1).unwrap_err();
    assert_eq!(refusal.code, Code::SourceForbidden);
    disk.write("in/before-finish.key", "both");
    let refusal = disk.open(disk.whole("in/before-finish.key"), 1);
    assert_eq!(refusal.unwrap_err().code, Code::SourceForbidden);
}

#[test]
fn root_is_kept_to_a_tenants_roots_whether_or_not_it_is_listed() {
    let mut disk = Disk::new();
    disk.write("in/outside", "abc");
    let host = disk.roots.clone();
    for users in [vec![], vec![0]] {
        let tenant = Tenant {
            name: "etl".into(),
            roots: Some(vec![disk.path("in/etl").into()]),
            users,
            ..Tenant::default()
        };
        disk.roots = Confined::new(&host, &[tenant]).unwrap().get("etl", Some(0));
        let refusal = disk.open(disk.whole("in/outside"), 1).unwrap_err();
        assert_eq!(refusal.code, Code::SourceForbidden);
    }
}
