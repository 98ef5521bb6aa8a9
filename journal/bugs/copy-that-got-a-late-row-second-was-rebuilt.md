# A copy that got a late moved row just after its peer was rebuilt

Fixed. Stall.

**Found by.** A tester of the fix for [a rebuilt spare copy](rebuilt-spare-copy-makes-the-gate-discard-intact-ones.md).

**How it showed.** In 2 of 100 seeds of the simulation's `SPARES`, both copies of a shard had waited for seconds for a row from a slow shard. The row came, and the gate emptied the spare one.

**Cause.** The serving copy applied the row, and the site published it, while the spare's last report still said that it waits. A wait below the published LSN counted as proof that the row is gone.

**Fix.** It counts as proof only below what the site had published one or two seconds before.

**Cost.** A copy whose row is really gone is rebuilt up to two seconds later.

**Test.** `IntactShardsStay` in the simulation's `SPARES`, seeds 29 and 82.
