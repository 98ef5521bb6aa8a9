# Failover without waiting for ZooKeeper

## The problem
On 24 machines a lost gate cost 3.9 to 7.3 s of lag against a goal of 3, and a lost capture up to 5.9 against 5. A silent
coordination server cost 2.6 to 7 s though it had no part in the data's way. The waits were these:

| Step | Before | Now |
|---|---|---|
| Noticing that a leader is gone | Its session expires: 2.5 s and up to a tick | It is silent for 1 s |
| A leader whose ZooKeeper server is silent | Loses its session, and with it the lead | Nothing happens |
| Finding the new gate | 2 s of silence on the old link, then ask ZooKeeper and connect | The link is there already |
| Workers | Reconnect, claim, reopen the queues | Go on, if they are given the same channels |
| The head | A new turn: fence, proof, and 2.2 s more if any copy is away | The turn is resumed; reads are not refused |

## Who decides that a leader is gone
| Option | What goes wrong |
|---|---|
| A shorter session | Every hiccup of ZooKeeper becomes a failover |
| Silence on a link to the spare | If only that link is cut, the two take the lead from each other for ever |
| A beat in ZooKeeper | A leader on a silent server looks dead for the seconds that its client needs to move |
| **Both must be silent** | Chosen. A leader that has lost only ZooKeeper is replaced after 15 s, since it cannot place workers |

The lead is a plain record, taken by a compare-and-set that also checks that no beat has come since (`LeaderRecord`, `LeaderElection`).

**This broke the heads' lease, on paper.** A gate that is cut off together with a head and some copies used to stop when its session
did. Now it goes on, and would renew that head's lease for ever. So a lease runs from the last moment at which the gate was *sure*
to lead: its last beat, or the last pulse that every rival has confirmed. A successor has heard of either, and counts the old lease
from then. That also closes the older hole of a deposed gate that wakes and renews once. The price: with two heads, reads stop 3 s
after the gate has lost both ZooKeeper and a spare. And a node that is a gate must be one in every node's cluster file.

## Measured
Seconds from `SIGSTOP`, with 40 channels, 2 shards of 2 copies and 20 transactions a second, on 4 cores of a machine at a load
average near 80. One run each.

| | Takes over | Workers placed, or queues fenced | Head open, or log followed | First new row |
|---|---|---|---|---|
| Gate, a JVM that has led before | 0.86 | 0.95 | 1.17 | 1.25 |
| Gate, a fresh one (two runs) | 0.91, 0.96 | 1.52, 1.22 | 3.04, 1.94 | 3.36, 2.24 |
| Capture, has led before | 0.91 | 1.73 | 2.09 | 2.25 |
| Capture, fresh (two runs) | 0.97, 0.97 | 2.39, 2.41 | 3.13, 3.32 | 3.55, 3.79 |

What is left is cold code: some 400 classes are loaded on the way. Since these runs, chores such as collecting wait until the takeover
is done, and a head whose tables are up to date is left alone; that was not timed by itself. With TLS, a fresh capture on 2 cores
at the bank's load fell behind for 45 s. Java's cipher is fast only once it is compiled, which is the likely cause, so a spare now
writes 20,000 entries to a ledger of its own; its cipher code was compiled at our first look, 15 s later.

`scenario failover --variant blackout`: pausing each coordination server in turn gave a worst lag of 0.46 s, and 8 s without a
quorum 0.20 s. Gate, head and a copy paused together gave 4.1 s, and 3.8 s without an answer. [The other cells](../docs/cluster.md#what-a-fault-costs).

## Readers of a lost copy
The gate asks every copy a question *through the head* (`CopyHealthProbe`), so it sees what readers see. It moves them when the answer is
200 ms late, and to another head when this one reaches no copy of a shard. Readers that are already waiting are harder. Time until
the error reached a JDBC client, with PostgreSQL 15 / 18:

| The reader | Copy frozen; ended after 0.37 s | Packets dropped; ended after 0.37 s | Dropped; `tcp_user_timeout` 100 ms, ended after 0.58 s |
|---|---|---|---|
| Begins its remote transaction | 0.38 / 0.38 | 0.38 / 0.38 | 1.56 / 0.59 |
| Is in the middle of it | Over 5 / over 5 | 1.42 / 1.39 | 0.54 / 0.52 |

An ended reader first tries to cancel its remote statement, and cannot be interrupted in that. So those that began after the copy fell
silent are ended at once, and the others after their connection has had time to fail. **A frozen copy still holds the reads that
were under way on it**, until the client's own timeout, so the goal of 0.5 s is missed for a reader that is never idle.

## What went wrong
- Moving readers after a fixed 200 ms fed on itself on 2 cores: each move has every reader connect and plan again, and short-lived
  backends took half of PostgreSQL's time. The limit is now three times the slowest recent wait (`AdaptiveTimeout`).
- A lost head's transactions stayed open on the copies, and within minutes their dead rows had slowed the site down. Raising the fence now ends them.
- On 2 starved cores, `crash random` once stood still with capture's heap full. In another such run, 122,000 writes of small frames
  were waiting in the queue client's own thread: they timed out there, and were sent again. The window is now bounded in frames too.
- A copy counted as alive while *any* channel took frames, so one with a blocked channel was never given up.
- The "refusal of 21 s" that the lab's checker once reported was probably its own. Its last comparison gives up on a long read after
  1, 2, 4 and 8 s, with no other reader running, and that was timed as an outage. This is from reading the code; it is no longer timed.

## Not changed
A first start still needs all three coordination nodes. Two that have nothing cannot tell a first start from one of them having lost
its disk while the other had never joined, and the same goes for two that restart with old logs ([old disks](old-disks.md)).
A machine that is both the gate and ZooKeeper's leader costs ZooKeeper's election on top; that was not measured.
