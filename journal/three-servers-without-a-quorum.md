# Three ZooKeeper servers that formed no quorum

**Seen once, and not traced.** `PausedNodesTest.noBookieRemovesTheLedgersThatWereCreatedMeanwhile` failed in the whole run of `fcf3d008`. It had passed in the run before, and nothing between the two touched ZooKeeper.

## What the logs show
The test pauses each of three nodes twice, for 6 s. The last pause began under 2 s after the second node had woken.
The two nodes that ran lost their ZooKeeper sessions' connections 1.3 and 1.8 s into it, and neither took over a role. The third woke, and lost its own.
All three then ran for 94 s, until the test gave up, and no client of theirs got an answer. Nor did an apply node that was started meanwhile.

The consistent LSN waited, and no reader got a wrong answer. The libraries' logs were off, as they are by default, and the test takes no thread dump. So the servers' states are unknown.

## The attempt to repeat it
Seven such clusters ran side by side for 270 s on busy cores, with `TIDEMARK_LOG_LIBRARIES=INFO`. Their nodes were paused in turn, for 6 or 2.5 s, at random gaps of up to 1.8 s, and a client read throughout.

61 pauses ended with the client unanswered for over 2 s. Each time it had an answer within 5.4 s of the end. In the one case that was read, a member had just begun to follow the node that was paused next.
It then waits for that leader for up to `initLimit`, which is 15 s, and the third member has no majority without it. That could explain the first six seconds of the failure, but not the rest.

A second attempt, without those logs, put 14 clusters on 12 cores and showed nothing: at a load average of 500, none of them answered within 25 s of its first pause.

## Suspects
| | For | Against |
|---|---|---|
| The leader's shorter wait for followers (`GuardedQuorumPeer.getInitLimit`), or the filter for members, both new in format 8 | The test has no such failure on record before | The wait doubles up to ZooKeeper's own |
| A server that cannot lead, and wins every election | It would hold up all three. A leader that was shutting down was seen to send a snapshot | Not seen to do harm |
| A deadlock while a server shuts down. The tests' nodes now size their pools for two processors | It would last | One stuck server leaves two that can elect |

## What to do next
Have a failed test keep a thread dump of each node, and log each change of a member's state. Repeat the loop without the libraries' logs, which change the timing.
A member that restarts itself after long without a quorum would end most such states. It was not built, since a member that rightly waits for its peers' votes would restart too, and nothing could have shown that it helps.
