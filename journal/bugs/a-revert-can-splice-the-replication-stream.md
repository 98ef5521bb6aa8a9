# A revert can splice two histories into one replication stream

Open. Wrong answer.

**Found by.** Reading the checks of the source's history, then shown with a proxy.

**How it shows.** The source's machine is reverted to a snapshot with its memory, and Tidemark's connections survive. The replica keeps a commit that the source has lost, lacks the one that took its place, and goes on. `tidemark verify` finds it.

All of this has to hold:
- Tidemark has sent nothing on the replication connection since the snapshot. Otherwise the server misses bytes that will never be sent again, and the connection times out. A running capture answers every 0.1 s under load.
- It has passed on no commit since the snapshot. Each takes a question on a second connection, which breaks in the same way. With the physical decoder there is one at most 25 ms before the commit, and one about 4 ms after; snapshot and revert would both have to fall in between. If something hides that, [the note on the source has fallen](a-source-that-went-back-beneath-its-sessions-was-followed.md).
- The new history's first messages are exactly as long as the lost ones, and their transactions have the same ids.

**Cause.** Capture reads each change once. Take two runs from one snapshot. In the first, the source commits A, and sends it. In the second it does the same, but is reverted while A is in flight, and commits B, which differs from A only in a value. It sends B
under the same TCP sequence numbers, so the receiver discards it as a repetition. Both go on alike. Every byte that Tidemark receives is the same in both runs: the protocol has no checksum over earlier messages, and no LSN, transaction id
or note depends on the value. In the first run it must go on, so it does in the second. A standby is in the same position, since a WAL record's checksum does not cover the records before it.

**Why it is open.** That is no proof that it cannot be avoided. A second reading, begun after the first has ended, does show the difference, and could come before the slot is confirmed. It is only expensive, and none was built:

| Second reading | Price |
|---|---|
| Decode all WAL again | Twice the decoding on the source, and a second slot |
| Compare the commit's time, by `pg_xact_commit_timestamp()` | The source has to restart with `track_commit_timestamp`. Blind to a commit of the very same time |
| Stream the raw WAL again, a second at a time, and compare checksums | 0.12 µs a row, and one more walsender. It would end this for the physical decoder, and proves nothing of a walsender's messages |
| Compare the WAL's bytes, by `pg_walinspect` or `pg_read_binary_file()` | Rights that a hosted source does not give, and logical messages cannot be compared with bytes |

The [digest](../one-way.md) is such a second reading, but only of the last few commits before a crash.

**How to avoid it.** Restart PostgreSQL before a reverted machine takes writes, or run `tidemark verify` afterwards.

**Test.** `revert_splices_the_replication_stream` in [it/known-issues](../../it/known-issues), expected to fail. Its proxy delivers the bytes of the second run. It reverts no machine.
