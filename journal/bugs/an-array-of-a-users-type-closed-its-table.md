# An array of a user's type closed its table for good

Fixed. Stop.

**Found by.** The promise check.

**How it showed.** After the first sync, each head closed a table: "the replica could not create type kinds.price[]". No resync opened it, so sites that wait never published.

**Cause.** Before a new type is made, `yield_name` frees its name from any carried definition. It parsed the name strictly as an identifier, which an array's is not.
The logs had only the stand-in message, and not the server's error. Changes of leader and overload were suspected first, and had no part in it.

**Fix.** It ignores what follows the identifier (`5f2f0976`).

**Cost.** None.

**Test.** None came with the fix. `it/promise-check/check.py cluster` has such a column.
