# A concatenation that was prepared on a `bytea` stand-in appended its parameter in hex

Fixed. Wrong answer.

**Found by.** A tester of [the fix that brought that stand-in](statement-prepared-on-a-stand-in-missed-rows.md).

**How it showed.** The replica lacked `citext` for a while. Meanwhile a reader prepared `SELECT id FROM users WHERE email || $1 = 'ann@x'`. Once the table was open, the statement found no row, and gave no error.

**Cause.** `bytea || $1` fixes the parameter as `bytea`. Later `citext || bytea` is valid, as `text || anynonarray`, and appends the parameter as it prints.

**Fix.** The transaction that gives a column its true type ends the readers' sessions (57P01) as it commits, while it has the old view's lock (`replaced-types.sql`; [the options](../replaced-types.md)).

**Cost.** All readers of that database are ended, also those of other tables. A role that is no superuser cannot end a superuser's session, nor any without `pg_signal_backend`. That is part of what `accept = ["plain-role"]` accepts.

**Test.** `StandInsTest`
