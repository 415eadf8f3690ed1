# Starts on a used disk before the move failed a complete coflow

**Found by** tests of the fixes to leases.

**How it shows.** With no fault, a lone host moves from disk a to b while a coflow is open. It completes there, and its source is removed. The host is started twice on a before the files are moved back. The coflow is then `failed`, with `source_missing`.

**Cause.** Nothing tells a that its journal was carried away. The host resumes the coflow from that stale journal, finds neither segment nor source, and fails it. After two starts that journal has the higher count, so its verdict stays.

**Fix.** A clean stop also leaves a `stopped-` file, which does not go along with the segments. A start that finds it without the journal's second names knows that they were taken.
Until a start finds a journal that was brought in, or a directory that has seen a later start, a lone host votes on none of the undecided coflows that it started with. Decided coflows and new ones do not wait.

**Cost.** Deleted `segment-*` files look the same. Those coflows then wait, after each restart, until the operator removes the file that the error names. A clean stop takes one more sync, and so does the next start.

**Left.** Decided coflows and clients' own IDs have [since come to wait too](moved-journal-undoes-release.md). A coflow that was released on the other disk is listed until the move back. A stop of 0.3.0, or a crash, leaves no such file, and no journal to carry either.

These rules were weighed and dropped:

| Rule | Why not |
|---|---|
| The carried journal always leads | The segments that are moved may be the stale disk's |
| `complete` displaces a failure | Clients may have been told only of the failure. By the merge both verdicts exist, so no choice is right for all |
| Wait as for a missing disk | That also holds up clients' own new IDs, which such a host has to take |

Reading for it led to [a loss of coflows and a false fork](starts-before-move-back-lose-coflows.md), which are fixed.

**Tests.** `start_on_used_disk_before_move_fails_complete.py`, `a_lone_host_decides_no_older_coflow_while_its_journal_is_away`, `a_directory_knows_that_its_journal_is_away_until_one_returns_or_is_given_up`.
