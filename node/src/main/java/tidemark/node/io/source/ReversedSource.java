package tidemark.node.io.source;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.Catalog;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.objects.SourceObjects;

/**
 * Makes a site that is being promoted a source, in the moment before it takes writes.
 *
 * <p>Creating a slot waits for the open transactions of the whole server. So a temporary one is
 * made while the old source still takes writes, and is then only advanced and copied. If the
 * command is killed before that, no slot is left to retain WAL.
 */
public final class ReversedSource {
  /** Where the reversed stream begins. */
  public record Start(Source.Slot slot, TimedLsn at, Catalog catalog) {}

  private final Scope scope;
  private final Database database;

  private final String name;
  private final String temporary;

  /** An error in this session would drop the temporary slot, so it does nothing else. */
  private final Session holder;

  private boolean isReserved;

  public ReversedSource(Scope scope, DatabaseUri uri, Session holder, String name) {
    this.scope = scope;

    this.name = name;
    database = Database.source(uri);
    this.holder = holder;
    temporary = "tidemark_switchover_" + holder.backendPid();
  }

  /** What keeps the database's server from being a source. */
  public static List<Problem> obstacles(Session session) throws SQLException {
    List<Problem> problems =
        new ArrayList<>(
            session.problems(Sql.load(PostgresSource.class, "check-server.sql"), false));
    problems.addAll(session.problems(PostgresSource.CHECK_READING));
    return problems;
  }

  /** Fails unless capture could log in. */
  public static void tryReplicationLogin(DatabaseUri uri) throws SQLException {
    try (Scope trying = new Scope()) {
      Database.source(uri).open(trying, "check", PostgresSource.REPLICATION);
    }
  }

  /**
   * Switches WAL segments until the server's position is above this LSN of the old source, unless
   * that takes more than so many bytes. Readers then need no new {@link
   * tidemark.core.switchover.LsnEra}.
   */
  public void moveWalAbove(Lsn floor, long mostBytes) throws SQLException {
    for (long gap = floor.bits() - mark().bits();
        gap >= 0 && gap <= mostBytes;
        gap = floor.bits() - mark().bits()) {
      holder.execute("SELECT pg_switch_wal()");
    }
  }

  /** Makes the temporary slot, or brings it to the present. */
  public void reserve() throws SQLException {
    if (isReserved) {
      holder.call("SELECT pg_replication_slot_advance(?, ?::pg_lsn)", temporary, mark().toString());
    } else {
      holder.call("SELECT pg_create_logical_replication_slot(?, 'pgoutput', true)", temporary);
      isReserved = true;
    }
  }

  /** For as long as no replicated table takes writes, this may be repeated. */
  public Start start(Session session, TableSelection selection, DatabaseUri replica)
      throws Exception {
    dropSlot(session);
    SourceObjects.installWhileClosed(session, name, selection, replica);
    AtomicReference<Catalog> catalog = new AtomicReference<>();
    scope.runAll(
        "reversing",
        2,
        List.of(
            this::makeSlot,
            () -> {
              session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
              catalog.set(PostgresSnapshot.describe(session, name));
              session.execute("COMMIT");
            }));
    TimedLsn at =
        session
            .first(
                "SELECT (confirmed_flush_lsn - '0/0')::int8, (extract(epoch FROM now()) * 1e6)::int8"
                    + " FROM pg_replication_slots WHERE slot_name = ?",
                Session::timedLsn,
                name)
            .orElseThrow();
    return new Start(new Source.Slot(PostgresSource.system(session), name), at, catalog.get());
  }

  /** Removes the slot and all else that {@link #start} has made. */
  public void remove(Session session) throws SQLException {
    SourceObjects.remove(session, name);
  }

  private void dropSlot(Session session) throws SQLException {
    session.call(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
        name);
  }

  private void makeSlot() throws SQLException {
    reserve();
    holder.call("SELECT pg_copy_logical_replication_slot(?, ?, false)", temporary, name);
    holder.call("SELECT pg_drop_replication_slot(?)", temporary);
    isReserved = false;
    if (holder.connection().getMetaData().getDatabaseMajorVersion() >= 17) {
      try (Scope altering = new Scope()) {
        SpareSlot.allowFailover(database.open(altering, "setup", PostgresSource.REPLICATION), name);
      }
    }
  }

  /** The end of a flushed record that follows all commits so far. */
  public Lsn mark() throws SQLException {
    return holder.lsn("SELECT pg_logical_emit_message(true, 'tidemark', '')::text");
  }
}
