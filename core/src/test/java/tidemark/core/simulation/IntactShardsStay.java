package tidemark.core.simulation;

/**
 * The loss of a spare copy of the first shard costs no other shard its rows. {@link
 * NoNeededFrameTrimmed} cannot show that, since it excuses a site that has waited for a moved row.
 */
final class IntactShardsStay implements Promise {
  @Override
  public void check(Cluster cluster) {
    if (cluster.scenario().kind() == Scenario.Kind.SPARES) {
      for (CopyServer copy : cluster.copies()) {
        Violation.unless(
            copy.shard.number() == 0 || copy.isOriginal(),
            IntactShardsStay.class,
            () -> copy + " was intact, and has been emptied");
      }
    }
  }
}
