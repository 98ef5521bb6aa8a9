# A concatenation that is prepared on a `bytea` stand-in appends its parameter in hex

Open. Wrong answer.

**Found by.** A tester of [the fix that brought that stand-in](statement-prepared-on-a-stand-in-missed-rows.md).

**How it showed.** A table with a `citext` column was unsupported for a while. Meanwhile a reader prepared `SELECT id FROM users WHERE email || $1 = 'ann@x'`. Once the table was open, the statement found no row, and gave no error.
The stand-in is also used while the server lacks the extension, or the source has just moved it.

**Cause.** `bytea || $1` fixes the parameter as `bytea`. Later `citext || bytea` is valid, as `text || anynonarray`, and appends the parameter as it prints.

**What was tried.** `text` was the stand-in before. It gets this form right, and the far more common `email = $1` wrong. No other was built: one without operators would give 42883 and not 40001 for nearly every query on the column.
An unsupported table could keep an extension's type that the catalog has, which would leave only the other two occasions. That has not been tried.

**How to avoid it.** Write `$1::text`, or prepare the statement again once the table is open.

**Test.** `concatenation_prepared_on_a_stand_in_misses_rows` in `it/known-issues/readers.py`, expected to fail.
