# A lone host whose journal was away admitted an ID twice

**Found by** tests of [the wait for a moved journal](start-on-used-disk-before-move-fails-complete.md).

**How it showed.** A coflow completed on disk b. The host was started on a before the move back, said `not_found`, and admitted the repeat, whose bytes it then served for good.

**Cause.** The wait covered only coflows that a's journal knew. We had overlooked those that were admitted elsewhere.

**Fix.** Unknown IDs that are dated before the start wait too.

An ID that was dated further ahead than the time from its admission to this start still passed, and one may be a day ahead. So now [every ID waits that the host has not issued since](moved-journal-undoes-release.md).

**Tests.** `moved_journal_admits_id_twice.py`, `a_lone_host_decides_no_older_coflow_while_its_journal_is_away`. `moved_journal_admits_future_id_twice.py` has the ID that is ahead.
