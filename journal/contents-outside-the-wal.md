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

## What a check of it found
Pagila (its schema of December 2022) was promoted to one server and to three shards, and both sides' dumps were compared.

- **A time zone on the database was refused,** although the gate carries it: the list of what is never made had all of the database's settings. It now has only those that are not carried.
  The gate is some seconds late, so the promotion stores the closed source's settings, and sets them in steps of its own.
- **The database's owner differed, with exit code 0.** An application that owns its database could then create nothing in `public`. Handing the database over would also give that role the replica's own objects in `public`,
  so the promotion refuses and prints the statement.
- **The contents were staged on a server that need not become the primary.** That is decided after the fence, when another copy may have overtaken it, or the staged rows may have taken its room.
  The step for large objects then failed for good, with the source closed. Worse, a server could have an earlier attempt's rows. Staged tables now bear the LSN of their stop, and the primary fetches them from whichever copy has those.
  Fixing the primary before the fence was rejected: a head may publish beyond that copy until it is fenced.

## A rough edge
Whether an unlogged table has rows is judged by the size of its file, which needs no privilege and runs no code. So one whose rows were all deleted counts as having some, until it is vacuumed.

## Details that the manual leaves out

### A planned promotion equals the source

Once the source is closed, the command copies what the WAL does not carry: **large objects**, with their owners, privileges and comments, and **the rows of unlogged tables**. That needs a superuser on the replica,
and writes stay stopped meanwhile. It also reads the database's settings that change answers, such as its time zone, once more.

For anything else in which the result would differ, it refuses before it stops the source, and prints the line for `accept` that names just that. `--accept ENTRY` does the same.

```toml
accept = ["without:table public.drafts", "without:the stored rows of materialized view public.month_end"]
```

| It refuses for | When |
|---|---|
| Large objects | The source's role may not select from `pg_largeobject`; the replica lacks one of their roles, or has an object with one of their numbers |
| An unlogged table's rows | It is excluded, cannot be read in full, is a partition or a child, or has a generated column, or a type other than an enum or a plain built-in one |
| An excluded table, a foreign table, the rows and sequences of an extension | Always |
| A materialized view with rows | Always. It is refreshed, and so may get other rows than the source has stored |
| The database's owner | It is neither a superuser nor Tidemark's role, and the replica's database has another. Run `ALTER DATABASE ... OWNER TO` there first; after `--source-lost`, do so unasked |
| A definition that is never made | Always |
| A grant or policy | The replica lacks its role |
| Ordinary roles' functions, views and rules | Tidemark's role on the replica cannot act as every owner |
| What needs any of these, such as a view on an excluded table | Always |

Some definitions fail only when they are made. The database then takes writes, but the command ends with 1. Remove the cause or accept it, and run it again.
