# A receiver that nobody heard never answered the reader of a lost copy

**Found by** work on members, while checking [another fix](paused-receiver-blames-its-sender.md), in the protocol's tests.

**Cause.** Only a steward passes on a request for a flow, or says that its sender is lost. A receiver with no steward asked for one for ever, and its readers waited.

**Fix.** If a complete coflow's receiver has asked for a steward in vain, and has stored nothing between two checks, those readers get `unavailable`. That takes up to 150 s.

**Cost.** A read that would have been served once the quorum was back must be repeated.

**Tests.** `a_receiver_that_nobody_hears_answers_the_reader_of_a_lost_copy`.
