# A type that is in use can come to rest on a temporary object

Open. Wrong answer.

**How it showed.** A domain's owner gave it a temporary function as its default. The session's end dropped the function, the domain and the columns of that type.
The replica showed those columns until the next comparison.

**Cause.** A session drops its temporary objects without an event. The tables were not described again, since the domain's values had not changed.

**What was tried.** A table is [closed](a-temporary-type-hid-a-tables-rewrite-and-drop.md) if it rests on such an object when it is described. To find the tables after a change to a domain or a function,
the trigger would have to follow the dependencies from the other end at every command, and describe tables that it has not locked. That was not built.

**How to avoid it.** Use nothing from `pg_temp` in a permanent object.

**Test.** `domain_goes_with_a_temporary_function` in `it/known-issues`.
