# A generated column of `JSON_VALUE` or `age` followed the writer's session

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** On PostgreSQL 17, `JSON_VALUE(j, '$.d' RETURNING date)` of `01/02/2024` is 1 February for a writer with a German
`DateStyle`, and 2 January on the replica. `RETURNING timestamptz`, a path with `time_tz()` and `age()` of two `timestamptz` follow the writer's
`TimeZone`. `age()` of an infinite `timestamp` changed in 17, and `length()` of a line or a path in 19. All counted as proven.

**Cause.** `check-generated.sql` did not read a `RETURNING` clause, and took the result for a boolean. `proven-functions.sql` listed `age` and
`length` by their names.

**Fix.** An SQL/JSON function may return only a type that no setting reads differently, and that type is passed on to the casts above it.
The functions are listed by their arguments. The listed functions were then called with up to 250 sets of arguments each on 15 to 19, under two
sets of settings, and in `LATIN1` beside `UTF8`; not those of text search, enums, `macaddr8`, padding and repeating. One difference remained,
which minor releases correct: [`right(t, -2147483648)`](right-differed-between-minor-releases.md).

**Cost.** Those tables are closed. `age()` of `timestamp` needs the source's release, and `decode()` and a cast to `"char"` its encoding.
No longer closed: `AT TIME ZONE 'Etc/UTC'`, `JSON_OBJECT` with constant keys, `interval + timestamp`, `time + date`, shifts of bits, and
`set_masklen`.

**Test.** `GeneratedColumnsTest.withSqlJson`, `onTheSameRelease` and `onANewerRelease`
