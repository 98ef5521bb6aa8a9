package tidemark.node.io.source.physical;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;
import tidemark.core.handover.DecoderStatus;
import tidemark.core.log.Lsn;
import tidemark.core.routing.Router;
import tidemark.core.source.SourceEvent;
import tidemark.core.source.WalEvent;
import tidemark.node.base.config.Decoding;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.PgOutputStream;
import tidemark.node.io.source.SlotAccess;
import tidemark.node.io.source.Source;

/**
 * The physical decoder on a spare capture node, beside the leader's. It leaves the slot and the
 * stored catalogs alone. Nothing has checked the source, so its events must not be used.
 */
public final class TrialDecoding implements Source.Stream {
  private static final String PURPOSE = "warm-up";
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofMillis(100);

  /** It takes two, and so may another spare. */
  private static final String HAS_WALSENDERS_TO_SPARE =
      "SELECT current_setting('max_wal_senders')::int - count(*) > 4 FROM pg_stat_replication";

  private final PhysicalReader reader;

  private TrialDecoding(Scope scope, SlotAccess access, CatalogFolder catalogs, Lsn from) {
    PhysicalDecoding decoding =
        new PhysicalDecoding(Decoding.AUTO, DecoderStatus.NOT_ENABLED, catalogs, unused -> {});
    reader =
        PhysicalReader.start(
            scope, access, this, from, decoding.walsenderStarted().orElseThrow(), decoding);
  }

  /**
   * Empty if the source is short of walsenders.
   *
   * @param scratch a folder that lasts as long as the scope
   */
  public static Optional<Source.Stream> start(
      Scope scope, Database source, String slot, CatalogFolder stored, Path scratch)
      throws IOException, SQLException {
    SlotAccess access = new Access(source, slot);
    Session session = access.open(scope, PURPOSE);
    if (!session.queryBoolean(HAS_WALSENDERS_TO_SPARE)) {
      return Optional.empty();
    }
    FileUtils.deleteDirectory(scratch.toFile());
    scope.own(() -> FileUtils.deleteDirectory(scratch.toFile()));
    CatalogFolder duplicate = new CatalogFolder(scratch);
    for (Lsn log : stored.logs()) {
      Files.copy(stored.fileOf(log), duplicate.newFileOf(log));
    }
    Lsn from =
        session.lsn(
            "SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE slot_name = ?", slot);
    return Optional.of(new TrialDecoding(scope, access, duplicate, from));
  }

  @Override
  public SourceEvent next() throws IOException {
    SourceEvent next = reader.next(KEEPALIVE_INTERVAL);
    if (reader.needsWalsender() || (next == null && reader.isExhausted())) {
      throw new IOException("the physical decoder cannot go on by itself");
    }
    return next != null
        ? next
        : SourceEvent.of(new WalEvent.Keepalive(Lsn.ZERO, WalEvent.CatalogWrites.NONE));
  }

  @Override
  public void splitAhead(Supplier<Router> router) {
    reader.splitAhead(router);
  }

  @Override
  public void release(Lsn lsn) {}

  private record Access(Database source, String slot) implements SlotAccess {
    @Override
    public Lsn timelineBegin() {
      return Lsn.ZERO;
    }

    @Override
    public Session open(Scope scope, String unused) throws SQLException {
      return source.open(scope, PURPOSE).withNetworkTimeout(PhysicalRequirements.NETWORK_TIMEOUT);
    }

    @Override
    public Session openReplication(Scope scope) throws SQLException {
      return PhysicalRequirements.openForStreaming(scope, source);
    }

    @Override
    public Session openSecondReading(Scope scope) throws SQLException {
      return openReplication(scope);
    }

    @Override
    public PgOutputStream logicalStream(Scope scope, Lsn from) throws SQLException {
      throw new SQLException("only the leader may take the slot");
    }
  }
}
