package tidemark.node.apply.write;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import tidemark.core.apply.Batch;
import tidemark.core.apply.Stage;
import tidemark.core.apply.Writes;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Fragment;
import tidemark.core.log.Item;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Key;
import tidemark.node.postgres.Session;
import tidemark.node.replica.Position;
import tidemark.node.replica.layout.Fragments;
import tidemark.node.replica.layout.Layout;
import tidemark.node.replica.layout.RowArray;
import tidemark.node.replica.revision.Barriers;

/** A batch as SQL: one transaction, sent in one round trip unless it has many rows. */
final class Script {
  private static final String PUT =
      "INSERT INTO tidemark_data.stage VALUES (?, ?, ?, ?, DEFAULT, ?)";
  private static final String REMOVE_STREAM =
      "DELETE FROM tidemark_data.stage WHERE channel = ? AND stream = ?";
  private static final String ROLL_BACK =
      "UPDATE tidemark_data.stage SET rolled_back = ? WHERE channel = ? AND stream = ?"
          + " AND newest_savepoint >= ? AND rolled_back > ?";

  /** The deferred streams have negative numbers, and stay. */
  private static final String CLEAR =
      "DELETE FROM tidemark_data.stage WHERE channel = ? AND stream > 0";

  private static final String DEFER =
      "INSERT INTO tidemark_data.stage SELECT ?, ?, coalesce(max(number), 0) + 1, 0, 2147483647, ?"
          + " FROM tidemark_data.stage WHERE channel = ? AND stream = ?";

  private final Barriers barriers;
  private final StringBuilder sql = new StringBuilder("BEGIN; ");
  private final List<Object> parameters = new ArrayList<>();
  private final Session session;

  Script(Session session, Barriers barriers) {
    this.barriers = barriers;
    this.session = session;
  }

  Script advance(List<Position> positions, long epoch, String patience) {
    RowArray rows = new RowArray(positions.size());
    positions.forEach(position -> position.addTo(rows, epoch));
    long[] before = positions.stream().mapToLong(each -> each.appliedBefore().bits()).toArray();
    add("SELECT tidemark_data.advance(?, ?, ?)", rows, before, patience);
    return this;
  }

  Script write(Batch batch) throws SQLException {
    List<BulkInsert> bulkInserts = new ArrayList<>();
    for (Batch.Ahead ahead : batch.fragments()) {
      Fragment fragment = ahead.fragment();
      add(
          Fragments.INSERT,
          fragment.name(),
          fragment.offset(),
          fragment.bytes(),
          ahead.until().bits());
    }
    ByteWriter insertedKeys = new ByteWriter(0);
    for (Writes writes : batch.writes()) {
      boolean bulk = BulkInsert.suits(writes.inserted());
      if (bulk) {
        bulkInserts.add(new BulkInsert(writes.table(), writes.inserted()));
      }
      apply(writes, bulk ? List.of() : writes.inserted());
      if (!writes.inserted().isEmpty()) {
        insertedKeys.int32(writes.table().id()).varint(writes.inserted().size());
        writes.inserted().forEach(row -> new Key(writes.table(), row.row()).writeTo(insertedKeys));
      }
    }
    if (insertedKeys.size() > 0) {
      add(
          "INSERT INTO tidemark_data.inserted VALUES (?, ?)",
          batch.newestCommit().bits(),
          insertedKeys.toArray());
    }
    for (BulkInsert insert : bulkInserts) {
      flush();
      insert.run(session);
    }
    batch.spent().forEach(value -> add(Fragments.DELETE, value.name()));
    return this;
  }

  void commit() throws SQLException {
    add("COMMIT");
    flush();
  }

  Script steps(List<Stage.Step> steps) throws SQLException {
    List<Stage.Arrive> arrivals = new ArrayList<>();
    // Several channels may carry the revision. A transaction has room for one step of it.
    Optional<Stage.Revise> revision = Optional.empty();
    for (Stage.Step step : steps) {
      if (step instanceof Stage.Revise revise) {
        revision = Optional.of(revise);
      } else if (step instanceof Stage.Arrive arrive) {
        arrivals.add(arrive);
      } else {
        addStep(step);
      }
    }
    if (!arrivals.isEmpty()) {
      add(
          Barriers.ARRIVE,
          arrivals.stream().mapToInt(Stage.Arrive::channel).toArray(),
          arrivals.stream().mapToLong(Stage.Arrive::barrier).toArray(),
          arrivals.stream().mapToInt(Stage.Arrive::runLength).toArray());
    }
    if (revision.isPresent()) {
      flush();
      barriers.revise(session, revision.get());
    }
    return this;
  }

  void flush() throws SQLException {
    if (!sql.isEmpty()) {
      session.call(sql.toString(), parameters.toArray());
    }
    sql.setLength(0);
    parameters.clear();
  }

  private void addStep(Stage.Step step) {
    if (step instanceof Stage.Put put) {
      Item.Chunk chunk = put.chunk();
      add(
          PUT,
          put.channel(),
          chunk.stream(),
          put.number(),
          chunk.newestSavepoint(),
          chunk.encoded());
    } else if (step instanceof Stage.RollBack back && back.savepoint() == 0) {
      add(REMOVE_STREAM, back.channel(), back.stream());
    } else if (step instanceof Stage.RollBack back) {
      int savepoint = back.savepoint();
      add(ROLL_BACK, savepoint, back.channel(), back.stream(), savepoint, savepoint);
    } else if (step instanceof Stage.Remove remove) {
      add(REMOVE_STREAM + " AND number = ?", remove.channel(), remove.stream(), remove.number());
    } else if (step instanceof Stage.Clear clear) {
      add(CLEAR, clear.channel());
    } else if (step instanceof Stage.Defer defer) {
      add(DEFER, defer.channel(), defer.stream(), defer.encoded(), defer.channel(), defer.stream());
    } else if (step instanceof Stage.LoseHandover lost) {
      add(
          "INSERT INTO tidemark_data.handover VALUES (?, ?, '{}')",
          lost.handover(),
          lost.commit().bits());
    } else if (step instanceof Stage.HandOver hand) {
      RowArray key = RowArray.of(List.of(new Writes.Version(hand.key(), Lsn.ZERO, Lsn.MAX)));
      add(
          new Layout(hand.table()).routines().handOver(),
          hand.handover(),
          hand.commit().bits(),
          key);
    }
  }

  private void apply(Writes writes, List<Writes.Version> inserted) throws SQLException {
    RowArray[] lists = {
      RowArray.of(writes.passing()),
      RowArray.of(writes.deleted()),
      RowArray.of(writes.updated()),
      RowArray.of(inserted)
    };
    StringJoiner arguments = new StringJoiner(", ");
    for (RowArray list : lists) {
      arguments.add(list.placeholder());
    }
    if (BulkUndo.suits(writes)) {
      flush();
      BulkUndo.write(session, writes, arguments.toString(), List.of(lists));
    } else {
      String function = barriers.current().applyFunction(writes.table());
      add("SELECT " + function + "(" + arguments + ")", (Object[]) lists);
    }
  }

  private void add(String statement, Object... values) {
    sql.append(statement).append("; ");
    parameters.addAll(List.of(values));
  }
}
