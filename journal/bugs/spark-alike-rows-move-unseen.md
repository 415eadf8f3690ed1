# Spark rows that were nearly alike traded partitions unseen

**Found by** the author of the guard on rerun maps.

**How it showed.** A map dealt out doubles that were the same to seven digits, and whose last digits varied. It ran again after the job had given results, and some rows came twice, with no error. Stock shuffle does so too.

**Cause.** The guard ignored the last digits of doubles, and the order within collections, whenever any of them had changed. That was to spare sums and grouped lists, which depend on the order of a map's input.

**Fix.** The tolerance is gone, and with it the guessing at the layout of SQL rows. A rerun is a change unless each partition gets exactly the same rows.

**Ideas that were dropped,** without building them.

- Tolerate noise if the rounded rows are distinct. The failing job's are, since it numbers them.
- Round less. Neighbouring whole numbers near 2^52 differ by no more than a sum's noise.
- Tolerate noise if no two values of a map round alike. It takes a table of all values, and large maps collide by chance. Two branches could still disagree about a value at a filter's threshold.
- Give a task its blocks in the order of their maps, so that a rerun is exact. That would remove most of the cost. But flows come by host in any order, and stock shuffle's fallback has no order either.

**Cost.** A job that sums doubles or groups lists after one shuffle, and feeds them into another, is now stopped if it loses such a map unkept after giving results or filling a cache, or between two stages that read it. Stock shuffle goes on, and is nearly always right. `keep=always` makes it rare.

**Tests.** `clients/spark/ordeals alike_rows_stop_job`, and the cases of `TallyCheck`. `sound_jobs_are_stopped` shows the cost, and is expected to fail.
