package tidemark.node.io.replica.cutoff;

import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import tidemark.core.cutoff.Cutoff;
import tidemark.core.cutoff.CutoffPolicy;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/** A copy's table {@code tidemark_data.cutoff}. */
public record CutoffTable(Session session) {
  /**
   * A condition on a row of {@code followed}. The source prints a user's function with its schema.
   */
  private static final String HAS_INDIRECT_POLICY =
      "(wanted ->> 'policies') COLLATE \"C\" ~ '\"reads_tables\": true|([.][^ .(]+|\")[(]'";

  public static String installScript(boolean onHead) {
    return Sql.load(CutoffTable.class, onHead ? "cutoffs-on-head.sql" : "cutoffs.sql")
        + Sql.load(CutoffTable.class, "replaced-code.sql")
        + Sql.template(
            CutoffTable.class, "as-of.sql", Map.of("has_indirect_policy", HAS_INDIRECT_POLICY));
  }

  /** The LSNs that the sessions of a single server or a head have pinned. */
  public static Set<Lsn> pinsOn(Session server) throws SQLException {
    return Set.copyOf(
        server.list("SELECT DISTINCT lsn FROM tidemark.pins", row -> Lsn.parse(row.getString(1))));
  }

  /** Runs at the change's barrier. */
  public void apply(SchemaChange.Cutoff change, Lsn commit) throws SQLException {
    session.call(
        "UPDATE tidemark_data.cutoff SET ended = ? WHERE name = ? AND ended > ? AND lsn <= ?",
        commit.bits(),
        change.name(),
        commit.bits(),
        commit.bits());
    if (!change.drops()) {
      session.call(
          "SELECT tidemark_data.keep_cutoff(?, ?, to_timestamp(? / 1e6), to_timestamp(? / 1e6))",
          change.name(),
          commit.bits(),
          change.createdMicros(),
          change.expiresMicros());
    }
  }

  /** Runs at the report's barrier. A pin goes on with the new definitions, as a snapshot does. */
  public void apply(SchemaChange.Redefined report, Lsn commit) throws SQLException {
    if (report.replacesCode()) {
      session.call(
          "UPDATE tidemark_data.cutoff SET changed = ARRAY(SELECT DISTINCT unnest(changed || ?::int4[]))"
              + " WHERE lsn < ? AND expires_at IS NOT NULL",
          report.objects().stream().mapToInt(Integer::intValue).toArray(),
          commit.bits());
    }
  }

  /** A week after a cut-off's expiry, it counts as dropped. */
  public List<Cutoff> all() throws SQLException {
    return session.list(
        "SELECT name, lsn, CASE WHEN expires_at < now() - interval '7 days' THEN lsn ELSE ended END,"
            + " expires_at IS NULL, expires_at <= now(), lost IS NOT NULL, bytes"
            + " FROM tidemark_data.cutoff ORDER BY lsn, expires_at DESC NULLS LAST, name",
        row ->
            new Cutoff(
                row.getString(1),
                new Lsn(row.getLong(2)),
                new Lsn(row.getLong(3)),
                row.getBoolean(4),
                row.getBoolean(5),
                row.getBoolean(6),
                row.getLong(7)));
  }

  public void record(CutoffPolicy.Decision decision) throws SQLException {
    for (Lsn pin : decision.newPins()) {
      // With this lock, a rival collector either has passed the LSN already, or will see the row.
      session.call(
          "SELECT tidemark_data.keep_cutoff(?::pg_lsn::text, ?, now(), NULL)"
              + " FROM (SELECT FROM tidemark_data.shard FOR SHARE) locked",
          pin.toString(),
          pin.bits());
    }
    for (Cutoff each : decision.forgotten()) {
      session.call(
          "DELETE FROM tidemark_data.cutoff WHERE (name, lsn) = (?, ?)",
          each.name(),
          each.lsn().bits());
    }
    for (Map.Entry<Cutoff, Cutoff.Loss> each : decision.lost().entrySet()) {
      set(each.getKey(), "lost", each.getValue().name().toLowerCase(Locale.ROOT).replace('_', ' '));
    }
  }

  public void setBytes(Cutoff cutoff, long bytes) throws SQLException {
    set(cutoff, "bytes", bytes);
  }

  private void set(Cutoff cutoff, String column, Object value) throws SQLException {
    session.call(
        "UPDATE tidemark_data.cutoff SET " + column + " = ? WHERE (name, lsn) = (?, ?)",
        value,
        cutoff.name(),
        cutoff.lsn().bits());
  }
}
