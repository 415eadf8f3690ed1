# Ordered categories were merged into another order

**Found by** a tester of the clients.

**How it showed.** Under Dask, the highest of the grades 1, 2 and 3 was 2. `split` gave `low < high < mid`.

**Cause.** Arrow merges dictionaries in the order in which it meets their values.

**Fix.** `split` leaves such chunks apart. The reader merges them in an order that keeps each one's, or names the column.

**Test.** `dask_reorders_ordered_categories` and `test_ordered_dictionaries_are_merged_only_in_the_order_that_they_give`.
