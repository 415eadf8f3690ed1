# A replaced host whose old machine still runs votes twice

**Found by** tests of the operator's tools.

**How it shows.** Host 2 of three is replaced while its old machine runs. Host 1 has the new list and host 0 not yet, and the link between them is cut. One coflow is then complete at host 1 and cancelled at host 0, and an ID can be admitted twice.

**Cause.** Quorums count host numbers. Each machine makes a quorum with the hosts that list its key, and the two quorums share no machine.

**Fix.** The new machine makes no session until the old one can have neither a quorum nor a live host to relay for it (`seal/vigil.rs`). The answers to its notices say which key each peer lists. It adds notices under its own key, so that hosts with the new list do not blame it meanwhile.
It stores nothing: it is still joining after a restart, and asks again.

**Not chosen.** A host could shut the old machine out when it gets a notice. But it would forget that at a restart, a notice may never reach it, and a stolen key could then shut out any host.

**Cost.** A replacement waits for the whole roll-out, where one host with the list was enough. It also waits while the silent and the replaced hosts could be a quorum, as with one other dead host among three, or three among many. Its first session comes a round of notices later: 0.2 s, or 2 ms for each host.

**Not covered, and not reproduced.** A machine with no `former` key does not wait. A host that is silent throughout, and returns with the old list, can relay for an old machine that still runs. Among four or more hosts two quorums still share a keeper besides one replaced host, but not besides two of a rack, which a test then [showed](paused-host-revives-replaced-rack.md).

**Tests.** `tests/faults/wrong/replaced_live_host_votes_twice.py` and `replaced_live_host_admits_id_twice.py`, which both fail without the fix, and the rule's own in `vigil.rs`.
