# Reading a walsender

The trials of [the journal](../../reading-the-walsender.md), kept as they ran.

| File | |
|---|---|
| `stick.py` | Runs by itself |
| `backlog.py` | Wants a trusting server on port 31900, with the bank's `schema.sql`, a `pgoutput` slot `s`, 60,000 transfers behind it, and then a row with the text `FINISHED`. Publications: `p` for all tables, `pi` for their inserts, `pu` for the rest, `p0` empty. `python3 backlog.py '[dict(buf=16, period=1, take=16), dict(unix=1, period=.3)]'` |
| `live.py` | The same server, while `pgbench` calls `transfer()`. `python3 live.py '[dict(), dict(buf=12, mss=4000)]' 12` |
| `trials.patch` | For `34f4b8a`. Two walsenders (`PAIR=1`), a Unix socket (`UNIX=1 NAP=300`, with `--set-source unix_socket_directories=/tmp`), other windows (`WIN`, `MSS`, `BEHIND`), and each stage's timing while `/tmp/tm-trace.on` exists |

`Pacing.java` reads a walsender on another machine with several windows, and `Lag.java` takes the lag of a running Tidemark between separate machines.
Each says how to call it. They need the JDBC driver, and `Pacing` needs `--add-opens` for `java.base/java.net` and `java.base/sun.nio.ch`.

`decoders-that-stay.patch` is for `3dd590be`; see [the default decoder](../../the-default-decoder.md#logical-decoding-at-the-banks-load).
