# After a takeover a tenant passed its portion and its quotas

**Found by** a tester of the API and its guards.

**How it showed.** A receiver was down while a tenant submitted, and the steward restarted before it came back. The tenant then filled the whole disk, and passed `max_coflows`.

**Cause.** A second steward cannot know whether a member has had its share, so no member refused it. Only the disk's room and `max_bytes` were checked afterwards.

**Fix.** The member knows. If it has neither a record nor a flow of an undecided coflow, it judges the share as a new one. An independent coflow's share is taken, since its saved batches may have to be fetched again, and its unsaved batches fail. A drain still refuses no such share.

**The same with one fault.** A receiver that is down while batches are added gets them in a share that it may not refuse, with no takeover. Such growth was already held in doubt until it fitted `max_bytes`, and it now has to fit the portion of the disk too.

**Left.** Copies and complete coflows are not judged so, since saved data comes first. A share that grows in that second way can pass the portions of flows and memory.

**Tests.** `takeover_lets_tenant_take_whole_disk.py`, `portions::of_a_receiver_that_first_hears_from_a_second_steward`, `portions::of_a_receiver_that_was_down_while_batches_were_added`.
