# `tagflow read` waited 120 s for a dead daemon

**Found by** reading the code. The manual says 60 s.

**How it showed.** The daemon died for good between two flows of one command.

**Cause.** The call for many flows used up its patience, and its error was dropped. The call for the one flow then had as much again.

**Fix.** If the first call ends because the daemon is unreachable, so does the command. A refusal still leads to the second, which may get past it or name the flow.

**Cost.** A daemon that is away for 60 to 120 s at that moment now fails the command, as at any other.

**Test.** The script `read_command_waits_twice_for_dead_daemon.py`.
