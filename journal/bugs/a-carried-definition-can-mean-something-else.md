# A carried view, function or policy can mean something else on the replica

Open. Wrong answer.

**Found by.** An attack on [the carried definitions](../carried-definitions.md).

**How it showed.** Definitions parsed, and gave other answers, where the replica lacked a domain's check, a cast, an operator, an overload, a materialized view that hides a table, or a role's setting. In a policy, that showed more rows.

**What is fixed.** A definition whose text has a word that may lead to one of those is no longer carried (`doubts.sql`). While the source has any such thing, each DDL commit searches the text of all views and routines; that cost is not measured.

**Why it is open.** A value can get there without the word: through an array, a function's result, or an error that a caller catches. A cast or operator between built-in types has no word.
A setting is compared by its name, and one that `ALTER ROLE` gives for all databases not at all. `pg_has_role()` goes by the replica's memberships.
Casts and operators could be carried. A domain's check could not, since it would run with Tidemark's rights when rows are written.

**How to avoid it.** Give the replica's roles the source's settings and memberships. Compare such a report on both servers once.

**Test.** `SourceDefinitionsTest.whatWouldMeanSomethingElseIsNotCarried`, for what is fixed. For the rest, `carried_function_catches_a_check_that_is_missing` in [it/known-issues](../../it/known-issues), expected to fail.
