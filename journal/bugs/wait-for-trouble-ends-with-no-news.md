# A wait for trouble ended with neither a verdict nor a trouble

**Found by** tests of the stewards' fixes. Three hosts of six were paused for 3 s, and a wait of 20 s ended after 4.

**Cause.** [Our fix](deposed-steward-reports-decided-coflow-running.md) turned a watch that saw trouble into a plain status behind a write, and the trouble could pass meanwhile.
We had assumed that the front would go on waiting, which it does only for a submission or a seal.

**Fix.** The watch stays a watch. It is answered if there is still trouble when its write is chosen.

**Tests.** `wait_for_trouble_ends_with_no_news.py`, and `a_watch_goes_on_if_its_trouble_has_passed_when_the_quorum_is_back`.
