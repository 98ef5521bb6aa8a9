package tidemark.node.io.replica.versions.cutoff;

import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.versions.cutoff.Cutoff;
import tidemark.core.versions.cutoff.CutoffPolicy;
import tidemark.core.versions.cutoff.Naming;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/** A copy's table {@code tidemark_data.cutoff}. */
public record CutoffTable(Session session) {
  /**
   * A condition on a row of {@code followed}. An index has it too, so a change needs a migration.
   */
  private static final String HAS_INDIRECT_POLICY =
      "wanted -> 'policies' <> '[]' AND (wanted -> 'calls' <> '[]' OR wanted ->> 'policies' LIKE"
          + " '%\"reads_tables\": true%')";

  public static String installScript(boolean onHead) {
    return Sql.load(CutoffTable.class, onHead ? "cutoffs-on-head.sql" : "cutoffs.sql")
        + (onHead ? "" : Sql.load(CutoffTable.class, "kept-storage.sql"))
        + Sql.template(
            CutoffTable.class, "as-of.sql", Map.of("has_indirect_policy", HAS_INDIRECT_POLICY))
        + Stream.of(
                "pins",
                "cursors",
                "confirmation",
                "meanings",
                "planned-routines",
                "guards",
                "inlined-guards",
                "askers",
                "changed-types",
                "enum-functions",
                "domain-guards",
                "policy-calls")
            .map(name -> Sql.load(CutoffTable.class, name + ".sql"))
            .collect(Collectors.joining());
  }

  /** The LSNs that the sessions of a single server or a head have pinned. */
  public static Set<Lsn> pinsOn(Session server) throws SQLException {
    return Set.copyOf(
        server.list("SELECT DISTINCT lsn FROM tidemark.pins", row -> Lsn.parse(row.getString(1))));
  }

  /**
   * A cut-off that has neither been dropped nor expired. {@code loss} is empty while it is kept.
   */
  public record Named(String name, Lsn lsn, String createdAt, String expiresAt, String loss) {}

  /** Also those that are not yet published. */
  public List<Named> named() throws SQLException {
    return session.list(
        """
        SELECT name, lsn, created_at::text, expires_at::text, coalesce(lost, '') FROM tidemark_data.cutoff
        WHERE ended = ? AND expires_at IS NOT NULL AND (lost IS NULL OR expires_at > now()) ORDER BY lsn, name
        """,
        row ->
            new Named(
                row.getString(1),
                new Lsn(row.getLong(2)),
                row.getString(3),
                row.getString(4),
                row.getString(5)),
        Lsn.MAX.bits());
  }

  /** Lists a cut-off that the copy had before it was filled anew, unless it has that name again. */
  public void noteLost(Named cutoff) throws SQLException {
    session.call(
        """
        INSERT INTO tidemark_data.cutoff (name, lsn, created_at, expires_at, lost)
        SELECT given.name, least(?, collected - 1), ?::timestamptz, ?::timestamptz, 'never kept' FROM tidemark_data.shard, CAST(? AS text) given(name)
        WHERE given.name NOT IN (SELECT name FROM tidemark_data.cutoff) ON CONFLICT DO NOTHING
        """,
        cutoff.lsn().bits(),
        cutoff.createdAt(),
        cutoff.expiresAt(),
        cutoff.name());
  }

  /** For each LSN that is kept, the relations that have changed since. */
  public SortedMap<Lsn, Set<Integer>> changedSinceEach() throws SQLException {
    SortedMap<Lsn, Set<Integer>> changed = new TreeMap<>();
    session.list(
        "SELECT lsn, changed FROM tidemark_data.cutoff WHERE lost IS NULL",
        row ->
            changed.put(new Lsn(row.getLong(1)), Set.of((Integer[]) row.getArray(2).getArray())));
    return changed;
  }

  /** Runs at the change's barrier. */
  public void apply(SchemaChange.Cutoff change, Lsn commit) throws SQLException {
    // By the time of the call, so that all copies decide alike.
    String isExpired = "expires_at <= to_timestamp(%d / 1e6)".formatted(change.createdMicros());
    Naming naming = Naming.of(read("ended", isExpired), change, commit);
    for (Cutoff each : naming.displaced()) {
      session.call(
          """
          INSERT INTO tidemark_data.cutoff (name, lsn, created_at, expires_at, changed, schema)
          SELECT ?, lsn, created_at, expires_at, changed, schema FROM tidemark_data.cutoff WHERE (name, lsn) = (?, ?)
          ON CONFLICT DO NOTHING
          """,
          Cutoff.displacedName(each.name(), each.lsn()),
          each.name(),
          each.lsn().bits());
    }
    for (Cutoff each : naming.ended()) {
      set(each, "ended", commit.bits());
    }
    if (naming.name().isPresent()) {
      session.call(
          "SELECT tidemark_data.keep_cutoff(?, ?, to_timestamp(? / 1e6), to_timestamp(? / 1e6))",
          naming.name().get(),
          commit.bits(),
          change.createdMicros(),
          change.expiresMicros());
    }
  }

  /** A week after a cut-off's expiry, it counts as dropped. */
  public List<Cutoff> all() throws SQLException {
    return read(
        "CASE WHEN expires_at < (SELECT tidemark_data.time_passed()) - interval '7 days' THEN lsn ELSE ended END",
        "expires_at <= (SELECT tidemark_data.time_passed())");
  }

  private List<Cutoff> read(String ended, String isExpired) throws SQLException {
    return session.list(
        "SELECT name, lsn, %s, expires_at IS NULL, %s, lost IS NOT NULL, bytes"
                .formatted(ended, isExpired)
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
      session.call(
          "SELECT tidemark_data.keep_cutoff(?::pg_lsn::text, ?, now(), NULL)",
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
