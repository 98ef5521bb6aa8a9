# What the fixes since `c97154d8` cost

```sh
./tidemark bench --source postgres --workload core --batch 5000000 --warm-up 8 --seconds 30 --backlog 800000 --catch-up 90 --peers none
```
Three runs of each commit in turn, with fresh seeds, on 32 cores that the source shares, Java 25 and PostgreSQL 18. The host had other tenants. All six took about 26 minutes.

| | `c97154d8` | `25d87ff3` |
|---|--:|--:|
| Lag p50, s | 1.2 / 4.6 / 2.6 | 11.9 / 8.9 / 8.6 |
| Lag p99, s | 7.4 / 9.2 / 6.6 | 14.5 / 13.0 / 12.8 |
| p99 of the source's own commits, s | 2.0 / 3.8 / 1.6 | 13.6 / 10.7 / 11.6 |
| Commits a second, of 25,000 | 24,601 / 23,872 / 24,469 | 20,457 / 21,568 / 21,237 |
| Drain, thousand rows a second | 296 / 214 / 262 | 201 / 218 / 226 |
| Reads | 16,468 / 16,631 / 16,140 | 17,534 / 16,482 / 17,455 |
| Of those, refused | 2 / 0 / 0 | 2 / 1 / 2 |

No read was wrong or failed, and every run ended with equal tables.

Lag counts from when a transaction was due, and most of the increase arose on the source. But the bench had changed too: its readers may now use parallel plans, on the source's cores.
The drain's median is 17% lower, and the ranges overlap.

## With the same plans for the readers
The lag phase alone, with `--phases lag --catch-up 60 --set-replica max_parallel_workers_per_gather=0`, on another such host. The six runs took 18 minutes.
The first of `c97154d8` met its limit of 200 s while the host was busy, and gave no figures.

| | `c97154d8` | `ac8715b4` |
|---|--:|--:|
| Seconds for which the cores waited for the host's | 201 / 13 / 4 | 75 / 6 / 32 |
| Lag p50, s | none / 0.19 / 0.21 | 3.86 / 0.28 / 0.98 |
| Lag p99, s | none / 1.2 / 1.3 | 7.0 / 1.5 / 4.5 |
| p99 of the source's own commits, s | none / 0.5 / 0.6 | 6.0 / 1.0 / 3.6 |
| Commits a second | none / 24,881 / 24,994 | 22,846 / 24,999 / 23,997 |
| The source's cores | none / 11.8 / 11.7 | 12.2 / 12.6 / 12.5 |
| The replica's cores | none / 10.3 / 10.0 | 9.7 / 10.2 / 10.2 |

No read was wrong, and one was refused.

**The source needs about 7% more CPU** in the one run with a quiet host, where the p99 is 1.5 s for 1.2 to 1.3. The lag rises with the host's load, so the medians (4.5 s for 1.2) overstate the product's share by an unknown amount.
The source is near its limit at this rate, and a few percent show as seconds. The likeliest cause is the second reading of the WAL before each commit is passed on; that was not tried alone.

## Under logical decoding
```sh
./tidemark bench --source postgres --size 0.2 --rate 5000 --phases lag --warm-up 5 --seconds 15 --set decoding=logical --set-replica max_parallel_workers_per_gather=0 --peers none
```
Three runs of each in turn, on 32 idle cores, with the source's default `track_commit_timestamp = off`.

| | `c97154d8` | `52fe9d73` |
|---|--:|--:|
| Lag p50, ms | 20 / 15 / 17 | 305 / 314 / 312 |
| Lag p99, ms | 129 / 26 / 28 | 504 / 511 / 680 |
| The source's cores | 3.1 / 2.9 / 3.2 | 3.0 / 2.8 / 2.9 |

**Commits show about 0.3 s later,** since they wait for [the second decoding](reading-the-walsender.md#the-second-decoding). Both kept up, and no read was wrong or refused. The bank's full rate was not tried with this decoder. Since then a large transaction [waits for its commit](no-streaming.md#cost).

## A switchover
`seconds_without_writes` of `tidemark switchover --no-verify`, for 500 tables of 100 rows with a `serial` key, no load, and PostgreSQL 15 on the same 32 cores:

| `c97154d8` | `52fe9d73` |
|--:|--:|
| 2.85 / 2.97 / 2.74 | 2.99 / 3.03 / 3.18 |

Writes stop about 0.2 s longer. The readers' further guards were not measured.
