# A resync that sites wait for

## The problem
Since [sites wait for a closed table](waiting-by-default.md), a resync's time is everybody's lag. A change of type took the source 3.9 s for 3 million rows, and the site waited 24 s.
Beside a report on another table, a rewrite of 90 partitions with a million rows left all tables 260 s behind. The goal is twice the source's own time.

**The roofline.** The source rewrites a narrow row and builds two indexes in 1.3 µs. The replica has to do the same work, and can spread the load over many connections.
The initial sync shows what is possible: 1 µs a row.

## Where the time went
[The script](experiments/resync-speed/rewrite.sh), with `pg_stat_statements` on both servers, for 90 partitions beside a report that was 20 s old. The site waited 101 s, on four busy cores.

| Cause | Evidence | Change |
|---|---|---|
| A worker's look at a barrier counted the rows of `tidemark_data.channel`. An old snapshot keeps every version of those, thousands more each second | 24,259 looks took 476 s, or 20 ms each. All other statements together took under 45 s | The count steps from one channel's newest version to the next: 0.6 ms a look |
| Each table had its own snapshot, three new connections and four barriers | 210 ms a table, one after another | Up to 32 tables share the message that begins them, the snapshot, and the message that reopens them (`OpenSeveral`): 3 snapshots and not 90 |
| Its storage was made twice, at the closing and at the token | 180 of each `CREATE` | Storage without a page is kept |
| One reader, and three pieces on their way, so that other tables do not lag | | Three readers. If a site waits for the table, 12 MB are on their way. If all do, the rows may fill half of the queues |
| Secondary indexes were kept up row by row | 35 µs a row, in an earlier run | A waiting site builds them at the barrier that reopens the table: 12 µs a row over all connections, and then 0.3 µs |

Only the first change was measured by itself. The machine had a load of 100 to 450 meanwhile, so the others' own gains are known only by these counts.

## Options
| | For | Against |
|---|---|---|
| One job for the initial sync, a rebuild and a resync, which loads each copy directly | No row passes the queues; perhaps 1,500 lines fewer | A copy that is away or behind misses the rows, and needs the source again, or a peer. A site that waits could then lose the table with the source. Not built |
| **The queues carry the rows, without restraint** | Every copy gets them whenever it comes, as before. The simulation needed one more step | Two mechanisms remain. They share only the reading of a snapshot |
| Build the key afterwards too | The load's 12 µs are mostly the key's, by our guess | The replay needs the key, so it takes one more barrier, and storage without a key is a new state for a promotion and a rebuild. Not built |
| Build the secondary indexes concurrently, after reopening | The site waits less | That build waits for the report, so readers would have no index for ten minutes |
| Repeat the `ALTER TABLE` on the replica | No row is sent | An event trigger is not told whether there was a `USING` |

## Measured
32 quiet cores, PostgreSQL 15, 500 transactions a second, and a report that was open from 15 s before. One run each.

| 10 million rows with a key and one index | The source | The site waited | |
|---|---|---|---|
| One table | 12.8 s | 17.8 s | 13.5 s for the rows, 2.6 s for the index |
| 90 partitions | 16.9 s | 20.3 s | 6.4 s for the indexes, one after another |

A report of ten minutes was tried only on four overloaded cores, where Tidemark got a third of one. There 2 million rows in 90 partitions took the source 8 s, and the site 142 s. No statement read
unusually many pages, a look at a barrier took 0.8 ms, and a run without a report had not ended after 110 s either. The first run also showed a group's tables reopening a few at a time, so they now wait for the whole group if all sites do.

## Not done
- **A requested resync still refuses the table's readers,** so `MissedChanges` and `MissedReplay` stay. The table would have to stay open while its rows go to second storage, with each change both applied and deferred. The last commit
  would swap the storage and replay. Moved rows and fragments would then be used twice under one id, early writes would have to leave the table alone, and a rebuild would have to void the token.
- A table whose key cannot be hashed has one channel, and is loaded by one connection.
- Nothing is read before the source's rewrite has committed, since it holds the table's lock.

## Wrong guesses
- We expected the report to slow the resync through hot rows of the users' tables, or through an index build that waited for it. It was one `count(*)` of forty rows.
- With a wider window alone, a busy replica that was reopening tables counted as late, which slowed the rest to four pieces a second. By reading, a `CREATE INDEX CONCURRENTLY` on the source would have ended it.
