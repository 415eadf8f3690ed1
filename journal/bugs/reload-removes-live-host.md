# A reload removed live hosts for good

**Found by** the testers of membership and of known bugs.

**How it showed.** A host list without the last line was reloaded while that host was cut off for 4 s. It was out for good, with its flows. In a second case the deleted line was of a host that had never joined, and the machine that had since got its number was removed while it restarted.

**Cause.** A reload took a missing line for an order and a few seconds of silence for a stop, and went by the number alone.

**Fix.** A reload removes nobody. It refuses a list that has lost a member's line, which it knows by number and key, and the root refuses the same request from a host on 0.5.0. To accept such a list with a warning would have kept old scripts running. But one that stops a host, deletes its line and waits for `reload --wait` would then go on to the next host with no group moved. The cost is that such scripts need `tagflow hosts remove`.

**Tests.** `short_list_removes_cut_off_host.py`, `deleted_line_removes_another_machine.py` and `joining::a_list_that_lacks_a_host_is_refused_until_that_is_removed`.
