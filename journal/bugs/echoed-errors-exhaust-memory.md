# Unread refusals held any amount of memory

**Found by** tests of the clients.

**How it showed.** A manifest of 16 MiB with a string in the wrong place got a message of 100 MB. Twelve of those, left unread, held 1,364 MiB.

**Cause.** The API's own refusals were not cut to 1,024 bytes as the protocol's are, and the JSON parser quotes its input.

**Fix.** `Refusal::new` cuts every message. The same twelve calls now leave the daemon at 18 MiB. The answer to `GET /flows`, which can be long too, now counts against its client as other long answers do.

The parser's quotation still exists for a moment. Only 64 MiB of bodies are parsed at once, which bounds it. The worst body of 63 MiB took the daemon to 834 MiB while that quotation was also copied, and now takes it to 457 MiB.

**Tests.** The script `echoed_errors_exhaust_memory.py`, and `a_refusal_holds_little_of_what_it_quotes`.
