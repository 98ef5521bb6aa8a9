# Receipts: when a copy may be emptied

## The problem
A copy that was away during a restore may hold the only trace of confirmed commits. `Admissions` judged it by the capture attempt that had fed it. After a restore with
the machines' memory, one attempt reads both histories, and [the copy was overwritten](bugs/second-site-is-overwritten-if-the-node-is-restored-with-its-memory.md).

A fix had three bounds. Nothing more may be written or awaited on a commit's way. A copy that only lagged must be rebuilt without an operator, also if it died together
with the node. And it must not rest on the `setval` that each commit waits for today.

## Options
Only the first and the last were built.

| Option | Outcome |
|---|---|
| Record gaps of 10 s between commit times | Missed a short loss, a clock that went back too, and a lost data directory. Only those already on record are still read |
| The gate stores what it last asked each copy to publish | Exact while the gate lives. But a stored value is stale, so under load every copy that dies with the gate is beyond it, and needs an operator |
| The same, and the next gate extends it to the queues' end | Needs no operator, but a range of LSNs cannot tell two histories apart. A crash just after the restore loses data again |
| Store it before each publish | A write on the commit's way |
| **A checked LSN, and the very commits after it** | Chosen |

## The choice
Capture notes the gate, then asks a copy what it has published. If that is of its own history, all that the copy can ever have up to the noted LSN is too: a snapshot from
after the question has those commits, and one from before it would have to ask again.

Beyond that LSN a range proves nothing, so the receipt lists the commits, by LSN and time. Capture keeps the last 131,072 in two arrays, 2 MB. After a crash it gets them from the
stretch of WAL that it rereads anyway. For that, neither the slot nor the recorded commit may pass a copy that has no stored receipt. **So the slot is the receipt of every copy that has none,**
and nothing is written while all copies answer. An installation from before receipts needs no step either.

A receipt goes with the admissions, to ZooKeeper, the source and the first copy. At 600 bytes and 40 µs a commit it takes 4 characters for each, and usually holds a tenth of a second.

## What stayed
The plan was to delete `Admissions` too. That was a wrong guess. It still does what receipts do not:
- It judges a copy that was out of the configuration, for which the slot did not wait, and one that was away before receipts existed.
- It notices, by the source's note, that records were lost. Without that, a missing receipt would pass for "none was needed".
- It says what an operator's `resync --all` gave up, and that a restore in the middle of it is not covered.
- It lets a promotion compare two shards with no node running.

To do those by receipts, each copy would have to carry the number of the last one that it has passed, which is the same list again.

## Limits
- A commit is known by its LSN and its time in microseconds. A lost one passes if the present history has a commit of that very time, and no other between it and the copy's LSN.
- A row that a key update moves between shards is not judged by receipts, since a copy that capture cannot see would then stall its site. It [has its commit's time](bugs/a-copy-amid-a-lost-commit-handed-over-its-row.md) instead.
- A receipt ends at the gate of its time, and capture remembers 5 s of commits at 25,000 a second. A copy that returns to a longer backlog is beyond both within its first batch. Workers used to race capture for it; now they wait up to 5 s. [What remains](bugs/a-copy-that-capture-missed-on-its-return-needs-an-operator.md).
- Only what a copy has published counts. Rows above that were never confirmed.
- A copy that is taken out of the file while it answers gets no receipt, and is judged by the admissions alone.

## Details that the manual leaves out

### A copy that returns

A copy that was away may hold the only trace of commits that a restored source has lost. It is emptied only if its *receipt* has what it published.

| The copy | Its receipt |
|---|---|
| Answers capture, which asks up to ten times a second | None is stored. The slot is confirmed only as far as the copy is known to share the source's history |
| Has not answered for 3 s, or refuses connections | That LSN, and the LSNs and times of up to 32,768 commits after it. The log says *copy ... has a receipt*. It is kept in ZooKeeper, on the source and on the first copy |
| Returns | It is dropped once capture has seen the copy. Workers that connect wait up to 5 s for that |
| Has published something else | It is left as it is: *may hold WAL that the source has lost*. Save what you need, then give it an empty database or run `tidemark resync --all` |

So capture has to reach every copy. One that only the apply nodes reach follows as usual, but needs an operator if it has to be rebuilt.
