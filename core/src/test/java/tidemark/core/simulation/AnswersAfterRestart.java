package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.election.Term;

/**
 * A site that has all that it has published answers within 5 s of being up, however large its
 * backlog. That needs a witness of what was published, since an old disk looks like any other: the
 * gate under which the site was open, or its copies, if they have not restarted.
 */
final class AnswersAfterRestart implements Promise {
  private static final int TIMEOUT_MILLIS = 5000;
  private static final int NOTICED_MILLIS = 1000;

  private final Map<Site, Long> lastOpen = new HashMap<>();

  /** The last term of the gate that has had time to see the site open. */
  private final Map<Site, Term> witnesses = new HashMap<>();

  private final Map<Site, Long> lastClosed = new HashMap<>();
  private Term term = new Term("", 0);
  private long termBegan;

  @Override
  public void check(Cluster cluster) {
    long now = cluster.world().now();
    if (!term.equals(cluster.zooKeeper().gate.read().term())) {
      term = cluster.zooKeeper().gate.read().term();
      termBegan = now;
    }
    for (Site site : cluster.sites()) {
      long undisturbed = Math.max(termBegan, undisturbedSince(cluster, site));
      if (!site.isOpen()) {
        lastClosed.put(site, now);
      } else if (now - Math.max(undisturbed, lastClosed.getOrDefault(site, 0L)) > NOTICED_MILLIS) {
        witnesses.put(site, term);
      }
      if (site.isOpen()
          || !hasAllThatWasPublished(site)
          || !hasWitness(site)
          || !cluster.hasKeptWitnesses()) {
        lastOpen.put(site, now);
      }
      long refusing = now - Math.max(lastOpen.getOrDefault(site, 0L), undisturbed);
      cluster.world().reachIf(refusing > 0 && witnesses.containsKey(site), Rare.REOPENING_WAS_DUE);
      Violation.unless(
          refusing <= TIMEOUT_MILLIS,
          AnswersAfterRestart.class,
          () ->
              "%s has been up for %d ms, and answers %s".formatted(site, refusing, site.answers()));
    }
  }

  private boolean hasWitness(Site site) {
    return term.equals(witnesses.get(site))
        || site.copies.stream().allMatch(CopyServer::isMarkedCurrent);
  }

  private static boolean hasAllThatWasPublished(Site site) {
    return site.copies.stream()
        .allMatch(copy -> copy.isOriginal() && !copy.lacksWhatWasProposedFor(NOTICED_MILLIS));
  }

  /** The gate needs ZooKeeper, and a single server's apply nodes must allow it to publish. */
  private static long undisturbedSince(Cluster cluster, Site site) {
    List<Server> servers = site.servers();
    servers.add(cluster.zooKeeper());
    List<Host> nodes = new ArrayList<>(cluster.gate().hosts());
    nodes.addAll(site.heads.isEmpty() ? cluster.applyHostsOf(site) : List.of());
    return cluster.undisturbedSince(nodes, servers);
  }
}
