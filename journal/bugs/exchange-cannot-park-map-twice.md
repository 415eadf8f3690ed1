# An `Exchange` failed if a map was lost twice

**Found by** the tester of the clients.

**How it showed.** A map's second host died too, and its third attempt took over the host timeout. The shuffle failed with `host_lost`.

**Cause.** A lost map [waits as a late source of the owner's host](exchange-needs-lost-host-while-maps-run.md), and an entry cannot return to a host that has had it.

**Fix.** Such a map waits on another available host. If it is then written on that very host, a third relays it.

**Cost.** None for a map that is lost once. Eight hosts are tried.

**Test.** `python/exchange_fails_if_map_is_lost_twice.py`.
