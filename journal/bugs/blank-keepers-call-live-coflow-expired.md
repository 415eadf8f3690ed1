# Unreleased coflows answered `expired`

**Found by** tests of verdicts.

**How it showed.** Three of five hosts got empty disks while a keeper that remembered was down. Up to 7 of 30 complete coflows answered `expired`, and were disputed once it was back.

**Cause.** An empty disk got only the latest 4,096 tombstones, and was blank for all older IDs. Every answer to a peer passed that blankness on. And a blank quorum meant `expired`.

**Fix.** An empty disk, and a keeper under a new list, get all tombstones. Only they take over a peer's blankness. A recall still gets the latest alone, or a power cut would have each host search 262,144 for each of thousands.

A blank quorum now shows an expiry only if enough witnesses in it have forgotten no vote: one of them was in any quorum that chose the coflow, so it has dropped the release. Otherwise all keepers must answer with no value.
The first plan was to demand all keepers always. But then any host that is down for 262,144 releases would come back with coflows that stay disputed until an operator releases them.

**Cost.** A replaced disk takes in up to 8 MiB from each peer that shares all its keepers. A change of the list hashes every tombstone, at a pace that we estimate at 50 s for a full set among 4,000 hosts, and `reload --wait` waits for that.
After a power cut with a keeper down, an ID whose tombstone is gone answers `unavailable`, where it answered `expired`.

**Tests.** `tests/faults/wrong/blank_keepers_call_live_coflow_expired.py`, `revival::empty_disks_call_no_coflow_expired_while_a_keeper_that_remembers_it_is_down`, `model::blank_keepers_call_no_live_register_expired`.
