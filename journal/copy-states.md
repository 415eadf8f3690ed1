# One state for each saved copy, and no leftover that blocks a leave

## The states

A copy's state was which of nine collections held it, and sixteen files reached into them. Nothing checked their combinations: a copy that was set aside could also be tainted, which nothing ever ended.

`member/copy_states.rs` now has one private enum for each copy: plain, tainted, questioned, set aside or shelved. A read by the driver stays apart, since it can begin in any state and outlast the copy. Every change goes through one function, which checks the transition in a debug build. The audit checks each copy against the one that counts.

| Option | Why not |
|---|---|
| Put the copy that counts into the same map | Every flow of every coflow would pay for a second lookup. A plain copy now takes no memory |
| One enum for each flow | A late disk can bring any number of copies of it |
| A set for each state, behind methods | That is the old design with longer names. Counts in one table answer the same questions at once |

The change adds 803 lines, of which the module has 524, and deletes 485. The control tests and the walk of three steps passed unchanged, with the audit on.

## Leftovers

A tester found that four of five runs with two disks a host left flows under made-up IDs, and three then could not leave.

| Leftover | Cause | Rule |
|---|---|---|
| Borrowed flows | A loan's ticket looked like that of a coflow which its borrower had admitted. Its ID was kept only if the host knew of the loan when it ended | **A loan shows by its ticket, and ends with its boot.** It needs no record and no keeper, so the list of ended loans is gone |
| A second copy | Keepers know no copy by its ticket, and a late disk brought flows without their IDs | **A disk that brings flows brings their names,** from its journal or its frames, in the same commit |
| A second copy of a flow on the same host | Only in a failed coflow did it not withhold the host's sum | **A copy that is lost, has the bytes of the one that counts, or lies beside a proved one keeps no host** |
| A flow of a batch that was dropped, or unsaved at a failure | A late disk's copy went on the shelf like any other | It is deleted, or counts for nothing, like the rest of its batch |

We rejected having keepers match a copy's ticket against their tombstones. Its host and salt would match another coflow's about once in 20,000 tries among 200,000 tombstones of one host, and that would delete flows.

Another version of a flow still keeps its host until the verdict, since that may rest on a receipt for either. A loan's offers are up to four bytes longer.

**Tests.** `walk/leftovers.rs`, `a_loan_of_an_earlier_boot_is_deleted_with_no_record_and_no_keeper`, and the scripts `borrowed_flows_outlast_release_and_block_leave`, `late_disks_copy_holds_leave` and `late_disk_keeps_released_second_copy`.
