# A user's temporary type ran with another role's rights

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** A user of a head made a temporary domain named `float8`, and called another role's `SECURITY DEFINER` function that
reads a replicated table. The domain's check ran as that role. The same worked on a single server with `int8`, and after a promotion with a
function that writes a table with a generated column.

**Cause.** The head's guards and the generated column's trigger set `search_path = pg_catalog`, which puts `pg_temp` first for types.
The single server's `lsn()` set none. That looks safe under a careful caller, but PL/pgSQL keeps the types of its variables from the
session's first call, which the user can make.

**Fix.** The installation of a copy or head ends by giving every function `search_path = pg_catalog, pg_temp` (`pin-search-path.sql`), so
a new one cannot be forgotten. `fan_out()` and `wait_for_lsn()` cannot have a path, and qualify their names. The trigger lists `pg_temp` too.

**Cost.** The installed functions have changed.

**Test.** `SearchPathTest`, which also checks the settings of all functions on a copy and a head.
