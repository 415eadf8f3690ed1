//! Whether a start knows that its directories are copies, on the real file system.

use std::process::Command;

use tagflow_store::Restore;

use super::*;

struct Place(tempfile::TempDir);

impl Place {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn shell(&self, line: &str) {
        // Times of birth go in ticks of the kernel's clock.
        std::thread::sleep(Duration::from_millis(20));
        let mut shell = Command::new("sh");
        shell.args(["-ec", line]).current_dir(&self.0);
        assert!(shell.status().unwrap().success());
    }

    fn start(&self, names: &[&str]) -> Host {
        let paths = Vec::from_iter(names.iter().map(|name| self.0.path().join(name)));
        Host::start(|notify| Store::open(&paths, merging(), notify)).unwrap()
    }

    fn is_copy(&self, names: &[&str]) -> bool {
        self.start(names).found.is_copy
    }

    /// Of a copy. The events of a start come before that of any write.
    fn is_accepted(&self, name: &str) -> bool {
        let mut host = self.start(&[name]);
        host.set("any", Some(b"value"));
        !host.found.is_copy
    }

    fn say(&self, word: Restore, name: &str) {
        assert!(word.leave_in(&self.0.path().join(name)).unwrap());
    }
}

#[test]
fn restarts_new_owners_renames_and_moves_make_no_copy() {
    let place = Place::new();
    assert!(!place.is_copy(&["a"]));
    place.shell("chown -R \"$(id -u)\" a; chmod -R g+r a; touch a/*; mv a b");
    assert!(!place.is_copy(&["b"]));
    place.shell("mkdir c; cp b/segment-* c; rm b/segment-*");
    assert!(!place.is_copy(&["c"]));
}

#[test]
fn a_copy_stays_one_until_it_is_confirmed() {
    let place = Place::new();
    place.start(&["a"]).store.close();
    place.shell("cp -a a b; cp -r a c");
    assert!(place.is_copy(&["b"]) && place.is_copy(&["new", "b"]));
    place.shell("mkdir moved; mv b/segment-* moved");
    let host = place.start(&["moved"]);
    assert!(host.found.is_copy);
    let written = host.store.stats().syncs;
    host.store.confirm();
    eventually("it is written", || host.store.stats().syncs > written);
    drop(host);
    assert!(!place.is_copy(&["moved"]));

    let mut host = place.start(&["c"]);
    place.say(Restore::Accepted, "c");
    place.shell("cp -a c backup");
    host.store.look_for_acceptance();
    host.wait(|host| !host.found.is_copy);
    host.store.close();
    assert!(
        place.is_copy(&["c"]),
        "its owner has yet to record the acceptance"
    );
    assert!(!place.is_accepted("c") && !place.is_accepted("backup"));
    place.say(Restore::Accepted, "backup");
    assert!(place.is_accepted("backup") && !place.is_copy(&["a"]));
    place.say(Restore::Marked, "a");
    place.say(Restore::Accepted, "a");
    assert!(place.is_accepted("a") && place.is_copy(&["a"]));
}

#[test]
fn a_backup_of_the_same_start_is_noticed_however_it_is_put_back() {
    for restore in ["cp -a backup/* a", "rm a/reached-*; cp -a backup/* a"] {
        let place = Place::new();
        let mut host = place.start(&["a"]);
        place.shell("cp -a a backup");
        host.set("later", Some(b"complete"));
        host.store.close();
        place.shell(restore);
        assert!(place.is_copy(&["a"]));
    }
}

#[test]
fn a_backup_of_an_earlier_start_takes_nothing_from_the_journal_that_it_is_copied_over() {
    let place = Place::new();
    place.start(&["a"]).store.close();
    place.shell("cp -a a backup");
    place.start(&["a"]).set("later", Some(b"complete"));
    place.shell("cp -a backup/* a");
    let found = place.start(&["a"]).found;
    assert!(!found.is_copy && found.records.len() == 1 && found.damage.is_empty());
}

#[test]
fn an_original_disk_does_not_vouch_for_a_restored_one() {
    let place = Place::new();
    place.start(&["a", "b"]).store.close();
    place.shell("cp -a b backup; rm -r b; mv backup b");
    assert!(place.is_copy(&["a", "b"]) && place.is_copy(&["a", "b"]));
}

#[test]
fn nor_for_one_that_the_operator_marks_as_a_snapshot() {
    let place = Place::new();
    place.start(&["a", "b"]).store.close();
    assert!(!place.is_copy(&["a", "b"]));
    place.say(Restore::Marked, "b");
    assert!(place.is_copy(&["a", "b"]) && place.is_copy(&["a", "b"]));
}
