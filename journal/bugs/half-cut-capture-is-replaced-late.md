# A capture that is cut off from the source alone is replaced only after 6 s

Open. Stall.

**Found by.** The promise check, promise 21.

**How it showed.** The node that led capture lost all packets to and from the source, and no others. The consistent LSN stood still for 10.5 s.
That is within the 15 s for a half-cut machine, but the loss of any one machine is to cost at most 5 s. The node was demoted after 9.0 s, and its spare followed the source 1 s later.

**Cause.** The node goes on holding its lead, so only [the comparison of the nodes](../slow-machines.md) can move it.

**What was tried.** In `94ff4fc9`, shorter waits and polls brought it to 7.8 s, and to 9.5 s in the promise check. There a site counts as stuck after 0.8 s, silence takes 2 s, the verdict must hold for 1.5 s, and the takeover takes 1.3 s. That is 5.6 s;
the rest is five polls and the timers' start. To get below 5 s, every capture node would have to time the source all the time, and a verdict could wait only 0.5 s. That would move roles whenever the source restarts or a machine is busy, so it was not built. Nor was a shorter wait for a TCP handshake, which a busy machine's kernel does answer: the other steps would still add up to about 4.5 s.

**How to avoid it.** It ends by itself.

**Test.** `half_cut_capture_is_replaced_late` in [it/known-issues](../../it/known-issues), expected to fail.
