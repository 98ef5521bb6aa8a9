# Through a head, a JSON path was computed in the shards' time zone

Fixed. Wrong answer.

**Found by.** A tester of clients.

**How it showed.** For a reader in Kolkata, `WHERE jsonb_path_query_first(j, '$.time_tz()') = ...` found a row on the source and none on a head.

**Cause.** From PostgreSQL 17 on, `time_tz()` follows `TimeZone`, though the functions that run a path are `IMMUTABLE`. [The list of such functions](shards-computed-a-condition-in-their-own-time-zone.md) lacked them.

**Fix.** A head of 17 or later labels the five `jsonb_path_` functions, `@?` and `@@` as `STABLE`.

**Cost.** There every condition with a JSON path is tested on the head, and so uses no GIN index of a shard; `@>` still does. No index of your own on such a head can use those functions. Not measured.

**Test.** `ForeignScansTest.soDoesAJsonPath`
