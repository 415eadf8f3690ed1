//! Two live hosts, one of which cannot send to the other.

use std::fs;

use tagflow_api::{Flow, State, Submission, new_id};

use crate::site::{Site, block_on};

#[test]
fn a_cut_link_holds_up_no_coflow_that_does_not_cross_it() {
    let mut site = Site::new(6, 1.0);
    let list = fs::read_to_string(site.path("hosts.txt")).unwrap();
    fs::write(site.path("wrong.txt"), list.replace(":7404 ", ":7499 ")).unwrap();
    site.configure(|config| {
        if config.host == 5 {
            config.hosts_file = "../wrong.txt".into();
        }
    });
    site.start_all();
    let path = site.source("a", 1_000).0;
    block_on(async {
        for (front, sender, waiter) in [(5, 4, 4), (4, 5, 5), (5, 0, 4)].repeat(10) {
            let submission = Submission {
                flows: vec![Flow::file(sender, 1, &path)],
                ..Submission::default()
            };
            let id = new_id();
            site.client(front).submit(id, &submission).await.unwrap();
            let status = site.client(waiter).wait(id).await.unwrap();
            assert_eq!(status.state, State::Complete);
        }
    });
}
