# Schema changes are noticed by a fingerprint

## The problem
Tidemark cannot follow DDL yet, so it must stop at it. But `ALTER ... TYPE ... USING`, a volatile default and a renamed enum label
change values and send nothing, and a new table is simply absent. Stopping at *all* DDL would stop at every temporary table.

## Options
- **Compare `Relation` messages with the catalog.** Misses all four cases above. Kept as a second line.
- **Judge each command by its tag.** A long list that is wrong for `DROP TYPE ... CASCADE`, and for each new version.
- **Have an event trigger report a digest of all that gives rows their meaning**, and stop if it differs. Chosen; rewrites, which
  can leave the digest as it was, report themselves.

The notice is transactional, so DDL that is rolled back stops nothing, and the replica stops exactly before the commit. It costs each
lasting DDL command one pass over the catalog. A table that is created and dropped within one transaction does stop it.

## Never failing the source
A published table without a key cannot be updated. So the publication lists its tables by name, and the trigger takes out any that
loses its key. The trigger catches its own errors and reports them as an unknown change. Before `SET UNLOGGED`, which fails on any
published table, another trigger takes it out (`unpublish.sql`).
