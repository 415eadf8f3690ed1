# An append hides an overwrite of a file that was submitted open

**Found by** work on sources, as a limit of [an earlier fix](open-spill-fails-with-no-fault.md).

**How it showed.** A producer submitted 256 MiB of a file that it kept open, and the sender was paused while it took the digest. After the answer the producer overwrote half of the last 2 MiB and appended a line.
The coflow completed with 1 MiB of each version, in three runs of three. So it does with 0.3.0.

**Cause.** The digest is the first record of the bytes, and the call does not wait for a slow one. Until then only the file's times and length show a write, and an overwrite with an append leaves the same ones as the append alone.

**Fix.** One rule has replaced the dates, the graces and every look at a file's times: a file that has a writer is sent only against a digest that was taken before its call was answered, or a declared `crc32c`.

A sender can have three kinds of evidence about bytes that it did not see at the call. A lease shows that there is no writer. A checksum from the caller shows the bytes themselves. And the order of messages shows that a
digest came before the answer, until which the caller leaves the file alone. Times show nothing: [a map moves none](dirty-map-hides-write-on-disk.md), an append moves the same ones as an overwrite, and
[the call's date](stepped-clock-misdates-call.md) is on another clock.

So a first opening gives up as soon as it finds a writer. The sender then tells the steward `Digesting`, which holds the call, takes the digests, and asks whether the call is still unanswered. Only a yes
lets the flows be offered. A deposed steward could say yes after its successor had answered a repeat, so for a batch the yes waits for a write. A draft needs none, as no other term can admit its ticket.
A share says which of its calls are unanswered. So a sender that comes later, or has a steward of 0.3.0, asks nothing and waits for the writer.

| Way | Why not |
|---|---|
| Let no growth excuse a write | That was the rule before, and it [failed every spill file](open-spill-fails-with-no-fault.md) that is appended to |
| Read it twice | Both passes come after the overwrite, and agree |
| Hold every call until each live sender has opened its sources | It needs no first word from the sender. But a hung mount would then hold every call for 10 s, and not for one |
| Hold the call for a silent sender too | No submission could then name a dead host, and hear of that in a second |

My first build held the call for a dead sender for up to 6 s, since a steward probes its members only every 5 s. It now probes those that it holds a call for.
It also failed an open file that came after 40,000 closed ones, as the sender took over a second to reach it. So a sender that is still finishing openings after a quarter of that holds the call too. One that only hangs does not.

**Cost.**

- A file that stays open waits for its writer, and fails its coflow after the host timeout, if its sender misses the call: it is down, silent, or over a second late, or the digests take over 10 s. So it does if the source is
  late, or the steward is of 0.3.0 or changes during the call. 0.3.0 sent such a file, changed or not. [Nothing tells the two apart](dirty-map-hides-write-on-disk.md).
- A call that names an open file, or very many files, waits for its sender for up to 10 s, where it was 1 s. It takes a round trip more, and a batch a write too. None of that sender's open files in the call is sent before the last has its digest.
- A share with sources has about 4 more bytes. Each index takes two leases, and so does each file that is not on a local disk or tmpfs.
- In return, a call no longer waits 0.1 s for a sender that is known to be silent, and writes outside the extents are harmless.

**Still open.** With no fault, an open file whose digest takes over 10 s waits for its writer: 16 GiB did on a busy machine. To hold the call for longer, its host would answer `unavailable` and the
client's repeats would have to renew the hold, while a draft keeps every other call on its ID waiting. That was not built. `an_open_file_is_sent_however_long_its_digest_takes` is expected to fail.

**Limit.** The version is one that the file had before the answer. A write to the named bytes *during* the call cannot be told from one just before it.

**Tests.** `tests/control/binding.rs`, the soak, in which an eighth of the sources have writers, and the script `append_hides_overwrite_of_open_file.py`.
