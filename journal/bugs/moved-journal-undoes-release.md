# A lone host whose journal was away undid a release

**Found by** tests of the store's fixes. That script was lost, and this one was written from its name.

**How it showed.** A coflow was released on disk b. The host was started on a before the move back, and called it complete and not released. A read of another, whose files were intact on b, gave `data_lost`.
Releases that were answered on a all held after the move, in over 60 orders of starts, pauses and states.

**Cause.** The [wait for a moved journal](start-on-used-disk-before-move-fails-complete.md) spared decided coflows, which can still be released or renewed, and [IDs dated after the start](moved-journal-admits-id-twice.md).

**Fix.** A moved journal counts as a missing disk does: every ID waits but those that this boot has issued. That rule had been weighed and dropped for its cost, and both narrower ones gave wrong answers.

**Cost.** Until the files are back or given up, such a host takes no ID that a client has made, and answers for no older coflow, even one that it completed while it waited. The command line and the clients ask the daemon for IDs.

**Left.** A start on an empty directory, or after a crash, has no sign that a journal is elsewhere. It is a host that has lost its disk, or has been restored.

**Tests.** `moved_journal_undoes_release.py`, `moved_journal_admits_future_id_twice.py`. `starts_before_move_back_lose_coflows.py` and `a_lone_host_decides_no_older_coflow_while_its_journal_is_away` now use issued IDs where the host waits.
