# An `Exchange` failed if a map was lost twice

**Found by** the tester of the clients.

**How it showed.** A map's second host died too, and its third attempt took over the host timeout. The shuffle failed with `host_lost`.

**Cause.** A lost map [waits as a late source of the owner's host](exchange-needs-lost-host-while-maps-run.md), and an entry cannot return to a host that has had it.

**Fix.** Such a map waits on another available host, for the flows of an empty coflow. A new attempt moves the entry to its own host, or to another that relays it. If none is left, it puts its files in that coflow.

**What failed.** A first version awaited a flow of the shuffle's own coflow, which gave `source_missing` once that was sealed. It also needed one more host for the new attempt, and a small cluster may have none left.

**Cost.** None for a map that is lost once. Eight hosts are tried. A coflow that stays empty lasts for an hour after the shuffle.

**Test.** `python/exchange_fails_if_map_is_lost_twice.py`.
