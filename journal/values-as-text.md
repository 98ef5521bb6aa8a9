# Values travel as text, and are written by one function for each table

## The problem
Tidemark must carry any type, and write 120,000 rows a second in batches of a few dozen, where each statement costs as much as
several rows.

## Text or binary
The binary format is wrong for some types (a `regclass` is an OID of the source) and missing for others. Text always works, once both sessions
agree on `DateStyle` and the like. Decoding 700,000 messages without a socket took 1.31 s as text and 1.12 s as binary, and in a
walsender's profile the output functions were 6%; system calls were half. So values travel as text. Each keeps `pgoutput`'s own format tag, which
leaves room for binary later.

## From text to rows
- **An array for each column** is what the [layout trial](experiments/layout/RESULTS.md) did. It needs a cast for each type, has no
  way to carry a column that is itself an array, and a function takes at most 100 arguments.
- **An array of row literals**, cast to a composite type, lets PostgreSQL call each column's input function. Chosen.

The statements live in a function on the replica. So a batch is one round trip, whose SQL text depends only on the tables in it, and a wrong
count of affected rows aborts it on the server. Each statement finds rows through `LATERAL ... LIMIT 1`; otherwise a plan that was cached when the
table was empty would keep scanning the whole table.

## Unchanged large values
The WAL record of an update leaves out TOASTed values that did not change. Tidemark takes them from the key's previous version in the same batch, or else from the stored row. When
the *key* changes, the new row may belong to another channel. A barrier across channels, or never splitting a table with a text
column over channels, would both have cost every user. Instead the old channel copies the row to a `handover` table, and the new channel waits for it there.
That takes a round trip for each such row, so a bulk update of the keys of rows with large values is slow.

## Values of 100 MB
If a value is carried whole, it is copied in memory at each step: into a chunk, into frames, out of them, out of the staging table, into a row literal and by the
driver, and every channel may do so at once. Avoiding some of that copying would only have moved the limit. Instead capture splits a value
above 2 MB into fragments, which travel and are staged like any change, and the row holds only the value's SHA-256. The replica joins the fragments. When a key update
moves the row to another shard, they are transferred one by one. The memory that apply needs then does not depend on a value's size; capture holds the source's message,
once. With one heap of 512 MB for all roles, eight values of 100 MB in one transaction arrived in 35 s, on an overloaded machine.

The initial sync gets whole rows from the driver, so each connection first asks the source how long its longest row will be (`RowMemoryBudget`).

## What went wrong
Rows that moved between channels were at first converted with `::text`, which drops the trailing blanks of a `char(n)`. Nothing reported the difference; we found it by comparing every type
with the source.
