package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import tidemark.core.ProblemException;
import tidemark.core.capture.EarlyClosures;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.SlotProblems;
import tidemark.node.io.source.objects.WalReaders;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;

/**
 * For a command that waits until the replica reaches an LSN of the source. That proves something
 * only if Tidemark has not passed the LSN already, in WAL that a restored source no longer has.
 * Whatever it reads from here on, capture checks.
 */
public final class SourcePositionCheck {
  /**
   * A capture that accepts the source takes its slot, and then raises this note. The physical
   * decoder reads without the slot.
   */
  private static final String IDLE_SLOTS =
      """
      SELECT coalesce(string_agg(concat(slot_name, ' ', last_value), ' ' ORDER BY slot_name), '')
      FROM pg_replication_slots
        JOIN pg_sequences ON schemaname = slot_name || '_notes' AND sequencename = 'commit_limit'
      WHERE database = current_database() AND slot_name ~ '^tidemark_'
      HAVING NOT bool_or(active OR 'tidemark ' || ? || slot_name IN (SELECT application_name FROM pg_stat_replication))
      """;

  /**
   * What a command has seen of the source.
   *
   * @param idleSlots their state, if nothing was reading them
   */
  public record Look(Lsn endOfWal, Optional<String> idleSlots) {
    /**
     * Stopped queues do not say how far they reach, and the source may have overtaken them since.
     * But without a capture, the replica gets beyond this look only with WAL that the source lost.
     */
    public void confirm(Config config, DatabaseUri uri, Lsn replica) throws InterruptedException {
      Look later = look(config, uri, replica);
      if (idleSlots.isPresent() && idleSlots.equals(later.idleSlots)) {
        SlotProblems.checkNotPassed(endOfWal, EarlyClosures.resumable(replica));
      }
    }
  }

  private SourcePositionCheck() {}

  /** As {@link #endOfWal}, on a connection of its own. */
  public static Look look(Config config, DatabaseUri uri, Lsn replica) throws InterruptedException {
    Database source = Database.source(uri);
    try (Scope scope = new Scope()) {
      Session session = source.open(scope, "wait");
      Optional<String> idleSlots =
          session.first(IDLE_SLOTS, row -> row.getString(1), WalReaders.physicalReader(""));
      return new Look(endOfWal(config, session, replica), idleSlots);
    } catch (SQLException e) {
      throw new ProblemException(List.of(source.cannotUse(e)));
    }
  }

  /**
   * Returns the end of the source's WAL. Fails if that lies below what the queues hold, or below
   * {@code replica}.
   */
  public static Lsn endOfWal(Config config, Session source, Lsn replica)
      throws SQLException, InterruptedException {
    Optional<Status> status =
        config.members().isEmpty() ? Optional.empty() : StatusClient.ask(config);
    Lsn read = queued(status).max(replica);
    Lsn end = source.lsn("SELECT pg_current_wal_insert_lsn()::text");
    SlotProblems.checkReaches(end, read);
    return end;
  }

  /** The furthest LSN that the gate knows the queues to hold. */
  public static Lsn queued(Optional<Status> status) {
    return status.stream().flatMap(SourcePositionCheck::positions).reduce(Lsn.ZERO, Lsn::max);
  }

  private static Stream<Lsn> positions(Status status) {
    return Stream.concat(
            Stream.of(status.gateLsn()),
            status.channels().stream().map(Status.Channel::watermarkLsn))
        .filter(Objects::nonNull)
        .map(Lsn::parse);
  }
}
