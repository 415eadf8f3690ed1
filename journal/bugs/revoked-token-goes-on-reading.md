# A revoked token read bytes that were written afterwards

**Found by** tests of the operator's tools.

**How it showed.** A read waited for a late flow while its token was revoked. It got the flow 3 s later.

**Cause.** A caller was identified once for each call, and a call can last for ever.

**Fix.** A connection remembers what its latest call showed. A reload closes those that would no longer be the same tenant's, or have lost an operator's rights. The reload's own connection stays, so that it is answered.

**Test.** The script `revoked_token_goes_on_reading.py`.
