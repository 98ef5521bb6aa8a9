package tidemark.node.role.gate.rebuild;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.PageRanges;
import tidemark.node.base.postgres.RestrictedTableReader;
import tidemark.node.base.postgres.RowMemoryBudget;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.load.CopyLoader;
import tidemark.node.io.definitions.StoredDefinitions;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.SchemaAtLsn;
import tidemark.node.io.replica.follow.EarlyGrants;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.versions.cutoff.CutoffTable;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.tag.TaggedRows;

/**
 * A copy as it stands at one instant: its rows, their old versions, and its workers' cursors. A
 * database that is filled from it goes on from the queues exactly as the peer would have.
 */
final class PeerSnapshot {
  private static final List<String> BOOKKEEPING =
      List.of(
          "tidemark_data.channel",
          "tidemark_data.stage",
          "tidemark_data.tag_range",
          "tidemark_data.slice",
          "tidemark_data.handover",
          "tidemark_data.fragment",
          "tidemark_data.inserted",
          "tidemark_data.arrival",
          "tidemark_data.quarantine",
          "tidemark_data.catalog",
          "tidemark_data.redefinition",
          "tidemark_data.cutoff",
          "tidemark.definitions");

  private static final String COLUMNS =
      "SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = ?::regclass"
          + " AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attname !~"
          + " '^_tm_dropped_'";

  private static final String SERVER_START = "SELECT pg_postmaster_start_time()::text";
  private static final int PROBE_TIMEOUT_SECONDS = 2;

  /** Some pages of one of the peer's tables, and the table that they go to. */
  record Piece(String table, String target, String columns, String condition, long bytes) {}

  /**
   * What marks the target as complete: the peer's setup, and SQL that gives it the peer's
   * consistent LSN.
   */
  record Attachment(String setup, String script) {}

  private final Scope scope;
  private final Replica peer;
  private final Session holder;
  private final String exported;
  private final String serverStart;
  private final CatalogVersions.Entry catalogVersion;
  private final List<QuarantinedRelation> quarantined;
  private final List<PeersLastWholeRows> lastWholeRows;
  private final ConcurrentLinkedQueue<Session> idle = new ConcurrentLinkedQueue<>();

  PeerSnapshot(Scope parent, Replica peer) throws SQLException, CopyNotBuiltException {
    this.peer = peer;
    scope = parent.own(new Scope());
    Session guard = peer.open(scope, "peer");
    new CatalogVersions(guard).beginHoldingOffChanges();
    holder = peer.open(scope, "peer");
    holder.execute(Sql.BEGIN_SNAPSHOT);
    exported = holder.text("SELECT pg_export_snapshot()");
    serverStart = holder.text(SERVER_START);
    catalogVersion = new CatalogVersions(holder).latest();
    quarantined = new QuarantineTable(holder).inForce();
    // A snapshot hides no DDL. With these locks, a schema change has to terminate this session
    // before it changes anything.
    for (Table table : catalogVersion.catalog().tables()) {
      holder.execute("LOCK " + new TableLayout(table).versions() + " IN ACCESS SHARE MODE");
    }
    lastWholeRows = PeersLastWholeRows.lockAll(holder, catalogVersion.since());
    guard.execute("ROLLBACK");
  }

  /**
   * Whether the snapshot's session was ended, as a schema change does, while the peer stayed up.
   */
  boolean wasTerminated() {
    try (Scope probe = new Scope()) {
      return !holder.connection().isValid(PROBE_TIMEOUT_SECONDS)
          && peer.open(probe, "peer").text(SERVER_START).equals(serverStart);
    } catch (SQLException | CopyNotBuiltException e) {
      return false;
    }
  }

  /** The peer's bookkeeping, as of the snapshot. */
  Installation installation() {
    return new Installation(holder);
  }

  /** How far all of the peer's channels are durably applied. */
  Lsn applied() throws SQLException {
    return new Installation(holder).applied();
  }

  /** The catalog that the peer's storage has. */
  CatalogVersions.Entry catalogVersion() {
    return catalogVersion;
  }

  /**
   * By relation, the first of the peer's cut-offs since which it has not changed, or else the LSN
   * of the catalog.
   */
  IntFunction<Lsn> readableFrom() throws SQLException {
    SortedMap<Lsn, Set<Integer>> changed = new CutoffTable(holder).changedSinceEach();
    return relation ->
        changed.headMap(catalogVersion.since()).entrySet().stream()
            .filter(each -> !each.getValue().contains(relation))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(catalogVersion.since());
  }

  /** With the tables closed that the peer has failed on. */
  Catalog readableCatalog() {
    return QuarantinedRelation.closeIn(
        catalogVersion.source(), new Lsn(Lsn.MAX.bits() - 1), quarantined);
  }

  ReducedCatalog catalog() {
    return ReducedCatalog.of(catalogVersion.source(), catalogVersion.catalog(), quarantined);
  }

  /** Several threads may copy these at once. */
  List<Piece> pieces(Predicate<Table> wanted) throws SQLException {
    List<String> tables = new ArrayList<>(BOOKKEEPING);
    for (Table table : catalogVersion.catalog().tables()) {
      if (wanted.test(table)) {
        tables.addAll(List.of(new TableLayout(table).current(), new TableLayout(table).undo()));
      }
    }
    List<Piece> pieces = new ArrayList<>();
    for (String table : tables) {
      String columns = holder.text(COLUMNS, table);
      PageRanges pages = PageRanges.of(holder, table);
      for (int piece = 0; piece < pages.pieces(); piece++) {
        pieces.add(
            new Piece(table, table, columns, pages.range(piece).condition(), pages.bytes(piece)));
      }
    }
    return pieces;
  }

  /** For a single server, before its views are made. */
  void giveEarlyGrants(CopyLoader loader) throws SQLException {
    loader.execute(EarlyGrants.of(new StoredDefinitions(holder), catalogVersion().since()));
  }

  /** The definitions' owners and policies go by the source's roles. */
  void giveRoles(CopyLoader loader) throws SQLException {
    loader.execute(new StoredDefinitions(holder).roles().storing());
  }

  /**
   * Once all pieces are copied. The target's collector starts above the peer's last schema change.
   */
  void giveSchemasOfCutoffs(CopyLoader loader) throws SQLException {
    for (Lsn cutoff : SchemaAtLsn.lackingUpTo(holder, catalogVersion.since())) {
      Optional<SchemaAtLsn> schema = SchemaAtLsn.belowBarrier(holder, cutoff);
      if (schema.isPresent()) {
        loader.execute(schema.get().storingAt(cutoff));
      }
    }
  }

  /** Gives the target storage for the last whole rows of the closed tables, and lists those. */
  List<Piece> piecesOfClosedTables(CopyLoader loader) throws SQLException {
    List<Piece> pieces = new ArrayList<>();
    for (PeersLastWholeRows rows : lastWholeRows) {
      loader.execute(rows.creation());
      pieces.addAll(rows.pieces());
    }
    return pieces;
  }

  /** Returns the number of rows. */
  long copy(Piece piece, CopyLoader loader) throws IOException, SQLException {
    Session session = idle.poll();
    if (session == null) {
      session = peer.open(scope, "peer").withNetworkTimeout(Duration.ofMinutes(1));
      session.execute(Sql.beginIn(exported));
    }
    CopyLoader.Load load =
        loader.begin(
            piece.target(), "COPY %s (%s) FROM STDIN".formatted(piece.target(), piece.columns()));
    String query =
        "COPY (SELECT %s FROM ONLY %s WHERE %s) TO STDOUT"
            .formatted(piece.columns(), piece.table(), piece.condition());
    RowMemoryBudget room =
        RowMemoryBudget.reserve(
            session,
            new RestrictedTableReader.Direct(session, piece.table()),
            piece.table(),
            piece.condition());
    try (room) {
      session.copyOut(query, load.rows()::write);
    }
    idle.add(session);
    return load.finish();
  }

  /**
   * Releases the peer, once all pieces are copied. This fails if the peer has been emptied or
   * altered meanwhile, since that ends the session which holds the snapshot. What the peer's last
   * schema change set aside is not copied, but for the last whole rows of closed tables, so the
   * target has no state from before that change.
   */
  Attachment release() throws SQLException {
    StringBuilder recordings = new StringBuilder("; " + TaggedRows.skipTagsOf(holder));
    for (PeersLastWholeRows rows : lastWholeRows) {
      recordings.append("; ").append(rows.recording());
    }
    Attachment attachment =
        new Attachment(
            new Installation(holder).stored().orElseThrow().setup().orElseThrow(),
            holder.text(
                    "SELECT format('INSERT INTO tidemark.consistent (lsn, micros, durable_lsn,"
                        + " durable_micros) VALUES (%s, %s, %s, %s); UPDATE tidemark_data.shard SET"
                        + " collected = %s, rebuilt_at = %5$s; UPDATE tidemark_data.catalog SET"
                        + " shown = true; UPDATE tidemark_data.channel SET epoch = 0', lsn, micros,"
                        + " durable_lsn, durable_micros, greatest(collected, ?)) FROM"
                        + " tidemark.consistent, tidemark_data.shard",
                    catalogVersion.since().bits())
                + recordings);
    scope.close();
    return attachment;
  }
}
