# Through a head, some conditions were computed in the shards' time zone

Fixed. Wrong answer.

**Found by.** A tester of clients.

**How it showed.** For a reader in Berlin, `WHERE age(released, placed) > '30 days'` counted 720 rows on a head and 1,394 on the source. A zone's abbreviation in a column, and `quote_ident`
under `quote_all_identifiers`, went wrong in the same way.

**Cause.** PostgreSQL calls those functions `IMMUTABLE` though they follow settings, so `postgres_fdw` sent them to the shards, whose sessions are in UTC.

**Fix.** A head's database labels them `STABLE` (`label-functions.sql`). Each step of a promotion [takes that back for itself](a-head-computed-in-the-shards-time-zone-during-its-promotion.md).

**Cost.** Such a condition is tested on the head. On a head, also a promoted one, no new index, generated column or partition key can use those functions, of which `AT TIME ZONE` is one.
A dump of a promoted head does not have the labels. The layout changed.

**Test.** `ForeignScansTest.aConditionFollowsTheReadersSettings`
