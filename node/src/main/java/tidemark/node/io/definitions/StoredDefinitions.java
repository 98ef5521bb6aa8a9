package tidemark.node.io.definitions;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.TransactionSnapshot;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.StreamedText;

/**
 * The readings of the source's definitions, and the reports of their changes, that one copy keeps.
 */
public final class StoredDefinitions implements DefinitionStore {
  /**
   * A copy can be promoted at any LSN for which it has not yet removed old row versions. While it
   * lags, it keeps the first few readings from that point on, and the last few. A recent exact one
   * stays too, for {@link DefinitionReplay#takeFormerNamesFrom}.
   */
  private static final String PRUNE =
      """
      WITH needed AS (
        SELECT lsn FROM tidemark.definitions WHERE lsn >= (
          SELECT coalesce(max(lsn), 0) FROM tidemark.definitions, tidemark_data.shard WHERE lsn <= collected)),
      recent AS (
        SELECT lsn, unchanged_until FROM tidemark.definitions WHERE lsn <= (SELECT min(lsn) FROM needed)
        ORDER BY lsn DESC LIMIT 8)
      DELETE FROM tidemark.definitions
      WHERE lsn NOT IN (
        (TABLE needed ORDER BY lsn LIMIT 8) UNION (TABLE needed ORDER BY lsn DESC LIMIT 8)
        UNION SELECT lsn FROM recent WHERE lsn >= (SELECT max(lsn) FROM recent WHERE unchanged_until >= lsn))
      """;

  /**
   * A report is needed until the oldest reading has seen its transaction. The last ones stay
   * longer: a later report may have missed them.
   */
  private static final String PRUNE_REPORTS =
      """
      WITH seen AS (
        SELECT lsn FROM tidemark_data.redefinition,
          (SELECT snapshot::jsonb FROM tidemark.definitions ORDER BY lsn LIMIT 1) oldest
        WHERE transaction < (snapshot ->> 'xmax')::int8 AND NOT snapshot -> 'in_progress' @> to_jsonb(transaction))
      DELETE FROM tidemark_data.redefinition
      WHERE lsn IN (TABLE seen) AND lsn < (TABLE seen ORDER BY lsn DESC OFFSET %d LIMIT 1)
        AND lsn <= (SELECT collected FROM tidemark_data.shard)
      """
          .formatted(DefinitionReplay.KEPT_REPORTS);

  private static final String READING_FOR =
      "SELECT coalesce(max(lsn) FILTER (WHERE lsn <= ?), min(lsn), 0) FROM tidemark.definitions";

  private static final String EXACT_BEFORE =
      "SELECT max(lsn) FROM tidemark.definitions WHERE lsn < ? AND unchanged_until >= lsn";

  /** The tables' columns can be most of a reading, and each server's follower keeps one. */
  private static final String WITHOUT_RELATIONS =
      "(SELECT coalesce(json_object_agg(key, value), '{}') FROM json_each(body::json) WHERE key <> 'relations')";

  private final Session copy;

  public StoredDefinitions(Session copy) {
    this.copy = copy;
  }

  /** Adds a reading, with its roles, to a copy that is being built. */
  public void insert(DefinitionReading reading) throws SQLException {
    copy.execute(new RoleSet(0, 0, reading.roles()).storing());
    insert(reading, "");
  }

  private void insert(DefinitionReading reading, String afterwards) throws SQLException {
    copy.call(
        "INSERT INTO tidemark.definitions VALUES (?, ?, ?, convert_from(?, 'UTF8'), ?) ON CONFLICT DO NOTHING;"
            + afterwards,
        reading.lsn().bits(),
        reading.unchangedUntil().bits(),
        reading.seenMicros(),
        new StreamedText(reading.body()),
        Json.write(reading.snapshot()));
  }

  /** The source's roles as this copy has them, with what they have lost. */
  public RoleSet roles() throws SQLException {
    return copy.first(
            "SELECT queues, version, (SELECT coalesce(json_agg(r ORDER BY name), '[]') FROM"
                + " (SELECT * FROM tidemark.source_roles"
                + " LEFT JOIN jsonb_each(owned) each(name, owns) USING (name)) r)"
                + " FROM tidemark_data.role_set",
            row -> new RoleSet(row.getLong(1), row.getLong(2), row.getString(3)))
        .orElse(RoleSet.NONE);
  }

  /** Sends the body only if the copy lacks it. Changes nothing once these queues are fenced off. */
  void store(DefinitionReading reading, long queues) throws SQLException {
    long lsn = reading.lsn().bits();
    long until = reading.unchangedUntil().bits();
    if (copy.queryBoolean("SELECT true FROM tidemark.definitions WHERE lsn = ?", lsn)) {
      copy.call(
          """
          UPDATE tidemark.definitions SET unchanged_until = greatest(unchanged_until, ?), seen_micros = ?, snapshot = ?
          FROM tidemark_data.setup WHERE queues = ? AND lsn = ?
          """,
          until,
          reading.seenMicros(),
          Json.write(reading.snapshot()),
          queues,
          lsn);
    } else if (copy.queryBoolean("SELECT queues = ? FROM tidemark_data.setup", queues)) {
      // Its roles are older than those that have been stored.
      insert(reading, PRUNE);
    }
    copy.execute(PRUNE_REPORTS);
  }

  /** Keeps a report, in the transaction that passes its barrier. */
  public void add(Lsn commit, long position, SchemaChange.Redefined report) throws SQLException {
    copy.execute(adding(commit, position, report));
  }

  /** The statement that does so. */
  public static String adding(Lsn commit, long position, SchemaChange.Redefined report) {
    return "INSERT INTO tidemark_data.redefinition VALUES (%d, %d, %d, %s) ON CONFLICT DO NOTHING;\n"
        .formatted(
            commit.bits(),
            position,
            report.snapshot().transaction(),
            Sql.literal(Json.write(report)));
  }

  /**
   * Empty if they have never been read.
   *
   * @param definers the last transactions up to that LSN that have run DDL
   */
  public Optional<KnownDefinitions> at(Lsn lsn, List<Long> definers) throws SQLException {
    Optional<KnownDefinitions> first = Optional.empty();
    for (DefinitionReading reading : around(lsn)) {
      DefinitionReplay replay = new DefinitionReplay(reading);
      // A copy that is yet to be upgraded has no reports.
      if (copy.hasRelation("tidemark_data.redefinition")) {
        replay(replay, Lsn.ZERO, lsn);
        if (!reading.isExact() && lsn.covers(reading.lsn()) && !replay.hasAllDdl(definers)) {
          for (DefinitionReading exact : readings("body", EXACT_BEFORE, reading.lsn().bits())) {
            DefinitionReplay earlier = new DefinitionReplay(exact);
            replay(earlier, Lsn.ZERO, lsn);
            replay.takeFormerNamesFrom(earlier);
          }
        }
      }
      Optional<KnownDefinitions> known =
          Optional.of(
              new KnownDefinitions(
                  reading,
                  replay.body(),
                  replay.hasAllDdl(definers),
                  replay.hasAllRights(definers)));
      if (known.get().hasAllDdl()) {
        return known;
      }
      first = first.or(() -> known);
    }
    return first;
  }

  @Override
  public <T> T ask(Lsn lsn, Query<T> query) throws SQLException {
    return query.on(copy);
  }

  @Override
  public void replay(DefinitionReplay replay, Lsn above, Lsn upTo) throws SQLException {
    copy.list(
        "SELECT lsn, report FROM tidemark_data.redefinition WHERE lsn > ? AND lsn <= ? ORDER BY lsn, position",
        row -> {
          replay.apply(
              new Lsn(row.getLong(1)), Json.read(row.getString(2), SchemaChange.Redefined.class));
          return true;
        },
        above.bits(),
        upTo.bits());
  }

  @Override
  public Optional<DefinitionReading> readingFor(Lsn lsn) throws SQLException {
    return readings(WITHOUT_RELATIONS, READING_FOR, lsn.bits()).stream().findFirst();
  }

  @Override
  public Lsn lsnOfReadingFor(Lsn lsn) throws SQLException {
    return new Lsn(copy.number(READING_FOR, lsn.bits()));
  }

  /** The last reading at or below the LSN and the first above it, if there are any, in order. */
  private List<DefinitionReading> around(Lsn lsn) throws SQLException {
    return readings(
        "body",
        "SELECT max(lsn) FROM tidemark.definitions WHERE lsn <= ? UNION SELECT min(lsn) FROM tidemark.definitions WHERE lsn > ?",
        lsn.bits(),
        lsn.bits());
  }

  private List<DefinitionReading> readings(String body, String lsns, Object... parameters)
      throws SQLException {
    return copy.list(
        "SELECT lsn, unchanged_until, seen_micros, %s, snapshot FROM tidemark.definitions WHERE lsn IN (%s) ORDER BY lsn"
            .formatted(body, lsns),
        row ->
            new DefinitionReading(
                new Lsn(row.getLong(1)),
                new Lsn(row.getLong(2)),
                row.getLong(3),
                row.getString(4),
                Json.read(row.getString(5), TransactionSnapshot.class)),
        parameters);
  }
}
