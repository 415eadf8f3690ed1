# An eviction let a held lease lapse

**Found by** the tester of membership.

**How it showed.** The owner's host was cut off for 35 s of a host timeout of 60 s, while another host left. It was evicted after 12 s, and its complete coflow was deleted. A paused reader's host fared the same.

**Cause.** The roll call asked the active hosts, as if an eviction proved a host timeout's silence.

**Fix.** It asks every host whose calls would be accepted, and does without one only after that silence.

**Cost.** An evicted host delays a lapse as any dead one does, by about the host timeout, and counts among the 24 that are asked.

**Test.** `early_eviction_lapses_held_lease.py`.
