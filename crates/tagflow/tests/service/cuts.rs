//! Two live hosts that cannot talk to each other, while others can talk to both.

use tagflow_api::{Flow, State, Submission, new_id};

use crate::site::{Site, block_on, until};

#[test]
fn a_new_host_is_steward_for_one_that_has_yet_to_hear_of_it() {
    let mut site = Site::running(6, 1.0);
    site.ports.insert(6, 7_406);
    site.init("");
    for host in [0, 2, 3, 4, 5] {
        site.run(host, "reload").unwrap();
    }
    site.start(6);
    let submission = Submission {
        flows: vec![Flow::file(0, 1, site.source("a", 1_000).0)],
        ..Submission::default()
    };
    // It leaves its first coflows to other stewards, until it has learnt the previous list.
    until("host 6 is a steward", || {
        let (client, id) = (site.client(6), new_id());
        block_on(async {
            client.submit(id, &submission).await.unwrap();
            let status = client.wait(id).await.unwrap();
            assert_eq!(status.state, State::Complete, "{status:?}");
            status.ticket.host == 6
        })
    });
}
