package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A site that has lost the gate for good answers again within 5 s of a restart of the server that
 * its readers use. That is promised for a single server or a single head, if the site has apply
 * nodes of its own, and whatever has to vouch for that server has not restarted too.
 */
final class AnswersWhenCutOff implements Promise {
  private static final int TIMEOUT_MILLIS = 5000;
  private static final int NOTICED_MILLIS = 1500;

  private final Map<Site, Long> lastReachedByGate = new HashMap<>();
  private final Map<Site, Long> lastOpen = new HashMap<>();

  /** When the site was last open, and had had time to notice that it has no gate. */
  private final Map<Site, Long> lastOpenAlone = new HashMap<>();

  @Override
  public void check(Cluster cluster) {
    for (Site site : cluster.sites()) {
      if (site.heads.size() <= 1 && !cluster.applyHostsOf(site).isEmpty()) {
        checkSite(cluster, site, cluster.world().now());
      }
    }
  }

  private void checkSite(Cluster cluster, Site site, long now) {
    List<Host> hosts = new ArrayList<>(cluster.applyHostsOf(site));
    site.servers().forEach(server -> hosts.add(server.host));
    if (isReachedByGate(cluster, hosts)) {
      lastReachedByGate.put(site, now);
    }
    long alone = lastReachedByGate.getOrDefault(site, 0L);
    long undisturbed = cluster.undisturbedSince(cluster.applyHostsOf(site), site.servers());
    if (site.isOpen()) {
      lastOpen.put(site, now);
      if (now - Math.max(alone, undisturbed) > NOTICED_MILLIS) {
        lastOpenAlone.put(site, now);
      }
    }
    long witnessed = lastOpenAlone.getOrDefault(site, -1L);
    if (witnessed > alone && hasWitnesses(cluster, site, witnessed)) {
      long refusing = now - Math.max(lastOpen.get(site), undisturbed);
      Violation.unless(
          refusing <= TIMEOUT_MILLIS,
          AnswersWhenCutOff.class,
          () ->
              "%s has been up for %d ms, and answers %s".formatted(site, refusing, site.answers()));
    }
  }

  private static boolean isReachedByGate(Cluster cluster, List<Host> hosts) {
    return cluster.gate().hosts().stream()
        .filter(gate -> cluster.gate().processOn(gate).leadership().isPresent())
        .anyMatch(gate -> hosts.stream().anyMatch(host -> !cluster.network().isCut(gate, host)));
  }

  private static boolean hasWitnesses(Cluster cluster, Site site, long since) {
    return cluster.hasKeptWitnesses()
        && site.copies.stream().allMatch(CopyServer::isOriginal)
        && (site.heads.isEmpty()
            ? cluster.applyHostsOf(site).stream()
                .allMatch(host -> cluster.processOn(host).startedAt <= since)
            : site.heads.get(0).isOriginal()
                && site.copies.stream().allMatch(CopyServer::isMarkedCurrent));
  }
}
