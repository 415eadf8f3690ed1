# `any_order` gave nothing behind 1,024 unsaved flows

**Found by** tests of the bytes that readers get.

**How it showed.** A reducer asked for 2,000 flows in any order. The first 1,100 were late, and it got none of the 900 that were saved.

**Cause.** A read waits for a window of its flows, which bounds the daemon's memory, and never looked past it.

**Fix.** A read with more flows than its window also asks its own host, now and then, which of the rest are saved, and locates those in a second, smaller window. The answer is only a hint, so each flow is still located by the usual rules. A bit for each flow keeps the two windows from giving one twice.

Letting the window's waits time out and move on would cost thousands of calls a second for each reader, and starve a locate that needs a write. The steward's inventory would ask every receiver for every reader.

**Cost.** A look every 0.1 s plus 2 µs for each flow of the request, for reads that last so long.

**Tests.** The script `any_order_withholds_saved_flows.py`, and `any_order_gives_each_flow_once_as_it_is_saved`.
