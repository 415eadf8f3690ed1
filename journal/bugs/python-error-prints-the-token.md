# The Python client put a token in its traceback

**Found by** the tester of tokens.

**How it showed.** A token or key that ended in a newline came out in a `ValueError`.

**Cause.** The HTTP library quotes a header that it refuses.

**Fix.** The client refuses a line break first, and names only the setting.

**Tests.** `python_error_prints_the_token.py`.
