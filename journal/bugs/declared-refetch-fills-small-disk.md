# A declared coflow that is fetched again fills a disk that is too small

**Open.**

**Found by** work on members, in a test of [another fix](outgrown-source-is-never-reported-lost.md).

**How it shows.** On real daemons, a receiver of one declared flow of 150 MiB came back empty, with `storage.max_bytes` at 100 MiB. It fetched 100 MiB that it could never serve, and refused a
coflow of 1 MiB. Without the declaration it stored nothing, and took that coflow. Reads gave `unavailable` both ways, and the limit held.

**Cause.** A share that comes with the verdict reserves its declared bytes, and `Member::join` vets only undecided ones.

**Rejected, on reading the code.** To drop a reservation that does not fit, so that flows ask for room as undeclared ones do. Those get it for all that is offered or for none. So a coflow
of many flows, most of which fit and are served today, could have none served. A fix must give room flow by flow, wanted flows first.

**Test.** `a_declared_flow_is_not_fetched_again_without_room` in `crates/protocol/tests/control/room.rs` is expected to fail.
