# Contents that the WAL does not carry

## The problem
A planned promotion promises the source as it was, and [left out large objects and unlogged rows](bugs/planned-promotion-lost-large-objects-and-unlogged-rows.md). Its exit code said nothing of what was left out.

## The options
None was measured; the choice is about what a kill leaves behind.

| Option | Outcome |
|---|---|
| Only refuse | Right, but a bank with scanned contracts could never switch over |
| Copy after the conversion | A command that is killed then has no session on the closed source, and the contents are out of reach |
| Write large objects in place before the fence | Readers see them early, and a failure has to tell ours from the replica's own |
| **Stage in Tidemark's schema before the fence** | One transaction, which a failure undoes. Stored steps put the contents in place, so a repeated command needs no source. Chosen |

## What is refused, and why
- Rows are inserted with Tidemark's rights, in the transaction that creates their table, before it has an index or a trigger. A domain, a generated column or a partition key could still run a user's code there, so those are refused.
- An extension's script fills its tables, and only the extension knows which rows are the user's. `pg_dump` runs a condition of the extension's for that.
- A materialized view takes no rows but by `REFRESH`. Comparing afterwards would tell too late, and setting `relkind` by hand is no supported way.

An entry of `accept` is the report's own name for the thing, so one rule serves data and definitions. The check runs twice: before the stop, and again on the closed source, which may have changed in between.

## A rough edge
Whether an unlogged table has rows is judged by the size of its file, which needs no privilege and runs no code. So one whose rows were all deleted counts as having some, until it is vacuumed.
