# A read that was served just before a lapse did not stop it

**Found by** reading, while [the roll call](old-roll-call-deletes-flows-under-reader.md) was mended. It was a known issue with no test.

**How it showed.** A receiver answered the roll call, and then served a read. The lease lapsed all the same, and the coflow's flows were deleted under the reader. That took no cut: the renewal only had to arrive after the last answer.

**Cause.** A receiver serves reads by itself and tells the steward afterwards. More rounds of questions only move the gap, since some answer is always the last.

**Fix.** Ahead of each round the steward tells the receivers that the lease is closing. Their readers then go through the steward, so each either renews the lease or gets `released`. The steward takes that back when the lease is renewed or the answers have grown too old, and any new share does too.
A new message would have had hosts of 0.3.0 warn of it, so it is an addition to `Confirm`, which they ignore.

| Considered | Why not |
|---|---|
| A receiver stops by itself when it answers, for a fixed time | It cannot know for how long the steward counts the answer. After that time it would serve a coflow that has lapsed |
| It stops until the roll call is over, and is asked only once | A dead bystander keeps a roll call open for a minute. A reader that is cut off in that minute would be refused and lose its flows, where today it keeps them |

**Cost.** Two short messages to each receiver for each round. A read in that time, usually 50 ms, takes a write by the keepers. A receiver that is cut off in that time, or whose steward then dies with no quorum left, answers `unavailable` until it hears the outcome. The default lease deletes nothing, and its reads never wait.

**Tests.** `lapses::a_read_that_is_served_stops_the_lapse_though_its_host_is_cut_off` fails without the fix. The two after it bound the cost.
