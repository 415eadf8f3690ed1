# Under `fifo-lm`, a coflow to a dead host ended multiplexing

**Found by** tests of the transport.

**How it showed.** 2 MiB between healthy hosts waited 8 to 21 s behind a giant, in place of 0.3 s.

**Cause.** Seats end at the first light coflow, and one that moves nothing stays light. All later ones went in strict ticket order.

**Fix.** When the link serves a coflow without a seat, seated ones that neither wait nor have moved for `HEAVY` give theirs up until they do. To count them as heavy would not do, since 63 of them would then hold all the seats.

**Test.** The script `dead_peer_ends_multiplexing.py`, and `coflows_to_a_dead_host_do_not_end_multiplexing` in `transport/tests/starving.rs`.
