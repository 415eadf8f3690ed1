# Python did not repeat a call whose headers were cut

**Found by** tests of the clients.

**How it showed.** A connection that broke inside an answer's headers raised `TypeError` or `JSONDecodeError`.

**Cause.** `http.client` takes cut headers for whole ones, and the client did not look for a length.

**Fix.** An answer with neither a length nor chunks counts as a broken connection. One that is cut after its length lacks its body, which was already caught.

**Test.** The script `python_raises_type_error_on_cut_headers.py`.
