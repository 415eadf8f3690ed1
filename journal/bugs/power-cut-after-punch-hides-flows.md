# A power cut after a punch broke a segment's chain of headers

**Found by** tests of the operator's tools.

**How it showed.** With `direct_io = false`, space was punched out and the power was cut. At a later start without the journal, the intact flows behind that hole gave `data_lost`.

**Cause.** The void header that leads past the hole was not synced, and the punch was durable before it.

**Fix.** A punch writes all of a segment's void headers, syncs once, and then frees what lies behind them. If the sync fails, each frame keeps its header.

**Cost.** One more sync for each segment that has whole frames punched out.

**Tests.** `power_cut_after_punch_hides_flows.py`, and `a_punch_leaves_a_way_past_it_after_a_power_cut_and_on_a_full_disk`.
