# Three waits of holders that nothing ended

**Found by** the soak, and by a story of the walk when its seed moved an heir to another host.

| How it showed | Cause | Fix |
|---|---|---|
| A read with `anywhere` never ended, though both holders knew that its flow was lost | It ends only once all refuse in one turn. Each kept its refusal for a second and then looked afresh, and they were out of step | A holder repeats its last refusal to the same loan while it looks |
| A coflow whose source was gone neither completed nor failed | Its receiver had reported a disk in doubt, and sent no report when that ended | It takes that word back at its next event |
| A rerouted coflow failed with `host_lost`, though the heir with its silent sender's flow was back after 20 s | The steward awaited a silent place only for a missing source. The receiver's own check came too late | It awaits such a place in either case |

**Tests.** `a_read_anywhere_ends_though_two_holders_find_its_flow_lost_at_different_times`, `a_missing_source_fails_its_coflow_once_the_receivers_disk_is_given_up` and `any_heir_that_was_cut_off_stands_in_for_a_silent_sender_as_soon_as_it_is_back`.
