# A joined table rounded values on its way to pandas

**Found by** a tester of the clients.

**How it showed.** 1234567.89 came as 1234567.875 after a first map of `Float32`.

**Cause.** The table kept the first piece's pandas metadata, and `to_pandas` converts to that.

**Fix.** The metadata is made from the joined types and from all pieces.

**Test.** `read_table_rounds_values_on_way_to_pandas` and `test_a_joined_table_gives_pandas_the_values_of_its_pieces`.
