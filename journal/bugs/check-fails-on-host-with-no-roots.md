# `check` failed on a sound host that only receives

**Found by** tests of the operator's tools.

**How it showed.** With `roots = []`, coflows to the host completed, but its `check` and its peers' `check --peers` failed: the filler was "for a tenant that its host does not list".

**Cause.** An empty list of roots stood for a tenant that the host does not know.

**Fix.** `Roots` says which it is.

**Test.** The script `check_fails_on_host_with_no_roots.py`.
