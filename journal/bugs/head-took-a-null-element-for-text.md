# A head took a null element of an array for the text NULL

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** A reader with `array_nulls = off` got `{"NULL",x}` from a head for `{NULL,x}`. With that setting on a shard, a condition
on such an array found no row.

**Cause.** Values travel as text. `postgres_fdw` parses a shard's answer under the reader's settings, and the shard parses the constants of
a query under its own defaults.

**Fix.** The head's connections turn the setting on. The head's guard refuses a reader who has turned it off.

**Cost.** Such a reader gets 0A000 from a head, with the fix in its hint.

**Test.** `ShardsTest.aNullElementIsNotTakenForTextByTheHeadOrByAShard`
