# A missing source hid a refusal, and its coflow hung

**Found by** the walk of four steps.

**How it showed.** A reinstalled receiver was drained again, and then given a batch. The coflow neither failed nor went on, and the drain never ended.

**Cause.** A member reports one fault, and preferred a source's. The steward had waived that missing source, so it never heard that the batch was refused.

**Fix.** A missing source is reported last.

**Tests.** `a_source_that_is_not_needed_hides_no_refusal`.
