# A worker's earlier copy of an `Exchange` could never write a twice lost map

**Found by** the tester of the clients.

**How it showed.** On four hosts, every `write` said that an earlier attempt stood, and `finish` kept raising `MapsLostError`.

**Cause.** The map [awaited a relay](exchange-cannot-park-map-twice.md) whose ID only the owner's object had, and every other host had had the map.

**Fix.** A relay's ID is computed from the shuffle's ID, the map and a count, so any copy can find it. A reroute that moves nothing confirms that the map awaits it.

**What remains.** The cluster may refuse such an ID as too old, or have it wait after a power cut. The owner then takes an issued one, as before. Older copies can then write the map only while some host has not had it.

**Cost.** A spare attempt that is written while a host is lost makes one more call. A relay that no host could await is not released, since another process may use it. It is used again, or lapses after an hour.

**Test.** `python/exchange_workers_copy_cannot_fill_parked_map.py`.
