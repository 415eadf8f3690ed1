# Two small faults of the clients

**Found by** the tester of the clients, by hand.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `tagflow submit` gave `source_missing` for `tagflow:filler` | It was taken for a relative path | It is left as it is | `the_filler_is_no_relative_path` |
| A wrong method got a 405 with no JSON | The router's own answer | It has the error of an unknown call | A case in `crates/tagflow/tests/service/http.rs` |

A third lead was that Python and Rust encode a key that is not ASCII differently. A test showed that the Rust client refuses such a key by name, so the two never disagree in silence. Python is unchanged, as a new encoding would put its users' coflows out of their reach.
