# A further move ended the wait for a moved journal

**Found by** work on the store, by reading.

**How it showed.** A lone host moved from a to b, was started on a, and moved from there to c. It called b's complete coflow `not_found`, and admitted its ID again.

**Cause.** The `stopped-` file that makes [the wait](start-on-used-disk-before-move-fails-complete.md) stays behind, and any journal that was brought in ended a wait, even one that had been waiting itself.

**Fix.** A stop puts the tags that it awaits in the journal's second names. Such a copy ends no wait, and the directory that it comes to gets those `stopped-` files. Where they [were taken](listed-journal-is-awaited.md), that is no wait.

**Cost.** A journal that had been moved twice [was still awaited](twice-moved-journal-is-awaited.md), until its own fix.

**Tests.** `stale_journal_moves_on_without_its_wait.py`, `a_directory_knows_that_its_journal_is_away_until_one_returns_or_is_given_up`.
