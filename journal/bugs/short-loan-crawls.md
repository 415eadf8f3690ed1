# A read anywhere crawls through a host with little room

**Found by** a tester, as stalls of 14 to 22 s beside a hang. The hang, of a read of partitions that needed several indexes at once, was already fixed.

**How it showed.** 500 flows of 300 kB passed through 20 MiB in 23 to 26 s. The first 130 came at about three in 0.4 s.

**Cause.** A loan asks for all its flows before it knows that it is short, and holders offer them a few at a time. Each such wave fitted, was fetched, and was deleted 100 ms later to make way for the read's next flow.

**What failed.** Asking only for the nearest flows changed nothing (25.7 s), since the first request was still being served.

**Fix.** A short loan of an ordered read also declines the offers of flows that are further ahead than it has room for. The same read took 2.3 s, with a quick build on a busy machine.

**Test.** `partition_read_anywhere_hangs_when_short_of_room` counts the bytes that are fetched.
