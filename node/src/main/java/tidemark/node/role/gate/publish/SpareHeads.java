package tidemark.node.role.gate.publish;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Signal;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.head.HeadLayout;
import tidemark.node.io.replica.head.HeadSession;
import tidemark.node.role.gate.state.SiteState;

/**
 * Keeps a site's spare heads on standby, with all its tables.
 *
 * <p>A head can refuse a query only once it has parsed it. One that lacked a published table or
 * column would report that it does not exist, which no client retries. So a schema change is
 * published only when every head that the gate reaches has it, and a spare drops a table only once
 * the drop is published.
 */
final class SpareHeads {
  private static final long STAND_BY_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * For a head that freezes in the middle of a schema change. Any other silence is noticed sooner.
   */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private final SiteState site;
  private final HeadLayout layout;
  private final List<Spare> spares;
  private volatile CatalogVersions.Entry wanted;
  private volatile Optional<DatabaseUri> active = Optional.empty();
  private long wantedNanos;
  private TimedLsn ceiling = TimedLsn.MAX;

  SpareHeads(SiteState site, HeadLayout layout) {
    this.site = site;
    this.layout = layout;
    List<DatabaseUri> heads = site.site().heads();
    spares = heads.size() > 1 ? heads.stream().map(Spare::new).toList() : List.of();
    wanted = site.catalogs().at(Lsn.ZERO);
  }

  void start(Scope scope) {
    for (Spare spare : spares) {
      scope.spawnWithRetry(new Retry("the spare head " + spare.uri, spare::lost), spare::keep);
    }
  }

  /**
   * The active head must not follow ahead of its readers, as a spare does: it would deny a renamed
   * table before the LSN of the rename. It follows in the transaction that publishes.
   */
  void setActive(DatabaseUri head) {
    active = Optional.of(head);
  }

  /**
   * What to publish next. It stays fixed while the spares catch up, or steady DDL would outrun
   * them.
   */
  TimedLsn limit(TimedLsn reached) {
    return reached.floor(ceiling);
  }

  /** Whether the schema change in force at {@code next} no longer has to wait for the spares. */
  boolean have(CatalogVersions.Entry revision, TimedLsn next, TimedLsn published) {
    if (!wanted.since().covers(revision.since())) {
      wanted = revision;
      wantedNanos = System.nanoTime();
      spares.forEach(spare -> spare.due.raise());
    }
    boolean ready =
        published.lsn().covers(revision.since())
            || System.nanoTime() - wantedNanos > PATIENCE_NANOS
            || spares.stream()
                .allMatch(
                    spare -> spare.away || spare.isActive() || spare.has.covers(revision.since()));
    ceiling = ready ? TimedLsn.MAX : next;
    return ready;
  }

  /**
   * Maintains one spare. Any head can become a spare, so the active one has such an object too,
   * with nothing to do.
   */
  private final class Spare {
    private final DatabaseUri uri;
    private final Signal due = new Signal();
    private volatile Lsn has = Lsn.ZERO;
    private volatile boolean away;

    Spare(DatabaseUri uri) {
      this.uri = uri;
    }

    boolean isActive() {
      return active.equals(Optional.of(uri));
    }

    void lost(String reason) {
      site.spareFailed(uri, reason);
      away = true;
      site.due().raise();
    }

    void keep(Scope scope) throws SQLException, InterruptedException {
      HeadSession session = new HeadSession(scope, uri, layout);
      has = Lsn.ZERO;
      away = false;
      site.spareAnswered(uri);
      for (long told = 0; ; due.await(STAND_BY_NANOS)) {
        long epoch = site.epoch();
        if (epoch != told) {
          session.standBy(epoch);
          told = epoch;
        }
        session.ping();
        if (isActive()) {
          site.spareQuarantined(uri, List.of());
          continue;
        }
        CatalogVersions.Entry asked = wanted;
        CatalogVersions.Entry published = site.catalogs().at(site.consistent().lsn());
        session.setPublished(published);
        boolean isPublished = published.since().covers(asked.since());
        CatalogVersions.Entry next = isPublished ? published : asked;
        if ((isPublished ? session.follow(next) : session.prepare(next))
            && !has.covers(next.since())) {
          has = next.since();
          site.due().raise();
        }
        site.spareQuarantined(uri, session.quarantined());
      }
    }
  }
}
