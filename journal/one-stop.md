# 0.7.0 stops every daemon once

**Problem.** 0.6.0 kept wire version 4 and disk format 4, so that it could run beside 0.5.0 and go back to it. It paid with four facts stored in disguise, and with 39 marked places that served only 0.5.0. Sixteen known issues named an old release. The rule of bound sources could not run beside a steward that answers without sums.

| Option | Cost |
|---|---|
| Roll from 0.6.0, and refuse only 0.5.0 | The dating of sources must outlive one more release, with its wrong answers. The disguises stay |
| Version 5, with one stop | Every cluster stops once. Unfinished sources with no logged sum fail. There is no way back |

We chose the stop. The envelope's version byte refuses an older peer before any handshake, and both sides log it. `as_next_version` stays, so later releases can roll.

**What went.** The counted cipher mode, whole join tokens, a member's guesses for a steward that does not search, the steward's word on silent holders, three timeouts for peers that ignore a request, and three excuses in the checker.

**Retired copies.** A holder stored one under a made-up ID, and obeyed only the steward that had briefed it. We first meant to store a flag in its place. No rule needs one: every steward knows the copy from the record, or lists it again. A start rewrites 0.6.0's admission. In the record, `moved` was `u32::MAX` in a list of its own, and is now absent in the one list.

**Wrong guesses.**

- A comment said that heirs read their batches back before the verdict for 0.5.0's sake. Without that, a coflow completed beside an heir whose disk had lost the batch, and a test said so. It stays.
- A script with two dead hosts of eight could not be converted as it was. After a stop of all, a group needs five of its six voters. The manual now has dead stable hosts replaced first.
- A checked-in disk of format 4 knows its hosts' keys and addresses, and its marks' times of birth. Extracted, it counts as restored. The archives have the keys, and marks with no time.

## One stale disk in the upgrade from 0.4.0

A disk that last ran with hosts which the list lacks made no first epoch, but took any peer's. With a stale list on every host, one stale disk thus founded a cluster without the newer hosts.

| Option | Cost |
|---|---|
| Most of the longer list must vouch | After 12 hosts became 6, a stale disk waits for seven that no longer exist |
| Believe one disk whose previous list shows the removal | That disk may be from before the hosts were added again |
| Most of the listed hosts must have the epoch | A cluster that stopped before most hosts had reloaded a shorter list waits, and says to put the lines back |

We chose the last. It adds about 15 lines.
