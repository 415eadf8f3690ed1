# Small faults of the clients

**Found by** tests of the clients, by hand.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `tagflow submit` gave `source_missing` for `tagflow:filler` | It was taken for a relative path | It is left as it is | `the_filler_is_no_relative_path` |
| A shuffle with no senders completed, although its receiver declared bytes | It has no flows, so nothing judged the size | It is refused with `bad_manifest` | `a_refusal_names_the_entry` |
| A wrong method got a 405 with no JSON | The router's own answer | It has the error of an unknown call | A case in `crates/tagflow/tests/service/http.rs` |

A shuffle with no receivers also completes when a source is missing. That stays: it has no flows, so no reader is owed a byte.
