# The source does not report every rollback

[No walsender streams any more](no-streaming.md), so the solution below has been removed.

## The problem
A [black-box fault test](experiments/audit/earlier.md#after-the-work-on-speed) killed `run` while a large transaction was inside a savepoint, which was then rolled back.
18,342 of the rolled-back rows reached the replica and were read there, with no error anywhere. That breaks promise 2 (readers see exactly the source's state), and had been possible ever since large
transactions were streamed.

The cause is in PostgreSQL, and was shown on 15.18 without Tidemark, and on 18.1 with it. A walsender whose start LSN lies inside a transaction is not allowed to
stream until it has reached that LSN, so it spills changes to disk. Later it streams those changes, but does not record that their
subtransaction has been streamed, and so sends no abort for it. We had trusted the absence of an abort.

## Options
- **Always start before any open large transaction.** The slot would be held back by it, and every commit since be sent again. And a
  walsender also spills when a row's large values are incomplete, which needs no restart.
- **No streaming.** A large transaction would hold up all others while it is sent.
- **Ask `pg_xact_status()` at the commit.** By then later changes have higher savepoint numbers, and a rollback is "all from this number on".
- **Ask at every change of subtransaction.** A loop with an `EXCEPTION` block would cost a query for each row.
- **Ask before each block of the stream, and before the commit.** Chosen.

A block never contains changes whose rollback was decoded before it, so a missed rollback lies between two blocks. A rollback also undoes all later savepoints,
so one query about the highest subtransaction id settles the usual case, and a binary search the rest. Capture inserts the abort
message that PostgreSQL left out into the stream, so no other code has to know. Transactions without savepoints, or too small to be streamed, cost nothing.

The price is one more connection while such a transaction is open, and one bit of memory for each transaction id that the source assigns meanwhile.
Without a free connection, capture fails and tries again. On a replica that an earlier version has written, run `verify`, and `resync` the tables that it names.

## What followed from it
We found two further defects by reading the code. Both stopped capture, and neither produced a wrong row:
- The query can report a rollback that lies further on in the WAL. The savepoint's DDL is then undone while its rows are still arriving. If the DDL had
  changed the type of a key, the rows could not be routed, and capture failed. Such a row is now treated like any other that does not match its table: it
  matters only if it is committed. Dropping the savepoint's later rows would not be enough, since it may continue under subtransaction ids that we have not seen.
- `MonotonicCommitClock` attributed a streamed logical message to the top-level transaction. A transaction whose only content was a large rolled-back savepoint with DDL then
  counted as a commit with a change. When the WAL is read again without streaming, that transaction is not sent, so the source was mistaken for a restored one. Tidemark's messages
  now count under the savepoint that they name, and other messages, which name none, do not count at all.

## Wrong guesses
- Our simulated source sent every abort, and our tests of savepoints and of restarts never had a restart inside a large savepoint that
  was then rolled back.
- The first regression test passed without the fix. Its slot had not been confirmed far enough, so the new walsender began before the transaction.
