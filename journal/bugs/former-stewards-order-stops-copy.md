# A former steward's order held up a verdict with two copies

**Found by** the soak, in seeds 1020019762 and 1020028423 of 0.5.0, and traced by its tester.

**How it showed.** After all faults had healed, a wait for the verdict took some 30 s more.

**Cause.** A receiver took a late order to feed its second copy from a steward that had been deposed, and from then on sent its answers there. So the present steward never heard that the copy was out of reach.

**Fix.** A holder takes such an order only from the steward of its present term. It costs nothing.

**Test.** `a_former_stewards_late_order_hides_no_cut_from_the_next` in `supplies.rs`. The two seeds had stopped failing before the fix, since other changes had shifted their histories.
