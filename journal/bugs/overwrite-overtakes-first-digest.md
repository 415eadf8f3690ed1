# An overwrite during a source's first digest went unseen

**Found by** work on sources. It was meant as the control of [another script](append-hides-overwrite-of-open-file.md), and failed too.

**How it showed.** A producer submitted 256 MiB of a file that it kept open, and the sender was paused while it took the digest. After the answer the producer overwrote half of the last 2 MiB. The coflow completed with 1 MiB of each version.

**Cause.** The sender looked at the file's times after a pass only if the pass had begun after the call could be answered. One that began in time could last for any time.

**Fix.** It looks if the pass ends after that. A source that began in time may still grow, with or without lengths.

**Cost.** A producer that keeps its file open, and writes to it during a long first pass without lengthening it, now has the source wait until it closes, and fail after the host timeout. That includes writes outside the extents, as in a preallocated file,
and an append that comes 80 to 100 ms after the call, just before the sender's first look, with no other during the pass. Sources that began late were treated so already. `open_spill_fails_with_no_fault.py` passed five runs of five before and after, and so it did with `--tmpfs`.

**Tests.** The script `overwrite_overtakes_first_digest.py`, and `a_producer_may_not_overwrite_during_a_pass_that_began_in_time`.

One of the 14 tests in `service/versions.rs` failed once with this change, on a busy machine, and I lost its name and message. 193 more runs passed. I see no way in which they reach the new look, but the cause is unknown.

**Since replaced** by [a rule that needs no times](append-hides-overwrite-of-open-file.md). The scripts remain, and the Rust tests of dates and times have gone.
