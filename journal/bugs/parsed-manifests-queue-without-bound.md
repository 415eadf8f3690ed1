# A burst of submissions took a daemon past 2 GB

**Found by** further tests of leases and limits.

**How it showed.** 500 clients each submitted 120,000 flows at one host, which peaked at 2,177 MiB. 0.3.0 does the same.

**Cause.** Several threads parse and one packs. A parsed manifest gave up its share of the parsers' 256 MiB, and waited in the engine's mail charged to nothing.

**Fix.** The share travels with the letter, and is given up once the engine has packed the call. It does not stay with the caller, who may leave while the letter waits.

**Cost.** In such a burst, every body of over 64 KiB waits for the engine before its parse, a long list of flows to read included.

**Left.** Shorter bodies take no share, so only the count of connections bounds them.

**Test.** `upload::tests::a_parsed_body_is_charged_until_it_is_handed_on` covers the share. The burst itself takes minutes, and is not in CI.
