# Types that the replica cannot have, locales and encodings

A user's collation, a base type or a single byte without a UTF-8 form stopped the whole replica. A generated column under another locale,
and a head with another locale than its shards, gave wrong answers. `OwnTypesTest`, `LocaleTest` and `EncodingTest` have these cases.

## A stand-in under the type's own name

If the replica cannot create a type, its values are kept as text. Rewriting every use of such a type to `text` would need a recursive walk for each column, inside users' DDL. And only the replica knows whether
it can install an extension. So the type keeps its name and is a domain over `text` on the replica: columns, arrays, domains and composites
that use it need no change. Only row types, whose names belong to the views, and built-in types such as `regclass` are declared as `text`.

A domain takes no type modifier, which would have left out `vector(3)` and `geometry(Point, 4326)`. We decided against telling the source which extensions the
replicas have: the answer differs between servers and over time. Instead, if Tidemark is a superuser, it creates a base type from `text`'s own functions.

One mistake: a transaction with an old snapshot can see two versions of a catalog row, so a scalar subquery on `pg_class` failed in the
event trigger. `SchemaChangeTest` found it. All such subqueries have `LIMIT 1`.

## Generated columns are judged on the replica

Demanding the source's locale of every replica would be simplest, but would refuse replicas that are right today, such as UTF8 for a LATIN1
source. Giving columns the source's collation explicitly would change how keys are hashed. So each server parses the expression before it creates
the column, and refuses it if the parse tree uses the default collation or the encoding and those differ. Functions count as dependent unless they
are on a short list: a wrong refusal has a message and a fix, and a wrong value has neither.

## Capture converts text

The walsender converted text to the client's encoding, and ended the stream at a byte that has no UTF-8 form. Such a byte could be in any row, or in the
prefix of any user's logical message. Decoding sessions now ask for no conversion, and capture converts. Java's charsets are not defined by PostgreSQL's tables,
and the initial sync is converted by the server, so the two could disagree about a key. Capture therefore asks the source for its whole conversion table when
it connects. A source in UTF8 needs none of these steps.

The first version converted each value into a buffer of its own and then copied the row, so a large row was in memory several times. Now one pass measures,
a second writes into an array of the exact size, and a change whose copy would not fit closes its table like any row that is too large.

Definitions have the same problem, which a trial of five statements showed: with such a byte in a default, an enum's label, an index or a name, the
event trigger made the user's own command fail. The trigger now writes a description that it cannot convert in hex, and capture decodes it with a substitute.

## What describing costs

On PostgreSQL 15, best of 12 runs in one session on a busy machine, planning and execution: `column.sql` for one column takes 0.11 and 0.03 ms
(it was 0.03 and 0.01), and `types.sql` for one domain 1.1 and 0.7 ms (0.7 and 0.3). In a session's first use, planning takes 1.1 ms (0.5) and 4.8 ms (2.2).

## The exact rules

The manual has the main cases. These are the finer ones.

- **A value without a UTF-8 form**, such as byte `0x81` in `WIN1252` or invalid UTF-8 in `SQL_ASCII`, closes its table. The table
  opens by itself once the value has been corrected on the source. Such bytes in a table's or column's name or in a generated
  column make the table unsupported; in an enum's label or an index they become the character `0x1A`, and a promotion leaves out,
  and lists, a definition that contains them. Capture converts the text of such a source, so a row that is not all ASCII counts
  twice towards the limit below.
- **Large values** are sent in fragments. One change must fit in 45% of the heap that capture has for buffers, as text: with the usual 512 MB, that is
  230 MB of text or 115 MB of `bytea`. Under `FULL` the old row counts too. A row's smaller values may take 16 MB together. A
  larger row closes its table until it is shortened or deleted, or `TIDEMARK_OPTS=-Xmx4g` gives more. A change of
  the heap counts for the rows that are written after it; at an earlier row that no longer fits, capture stops and names the heap that it needs. A row's text cannot exceed PostgreSQL's 1 GB. Later commits wait behind it.
- A range over text without a collation of its own orders its bounds by the replica's locale. Under another one, a value may be refused, which
  closes its table. A multirange is sorted and merged as it is read in, so its tables are closed unless the replica has the source's
  encoding, locale and version of that collation.

A type of an extension that the replica's server lacks, or that Tidemark's role may not install, is not kept as text: its tables are closed until
the extension is there, and `check` says so. If a type of your own on the replica has the name of an extension's type, the tables that use it are closed until you
rename or drop yours.
