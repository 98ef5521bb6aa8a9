# Moving a role from a slow or half-cut machine

## The problem
A leader was replaced only for its silence. A capture that was cut off from the source or had a narrow link, a gate that was cut off from the heads, and a head with a slow disk
all kept their roles beside healthy spares. The lag grew for as long as the fault lasted, and the status blamed the database.

## Options
Only the last was built.

| Option | Against |
|---|---|
| A leader resigns when it makes no progress | Every outage of a database, lock or large transaction would rotate the leaders |
| All nodes always time all servers | A hundred nodes and copies are 10,000 connections, and noise could move a role while nothing is wrong |
| Each node judges itself from the others' reports | It does not know the lag, and two can step back together |
| **The gate asks for timings when something is held up, and demotes a node that does far worse than another** | The question costs about 2 s more |

`NodeComparison` decides. Its verdicts and the nodes' reports go through ZooKeeper, so a gate can demote itself and its successor knows. A demoted leader resigns, and a demoted apply
node leaves the gate. Safety is not involved: these are the takeovers that a kill causes. A demoted node still takes a lead that no other has taken for 3 s.

## Not moving back and forth
- The suspect's *fastest* of seven answers is compared with the other's *median*. A pause for garbage collection, or one lucky answer, changes neither.
- Most others must be far better, with half of the role's servers or more ([why](#saturated-machines)).
- The other must be far worse with no server. Silence weighs more than slowness.
- Work can be what makes a link slow, and an idle narrow link is quick. So a slow node stays demoted until there have been ten minutes without lag, and is no candidate
  meanwhile. If every link is too narrow, the role visits each node once, and stays with the last.
- A server that is full or shutting down answers only those that are connected already, so its refusal counts as "unknown".

Heads are compared in the same way by the time of a commit (`HeadCommitTimes`). Spares commit only while the active head is slow.

## What went wrong
- The simulation moved a healthy head after 3.7 s: the start of an action was never recorded.
- A head that had been left lost its timings with its session, so the status did not name it. The scenario found that.

- Capture also times the gate's node, to find a cut between the two. With a real narrow link on the node that had both roles, that node was the quickest to reach *itself*, and so kept capture.
  Between nodes only silence counts now.

## Saturated machines
Roles moved three times where all machines were merely busy:

| Where | Role | Its answer | The rival's |
|---|---|---|---|
| 48 machines | Apply | 23 ms from a copy that it did not apply to | 0 ms, on that copy's own machine |
| The same | Gate | 20 ms from one of 28 copies | 1 ms; an idle spare |
| The promise check on four overloaded cores | Gate and apply | 21 ms from one of its copies | 0 ms, on the same cores |

One server and one rival were enough. With 28 nodes and 16 servers that is 12,000 comparisons twice a second, and some pair always passes. The demotion probably made things worse:
the apply node's copy had to go to another busy node, and never caught up, while a slow node stays demoted for as long as there is lag. **The wrong guess** was that work slows a machine by far less than eight times.

| Change | What it ends |
|---|---|
| More than half of the rivals must be far better | A rival on the server's own machine, whose answers cross no link |
| The node must be slow with half of the servers or more | One unlucky path among many |
| The floor is 50 ms, and was 20 | A full machine beside an idle spare. A full link of 2 Mbit/s took 187 ms |

`NodeComparisonTest` draws such machines, and in the simulation the leading gate is always late with one server. Not built: subtracting the node's own wait for a processor, which would hide a starved machine;
and comparing only with rivals that have idle processors, which would hide a narrow link on a busy day.

## Measured
The worst lag, in one run each. Before, each but the apply node's was measured to grow until the fault was mended.

| Fault | In the small scenario | In [network namespaces](two-of-three.md#measured) |
|---|---|---|
| The active head's disk takes 300 ms a sync | | 1.6 s |
| The gate is cut off from the copies; from the heads | 7.2 s | 5.4 s, and no read refused |
| An apply node is cut off from its copy | 5.9 s | |
| Capture has a narrow link | 8.4 s | **34 s,** at 2 Mbit/s on four overloaded cores. The demotion took 17 s, and the takeover 14 s |

## Saturated machines
Roles moved three times where all machines were merely busy:

| Where | Role | Its answer | The rival's |
|---|---|---|---|
| 48 machines | Apply | 23 ms from a copy that it did not apply to | 0 ms, on that copy's own machine |
| The same | Gate | 20 ms from one of 28 copies | 1 ms; an idle spare |
| The promise check on four overloaded cores | Gate and apply | 21 ms from one of its copies | 0 ms, on the same cores |

One server and one rival were enough. With 28 nodes and 16 servers that is 12,000 comparisons twice a second, and some pair always passes. The demotion probably made things worse:
the apply node's copy had to go to another busy node, and never caught up, while a slow node stays demoted for as long as there is lag. **The wrong guess** was that work slows a machine by far less than eight times.

| Change | What it ends |
|---|---|
| More than half of the rivals must be far better | A rival on the server's own machine, whose answers cross no link |
| The node must be slow with half of the servers or more | One unlucky path among many |
| The floor is 50 ms, and was 20 | A full machine beside an idle spare. A full link of 2 Mbit/s took 187 ms |

`NodeComparisonTest` draws such machines, and in the simulation the leading gate is always late with one server. Not built: subtracting the node's own wait for a processor, which would hide a starved machine;
and comparing only with rivals that have idle processors, which would hide a narrow link on a busy day.

A second cause was in the timer, which renews its session every 30 s. It counted the pause and the new connection as silence. On starved cores two healthy spares were demoted in turn, at about those times; that this was why is a reading of the code.
Silence now counts from a question, or from a connection that fails or takes 4 s.

**30 saturated minutes then moved no role:** `scenario failover --variant saturated --workload core --size small --rate 200 --stretch 600`, with everything on four cores beside four spinning threads and some builds.
The lag was above 1 s for 456 s, and 21 s at worst, so the nodes were compared for minutes. All 88,753 reads were right. That was before three slow answers sufficed.

## A real narrow link
[`links.py`](experiments/failover/links.py) has three nodes in network namespaces, and a load of 0.5 MB a second. One run each, on a shared host.

| Capture's node | The promise check, before | Now | `links.py` | Of which until the verdict |
|---|---|---|---|---|
| Has 2 Mbit/s each way | 25.5 and 34 s | 13.9 s | 11.7 s | 11.0 s |
| The same, and three slow answers are enough | | 13.8 s | 10.6 s | 10.7 s after the fault |
| Loses the source alone | 10.5 s | 9.5 s | 7.8 s | 6.5 s |

The other changes were not measured one by one, and the earlier runs had a busier host. A slow node now leaves all its roles in one verdict: before, each role needed its own, and capture's once took 24 s.
Questions are 200 ms apart, where they were 300. Silence takes 2 s, where it took 3, and reports are polled every 200 ms.

The verdict is nearly all of the time. The guess that it waited for seven slow answers was mostly wrong, as the second row shows. More likely the timers' connections and the reports lose packets on the full link. That was not traced.

## Not covered
Links to the bookies are not timed, so a capture that loses only those keeps its role. Nodes are not compared during the initial sync. A link that is too narrow but queues
for less than 50 ms is not noticed, and neither is one that is slow to fewer than half of a role's servers. In the simulation only gates are demoted, and only for silence.

## A slow node's ZooKeeper server
With 2 Mbit/s on the leading node, the promise check saw the roles move after 11 s, and yet nothing was published until the link was mended. The guess is that the slow node still led ZooKeeper, or served the others' sessions.
So a node that is demoted for being slow now takes its ZooKeeper server out of the quorum for 3 s, once, if the others are a majority.

In the run above, the others lost their connections 0.5 s after it had stepped aside, and a new gate had opened the site 0.3 s after that. **No run compares with and without it.**
`GuardedQuorumPeerTest` shows that such a server returns as a member that counts.

## Details that the manual leaves out

### Slow and half-cut machines

While a site is more than 1.5 s behind or waits for a closed table, or a copy is away or trails the others, all nodes time the servers concerned.

| A machine gives way | If | It may work again |
|---|---|---|
| Capture, gate or apply node | A server that the role needs has not answered it for 3 s, and answers another node | 10 s after that has ended |
| The same | Its fastest of seven answers takes 50 ms or more, and eight times the median of most other nodes, with half of the servers or more, while a site is behind or waits for a table | After ten minutes without lag, or when it restarts |
| The same | Its host withholds 30% of its processor time for 5 s (Linux's `steal`), and over twice what another node loses, at such a time | The same |
| Active head | Its commits take 250 ms or more for 3 s, and eight times a spare's | At once. There is no second such move until the new head has been quick for ten minutes |

Nothing moves if the other node is far worse with some other server, or if all do equally badly. The status names the node under `problem`, and the head in a warning.
The bookies count as one server, which answers if most of them accept a connection and 8 kB. A gate also needs any apply node that has no other to stand in for it.
