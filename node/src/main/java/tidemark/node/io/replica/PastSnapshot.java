package tidemark.node.io.replica;

import com.google.common.collect.Sets;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.site.SiteLayout;

/**
 * A snapshot of a copy in which its rows can be read as they were at a given LSN. It must be taken
 * when the copy has published the LSN but not yet removed the row versions for it. On a single
 * server that window lasts under a second, so an advisory lock asks the {@code OldVersionCollector}
 * to stay back meanwhile.
 *
 * <p>No one waits for such a lock, since any reader could hold it. Each has a random second key,
 * and the other side looks for its first key in {@code pg_locks}.
 */
public final class PastSnapshot {
  /** "tmpa" in ASCII. Held until the snapshot is taken. */
  private static final int WAITING = 0x746d7061;

  /** Held for as long as rows are read by their physical position. */
  private static final int READING = WAITING + 1;

  private static final int COMPACTING = WAITING + 2;

  private static final SecureRandom KEYS = new SecureRandom();

  private static final long POLL_MILLIS = 10;

  /**
   * The snapshot, once it is taken.
   *
   * @param begin starts a transaction in it
   * @param catalog as it was at the LSN
   * @param changedSince the tables and parents that are no longer as that describes them
   * @param consistent the copy's consistent LSN in the snapshot
   */
  public record Taken(String begin, Catalog catalog, Set<Integer> changedSince, Lsn consistent) {}

  private final Session holder;
  private final SiteLayout layout;
  private final int waitingKey;

  /** To be made before the LSN is chosen. The session is this snapshot's own from here on. */
  public PastSnapshot(Session holder, SiteLayout layout) throws SQLException {
    this.layout = layout;
    this.holder = holder;
    waitingKey = lock(holder, WAITING);
    lock(holder, READING);
    holder.execute(
        "DO $$ BEGIN WHILE %s LOOP PERFORM pg_sleep(0.01); END LOOP; END $$"
            .formatted(AdvisoryLocks.heldByStorageUser(COMPACTING)));
  }

  /** Returns the second key. */
  private static int lock(Session session, int firstKey) throws SQLException {
    while (true) {
      int key = KEYS.nextInt();
      if (session.queryBoolean("SELECT pg_try_advisory_lock(?, ?)", firstKey, key)) {
        return key;
      }
    }
  }

  /**
   * Whether compaction may move rows: true if no such snapshot exists. None can then begin until
   * the session releases its advisory locks.
   */
  public static boolean tryExcludeSnapshots(Session collector) throws SQLException {
    int key = lock(collector, COMPACTING);
    if (collector.queryBoolean("SELECT " + AdvisoryLocks.heldByStorageUser(READING))) {
      collector.call("SELECT pg_advisory_unlock(?, ?)", COMPACTING, key);
      return false;
    }
    return true;
  }

  public static boolean isWanted(Session collector) throws SQLException {
    return collector.queryBoolean("SELECT " + AdvisoryLocks.heldByStorageUser(WAITING));
  }

  /** Waits for the LSN for as long as the copy moves towards it. */
  public void await(Lsn lsn, Duration timeout) throws SQLException, InterruptedException {
    long movedNanos = System.nanoTime();
    for (Lsn last = Lsn.ZERO; !last.covers(lsn); Thread.sleep(POLL_MILLIS)) {
      Lsn now = consistent();
      movedNanos = now.equals(last) ? movedNanos : System.nanoTime();
      last = now;
      if (System.nanoTime() - movedNanos > timeout.toNanos()) {
        throw new SQLException(
            "the copy is stalled at %s, and has not reached %s; see \"tidemark status\""
                .formatted(now, lsn),
            "55000");
      }
    }
  }

  /** Waits for the LSN as {@link #await} does. */
  public Taken takeAt(Lsn lsn, Duration timeout) throws SQLException, InterruptedException {
    await(lsn, timeout);
    holder.execute(Sql.BEGIN_SNAPSHOT);
    Lsn consistent = consistent();
    holder.call("SELECT pg_advisory_unlock(?, ?)", WAITING, waitingKey);
    if (!lsn.covers(layout.lowestShown(holder)) || !consistent.covers(lsn)) {
      throw new SQLException("the copy no longer has its rows as they were at " + lsn, "40001");
    }
    String name = holder.text("SELECT pg_export_snapshot()");
    CatalogVersions catalogVersions = new CatalogVersions(holder);
    CatalogVersions.Entry then = catalogVersions.at(lsn);
    Set<Integer> changedSince = new HashSet<>(catalogVersions.touchedSince(then));
    for (CatalogVersions.Entry later :
        List.of(catalogVersions.at(consistent), catalogVersions.latest())) {
      Sets.symmetricDifference(
              Set.copyOf(then.catalog().parents()), Set.copyOf(later.catalog().parents()))
          .forEach(parent -> changedSince.add(parent.id()));
    }
    return new Taken(Sql.beginIn(name), catalogVersions.readableAt(lsn), changedSince, consistent);
  }

  private Lsn consistent() throws SQLException {
    return holder
        .first("SELECT lsn FROM tidemark.consistent", row -> new Lsn(row.getLong(1)))
        .orElseThrow(() -> new SQLException("the copy has not finished its initial sync", "55000"));
  }
}
