# A lease lapsed under a waiter at a host that the steward did not know of

**Found by** tests of the leases, and the work that had patched [three](large-manifest-lapses-lease-under-reader.md) [earlier](paused-front-lapses-lease-under-waiter.md) [cases](inbound-backlog-hides-first-wait.md). 0.3.0 has it too.

**How it showed.** A wait ended `lease_expired`, and saved flows were deleted, when the waiter's host:

- was cut off while the steward restarted;
- had a backlog toward every keeper;
- was busy taking in a large manifest, in one run of nine;
- first tried a dead keeper, under a lease of 100 ms.

**Cause.** The roll call asked the hosts that were likely to have the owner, and each patch had added a kind of host to that list. But the owner may call at any, and a call that has reached no one leaves no trace elsewhere.

There was a second cause. A daemon handles its peers' datagrams before its clients' calls. After a pause or a long pass it could answer the roll call, promptly, with the owner's call still in its mailbox or socket.
I found that by reading. It fits the busy host, but the rare run was never traced, so either cause may have been at work.

**Fix.** One rule: a lease lapses only when every host has said that it has no such call, or is lost. A host waits 50 ms before it says so (`control/front/presence.rs`), and so does the steward for its own.
It first renews in the name of each caller whose call it has not sent to that steward, and the steward judges whether that is the owner. The kinds of host, and the keepers' notes of redirects, are gone. No format changes.

| Other way | Why not |
|---|---|
| Record the callers' hosts in the register | It misses a first call |
| Add the host timeout to every lease | Every short lease would last a minute in a healthy cluster |
| One roll call for all of a steward's leases | A new message, which 0.3.0 could not answer. It is the next step if lapses in large clusters prove too slow |

**Cost.** Any dead host delays a lapse by up to the host timeout, not only one that takes part. Every lease runs 50 ms longer. A lapse takes a message each way for every host, so roll calls have a budget of a 400th of the link, past 16 hosts.
By that budget, a steward of 10 Gbps ends about 15 leases a second among 1,000 hosts, and 4 among 4,000.

**What has no fix.** A host that is silent for the host timeout holds no lease. The steward sees the same of a dead host as of one that is cut off with a waiter. So any rule that ever ends a lease beside a dead host also ends it under
such a waiter. For the same reason, a call that a running daemon has yet to read cannot count: it looks like no call. The 50 ms covers a daemon that stood still as a whole, and not one whose threads for clients alone are starved for longer.

**Tests.** In `leases::`, these fail without the fix: `a_waiter_that_is_cut_off_while_the_steward_restarts_keeps_the_lease`, `nor_do_backlogs_toward_every_keeper_and_not_the_steward`, the three `a_first_wait_keeps_the_lease_while_…`,
and `a_call_that_a_host_takes_just_after_the_roll_call_keeps_the_lease`. `roll_calls_of_many_hosts_keep_to_the_budget` and `a_call_that_is_held_up_keeps_no_lease_unless_it_is_the_owners` guard the rule.

`inbound_backlog_hides_first_wait.py` is no longer expected to fail. It had also counted a wait that its own client sent after the lease had ended, and then excused those, so that it could pass with none judged. Now each submission holds its lease until the wait has been sent.
