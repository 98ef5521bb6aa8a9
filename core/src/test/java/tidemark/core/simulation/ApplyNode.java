package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.controller.AssignmentProgress;
import tidemark.core.log.Frame;

/**
 * As {@code ApplyRole}: runs the assignments that the gate gives it, and keeps them for the next.
 */
final class ApplyNode extends Node {
  private static final int ORPHANED_MILLIS = 5000;

  /** An assignment, in either layout. */
  interface Running {
    boolean isFor(AssignmentLimit other);

    /** {@code term} is that of the gate which has sent it. */
    void limit(AssignmentLimit limit, int term);

    void pushed(Frame frame);

    Optional<AssignmentProgress> progress();

    void end();
  }

  private final List<Running> assignments = new ArrayList<>();
  private final GateClient gate = new GateClient(this, this::talk);
  private long toldAt = world.now();

  ApplyNode(Cluster cluster, Host host) {
    super(cluster, host);
    every(
        ORPHANED_MILLIS / 10,
        () -> {
          if (world.now() - toldAt > ORPHANED_MILLIS) {
            take(List.of(), 0);
          }
        });
    Site site = cluster.sites().get(host.site());
    if (cluster.applyHostsOf(site).isEmpty() || site.heads.size() > 1) {
      return;
    } else if (site.heads.isEmpty()) {
      new ServerReopener(this, site.copies.get(0)).start();
    } else if (cluster.sabotage() != Sabotage.NO_REOPENING_WITHOUT_GATE) {
      new HeadReopener(this, site).start();
    }
  }

  boolean hasGate() {
    return world.now() - toldAt < 500;
  }

  void receive(List<AssignmentLimit> limits, int term) {
    toldAt = world.now();
    take(limits, term);
  }

  void pushed(Frame frame) {
    assignments.forEach(each -> each.pushed(frame));
  }

  private void take(List<AssignmentLimit> limits, int term) {
    for (Running old : assignments) {
      if (limits.stream().noneMatch(old::isFor)) {
        old.end();
      }
    }
    assignments.removeIf(old -> limits.stream().noneMatch(old::isFor));
    for (AssignmentLimit limit : limits) {
      if (assignments.stream().noneMatch(running -> running.isFor(limit))) {
        assignments.add(
            cluster.copy(limit.assignment().copy()).site.hasRealTables()
                ? new BatchAssignment(this, limit, gate::changed)
                : new ApplyAssignment(this, limit, gate::changed));
      }
      assignments.stream()
          .filter(each -> each.isFor(limit))
          .forEach(each -> each.limit(limit, term));
    }
  }

  private void talk(GateLink link) {
    long number = world.nextId();
    link.atClient.send(() -> link.gate.serveApplyNode(link, number, this));
    link.atClient.open(
        () -> {
          List<AssignmentProgress> all =
              assignments.stream().flatMap(each -> each.progress().stream()).toList();
          link.atClient.send(() -> link.gate.progressReported(number, all));
        },
        () -> {});
  }
}
