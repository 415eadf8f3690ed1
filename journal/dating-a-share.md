# Whether an earlier boot has had a share

**Kept: a share carries its date, and a young host holds a repeated one until the steward has answered its greeting. That costs a round trip, where the doubt cost the wait for the admission.**

## The problem

A boot acts on a share at once, and its acknowledgement may be lost. The next boot then gets the same bytes as a repeat, and its disk may be old or empty. If it opened the source as if for the first time, two openings
would pass for the first, and neither would be in the log. So a repeat to a young host was always doubted, and [one lost datagram stopped a wide stage](bugs/repeated-share-idles-wide-stage.md).

## Options

| Option | Outcome |
|---|---|
| **A first boot knows that it had no earlier one** | Kept, for a host that made its key in this start. An empty disk proves nothing, so a listed host never knows |
| The share names the boot that it is for | A steward has not met most of its senders, so it would need a round trip before every share |
| The answer to the greeting clears the doubt | Unsound by itself. The steward has not heard the earlier boot either |
| A repeat says how long ago it was first sent | The datagram may itself have waited, for a session or at a third host |
| Open the source as a later one, and let the steward waive the write | The source is still read twice, and a doubting receiver still asks every sender again |
| **Count the share's age back from this boot's question** | Kept. The answer was made after the question, so no delay makes a share seem younger |

The age is by the [steady clock](../crates/protocol/src/control/link/era.rs) that dates calls. It counts twice, and 100 ms more. A steward whose clock stood still does not shorten it, once the member has heard any other host.

Whatever follows the share from that peer waits behind it, since roles count on the order. After a second, or a reset, it is all delivered with the doubt. A share that already looks too old does not wait.

## Evidence

The walk plays all 1,554 sequences of up to four steps: the sender hears the share, restarts, is wiped or goes back to an old disk, or time passes. With the proof replaced by `true`, 42 of them have two first openings. With it none has.

## Cost

About 12 bytes in each first share. A host that started less than twice the share's age ago still doubts it.
