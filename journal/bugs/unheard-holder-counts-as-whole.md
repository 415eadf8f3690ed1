# `GET .../flows` called an empty holder whole

**Found by** a tester who followed earlier testers' leads.

**How it showed.** A receiver had lost its disk, and the steward died. The next answer listed all its flows as missing, and it as `whole`.

**Cause.** The states were taken before the holders were asked, and one that had yet to speak passed for whole. In a failed coflow every receiver did, whatever it had.

**Fix.** The states are taken when the answers are in, by [the rule that a status uses](../wholeness.md). A failed coflow's holder is whole only if it has flows, and no other has more.

**Tests.** `flows_call_names_empty_holder_whole.py`, and `an_empty_holder_is_not_whole_for_a_new_steward_or_in_a_failed_coflow`.
