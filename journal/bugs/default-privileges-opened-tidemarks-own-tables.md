# Default privileges on the replica opened Tidemark's own tables

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** After `ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES`, an ordinary role put a trigger on `tidemark.consistent`, and was a
superuser at the next publish. With `SELECT` it read the shards' password in `tidemark.promotion_step`.

**Cause.** PostgreSQL applies a role's default privileges to all that it creates. Only the source's installation took them back.

**Fix.** `tidemark.make_private()` and `make_schema_private()` take them back in the transaction that creates an object: the installation,
each table's storage, a shard's views, a head's foreign tables and portions, the schemas of retired objects, and a promotion's tables. A
schema for retired objects that another role has made beforehand is refused. A promotion's step loses its text when it is done. Readers'
views still get default privileges, which is how later tables are granted. Functions are left as they are: they run with their caller's
rights.

**Cost.** Two more installed functions, and one more statement for each object. `tidemark.promotion_step` no longer shows what a finished
step ran.

**Test.** `DefaultPrivilegesTest` lists every grant on a single server, on shards and on their head: after the first start, after later DDL,
and after a promotion.
