# The recorder of the fault runs

What produced [docs/faults.md](../../../docs/faults.md). It is kept as it ran, but for the Java's formatting, and is not part of the build.
It needs only the PostgreSQL JDBC driver, and reaches the database `bank` as `postgres`, without a password. It starts no node and
makes no fault: that is left to whatever runs the machines.

| File | What it does |
|---|---|
| `real.sql` | The source's tables, and the function that is one transaction. Writer 32 also changes the schema |
| `Real.java` | 33 writers on the source and readers on each head. It only records, in `tx`, `rd` and `err` |
| `real.py` | Judges that record: every row follows from each writer's count, and the counts from the LSN |
| `Gen.java` | Readers for the generator's `bank`. It judges them against the log of a second, identical generator |

From a real PostgreSQL:

```sh
psql -h SOURCE -U postgres bank -f real.sql    # then start Tidemark
javac -d classes *.java && mkdir record
java -cp classes:postgresql.jar Real record SOURCE HEAD1,HEAD2    # until it is killed
java -cp classes:postgresql.jar Real record - HEAD FINAL_LSN      # after a promotion
python3 real.py record
```

`VIOLATIONS` must be 0. Errors are counted, but not judged. The table `extra` comes and goes, so 42P01 is right for it only while
writer 32's count does not end in 3, 4 or 5: hold the times in `err` against the reads around them.
