package tidemark.node.bootstrap.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.routing.Router;
import tidemark.core.routing.Shard;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.NestedTypes;
import tidemark.core.schema.ObjectKind;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.postgres.CopyDataReader;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.StoredValueCheck;
import tidemark.node.io.source.TableAlteredException;
import tidemark.node.io.source.UnreadableTableException;

/**
 * One table's part of an {@link InitialSync}. Rows that an earlier attempt loaded from its own
 * snapshot are brought up to date with this snapshot: first the {@link #checks}, then the {@link
 * #removals}, then the {@link #loads}. An attempt may be interrupted at any point.
 */
final class TableSync {
  private static final Logger LOG = LoggerFactory.getLogger(TableSync.class);

  private static final int SMALL_PIECES = 8;

  /** A copy that holds some of the table, and its pieces as this attempt found them. */
  private record Target(
      Shard shard,
      CopyLoader loader,
      String stamp,
      Map<Integer, FinishedPieces.Done> done,
      Set<Integer> discarded) {
    long horizon(int piece) {
      return done.containsKey(piece) && !discarded.contains(piece)
          ? done.get(piece).horizon()
          : Source.Snapshot.NO_HORIZON;
    }
  }

  private final Scope scope;
  private final Source.Snapshot snapshot;
  private final Router.Route route;
  private final SyncProgressMeter meter;
  private final List<Target> targets = new ArrayList<>();
  private volatile Optional<SchemaChange.Close> leftOut = Optional.empty();

  TableSync(Scope scope, Source.Snapshot snapshot, Router.Route route, SyncProgressMeter meter) {
    this.scope = scope;
    this.snapshot = snapshot;
    this.route = route;
    this.meter = meter;
  }

  Table table() {
    return route.table();
  }

  /** Returns whether what the copy has of the table is to be kept. */
  boolean addTarget(Shard shard, CopyLoader loader, Map<Integer, FinishedPieces.Done> done) {
    if (route.slices().stream().noneMatch(shard::holds)) {
      return false;
    }
    String stamp = stamp(shard);
    boolean usable =
        done.values().stream()
            .allMatch(
                piece ->
                    piece.stamp().equals(stamp)
                        && snapshot.lsn().covers(piece.lsn())
                        && (piece.horizon() == Source.Snapshot.NO_HORIZON
                            || snapshot.follows(piece.horizon())));
    if (!usable) {
      LOG.info("table {} has been altered, so copying it starts over", table().qualifiedName());
    }
    targets.add(
        new Target(shard, loader, stamp, usable ? done : Map.of(), ConcurrentHashMap.newKeySet()));
    return usable && !done.isEmpty();
  }

  /**
   * A digest of everything that determines the table's objects on the copy, and which rows it
   * holds.
   */
  private String stamp(Shard shard) {
    Table table = table();
    Catalog catalog = snapshot.catalog();
    List<Object> parts =
        List.of(
            snapshot.stamp(table),
            List.of(
                table.qualifiedName(),
                table.columns(),
                table.key(),
                table.computed(),
                table.indexes()),
            table.mayUseOwnTypes() ? catalog.types() : List.of(),
            ObjectKind.printedBy(table, new NestedTypes(catalog.types())).stream()
                .map(catalog.source().names()::get)
                .toList(),
            catalog.parents().stream()
                .filter(parent -> parent.members().contains(table.id()))
                .map(parent -> List.of(parent.schema(), parent.name(), parent.columns()))
                .toList(),
            shard,
            route.slices().stream().allMatch(shard::holds));
    return UUID.nameUUIDFromBytes(Json.write(parts).getBytes(UTF_8)).toString();
  }

  /** Tasks that find the loaded rows that the source has changed or deleted since. */
  List<Task> checks() {
    return pieces().mapToObj(piece -> unlessLeftOut(() -> check(piece))).toList();
  }

  List<Task> removals() {
    return targets.stream()
        .filter(target -> !target.done().isEmpty() && target.loader().accepts(table()))
        .<Task>map(target -> () -> target.loader().pieces().removeStale(table()))
        .toList();
  }

  List<Task> loads() {
    return pieces().mapToObj(piece -> unlessLeftOut(() -> load(piece))).toList();
  }

  /** The change that closes the table, if it could not be read. Capture will then resync it. */
  Optional<SchemaChange.Close> leftOut() {
    return leftOut;
  }

  /**
   * If a large table is altered, the attempt fails, since the next attempt is the quickest way to
   * load it. A small table is left out instead: it may be truncated so often that no attempt would
   * ever finish.
   */
  private Task unlessLeftOut(Task task) {
    return () -> {
      try {
        if (leftOut.isEmpty()) {
          task.run();
        }
      } catch (TableAlteredException e) {
        if (snapshot.pieces(table()) > SMALL_PIECES) {
          throw e;
        }
        leaveOut(
            ClosureReason.Cause.NOT_COPIED, "The table was altered while it was being copied.");
      } catch (StoredValueCheck.MismatchException e) {
        leaveOut(e.closure(), e.getMessage());
      } catch (CopyDataReader.RowTooLargeException e) {
        leaveOut(ClosureReason.Cause.ROW_TOO_LARGE, e.getMessage());
      } catch (UnreadableTableException e) {
        leaveOut(
            Database.isUndecodable(e)
                ? ClosureReason.Cause.UNDECODABLE_VALUE
                : ClosureReason.Cause.COPY_FAILED,
            Database.firstLine(e) + ".");
      }
    };
  }

  private void leaveOut(ClosureReason.Cause cause, String detail) {
    leftOut = Optional.of(new SchemaChange.Close(List.of(table().id()), cause, detail));
  }

  boolean isBegun() {
    return targets.stream().anyMatch(target -> !target.done().isEmpty());
  }

  long size() {
    return pieces().mapToLong(piece -> snapshot.size(table(), piece)).sum();
  }

  /** Tells the meter what there is to do, and what is done. */
  void count() {
    meter.expect(size());
    pieces()
        .filter(this::isRead)
        .forEach(piece -> meter.kept(rowsRead(piece), snapshot.size(table(), piece)));
  }

  private boolean isRead(int piece) {
    return targets.stream().allMatch(target -> target.done().containsKey(piece));
  }

  private long rowsRead(int piece) {
    return targets.get(0).done().get(piece).rows();
  }

  /**
   * The piece numbers. The table may have shrunk, so they include all those of earlier attempts.
   */
  private IntStream pieces() {
    int earlier =
        targets.stream().flatMap(t -> t.done().keySet().stream()).reduce(-1, Math::max) + 1;
    return IntStream.range(0, targets.isEmpty() ? 0 : Math.max(earlier, snapshot.pieces(table())));
  }

  /**
   * The copies on which the piece is missing or out of date, by horizon. Each commits separately.
   */
  private Map<Long, List<Target>> outdatedTargets(int piece) {
    return targets.stream()
        .filter(target -> target.loader().accepts(table()))
        .filter(
            t -> !t.done().containsKey(piece) || !t.done().get(piece).lsn().equals(snapshot.lsn()))
        .collect(Collectors.groupingBy(target -> target.horizon(piece)));
  }

  private void check(int piece) throws IOException, SQLException {
    Map<Long, List<Target>> behind = outdatedTargets(piece);
    behind.remove(Source.Snapshot.NO_HORIZON);
    FinishedPieces.PieceId name = new FinishedPieces.PieceId(table(), piece);
    for (Map.Entry<Long, List<Target>> group : behind.entrySet()) {
      BitSet unchanged = snapshot.unchanged(table(), piece, group.getKey());
      for (Target target : group.getValue()) {
        keepOnly(unchanged, name, target);
      }
      if (isRead(piece) && group.getValue().contains(targets.get(0))) {
        meter.kept(
            (targets.get(0).discarded().contains(piece) ? 0 : unchanged.cardinality())
                - rowsRead(piece),
            0);
      }
    }
  }

  private void keepOnly(BitSet unchanged, FinishedPieces.PieceId name, Target target)
      throws IOException, SQLException {
    FinishedPieces pieces = target.loader().pieces();
    BitSet stale = pieces.places(name);
    int copied = stale.cardinality();
    stale.andNot(unchanged);
    if (copied - stale.cardinality() != unchanged.cardinality()) {
      pieces.forget(table());
      throw new IOException(
          "table %s has old rows that it did not have before, as if the source had been restored"
              .formatted(table().qualifiedName()));
    }
    if (stale.isEmpty()) {
      return;
    } else if (target.loader().layout().tagsLoadedRows()) {
      pieces.markStale(name, unchanged, stale);
    } else {
      pieces.discard(name);
      target.discarded().add(name.piece());
    }
  }

  private void load(int piece) throws Exception {
    FinishedPieces.PieceId name = new FinishedPieces.PieceId(table(), piece);
    for (Map.Entry<Long, List<Target>> group : outdatedTargets(piece).entrySet()) {
      boolean whole = group.getKey() == Source.Snapshot.NO_HORIZON;
      BitSet places = whole ? new BitSet() : group.getValue().get(0).loader().pieces().places(name);
      long kept = places.cardinality();
      Map<Shard, CopyLoader.Load> loads = new ConcurrentHashMap<>();
      EachShard.run(
          scope,
          group.getValue(),
          target -> () -> loads.put(target.shard(), target.loader().beginTagged(table())));
      RowDistributor distributor = new RowDistributor(route, name, loads, places);
      try {
        snapshot.read(table(), piece, group.getKey(), distributor);
      } catch (SQLException e) {
        for (CopyLoader.Load load : loads.values()) {
          load.abandon();
        }
        throw e;
      }
      long rows = kept + distributor.rows();
      EachShard.run(
          scope,
          group.getValue(),
          target -> () -> finish(target, loads.get(target.shard()), name, rows, places));
      meter.copied(distributor.rows(), whole ? snapshot.size(table(), piece) : 0);
    }
  }

  private void finish(
      Target target, CopyLoader.Load load, FinishedPieces.PieceId name, long rows, BitSet places)
      throws SQLException {
    FinishedPieces.Done done =
        new FinishedPieces.Done(
            target.stamp(), snapshot.slot().name(), snapshot.lsn(), snapshot.horizon(), rows);
    try {
      target.loader().pieces().finish(load, name, done, places);
    } catch (SQLException e) {
      load.abandon();
      target.loader().reject(table(), e);
    }
  }
}
