package tidemark.node.role.gate.term;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.controller.Action;
import tidemark.core.controller.Event;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;

/**
 * Keeps in ZooKeeper from which LSN on each site has waited for closed tables without a break. See
 * {@link Action.StoreUnwaited}.
 */
public final class UnwaitedRecord {
  private static final String PATH = "/unwaited";

  /** It lacks the sites for which no such LSN is known. */
  private record Stored(long queues, Map<String, Lsn> bySite) {}

  private final LeaderTerm term;
  private final Map<String, Lsn> bySite = new TreeMap<>();

  /** Forgets the sites that do not wait now. That must happen before anything is published. */
  public UnwaitedRecord(LeaderTerm term) throws Exception {
    this.term = term;
    Optional<Stored> found =
        term.zooKeeper()
            .read(PATH, Stored.class)
            .filter(it -> it.queues() == term.setup().queues());
    for (Site site : term.config().sites()) {
      if (site.waitsForClosedTables() && found.isEmpty()) {
        bySite.put(site.name(), term.setup().madeAt());
      } else if (site.waitsForClosedTables() && found.get().bySite().containsKey(site.name())) {
        bySite.put(site.name(), found.get().bySite().get(site.name()));
      }
    }
    if (!found.map(Stored::bySite).equals(Optional.of(bySite))) {
      write();
    }
    bySite.forEach((site, lsn) -> term.controller().post(new Event.UnwaitedRestored(site, lsn)));
  }

  public void start(Scope scope) {
    String subject = "recording which sites wait";
    Retry retry = new Retry(subject);
    scope.spawn(
        subject,
        () -> {
          while (true) {
            Action.StoreUnwaited store = term.controller().take(Action.StoreUnwaited.class, "");
            bySite.put(store.site(), store.lsn());
            retry.run(unused -> write());
          }
        });
  }

  private void write() throws Exception {
    term.leadership().write(PATH, new Stored(term.setup().queues(), bySite));
  }
}
