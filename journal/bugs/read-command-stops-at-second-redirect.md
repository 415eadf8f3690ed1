# `tagflow read` failed if its flow was rerouted while it waited

**Found by** reading the code.

**How it showed.** In a local cluster, the command was sent on to a late flow's receiver. A reroute then ended it with `wrong_host`.

**Cause.** It followed one `wrong_host` for each attempt.

**Fix.** It follows up to 64, so that hosts that disagree still cannot keep it for ever. It has no cost.

**Test.** The script `read_command_stops_at_second_redirect.py`.
