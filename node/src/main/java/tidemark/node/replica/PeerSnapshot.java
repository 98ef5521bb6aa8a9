package tidemark.node.replica;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import tidemark.core.schema.Catalog;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.task.Scope;
import tidemark.node.task.Task;

/**
 * A copy as it stands at one instant: its rows, their old versions, and its workers' cursors. A
 * database that is filled from it goes on from the queues exactly as the peer would have.
 */
public final class PeerSnapshot {
  private static final List<String> BOOKKEEPING =
      List.of(
          "tidemark_data.channel",
          "tidemark_data.stage",
          "tidemark_data.handover",
          "tidemark_data.fragment",
          "tidemark_data.inserted",
          "tidemark.definitions");

  private final Scope scope;
  private final Replica peer;
  private final Session holder;
  private final String exported;
  private final ConcurrentLinkedQueue<Session> idle = new ConcurrentLinkedQueue<>();

  public PeerSnapshot(Scope scope, Replica peer) throws SQLException, UnbuiltException {
    this.scope = scope;
    this.peer = peer;
    holder = peer.open(scope, "peer");
    holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    exported = holder.text("SELECT pg_export_snapshot()");
  }

  public Installation.Stored stored() throws SQLException {
    return new Installation(holder).stored().orElseThrow();
  }

  /** One task for each table; they may run side by side. */
  public List<Task> copyInto(Loader loader, Catalog catalog) {
    return Stream.concat(
            catalog.tables().stream()
                .map(Layout::new)
                .flatMap(layout -> Stream.of(layout.current(), layout.undo())),
            BOOKKEEPING.stream())
        .<Task>map(table -> () -> copy(table, loader))
        .toList();
  }

  private void copy(String table, Loader loader) throws IOException, SQLException {
    Session session = idle.poll();
    if (session == null) {
      session = peer.open(scope, "peer").impatient(Duration.ofMinutes(1));
      session.execute(
          "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "
              + Sql.literal(exported));
    }
    Loader.Load load = loader.begin("COPY " + table + " FROM STDIN");
    session.copy().copyOut("COPY " + table + " TO STDOUT", load.rows());
    load.finish();
    idle.add(session);
  }

  /**
   * Makes the target whole. It fails if the peer has been emptied meanwhile, since that ends the
   * connection which holds the snapshot.
   */
  public void attach(Installation target, Installation.Stored attempt) throws SQLException {
    target.attach(
        attempt,
        stored().setup().orElseThrow(),
        peer.queues(),
        holder.text(
            "SELECT format('INSERT INTO tidemark.consistent VALUES (%s, %s); UPDATE tidemark_data.shard"
                + " SET collected = %s; UPDATE tidemark_data.channel SET epoch = 0', lsn, micros, collected)"
                + " FROM tidemark.consistent, tidemark_data.shard"));
  }
}
