# No host could be added once the highest had been removed

**Found by** tests of the operator's tools.

**How it showed.** `init` said that `host-5/tagflow.toml` already existed.

**Cause.** The new host got the removed one's number, and no step of the removal deletes its directory.

**Fix.** `init` renames the old directory, and says so. It deletes nothing, since a host that ran in place has its data there. To skip the number would not do: the next `init` would count the addresses in the old way again.

**Test.** The script `add_after_removal_refused.py`.
