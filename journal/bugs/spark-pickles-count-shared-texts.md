# Equal Python rows counted as changed, and references were not bounded

**Found by** the tester of the fixes to the clients, as two leads.

**How it showed.** `("text", "text")` hashed differently if its texts were one object, which the batches of an earlier shuffle can decide. A batch of 15 million references to one text ran out of a heap of 128 MiB.

**Cause.** Every object that came again counted by its place. And only opcodes that make a value counted towards the bound.

**Fix.** Texts, bytes and tuples count as if they were spelled out each time. What is mutable still counts by its place, inside a tuple too. A batch with over two million references is one row.

**Tests.** `TallyCheck` and `ObjectCheck`, in `clients/spark/check`.
