# A reader's prepared statement failed for good, or answered wrongly, after a type was altered

Fixed. Wrong answer.

**Found by.** A tester of clients.

**How it showed.** A session had prepared a query with an enum as a parameter or in its result. The source renamed a label. From then on, each execution gave XX000 or 0A000.
One that was prepared on a [stand-in](statement-prepared-on-a-stand-in-missed-rows.md) gave 42883. On a domain over `jsonb`, `d || $1` gave `{"a": 1}{"b": 2}`.

**Cause.** The replica does not alter such a type. It retires it, and makes a new one with another OID. A prepared statement keeps the OIDs of its parameters and results.

**Fix.** The transaction that gives a view's column another of the source's types ends the readers' sessions (57P01), as [for a stand-in](concatenation-prepared-on-a-stand-in-is-wrong.md).

**Cost.** A renamed label ends long reports on other tables too. `ADD VALUE`, and changes among built-in types, end nobody. While a table has stand-ins, a query that needs one of the true type's operators still gives 42883 and not 40001.

**Test.** `StandInsTest.onlyAReplacedTypeEndsSessions`, `whileAnEmptiedServerIsRebuilt`
