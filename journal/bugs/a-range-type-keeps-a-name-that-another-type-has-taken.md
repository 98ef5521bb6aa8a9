# A range type keeps a name that another type has taken on the source

Open. Stop.

**Found by.** The fuzzer, seed 7300026, from PostgreSQL 17 to 19.

**How it showed.** Two tables were closed with `type "t6" already exists`, and the site waited. The source had swapped two schemas' names, and later those of the types `t6` and `t2`.

**Cause.** Not traced. On the replica a range type of the catalog's still had the name. It was no carried object.

**Why it is open.** The run has 1,500 steps, and has not been shortened.

**How to avoid it.** Do not give a type the name that a range type has had.

**Test.** None yet.
