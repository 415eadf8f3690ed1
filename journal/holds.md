# A hold that outlives the daemon

## The problem

A reader's hold on a lease was its socket. After a restart only the client could renew it, and Python did so from a thread that made 25 calls a second. A consumer that kept the
interpreter's lock for 12 s starved that thread, and a lease of 2 s deleted the flow in mid-read.

## Options

Only the last was built.

| Option | Why not, or what it costs |
|---|---|
| The daemon stores every reader's process before it serves it | A file for each of Spark's reads, which all have a lease. And "until it reads again" is wrong for a process with two streams of one coflow: the first to resume would end both holds |
| A record in the journal | A sync that buys nothing, since a power cut ends the reader too. A full or hung disk would also stop it |
| Always copy the rest to a temporary file | It doubles the disk traffic of local reads, and withholds saved flows while later ones are awaited |
| A helper process renews | It would cover TCP too, but a library cannot rely on `sys.executable`, and forks inherit its pipe |
| The client asks for a numbered hold, which the daemon keeps in a file beside its socket | Two more calls for a read of several pieces under a lease, and none for any other. Chosen |

The daemon knows the process by its ID, start time and boot, and looks for it each second. The client gives its own ID, which must be the last of the peer's `NSpid`.
Otherwise a hold through a proxy would be tied to the proxy's life. The file has the caller, whose rights are checked at each renewal, because right after a restart the host does not yet know the owner.

## What cannot be mended

Over TCP a stalled reader whose connection has broken sends the same as a dead one: nothing. The daemon must either let that lease lapse or keep every dead reader's.
So there the client takes the bytes before it yields, if a lease could delete them. It does not for a `read_many` before the verdict, since a later flow may depend on what the consumer does with an earlier one.

We meant to delete the thread too. But a program may rely on the lease between two reads, so one remains for such readers. It only waits on a call that is never answered, and repeats it if that breaks.
The rate limit, the shared renewals and the count of forks are gone.

**Tests.** `python_busy_consumer_starves_renewal.py`, and `test_hold.py` among the Python client's.
