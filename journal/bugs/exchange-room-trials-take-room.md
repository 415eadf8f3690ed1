# An `Exchange`'s trials for room failed its own shuffle, and other jobs

**Found by** the tester of the clients.

**How it showed.** With one receiver drained, a shuffle that needed 54 MiB of each host's 100 failed with `no_space`. The tester saw it with 27 MiB too. Another job's submission is refused in the same way.

**Cause.** [Our fix](exchange-forgets-drain.md) tried each heir of a drained host's partitions for room. A trial really reserves its size, here twice a whole share. Every map's copy of the `Exchange` made its own, while other maps added their batches.

**Fix.** We undid that fix. The old bug needs heirs that really lack room, and fails only its own shuffle. The new one took a planned drain, and hit coflows that fit.

**What is open again.** A silent or draining host's partitions go to the other receivers unasked, so a shuffle can fail with `no_space` beside empty hosts. We found no safe way to ask:

- A smaller trial is still made by every map, and the share is unknown until a map has run.
- A trial that can never fit reserves nothing, but its refusal gives the disk's capacity and not its room.
- A host outside the shuffle may have been left out because it is full.

A fix needs a call that gives a tenant another host's room, or a batch that can be refused without failing its coflow.

**Elsewhere.** The trial of a [lost host's stand-in](exchange-fails-on-full-stand-in.md) stays. Only the owner makes it, one at a time, and for the bytes that it then moves there. The trial for a drain is empty.

**Tests.** `python/exchange_room_trials_fail_their_own_shuffle.py` and `python/exchange_room_trials_fail_other_jobs.py`. `python/exchange_fails_for_room_after_brief_pause.py` is expected to fail.
