# `to_pandas` rounded one map's IDs for another map's null

**Found by** the tester of the fixes to the clients.

**How it showed.** 2^60 + 1 came as 2^60 from a column of objects, an index or lists. The Arrow table was exact.

**Cause.** Arrow gives pandas floats for integers beside a null. The pandas types were widened only if the pieces' metadata differed, and Arrow heeds them only for a plain column.

**Fix.** Every joined table from pandas is searched for long integers beside nulls, at any depth. A plain column gets pandas' nullable type.
No name of a type keeps the integers of an index or a nested column. So there the name is a sentence, which pandas quotes in its `TypeError`, and which says how to convert exactly.

| Option for those | Outcome |
|---|---|
| Refuse in `read_table` | Fails readers that never use pandas |
| Register a type with pandas | An index ignores it, and another process would not know it |
| **Make `to_pandas` raise** | Chosen, and only where a piece alone would have been exact. pandas does the same to its own columns of Arrow lists |

**Cost.** `to_pandas` also raises for a selection of such a table's other columns, since that keeps the metadata. A table with no pandas metadata converts by Arrow's rules, as before.

**Tests.** `read_table_rounds_ids_beside_nulls`, and `test_pandas_is_refused_nested_integers_that_anothers_null_would_round`.
