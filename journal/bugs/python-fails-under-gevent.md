# Under gevent, a daemon's restart ended a call with a bare `OSError`

**Found by** the tester of the connectors.

**How it showed.** A read across a restart of 2 s raised `ConnectionRefusedError` at once.

**Cause.** [Our own fix](python-swallows-handlers-error.md) took any `OSError` from outside the standard library for a signal handler's. gevent raises its sockets' errors from its own modules.

**Fix.** Whichever package provides `socket.socket` counts as the standard library does. Knowing a handler by its `frame` argument was considered, but many handlers delete that.

**Test.** `python/python_under_gevent_fails_at_restart.py`.
