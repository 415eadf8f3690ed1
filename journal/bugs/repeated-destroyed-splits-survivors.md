# `hosts destroyed` on several survivors at once split them

**Found by** a tester of the operator's tools.

**How it showed.** All of the root's voters were dead, and the same command ran on all three survivors. Each succeeded. The survivors then refused each other, and two were told to delete their journals.

**Cause.** Each took the root for itself, and asked nobody.

**Fix.** A host first claims the root, and takes it once every other stable host has said since then that it has no claim, or is silent. Of two claims the higher number gives way, and a host that has taken the root says so. Of any two that can hear each other, one sees the other's claim, so nothing needs storing.

**Cost.** One round trip, or the time to suspect a dead stable host that the command does not name.

**Tests.** `repeated_destroyed_splits_survivors.py`, and `survivors_that_all_declare_the_roots_voters_destroyed_get_one_root`.

**Left.** Survivors that are cut off from each other, and are each told that the others are gone or left to find them silent, still make two clusters. The procedure has the operator rule that out.
