# A reader's prepared statement fails for good after a type is altered

Open. Stop.

**Found by.** A tester of clients.

**How it showed.** A session had prepared a query with an enum as a parameter or in its result. The source renamed a label. From then on, each execution gave
XX000 (`cache lookup failed for type`) or 0A000 (`cached plan must not change result type`). On the source it goes on working. The same follows the rename of a type,
and a change to a composite's attributes, but not `ADD VALUE`. No answer is wrong.

A statement that is prepared on a [stand-in](statement-prepared-on-a-stand-in-missed-rows.md) for such a type, as during a rebuild, fails for good too, with 42883 or 0A000: `state = $1` keeps `text` as its parameter's type.
Meanwhile a query that names the type, or needs one of its operators, gives 42704 or 42883 and not 40001.
One form does not fail, but [answers wrongly](concatenation-prepared-on-a-stand-in-is-wrong.md).

**Cause.** The replica does not alter such a type. It retires it, and makes a new one with another OID (`RetiredObjects.changeTypes`). A prepared statement keeps the
OIDs of its parameters and results, and fails before any function of Tidemark's runs.

**Why it is open.** Three fixes were weighed, and none was built.
- To alter the type in place would relabel the rows that are kept of earlier LSNs: those that a shard still serves to its head, a closed table's last whole rows, and
  users' own columns. That trades an error for a wrong answer. It would be safe for the type's name alone.
- To end the sessions (57P01) means all of them, since no session can see what another has prepared. That includes long reports on other tables.
- A view could mark the sessions that have read it, as with an advisory lock, so that only those are ended. That adds work to every read, and misses a statement that has not run yet.

**How to avoid it.** After such a change or a rebuild, prepare the statement again, or have the pool renew its connections.

**Test.** `prepared_statement_fails_after_a_label_is_renamed` and `statement_prepared_in_a_rebuild_fails_for_good` in `it/known-issues/readers.py`, expected to fail.
