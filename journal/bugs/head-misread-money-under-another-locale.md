# A head misread money under another lc_monetary

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** A reader whose `lc_monetary` writes `$1.234,56` got 1234.00 from a head for an amount of 12.34, if the shard's default was
C. Locales with another currency symbol only gave an error.

**Cause.** The shard prints money under its own default, and `postgres_fdw` parses that text under the reader's setting.

**Fix.** The view of a table with money, also inside a domain, array or composite, sends the shard one amount both as text and in binary
(`money-guard.sql`). The shard refuses unless it reads them alike. Forcing C on both sides would have refused sites that use one other locale throughout.

**Cost.** Such a reader is refused for these tables, also in a query that does not use the money: with 40001, or with 22P02 if the shard cannot
parse the amount at all.

**Test.** `MoneyTest`
