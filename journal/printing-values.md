# Printing values from the physical WAL

## The problem
The physical WAL has rows as they are stored. Everything after capture works on `pgoutput`'s text, and a row's channel is a hash of its key's
text. The two decoders take turns on the same tables, so text that is merely equivalent (`1.0E23` for `9.999999999999999e+22`) would send one
row to two channels. The printers in `core.wal.tuple` must give the same bytes as the server's output functions, or refuse.

## Decisions
| Question | Chosen | Rejected, and why |
|---|---|---|
| Who prints | Java | The server, through a function that takes stored bytes. It needs a superuser, uses the source's CPU, and trusts malformed bytes |
| The allow-list | The output function's symbol and the type's length | Type OIDs. An extension's types have no fixed OID, and `citext` simply uses `textout` |
| A type without a printer | A doubt when a value of it is met. Nulls and dropped columns need only its length and alignment | Refusing the table, or the source, because of one rarely used column |
| Floats | Our own search for the shortest decimal (`ShortestDecimal`) | `Double.toString`. Java 17's is not always shortest, and later ones accept a midpoint between two floats, which PostgreSQL does not |
| LZ4 | The library aircompressor, passed in by `node` | Our own. pglz is our own, since only PostgreSQL uses it |
| Malformed bytes | Every read goes through a `DatumReader` that ends with the value, and every write through a `TextBuffer` with a limit | Checks in each printer. A missed one would print the neighboring bytes, which may be another database's |
| Reading the layouts | Cursors `WITH HOLD`, opened and committed in one round trip | Queries in an open transaction. A paused node would keep its locks on the catalogs, and a user's `VACUUM FULL` would wait for it |

## What differs between servers
- From 17 on, the two most extreme intervals are the infinities. In 15 and 16 the same bytes are finite.
- From 19 on, the lower half of a `pg_lsn` is padded to eight digits. Our first printer missed that; we found it by reading the source.
- `record_out` and `range_out` ask the C library what white space is. We have compared only on Linux, so other systems are refused.
- `xml_out` rewrites the XML declaration. One of over 200 bytes is a doubt.

## A wrong guess: missing values
A row that is older than a column gets that column's `attmissingval`, whose text we ask the server for. We first did so for every type that has a
printer. But an output function reads the latest catalogs, and not our snapshot. If an enum label were renamed while the layouts are read, rows from
before the rename would get the new label. We found that by reasoning and did not reproduce it. Now a missing value that contains an enum or a
composite is a doubt. Only the old row of a table with `REPLICA IDENTITY FULL` can lack a column, so that is rare.

## Evidence
`PrintedValuesTest` writes edge values and random ones of each type: alone, in an array and in a composite, at shifting alignments. It compares the
decoder's messages with `pgoutput`'s. With `-Dvalues.rows=4000`, no byte differed on any of 15, 16, 17, 18 and 19.
Apart from that, 20 million random bit patterns of each float type gave the same text as on 15.

We planted twelve faults, such as accepting a float's midpoint, rounding ties upward, and the wrong release for `pg_lsn`. The test caught eleven.
The twelfth did not skip a composite's dropped attribute, which in the test was so short that it lay within the next attribute's padding.
It is longer now, and that fault is caught too.

The suite's servers are built without LZ4. There, `Lz4BlocksTest` covers it with a stored row. `PrintedValuesTest` tries every method that its server
has, and passed with LZ4 on Debian's build of 15. LZ4 was not compared on later releases.

`RowPrinterTest` damages stored values of most types. Each must be printed or refused, with the same result whatever bytes surround it.

| One thread, Java 17, a busy machine, three runs | Million rows a second |
|---|---|
| Three `bigint`, a `timestamptz`, a `numeric` and 20 characters of `text` | 2.1, 2.8, 2.7 |
| One `double precision` | 6.8, 6.8, 6.8 |

## Values in a tail
[A tail](keepers.md) has no walsender, so there a value without a printer costs its table. Two ways to end that were weighed.

| | |
|---|---|
| The replica's server prints the stored bytes, through a function that is declared over the type's own output function | It would cover any extension's type. But it needs a superuser and the same stored form on both servers, and a mismatch crashes the server that is being promoted. An output function that reads the catalogs would silently print the replica's names |
| **More printers** | Chosen. They are compared with `pgoutput` like the others, and those sources now get the physical decoder every day |

That added `jsonpath`, `tsquery`, snapshots, `oidvector`, `int2vector`, `regconfig`, `regdictionary`, `cube` and `lquery`; `jsonb` that is nested more than 200 levels deep; and `xml` that begins with a style sheet or has other white space in its declaration.
The two alias types need `pg_ts_config` and `pg_ts_dict` to be followed, and the key words of each release. `regclass` would need all names anew after each temporary table.

## Left to the walsender
Of the types that are replicated by default, those of `isn`, whose hyphens follow a table of a thousand ranges, and PostGIS's `raster`. Of those that [have to be accepted](../docs/reference/data.md#values), all but `xml` and `tsquery`.
