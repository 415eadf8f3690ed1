# Sources that named saved flows locked out clients, and took gigabytes

**Found by** the tester of load.

**How it showed.** With 110,000 late sources that named one unsaved flow, an idle host refused every call. 200 sources of one 20 MB flow fetched 4,000 MB. 250,000 sources took their sender to 1,380 MiB.

**Cause.** Each source had its own call, loan and hold, and kept the memory of its opening while it was open. Its call counted against `max_calls`.

**Fix.** Sources with the same rights share each question that is in progress, its loan, and each hold. An answer is not kept for later sources, since the flow may be replaced or released. All sources together take a quarter of `max_calls`, by turns. The 200 sources now fetch 20 MB.

**What is left.** The 250,000 sources took 931 and 975 MiB in two runs, which is more than they count for, and had not ended after a minute. 40,000 sources of different flows on another host still fail with a false `source_missing`. The readers behind a call are no longer all tried after each `wrong_host`, but that was not enough. Each flow still takes its own question of the steward, and its own loan.

**Test.** The scripts `waiting_kept_sources_lock_out_host.py`, `waiting_kept_sources_take_turns.py`, `kept_flow_is_fetched_for_each_source.py` and `kept_sources_pass_memory.py`.
