# One version of each flow after a failure

**Problem.** A failed coflow's places [can disagree](bugs/failed-coflow-serves-two-versions.md), and nothing says which is right. Readers of a failed coflow salvage what they can, so a rule should deny them as little as possible.

## Options

| Option | Result |
|---|---|
| The last sender's version wins, chosen at the failure | Not built. The log has a source's sum, not its flows' terms, and a relayed copy's stamp does not name its sender. It would also lose every flow that the stand-in never sent, which is a common way to fail |
| Former receivers serve nothing that had a new sender | Not built. It loses the same flows, and misses second copies and backups |
| Readings go on after the failure, and the first of each flow stands | Chosen. No version is barred until a reader wants another |

## The rule

The verdict records whether any source was opened again. If none was, each flow has one version and nothing changes. Otherwise no place serves or lends a flow until the log has its reading. Receivers, former receivers and copies all ask in the same way.
The steward keeps the first, and tells every place. One that has another version deletes it, so searches and the gate, which go by names, see only the right one. A failure from an earlier release counts as having two versions.

Three things would have made losses of that:

| Hazard | Guard |
|---|---|
| A damaged copy is chosen, and the sound other version is deleted | A place reads its copy back before it asks |
| A place's version is chosen while the gate lets that place go, on the word of a witness with the other | Its hearing stops until the witnesses have been told, and starts afresh |
| The gate has let it go already, and its operator may switch it off | Its first reader is sent to the witness |

## What failed on the way

The walk was written first: four ways to get two versions, and then any three of 16 steps. Without the rule, 37 of its walks of one or two steps gave readers two versions. The first build of the rule broke 411 of about 8,900:

- 384 for an old check, which refused readings under a copy's ticket.
- Most of the other 27 because a receiver that had yet to hear of the failure asked with no read-back, and its damaged copy was chosen. A request now says whether it is a choice.
- The rest are inherent. A read that gets no answer may still be recorded, and its copy may be lost afterwards. The walk allows that, and only that.

## Cost

- A flow is now lost if its chosen version is, though a disk has or had another. To serve that one was the bug. No walk loses a flow in any other way.
- Where a source was opened again, each flow's first read takes a read-back and a write, which readers of one moment share. It gives `unavailable` without the keepers. Later reads need neither.
- Those readings are not refused for memory, since their readers have no verdict to wait for. They are at most one for each flow.
- A read of a failed coflow can now be resumed by its offset alone, which deletes two special cases.

The last guard first rested on the gate's hearing, which a new steward lacks. It now rests on [the host's stored word](bugs/choice-takes-leave-back.md).
