# The command line sends an empty key or token, and Python does not

**Found by** reading the code. It is left as it is, on purpose.

An empty key has the digest of no key, so both clients reach the same coflows. It only takes away an operator's rights. An empty token is refused as `unauthorized`.
If the command line dropped them, a script run as root with a secret that failed to load would act as an operator. If Python sent them, programs that work today would stop.
