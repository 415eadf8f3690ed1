# Two machines with one key and one address both voted

**Found by** reading, and shown by the tester of the known issues.

**How it showed.** One host of three froze, and a second machine took its key and address and helped to cancel a coflow. The first was resumed, and completed it with the third voter, under a steward that had met neither.

**Cause.** Two quorums of three share one voter. Only the peers' sessions fenced its first machine.

**Fix.** In a group of three, each vote has a *bond* for each mate: a digest of the two boots, as the voter knows them. Two votes count together only if they share one. A keeper has no true bonds until both mates have answered its recall, and so asked for its boot.
A list of ended boots was the first idea, but a mate that restarts forgets it. To detect the pause is no fix, as a cut does the same.

**Cost.** About 12 bytes a vote among three keepers. A machine whose key has run elsewhere counts for nothing until it restarts. [What is left](../one-key-two-machines.md#one-address) takes a second fault.

**Tests.** `resumed_machine_votes_for_new_steward.py`, `control/twins.rs`.
