package tidemark.node.io.source;

import java.sql.SQLException;
import tidemark.core.log.Lsn;
import tidemark.core.source.WalEvent;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * The slot's walsender, which can give way to a new one between two transactions. Capture does not
 * notice that, so its resyncs go on.
 */
final class ReplaceableWalsender implements MessageStream {
  private static final String END =
      "SELECT true, pg_terminate_backend(active_pid), pg_sleep(0.01) FROM pg_replication_slots"
          + " WHERE active_pid = ? AND slot_name = ?";

  private final Scope owner;
  private final Database database;
  private final SourceNetworkPath path;
  private final SameServer connector;
  private final Source.Slot slot;
  private final DecodingMemory memory;

  private Scope scope;
  private int pid;
  private int kilobytes;
  private volatile Walsender walsender;
  private SilenceWatch.Heard backlog;
  private Lsn released = Lsn.ZERO;

  /**
   * @param connector makes further connections like {@code first}, by {@link Walsender#connect}
   */
  ReplaceableWalsender(
      Scope owner,
      Database database,
      SourceNetworkPath path,
      SameServer connector,
      Source.Slot slot,
      DecodingMemory memory,
      Session first,
      Lsn from)
      throws SQLException {
    this.owner = owner;
    this.database = database;
    this.path = path;
    this.connector = connector;
    this.slot = slot;
    this.memory = memory;
    scope = owner.own(new Scope());
    scope.ownConnection(first.connection());
    start(first, from);
  }

  private void start(Session sender, Lsn from) throws SQLException {
    pid = sender.backendPid();
    kilobytes = memory.kilobytes();
    DecodingMemory.allow(sender, kilobytes);
    backlog = SilenceWatch.ask(sender, slot.name());
    walsender = Walsender.start(scope, database, path, sender, slot.name(), from);
  }

  /** The source's WAL just before the present walsender was started. */
  SilenceWatch.Heard backlog() {
    return backlog;
  }

  /** The {@link DecodingMemory#kilobytes} that the present one was started with. */
  int kilobytes() {
    return kilobytes;
  }

  boolean needsOtherMemory() {
    return kilobytes != memory.kilobytes();
  }

  /** The new one sends the commits after {@code from}. It takes two of max_wal_senders. */
  synchronized void replace(Lsn from) throws SQLException {
    owner.release(scope);
    scope = owner.own(new Scope());
    Scope controlling = scope.own(new Scope());
    Session control = connector.open(controlling);
    while (control.queryBoolean(END, pid, slot.name())) {
      // It still holds the slot.
    }
    start(connector.open(scope), from);
    // Checked while we hold the slot: PostgreSQL would silently start later than asked.
    if (!from.covers(PostgresSource.released(control, slot))) {
      throw new SQLException("the slot has moved between two walsenders", "08006");
    }
    control.connection().close();
    scope.release(controlling);
    walsender.release(released);
  }

  @Override
  public byte[] next() throws SQLException {
    return walsender.next();
  }

  @Override
  public boolean admits(WalEvent event) throws SQLException {
    return walsender.admits(event);
  }

  @Override
  public synchronized void requestKeepalive() throws SQLException {
    walsender.requestKeepalive();
  }

  @Override
  public synchronized void release(Lsn lsn) throws SQLException {
    walsender.release(lsn);
    released = lsn;
  }
}
