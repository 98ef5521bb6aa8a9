# In a parallel worker, a cut-off gave a dismissed role its access back

Fixed. Security.

**Found by.** An independent test of clients.

**How it showed.** A `PARALLEL SAFE` function read a table whose policy has a subquery, or a view that asks for `current_user`. With `force_parallel_mode`, which any role may set, it gave the rows of that time's rights in place of 42501.

**Cause.** The checks go by what the reader has locked, and a worker looked only at its leader's locks. What a function opens in the worker is locked by the worker.

**Fix.** `locked_by_reader()` takes both.

**Test.** `TodaysDefinitionsTest.atACutoff`
