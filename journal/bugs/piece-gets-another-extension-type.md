# A piece got the parameters of another's extension type

**Found by** a tester of the clients.

**How it showed.** 3 feet came as 3 metres.

**Cause.** Arrow's default equality leaves out the parameters, so pieces were written and joined under the first one's type.

**Fix.** Such pieces are written apart, and a join compares the serialized parameters at any depth.

**Test.** `exchange_gives_piece_another_extension_type` and `test_an_extension_type_keeps_its_parameters`.
