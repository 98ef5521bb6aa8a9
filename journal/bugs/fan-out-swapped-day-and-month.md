# `fan_out` swapped day and month for a reader with a German `DateStyle`

Fixed. Wrong answer.

**Found by.** A tester of clients.

**How it showed.** A sum of the loans due before 3 February took those before 2 March. `IntervalStyle = sql_standard` and `extra_float_digits = 0` changed constants too.

**Cause.** `postgres_fdw` prints the constants of an aggregate in the session's styles, and a shard reads them in its own.

**Fix.** Under such a style, `fan_out` runs the query once, over the whole table, as on a single server.

**Cost.** Those readers' aggregates are computed on the head.

**Test.** `ForeignScansTest.aFanOutReadsConstantsInTheReadersStyles`
