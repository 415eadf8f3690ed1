# What a lost quorum leaves open

These cases are beyond the table of what may fail. Each has a test that is expected to fail. Only the last is shown to be beyond any fix. The others have a design here.

## A verdict that was overruled

A steward writes a verdict to a minority, and the others choose another without hearing of it. They are then wiped or destroyed. The survivors have just what they would have if their verdict had been chosen.

Refusing would do. The steward could write a second time, to say that the verdict is chosen, and a lost quorum's survivors would give no verdict without that.
It costs a message and a write at each keeper, for each coflow that is not released first. A true verdict would also be refused if the quorum died between the two writes, so "a verdict stands while any keeper remembers it" would go.
A mark by the steward that fails to get its verdict chosen costs nothing, but misses one that dies first.

## A wiped quorum

Two wiped voters of three, beside one that missed the growth, see what they would if the cluster had never grown. Beside one that missed an admission, they see an unused ID. So only an operator can tell, and waiting for one would do:

- Promises on the root would say whether the disk was empty, and a term with a quorum of those would wait for `restore accept`. Empty disks vote in no other group until the root has answered.
- In a cluster of five, or of more than six, another group can lose its quorum while the root does not. Its keepers would need a record of an acceptance that is later than their loss.

The first was tried, in about ten lines. A voter said so if it had lost state, was unconfirmed and had no acceptance. The tests of the old generation and of `not_found` then ceased to show their bugs.
Seven other tests of the control plane failed, and were not worked through. `any_number_may_forget_while_one_keeper_remembers` expects the recovery with no operator. But `founders_may_restart_at_any_point_of_declaring_one_that_never_ran`
wipes no disk, so the rule also stops a cluster that has lost nothing. [wiped-root.md](wiped-root.md) has the rule that was built.

The cost is that such a cluster stops, where in 0.5.0 it recovers by itself. After the acceptance the ID is still `not_found`.
To refuse every ID from before the loss instead needs that loss's date, and a fast clock at that moment would then shut out clients' new IDs.

## A twin at one address, and a restored keeper

[one-key-two-machines.md](one-key-two-machines.md#one-address) has the argument. The four voters see only a restart beside a dead host. To refuse there is to refuse a case that the table allows.

## Snapshots of all keepers

Let every keeper go back to a snapshot, with all else on its machine. Each then has the bits that a power cut at that time would have left, and its clock shows only that the cut was long. A rule that refuses here refuses after every power cut, and no wait brings news.
Only state outside the snapshots can tell: `restore mark`, or a host that did not go back.

If only the disks go back, the `witness` file is such state. It now changes only with a move. To show a forgotten vote it would have to be written before each vote is sent, for each disk. That is possible, and is not built.
