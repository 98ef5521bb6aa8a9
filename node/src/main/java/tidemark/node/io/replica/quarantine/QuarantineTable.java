package tidemark.node.io.replica.quarantine;

import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.quarantine.StorageForm;
import tidemark.core.schema.Catalog;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * Reads and writes {@code tidemark_data.quarantine}, the tables that are closed on this server
 * only, in the caller's transaction.
 */
public record QuarantineTable(Session session) {
  private static final Logger LOG = LoggerFactory.getLogger(QuarantineTable.class);
  private static final String IN_FORCE = "_tm_to = " + Lsn.MAX.bits();

  /** An error can quote a value of any length. */
  private static final int ERROR_CHARACTERS = 500;

  /** An SQL expression whose value changes whenever {@link #all} does. */
  public static final String FINGERPRINT =
      "(SELECT coalesce(sum(hashtext(q::text)), 0) FROM tidemark_data.quarantine q)";

  public static String installScript() {
    return Sql.load(QuarantineTable.class, "quarantine.sql");
  }

  public List<QuarantinedRelation> inForce() throws SQLException {
    return where(IN_FORCE);
  }

  /** The catalog that the server had at the LSN, with what was then in quarantine closed. */
  public Catalog closeIn(Catalog catalog, Lsn lsn) throws SQLException {
    return QuarantinedRelation.closeIn(catalog, lsn, all());
  }

  /**
   * All entries, including those that have ended, as long as the server could revert to before
   * their end.
   */
  public List<QuarantinedRelation> all() throws SQLException {
    return where("true");
  }

  private List<QuarantinedRelation> where(String condition) throws SQLException {
    return session.list(
        "SELECT relation, _tm_from, (extract(epoch FROM noticed) * 1000000)::int8, form, error, _tm_to"
            + " FROM tidemark_data.quarantine WHERE "
            + condition
            + " ORDER BY _tm_from, relation",
        row ->
            new QuarantinedRelation(
                row.getInt(1),
                new TimedLsn(new Lsn(row.getLong(2)), row.getLong(3)),
                new Lsn(row.getLong(6)),
                StorageForm.valueOf(row.getString(4)),
                row.getString(5)));
  }

  /** For a table whose storage is as it should be, but lacks its changes from this commit on. */
  public void add(Catalog catalog, int table, Lsn from, String error) throws SQLException {
    put(catalog, table, from, new ReducedCatalog.Reduction(StorageForm.FULL, error));
  }

  /** Records the relations that the server holds in a smaller form than is on record. */
  public void addReductions(ReducedCatalog catalog, Lsn from) throws SQLException {
    Map<Integer, ReducedCatalog.Reduction> reductions = catalog.reductions();
    if (reductions.isEmpty()) {
      return;
    }
    for (QuarantinedRelation known : inForce()) {
      reductions.computeIfPresent(known.id(), (id, now) -> now.form() == known.form() ? null : now);
    }
    for (Map.Entry<Integer, ReducedCatalog.Reduction> each : reductions.entrySet()) {
      put(catalog.source(), each.getKey(), from, each.getValue());
    }
  }

  private void put(Catalog catalog, int relation, Lsn from, ReducedCatalog.Reduction reduction)
      throws SQLException {
    String error = asSentence(reduction.error());
    session.call(
        """
        INSERT INTO tidemark_data.quarantine AS q (relation, _tm_from, form, error) VALUES (?, ?, ?, ?)
        ON CONFLICT (relation) WHERE %s DO UPDATE SET _tm_from = least(q._tm_from, excluded._tm_from),
          form = CASE excluded.form WHEN 'FULL' THEN q.form ELSE excluded.form END,
          error = CASE excluded.form WHEN 'FULL' THEN q.error ELSE excluded.error END
        """
            .formatted(IN_FORCE),
        relation,
        from.bits(),
        reduction.form().name(),
        error);
    LOG.warn(
        "closed {} from {} on, because the replica cannot follow it: {}",
        catalog.nameOf(relation),
        from,
        error);
  }

  private static String asSentence(String error) {
    if (error.length() > ERROR_CHARACTERS) {
      return error.substring(0, ERROR_CHARACTERS) + "...";
    }
    return error.endsWith(".") ? error : error + ".";
  }

  /** For a copy: the relations have got new storage at this commit, or are gone. */
  public void end(Collection<Integer> relations, Lsn commit) throws SQLException {
    if (!relations.isEmpty()) {
      session.call(
          "UPDATE tidemark_data.quarantine SET _tm_to = ? WHERE relation = ANY (?) AND " + IN_FORCE,
          commit.bits(),
          array(relations));
    }
  }

  /** Forgets those that ended at or below an LSN that the copy will never go back beyond. */
  public void forgetEnded(Lsn bound) throws SQLException {
    session.call("DELETE FROM tidemark_data.quarantine WHERE _tm_to <= ?", bound.bits());
  }

  /** For a head, which has no old storage to go back to. */
  public void removeAllBut(Collection<Integer> relations) throws SQLException {
    session.call(
        "DELETE FROM tidemark_data.quarantine WHERE relation <> ALL (?)", array(relations));
  }

  /** Goes with taking the storage back to an LSN. */
  public void revertTo(Lsn lsn) throws SQLException {
    session.call(
        "DELETE FROM tidemark_data.quarantine WHERE _tm_from > ?;"
            + " UPDATE tidemark_data.quarantine SET _tm_to = DEFAULT WHERE _tm_to > ?",
        lsn.bits(),
        lsn.bits());
  }

  private static int[] array(Collection<Integer> ids) {
    return ids.stream().mapToInt(Integer::intValue).toArray();
  }
}
