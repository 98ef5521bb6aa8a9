# Manifests vouch for idle channels

## The problem
The gate is a minimum, so every channel's watermark has to advance each time that capture flushes frames. With only heartbeats (empty frames), that takes one fsynced frame for each
channel at each flush, whether or not the channel has changes. And if one channel is cut off from its queue, all replication stops, even if nobody writes to that channel's table.

## Options
- **Drop a silent channel from the minimum.** This is unsafe: an idle channel and a cut-off one look the same.
- **Send heartbeats on every channel at every flush.** Simple, and kept as `manifests = false`.
- **Write one entry that holds the LSN of every channel's last part.** Recovery would read a single entry, but it could arrive at a *lower* gate than
  was announced: if a channel's queue lacks that last part, the entry does not say how far the channel's watermark had got before it.
- **Write a chain of manifests**, each naming the channels that have parts in its range of LSNs. Chosen.

## The choice
Manifests are ordinary frames in one more queue, so they reuse the queues' chaining, fencing and trimming. A channel that a manifest names *owes* a
frame for that range, and its watermark stays at the start of the first range for which its frame is not yet durable. The same class, `ChannelWatermarks`, computes this in normal operation and at recovery.
That is deliberate: the source's slot has been confirmed up to the old gate, so a recovery that arrived at a lower gate would find the slot ahead of it.

Manifests are trimmed only below the gate. So the start of the oldest one is a proven lower bound for the gate, and recovery has little to read.
Idle channels still send heartbeats, taking turns at 40 a second in all, so that a lost connection is noticed before it matters. If the manifests' own queue stalls,
all channels fall back on heartbeats.

## Wrong guesses
- The first design kept in memory only the last flush before each channel's first unacknowledged part. But after a restart, capture
  flushes at other LSNs than those in the old manifests, and could announce a gate that the next recovery would not reach. That is why each owed range is tracked.
- An idle channel was cheap in the queues, but at first [not in the replica](hot-path.md): its progress row was updated whenever the gate moved.
