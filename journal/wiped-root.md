# A root whose quorum was wiped

## The problem

Two wiped voters of three, beside one that had missed the cluster's growth, confirmed each other and ran a generation that had ended. `going_back.rs` had left such mixes out. With them it failed at once, at `[Empty, Empty, Late]`.
They see just what they would if the cluster had never grown, so only an operator can tell.

## Options

| Option | Result |
|---|---|
| Promises say whether the disk was empty, and the root's steward counts them | Tried twice. The first stopped founders that had lost nothing. The second excused young founders. By reading, it misses a term that was prepared before the loss, since that asks for no promises, and any move of the root |
| A new stored fact for newcomers | Not needed. A move installs the root's register on each newcomer, so its disk has an accepted write, and a wiped one has none |
| **A wiped voter waits to be seconded, as a copy does** | Chosen. The voter holds back, so stewards and movers need no count. Copies and empty disks add up, and one acceptance reaches both kinds |

A wiped voter accepts a write only after it has been seconded, so an accepted write is also the stored end of its wait. The same fact lets a newcomer that has restarted second a copy, which had needed an operator.

## What sound work it could stop

- **Founders that start with no `founder` file,** as after its hour, look wiped. The root's first write needs every first voter. So one that has lost nothing and accepted nothing shows that nobody had anything to forget, and its word is enough.
- **A lone founder that gives up an unread disk** has lost state, and at first waited. `founder_waits_for_its_missing_disk.py` showed that. Only a loss from the start of the boot now counts.
- **A power cut with fewer than a quorum wiped** takes one more round trip. The voter holds the root's request until it is seconded, so no timer is waited for.

The first epoch hid a restart. A wiped host outside the root stored nothing of its loss until it was confirmed, and after a restart passed for a founder. The wait makes such restarts likely, so the stored chain now says that it came to an empty disk.

## The test that the earlier attempt broke

`a_release_whose_tombstones_are_gone_is_not_undone` upgrades a list that has just grown from 3 hosts to 24. The new hosts have empty disks, and all six of the root's voters are among them.
That is a wiped root beside three hosts that may have missed anything, so the wait is right. The test now checks the wait, and accepts.

## Cost in availability

A root whose quorum is wiped answers `unavailable` until one `tagflow restore accept`, where it used to recover alone. That includes a wiped lone voter with transient peers, and an upgrade from host lists in which no root voter has an old disk.
Within the table of what may fail it costs nothing: `wiped.rs` wipes, restores and gives up a disk of every host in turn, among 2 to 9 hosts, and then cuts all power.

314 lines of the product were added and 180 deleted, most of the latter moved to `membership/seconding.rs`.
