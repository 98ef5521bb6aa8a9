# The source does not report every rollback

## The problem
An [independent check](experiments/audit/earlier.md#after-the-work-on-speed) killed `run` while a large transaction was inside a savepoint, which was then rolled back.
18,342 of its rows reached the replica and were read there, with no error anywhere. That breaks P2, and had been so ever since large
transactions were streamed.

The cause is in PostgreSQL, and was shown on 15.18 without Tidemark, and on 18.1 with it. A walsender that starts inside a transaction may
not stream until it has come to its starting point, so it spills to disk. Later it streams those changes, but does not note that their
subtransaction has been streamed, and so sends no abort for it. We had trusted the absence of an abort.

## Options
- **Always start before any open large transaction.** The slot would be held back by it, and every commit since be sent again. And a
  walsender also spills when a row's large values are incomplete, which needs no restart.
- **No streaming.** The batch would stop all other transactions while it is sent.
- **Ask `pg_xact_status()` at the commit.** By then later changes have higher savepoint numbers, and a rollback is "all from this number on".
- **Ask at every change of subtransaction.** A loop with an `EXCEPTION` block would cost a query for each row.
- **Ask before each block of the stream, and before the commit.** Chosen.

A rollback that was decoded before a block is not in that block, so a missed one lies between two. It takes all later savepoints with it,
so one question about the highest settles the usual case, and a binary search the other. The answer is put into the stream as the
message that PostgreSQL left out, so nothing else has to know. Transactions without savepoints, or too small to be streamed, cost nothing.

The price is one more connection while such a transaction is open, and a bit of memory for each id that the source gives out meanwhile.
Without a free connection, capture fails and tries again. A replica that an earlier version has fed needs `verify`, and `resync` of what that names.

## What followed from it
Both were found by reading, and stopped capture without a wrong row:
- An answer can tell of a rollback that is further on in the log. The savepoint's DDL is then taken back while its rows still come. If it had
  changed the type of a key, they could not be routed, and the attempt failed. Such a row is now an obstacle like any other misfit: it
  matters only if it is committed. Dropping the savepoint's later rows would not do, since it may go on under ids that we have not seen.
- `MonotonicCommitClock` filed a streamed notice under the whole transaction. One whose only content was a large rolled-back savepoint with DDL then
  counted as a commit with a change. Read again without streaming it is not sent, and the source was taken for a restored one. Our notices
  now count under the savepoint that they name, and other messages, which name none, not at all.

## Wrong guesses
- Our simulated source sent every abort, and our tests of savepoints and of restarts never had a restart inside a large savepoint that
  was then rolled back.
- The first regression test passed without the fix. Its slot had not been released far enough, so the new walsender began before the transaction.
