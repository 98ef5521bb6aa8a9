# A cluster on separate machines

The rig behind [the sizing page](../../../docs/operating/sizing.md). It is not part of the build. Each machine needs root, Java, Python 3 and a user
`postgres`, and the machines must know each other's names.

| File | What it does |
|---|---|
| `kit.sh` | Builds this checkout, and gathers all else that a machine needs |
| `cluster.py` | Prints the cluster file for the machines that you name |
| `machine.sh` | Starts what that file gives one machine: a PostgreSQL server, a node, or both |
| `Drive.java` | Loads a PostgreSQL source, checks every read of each site, and times a standby beside them |
| `usage.py` | Records what keeps each machine's processors busy |
| `loads.jsonl`, `faults.jsonl` | What `Drive.java` printed for the sizing page. The faults came at seconds 10, 40 and 71 (nodes), 101 and 118 (heads), 134 and 195 (copies), 155 and 216 (second site), and 249 (all) |
| `first-runs.jsonl` | What `tidemark generator check` printed in [the runs on 99 machines](../../many-machines.md), with each timeline cut down to the worst lag of each second. Their rig is in the history, at `c980b8b9` |

Copy the kit to every machine, and `cluster.toml` and `certs/` into a folder there, here `/var/lib/trial`. On a fresh virtual machine, run `machine.sh /var/lib/trial warm` first.

## The bank's cluster, from PostgreSQL

```sh
./kit.sh /tmp/kit
./cluster.py --source postgresql://tidemark@source/bank --coordination n1,n2,n3 --queue n1,n2,n3 --capture n1,n2,n3 --gate n1,n2,n3 \
  --heads h1,h2 --copies c1,c2 --apply c1,c2 --recovery far far-apply > cluster.toml
/tmp/kit/tidemark certs --config cluster.toml

# On the source and the standby:
machine.sh /var/lib/trial start source
machine.sh /var/lib/trial start standby standby
# On the clients' machine:
machine.sh /var/lib/trial drive source standby bank main=postgresql://postgres@h1,h2/bank recovery=postgresql://postgres@far/bank \
  lag:25000:0:50 lag:{15,25,30,35,40}000:3:25 share:40000:8
# On all others, once that has made the role tidemark:
machine.sh /var/lib/trial start "$(hostname)"
```

For faults, give the steps `at:70 lag:15000:1:305`, so that second 0 of each timeline is 70 s after the start. Whatever runs the machines has to cut their power, and to run `start` again.

## Ten times the bank, from the generator

```sh
m() { seq -s, -f m%g "$@"; }
./cluster.py --source generator://g:7400 --coordination $(m 10 12) --gate $(m 10 11) --queue $(m 12 20) --capture $(m 14 27) \
  --heads $(m 28 29) --copies $(m 30 57) --apply $(m 30 57) channels=196 captures=7 apply.connections=4 > cluster.toml

# On g:
machine.sh /var/lib/trial generator --workload bank --rate 250000 --size 10 --seed 1 --listen 0.0.0.0:7400
# On the others. Start m14 to m20 some 15 s late, so that the captures beside bookies are the spares.
machine.sh /var/lib/trial start "$(hostname)"
# On g, once "tidemark status" shows every copy following:
copies() { seq -s, -f postgresql://postgres@m%g/bank "$1" 2 57; }
machine.sh /var/lib/trial check generator://g:7400 postgresql://postgres@m28,m29/bank \
  --warm-up 90 --seconds 90 --fan-out --copies $(copies 30) --copies $(copies 31)
```
