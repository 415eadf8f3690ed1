# Sending only bytes that are proved

**Kept: a file that may have a writer is sent against a sum that the register had before its call was answered, or a declared CRC. The call waits while its sender gets on.**

## The problem

A call waited for its senders' digests on timers: 3 s between two sources, and 10 s in all. A sender that lost that race either failed a good file, or guessed from its times. Five known issues came from that.

| Issue | Cause |
|---|---|
| [A hidden writer's file was sent half-written](bugs/unseen-writer-mixes-versions.md) | Times that stood still were taken for proof |
| [An append failed such a file](bugs/appended-spill-fails-when-call-is-missed.md) | Times that moved were taken for a rewrite |
| An open file failed if its digest took over 10 s | The cap |
| [It failed behind sources of many slow files](bugs/sources-of-many-slow-files-hide-open-file.md) | Only a finished source counted as progress |
| [A full disk held each call for 10 s](bugs/full-sender-holds-every-call.md) | The call waited for the sender to sync the sum |

## What changed

- **Times decide nothing.** A file that could hide a writer and has missed its call is refused. A late one is read only while its submission or a `ready` waits.
- **Progress holds the call, and the timers only bound a stall.** The opening threads say four times a second that they have opened a file or read a step. So the rule by which a source went to the back after three pauses has gone too.
- **The sum goes into the register**, in the pages that already note later openings. A submission's sums share the write of its admission. A batch's take the write that used to prove only that the steward still led. So no write was added, the sender's sync has gone, and the sum now outlasts the sender's disk.
- **`await_senders`** has calls wait for a silent sender.

## Options

| Option | Why not, or why |
|---|---|
| Ask the senders first, and write the batch with its sums | Not built. It would also survive a change of steward during the call. But every batch of closed files, as all of Spark's are, would start a round trip later, and members would have to open sources for a batch that may lose its number to another |
| Hold the call for every live sender, with no timer | A file on a dead mount would hold it for the host timeout. Spark gives a host up after 5 s |
| Always wait for a silent sender | Every caller would hear of a dead host after a minute, and not after a second |
| Need `ready` for every late source that could hide a writer | A task that ends early calls it before the sender has its share, and nothing is there to wait for. So a late source that is in place at the first look counts as part of its call |
| Ask for a late source as an ordinary one, and again as late if it is missing | Written, and replaced before it ran. A `ready` that came between the two requests would have been lost |

## A busy sender

The first version counted only progress on the call's own files, and the steward waited a second for the first word of it. That was a wrong guess: a sender can spend that second on other coflows.
Of 100 stages of 300 closed files on overlayfs, submitted at once with no fault, about 45 failed (`busy_sender_fails_files_on_overlay`).

So the burden has moved. Every sender holds its call from the start, until it has checked its sources, falls silent, or says that the call is no longer queued. It says that after a second in which
it has finished no first look at a source that is ahead. A call that is checked within a second costs no further message.

| Option | Why not, or why |
|---|---|
| The sender says that it is busy, and the steward assumes nothing | Not built. The share itself can wait in the sender's inbox, and a sender cannot speak of what it has not read |
| Any progress on the host holds the call | Not built. On a host that always has work, a source on a dead mount would hold its call for the host timeout |
| Only sources named before the call's last turn count | Kept. There are finitely many, so a source that hangs costs the backlog that it found, and a second |

A submission that waited so also kept its own release and cancel parked (`awaited_sender_blocks_release`). Either now ends the wait, and shares the write of the admission. Its status, and a seal, get `not_found`
with the sender's name once the draft is a second old, behind a write of "not admitted". We considered admitting it then, as a batch is. But a client that saw `running` could take its call for answered, and write to a file
whose digest would still count as in time. A call that times out names the sender if the steward is on its host. Elsewhere it can only name both causes.

## What cannot be done

After a missed call, a half-written file with a hidden writer has the same bytes and times as a finished one. So it is refused, and the message names the remedies. That fails coflows which 0.4.0 completed:
those with a closed file on overlayfs or NFS, or without a lease, whose sender was down or paused for the call.

A new steward cannot tell whether the old one had answered. So a call whose steward changes before the sums are chosen counts as missed, even with `await_senders`.

`ready` names a coflow and not a file, so one task's call also speaks for another's file that is in place on the same host.
