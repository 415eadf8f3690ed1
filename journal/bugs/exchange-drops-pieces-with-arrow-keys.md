# An `Exchange` dropped the pieces that had Arrow's integers as keys

**Found by** the tester of the Python client.

**How it showed.** A map gave `{p: ... for p in pc.unique(part)}`. The shuffle completed, and every partition was empty.

**Cause.** Each key was checked as the integer that it stands for, but pieces were looked up with the integers of Python, which equal no Arrow scalar.

**Fix.** The pieces are put under the checked integers. Two keys that stand for one partition are an error.

**Test.** `python/exchange_drops_pieces_with_arrow_keys.py`.
