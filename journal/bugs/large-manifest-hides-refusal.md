# A large manifest hid its refusal

**Found by** tests of the clients.

**How it showed.** Python's `add` of 10,000 flows with a replaced token raised `UnreachableError: Broken pipe` after 30 s, and not `unauthorized`.

**Cause.** The daemon answered and closed with the body unread, and the client gave up at its failed send without looking for an answer.

**Fix.** For every client's sake, a connection that the daemon closes first discards what is still coming, until a second's silence or for 30 s. It keeps its place meanwhile, and can lose it like any other. Python also looks for an answer after a failed send, as a daemon that has no place for a connection closes at once.

**Tests.** The script `large_manifest_hides_refusal.py`, and a case with an unread body of 8 MiB in `crates/tagflow/tests/service/http.rs`.
