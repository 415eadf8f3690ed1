# Python's `read_many` kept an empty flow back until the next was saved

**Found by** tests of the clients. 0.3.0 has it too.

**How it showed.** A saved flow of no bytes was not given while the next had a late source. A reader that was to make that source hung.

**Cause.** At the end of a chunk, `http.client` waits for the next chunk's size even to read nothing.

**Fix.** A length of 0 reads nothing. It has no cost.

**Test.** The script `python_read_many_withholds_empty_flow.py`.
