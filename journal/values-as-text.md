# Values travel as text, and are written by one function for each table

## The problem
Tidemark must carry any type, and write 120,000 rows a second in batches of a few dozen, where each statement costs as much as
several rows.

## Text or binary
Binary is wrong for some types (`regclass` is an OID of the source) and missing for others. Text always works, once both sessions
agree on `DateStyle` and the like. Decoding 700,000 messages without a socket took 1.31 s as text and 1.12 s as binary, and in a
walsender's profile the output functions were 6%; system calls were half. So text, with `pgoutput`'s own tag on each value, which
leaves room for binary.

## From text to rows
- **An array for each column** is what the [layout trial](experiments/layout/RESULTS.md) did. It needs a cast for each type, has no
  way to carry a column that is itself an array, and a function takes at most 100 arguments.
- **An array of row literals**, cast to a composite type, lets PostgreSQL call each column's input function. Chosen.

The statements live in a function on the replica, so a batch is one round trip whose text depends only on the tables in it, and the
check of affected rows aborts it on the server. Each statement finds rows through `LATERAL ... LIMIT 1`: a cached plan made when the
table was empty would otherwise scan it for ever after.

## Unchanged large values
An update leaves them out. Within a batch they are taken from the key's previous version, and otherwise from the stored row. When
the *key* changes, the new row may belong to another channel. A barrier across channels, or never slicing a table with a text
column, would both have cost every user. Instead the old channel copies the row to a `handover` table, and the new one waits for it.
That takes a round trip for each such row, so a bulk update of the keys of rows with large values is slow.

## Values of 100 MB
Carried whole, a value is copied at each step: into a chunk, into frames, out of them, out of the stage, into a row literal and by the
driver, and every channel may do so at once. Saving some of those copies would only have moved the limit. Instead capture cuts a value
above 2 MB into fragments, which travel and are staged like any change, and the row holds only its SHA-256. The replica joins them, and a
handover moves them between shards one by one. Apply's memory then does not depend on a value's size; capture holds the source's message,
once. With one heap of 512 MB for all roles, eight values of 100 MB in one transaction arrived in 35 s, on an overloaded machine.

The first copy gets whole rows from the driver, so each connection first asks the source how long its longest will be (`RowMemoryBudget`).

## What went wrong
The handover first used `::text`, which drops the trailing blanks of a `char(n)`: a silent difference, found by comparing every type
with the source.
