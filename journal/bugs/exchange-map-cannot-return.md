# A lost map could not be written on a host that had once had it

**Found by** the tester of the Python client.

**How it showed.** `write` said that an earlier attempt stood, and `finish` asked for the map until the coflow failed.

**Cause.** An entry may never return to a host, and `write` took that `conflict` to mean that another had the map.

**Fix.** The host keeps the files in a coflow of their own, and one that has not had the entry sends them from there. The rule itself stays, since hosts rely on it to give up flows however late they hear.

**Cost.** Such a map is stored twice more. So is a spare attempt that is written while a host is lost.

**Test.** `python/exchange_map_cannot_return_to_first_host.py`.
