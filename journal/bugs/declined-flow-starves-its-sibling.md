# Beside a sender of 0.3.0, a declined flow keeps another receiver's flow from being fetched

**Found by** tests of declined flows. Open. A cluster of 0.3.0 has it too. `2f404a33` and `67e4cd11` do not, and `332c7b50` brought it back.

**How it showed.** One source had a flow that had outgrown host 1's quota, and an unchanged one for host 2 that took 5 s to send. Both receivers lost their disks. While a client retried on host 1 twice a second,
host 2 gave no answer for all 25 s. It also fails with a retry every 5 s beside a flow of 10 s. Host 2 served the right bytes about 10 s after the retries stopped. It passes with a new sender.

**Cause,** by reading. `Receiver::abandon` acknowledges the declined offer. At 0.3.0 the next request then opens the source again, which withdraws all its flows. That release stamps a doubted flow with its opening,
so host 2 starts from byte 0 each time. Nothing backs off while a reader waits.

**Why `332c7b50` stays.** The bug that it mends never ended, while this one ends when the other reader stops.

**Not tried.** Doubling the pause between dismissals, whatever the readers do.

**Test.** `declined_flow_starves_its_sibling.py`, expected to fail.
