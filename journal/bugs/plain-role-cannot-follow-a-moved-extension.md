# Without a superuser, tables stay closed after the source moves an extension

Open. Stop.

**Found by.** A tester of [the fix that creates extensions before a rebuild's placeholders](statement-prepared-on-a-stand-in-missed-rows.md).

**How it showed.** Tidemark's role on the replica was no superuser. The source ran `ALTER EXTENSION citext SET SCHEMA` while a rebuild waited for its snapshot. The tables with a `citext` column stayed closed, with "must be owner of type".
Before that fix they opened. A move at any other time at which the replica has the extension does the same, and did so before. `resync --all` keeps the extension, so it does not help. Other tables go on.

**Cause.** A trusted extension belongs to the role that created it, but its objects belong to the bootstrap superuser. Only their owner may move them.

**Why it is open.** Nothing was built. The role may drop the extension and create it in the new schema, but that takes with it whatever uses it, also users' own columns and views.
Leaving it in the old schema was thought about too: a reader whose search path has only the new one would then compare `citext` as `text`.

**How to avoid it.** Run the same `ALTER EXTENSION` on each server of the replica, as a superuser.

**Test.** `moved_extension_closes_a_plain_roles_table` in `it/known-issues/readers.py`, expected to fail. It moves the extension after the first copy.
