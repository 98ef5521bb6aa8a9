# Manifests vouch for idle channels

## The problem
The gate is a minimum, so every channel's mark has to move at every cut. With heartbeats alone that is one fsynced frame for each
channel and cut, whether or not it has anything to say, and one cut-off channel of a table that nobody writes freezes the bank.

## Options
- **Drop a silent channel from the minimum.** Never: a quiet channel and a cut-off one look the same.
- **Heartbeats on every channel at every cut.** Simple, and kept as `manifests = false`.
- **One entry that holds every channel's last part.** Recovery would read a single entry, but it can recover a *lower* gate than
  was announced: the entry does not say how far a channel was vouched for before the part that it lacks.
- **A chain of manifests**, each naming the channels with parts in its range. Chosen.

## The choice
Manifests are ordinary frames in one more queue, so they reuse its chaining, fencing and trimming. A channel that is named *owes* a
frame; its mark is the start of its first unpaid range. The same class, `ChannelWatermarks`, computes this live and replays it at recovery.
That is deliberate: the source has been released up to the old gate, so a recovery that proved less would find the slot ahead of it.

Manifests are trimmed only below the gate, which makes the start of the oldest one a proven floor and keeps recovery short.
Idle channels still send heartbeats, 40 of them each second in turn, so that a cut is noticed before it matters. If the manifests' own queue stalls,
all channels fall back on heartbeats.

## Wrong guesses
- The first sketch kept only "the cut before this channel's first unacknowledged part" in memory. After a restart the new attempt
  cuts at other LSNs than the old manifests did, and could announce a gate that the next recovery would not reach. Hence the debts.
- A quiet channel was cheap in the queues, but at first [not in the replica](hot-path.md): its progress row was updated whenever the gate moved.
