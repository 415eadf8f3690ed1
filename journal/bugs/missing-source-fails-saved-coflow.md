# A missing source failed a coflow whose flows were saved elsewhere

**Found by** the design review.

**How it showed.** A host that had sent to itself was drained and reinstalled. Its open coflow failed with `source_missing`, though the heir had the flow. A disk that was mounted late did the same.

**Cause.** Before the verdict a receiver asked only the sources, and any sender's fault failed the coflow at once.

**Fix.** Other places send the flows of a sender that is silent or has lost its source. That fault waits while each receiver that lacks flows has a whole copy, or a disk in doubt.

**Tests.** `reinstalled_receiver_ignores_its_heir`, `other_places_stand_in_for_sources_that_have_left` and `a_late_disk_fails_no_ordinary_coflow`.
