# The baseline

Later versions are measured against commit **`c4e923e`**, the first that did the whole job and met its two targets. The bench's
options and output stay as they were there.

One machine: 32 cores (AMD EPYC, virtual), ext4 with fsync on, Java 25, PostgreSQL 18, the cluster shape `small`, 40 channels, skewed
keys. Every run is listed. None had a violation or a refused read.

## Lag at the bank's load, from the generator
`./tidemark bench --phases lag --seconds 300`. The target was a p99 under 250 ms, and lag that does not grow.

| Seed | tx/s | p50 | p99 | p99.9 | Worst, ms | Seconds above 1 s | Grows | Reads checked |
|---|---|---|---|---|---|---|---|---|
| 77309345 | 25,010 | 17.4 | 80.6 | 130.9 | 235.8 | 0 | no | 62,453 |
| 476656966 | 25,005 | 17.5 | 33.0 | 95.2 | 205.3 | 0 | no | 62,675 |
| 1271417697 | 24,984 | 17.4 | 34.0 | 113.7 | 247.3 | 0 | no | 62,521 |

| | Queue | Capture | Gate | Apply | Replica, with the checker's reads |
|---|---|---|---|---|---|
| Cores | 0.9 | 0.5 | 0.1 | 1.2 | 3.6 |
| Peak resident MB | 457 | 495 | 191 | 450 | 2,216 |

## Draining a PostgreSQL backlog
`./tidemark bench --source postgres --phases drain`: a million transactions, 4.8 million rows. The target was to beat one native
subscription. Tidemark's time includes 3 to 4 s for starting the capture process.

| Seed | Tidemark, s | rows/s | Native, s | rows/s | Ratio |
|---|---|---|---|---|---|
| 970502162 | 36.9 | 130,252 | 54.8 | 87,595 | 1.49 |
| 626097190 | 32.6 | 147,396 | 54.0 | 88,946 | 1.66 |
| 1918195280 | 41.2 | 116,663 | 54.9 | 87,495 | 1.33 |

Only the second run had the host to itself. The walsender is the limit: see [reading it](reading-the-walsender.md).

## Where it is weak
- **The bank's load from a real PostgreSQL is not held.** In one run of 15 s shortly before this commit, on a disturbed host, the source
  committed 23,100 of 25,000 transactions a second, and lag was about 2 s and growing.
- A backlog from the generator drained at 449,000 rows a second, start included (one run, also shortly before).

## What the fixes after the first release cost
`./tidemark bench --source postgres --source-network namespace --phases lag,drain --warm-up 12 --seconds 20 --backlog 400000 --peers physical`, alternately,
on 32 cores with fsync on. No read was wrong. Sites wait by default in the later commit, and so commit twice for each published LSN.

| Three runs of `bank` | `c980b8b9` | `66a505b4` | The standby beside them |
|---|---|---|---|
| Lag p50, ms | 33, 45, 70 † | 55, 33, 3,901 † | 2.6 to 6.2 |
| Lag p99, ms | 86, 264, 360 † | 642, 127, 4,444 † | 6.8 to 34 |
| p99 of the source's own commit, ms | 9, 10, 87 † | 11, 9, 4,178 † | 6.5 to 33 |
| Cores of the replica, with the checker's reads | 4.3, 4.4, 4.8 | 4.9, 4.2, 4.8 | 1.1 to 1.2 |
| Draining 1.9 million rows, thousand a second | 218, 225, 220 | 193, 245, 189 | 273 to 519 |

† The host withheld 117 and 254 processor-seconds, and in the later commit's run the source itself fell 4 s behind.

The lag is too erratic at this load, where one walsender is nearly full, for three runs to show a difference. Two of the three drains are 13% slower than the first release's, and one is 10% faster.
