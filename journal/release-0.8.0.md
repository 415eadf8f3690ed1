# 0.8.0 stops every daemon once more

**Problem.** The fixes and the speed work after 0.7.0 had changed both ciphers, the handshake, the control header and several records, all under wire version 5 and disk format 5. Their journal took 0.7.0 for unreleased. A tester found that a roll-out [split the cluster in silence](bugs/roll-out-from-0.7.0-splits-cluster.md), and that [some disks did not open](bugs/disks-of-0.7.0-refused-after-lost-quorum.md).

| Option | Cost |
|---|---|
| Speak version 5 too | Two sets of ciphers, and 0.7.0's stewards beside holders that delete by another rule. 0.7.0 can delete a last copy, and would do so for as long as one host ran it. Not built |
| **Version 6, with one stop** | 0.7.0's manual had promised that later upgrades roll, and this one does not. Every cluster is down from its first stop to its last start. There is no way back. An unfinished source with no sum is judged as after a power cut |

The two constants for the wire version are now one. Only the one that gave no clear refusal had been raised.

## What format 5 meant

We went through every stored type that had changed.

| Change | Now |
|---|---|
| A group's date of loss had become a struct with an age | The date has its old tag and type, and the age a new tag. No record is converted |
| Such a date has no age | It counts as endless. An age of 0 would have refused clients' own IDs for a day after the upgrade, for a loss of any age |
| A record that names no loss was taken to be from before it | Keepers say whether the loss is from format 5. Then the ticket's time decides, as it did |
| `Destroyed` had gained two effects | They belong to [a new kind of change](bugs/replayed-declaration-stops-moves.md) |
| A call's date has an era, under another tag | The old one is skipped. A stop of all hosts ends every era, so no date from before it could count |
| Sums, receipts and notes have shorter encodings | The old ones are read too |
| Loans have other tickets | An old loan is freed on its steward's word, and not at the start |
| A lease has a span for permits | Old records get 300 s. Permits do not outlast the stop |
| The store's frames and journal | No type has changed |

## Pins

The old golden bytes left most optional fields unset, and an unset field has no bytes. So the changed tag passed. They were also simply written again with each change.

| Option | Why |
|---|---|
| Decode the old bytes, and encode them again | It misses two fields of one type that swap their tags |
| Demand that the new bytes extend the old | It cannot look into packed pages, and needs a list of exceptions |
| **One list of samples, by format** | Chosen. 0.7.0's own code encoded the samples without their later fields, and today's must read the same values from that. A test refuses a sample that has `None` anywhere |

The snapshot among the samples is made by replaying an entry with every kind of change, so it pins their effects too. Nothing stops a developer from writing a released format's file again, but that is now a change to a file that is named for the release's format.

`checks.rolling` rolls only this program against itself playing the next release, so it could not have seen this. It now fails if the hosts do not notice the play. The real 0.7.0 is upgraded under load by `checks.upgrade` and `checks.copies`.
