# A replica's machine returns

**The problem.** After a cut of 15 s, [the replica stayed behind for 12 s more](the-banks-cluster.md), while new connections worked at once.
TCP sends a lost packet again after 0.2, 0.6, 1.4, 3, 6.2, 12.6 and 25.4 s, so an old connection can be silent for as long again as the cut has lasted.

## Options
Only the last was built.

| Option | Against |
|---|---|
| `TCP_USER_TIMEOUT`, or a ceiling on that pause | Java can set neither, and the ceiling needs Linux 6.15. The server's side pauses too |
| A short timeout on apply's sessions | A batch takes as long as it takes, and a slow server would never finish one |
| A standing session that asks whether the other's statement has arrived | It is cut too, and costs a connection for each copy |
| End all of the process's connections to that server | A cut of 3 s would end an initial sync or a rebuild |
| **Try the server's port while a session is silent** (`ReturnWatch`) | A proxy that accepts connections hides the cut, but then the pause is the proxy's |

After 3 s without an answer, apply and the gate each try a bare connection once a second. If that fails, and later succeeds while the session is still silent, they end the session and start again as after any lost one.
A slow or frozen server accepts, and is left alone.

The old connections end with a reset. An ordinary close queues behind the lost bytes, so the old leader would have kept its locks on the positions for just as long.

The gate's session is aborted, and its scope is not failed. The controller takes a failure only as the answer to an action, and the old connection could wake up in that very moment.

**What it costs.** An index that the gate's session was building in the background is begun again after a cut of over 3 s, where that took 25 s before.

## Measured
`cases.py replica-returns --rate 300` drops the packets with `nft`, in a network namespace of its own. One run, on five cores of a busy machine:

| After a cut of 15 s | Until the lag is under 1 s |
|---|--:|
| Before, on separate machines | 12 s |
| Now | **1.25 s** |

Both sessions were replaced within 0.4 s of the return. The rest is connecting and the backlog. It was not run again on separate machines, and a head's own sessions and the source's are not watched.
