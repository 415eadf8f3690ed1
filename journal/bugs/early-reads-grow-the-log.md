# Each early read added an entry to its coflow's log

**Found by** work on [the budget for readings](open-early-reads-pass-control-budget.md).

**How it showed.** A client that read one flow after another before the verdict added a stored record for each, at every keeper, until the release. By the sizes of the types an entry takes about 200 bytes of memory, and
a reading 20. A coflow of 4,000,000 flows could so have taken 800 MB.

**Cause.** Each write of readings was an entry, however few it had.

**Fix.** Once a log has 4,096 pages of readings, new ones wait in the record, which every write replaces, until there are 16. So that coflow has at most 254,000 entries. The field is an addition, which 0.3.0 keeps and copies.

| Other way | Why not |
|---|---|
| Merge entries afterwards | Members count their shares by positions in the log, and a chosen log never shrinks |
| Record unread flows with the read one | A rerun of a map that nobody has read would fail the coflow |
| Slow down or refuse reads past a limit | An owner that reads before it seals would crawl or stop |
| Use the record from the first reading | Every stage under Spark would pay for the longer writes |

**Cost.** Past that point each write carries up to 15 more readings, and is charged for them. By the budget, a lone reader then gets about 360 flows a second for each Gbps, where it got 510. The 7,000 of readers that ask together stay.

**Left.** The readings themselves, one for each flow that was read, stay until the release. They now have [a limit](early-reads-have-no-limit.md).

**Test.** `readings::reads_one_by_one_share_the_entries_of_a_long_log_and_bind_all_the_same`.
