# An error of the Python client had the token in it

**Found by** the tester of the guards.

**How it showed.** A token or key that ended in a line break gave `Invalid header value`, with the value.

**Cause.** The HTTP library quotes a header that it refuses.

**Fix.** The client checks both when it is made, and names only which is wrong.

**Test.** `guards/python_error_prints_the_token.py`.
