# More readers: full copies

## The problem
Four shards behind a head served 0.65 of one server's key look-ups, since the head alone spends more time on one than a single server does. Full copies need no head, but each has its own LSN,
and a balancer has to know which are current. The limit for four copies is four times one.

## Measurements
[`run.py`](experiments/full-copies/run.py): PostgreSQL 18.6, a million rows, skewed keys, 600 changed rows a second, and **one core for each server**, which also applies. libpq's `load_balance_hosts=random` spreads
eight clients for each server. Three alternating rounds of 5 s. pgbench checks that each look-up gives one row, and not its values. The machine was busy, with a load average of about 160 on 32 cores.

| Look-ups a second | One copy | Four copies | Ratio of the medians |
|---|---|---|---|
| Simple | 2,733, 1,414, 1,766 | 5,738, 7,327, 6,435 | 3.6 |
| Prepared | 6,599, 4,212, 6,230 | 19,158, 23,660, 24,743 | 3.8 |

Single rounds range from 2.1 to 5.6, so this is weak evidence for the goal of 3.3. An earlier run, in which the clients, the source and Tidemark shared the servers' four cores, gave 2.95 and 2.64.

### Under the load of `core`
`./tidemark scenario grow --variant copies --source postgres --size full --rate 1000`: 500 tables, four cores for each copy, and the other 16 for the source, the nodes and the clients. Twelve clients for each copy make prepared look-ups of skewed keys,
and check a value of each row. One run, on a busy machine with a load average of about 70.

| Look-ups a second | One copy, the mean of each in turn | Four copies | Ratio |
|---|--:|--:|--:|
| Round 1 | 11,821 | 43,417 | 3.67 |
| Round 2 | 14,194 | 46,977 | 3.31 |
| Round 3 | 9,459 | 35,052 | 3.71 |

**The goal of 3.3 is met at this load,** barely in one round. No look-up failed, and none of the checker's 17,816 reads was wrong.

At 10,000 transactions a second the quiet machine was full: lag was 1 to 3 s, one copy served 4,000 look-ups a second and four 18,000. That was a single round, and its one copy also served the checker, so the ratio means little.
Every copy applies all writes, so copies add only the cores that apply leaves. The bank's load needs a machine for each.

### Changing sites
A reader that changed sites at every statement went back in 58 of 6,133 reads. With `wait_for_lsn` before each, it did in none of 3,571.

## The health check
| Option | Verdict |
|---|---|
| HAProxy's `pgsql-check` | It only begins a login, so a site that is behind or refuses readers passes |
| An external check with `psql` | A process for each check, and a password in HAProxy's configuration. Not tried |
| **`/readyz` with the site and head** | HAProxy fills both in from the server's name. Without a gate every site fails, so the example has a second backend |

HAProxy 2.6 with `deploy/haproxy.cfg`, three sites of one server, one run:

| Event | |
|---|---|
| A site stalls, with 5 s of lag allowed | Left out after 7.3 s |
| It goes on | Back after 2.0 s |
| A site is retired | Left out 2.1 s after the command ended |
| Tidemark is killed | All three servers are used, **also the retired one**, which answers with 40001 |

Heads and TLS were not tried with HAProxy.
