# An upgrade beside a founder that had never run barred open coflows

**Found by** the second tester of the membership fixes.

**How it showed.** Five founders of six were upgraded together, and every open coflow answered `conflict`.

**Cause.** Their disks were unconfirmed, which counted as wiped.

**Fix.** [Founders have lost nothing](one-stale-keeper-hides-a-restore.md) unless a peer shows it. The soak had led to that change just before.

**Tests.** `upgrade_beside_absent_founder_bars_open_coflows.py`.
