# Through a pooler in transaction mode, `check` broke the application, and floats were copied rounded

Fixed. Wrong answer.

**How it showed.** After `check`, the application's next session could not find its tables. A sync through the pooler read some tables without `extra_float_digits`.

**Cause.** Each session began with `SET`. Those settings stayed on one pooled connection, and the next statement got another.

**Fix.** A pooler gives the driver another process id than the server has. In that case, and before any `SET`, `PoolerCheck` opens two connections. One holds a transaction open
between two statements of the other. If they meet in one backend, or the other's backend changes, the pooler shares sessions and is refused. That asks no pooler for its mode, so it holds for any.

**Cost.** Behind a pooler in session mode, one more connection pair and 120 round trips, at most every five seconds.

**Test.** `PoolerTest`, with PgBouncer.
