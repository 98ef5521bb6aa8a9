package tidemark.node.io.source;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.WalTail;
import tidemark.node.io.source.objects.SourceObjects;

/** Reads the WAL position of a PostgreSQL source. */
final class PostgresWalPositionProbe implements WalPositionProbe {
  private static final String QUESTION = Sql.load(PostgresWalPositionProbe.class, "retention.sql");
  private static final String WALSENDER_WAIT =
      Sql.load(PostgresWalPositionProbe.class, "walsender-wait.sql");

  private final Session session;
  private final String replicator;
  private final DatabaseUri source;
  private final DatabaseUri replica;
  private final String slots;
  private final FlushedWal flushes = new FlushedWal();
  private Optional<List<String>> storedAtFirst = Optional.empty();

  PostgresWalPositionProbe(
      Session session, String replicator, DatabaseUri source, DatabaseUri replica)
      throws SQLException {
    this.replicator = replicator;
    this.source = source;
    this.replica = replica;
    this.session = session;
    slots = "tidemark_" + replicator;
  }

  @Override
  public Reading read() throws SQLException {
    Optional<Problem> wait = session.problems(WALSENDER_WAIT, slots).stream().findFirst();
    Reading reading = session.first(QUESTION, row -> reading(row, wait), slots).orElseThrow();
    if (flushes.mayStayTorn()) {
      session.call(WalTail.FLUSH);
    }
    return reading;
  }

  @Override
  public List<Problem> abandonedSlots() throws SQLException {
    return SourceObjects.find(session).stream()
        .filter(found -> !replicator.isEmpty() && !found.replicator().equals(replicator))
        .filter(found -> found.isFor(replica) && !found.inUse())
        .map(found -> SlotProblems.abandoned(found.name(), source, replica))
        .toList();
  }

  @Override
  public boolean isOn(Source.Incarnation run) throws SQLException {
    return run.serves(session);
  }

  @Override
  public Optional<Lsn> endIfOn(Source.Incarnation run) throws SQLException {
    return session.first(
        "SELECT pg_current_wal_flush_lsn()::text WHERE (" + PostgresWal.STARTED + ") = ?",
        row -> Lsn.parse(row.getString(1)),
        run.started());
  }

  @Override
  public Optional<DatabaseSettings> settings() throws SQLException {
    DatabaseSettings settings = DatabaseSettings.ofSource(session);
    List<String> stored = DatabaseSettings.stored(session);
    storedAtFirst = storedAtFirst.or(() -> Optional.of(stored));
    return storedAtFirst.filter(stored::equals).map(unused -> settings);
  }

  private Reading reading(ResultSet row, Optional<Problem> walsenderWait) throws SQLException {
    Lsn flushed = Lsn.parse(row.getString(1));
    flushes.observe(flushed);
    return new Reading(
        flushed,
        flushes.sendable(),
        flushes.isGuess() && !row.getBoolean(4),
        Optional.ofNullable(row.getObject(2, Long.class)),
        Optional.ofNullable(row.getObject(3, Long.class)),
        walsenderWait);
  }
}
