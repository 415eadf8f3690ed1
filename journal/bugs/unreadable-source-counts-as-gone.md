# A sender leaves while its source only cannot be read

**Found by** a tester, on real daemons.

**How it showed.** A complete coflow's only copy was damaged and unread, and the sender's source disk gave I/O errors. `drain --move --wait` returned, the host was removed, and the flow was lost. The source was whole.

**Cause.** Every errno but a few became `source_missing`, and a receiver took every answer but `host_lost` for a spoilt source. So did a forbidden source, and a kept flow whose reader was overloaded.

**Fix.** Both lists are turned round. Only a missing name is `source_missing`, and only a missing or changed source is spoilt. Any other answer gives readers `host_lost`, as a hung mount did, and frees no sender.
The holder tells the steward why it cannot vouch, so the status and the drain name the file, the error and `leave --now`. The drain repeats its reasons when they change. Before the verdict the code stays `source_missing`.

**The same mistake elsewhere.** In a complete coflow, a changed source counted as spoilt while the holder that could prove it was paused, and reads gave `data_lost`. By reading, the sender could then leave before that proof. It now counts only after that holder's word, unless the receiver's own sum has no other unknown term. Four tests had expected `data_lost` beside such a dead holder, and now expect `host_lost`.

**Cost.** A drain waits for an operator if a flow's only copy is lost and its source can never be read.

**What it misses.** An unmounted disk leaves paths that do not exist, which is [fixed since](unmounted-source-counts-as-gone.md).

**Tests.** `sender_leaves_while_its_source_is_unreadable` and `sender_leaves_while_a_paused_host_could_prove_its_source`.
