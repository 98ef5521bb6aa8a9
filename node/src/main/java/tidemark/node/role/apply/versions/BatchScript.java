package tidemark.node.role.apply.versions;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tidemark.core.apply.Batch;
import tidemark.core.apply.PendingChange;
import tidemark.core.apply.StagedChanges;
import tidemark.core.apply.StoredTags;
import tidemark.core.apply.TableWrites;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.LargeValue;
import tidemark.core.log.Lsn;
import tidemark.core.schema.RowKey;
import tidemark.node.base.postgres.Pipeline;
import tidemark.node.io.replica.ChannelPosition;
import tidemark.node.io.replica.storage.FragmentTable;
import tidemark.node.io.replica.versions.ddl.SchemaChangeBarriers;
import tidemark.node.io.replica.versions.tag.TagTables;
import tidemark.node.io.replica.versions.write.RowWriter;
import tidemark.node.role.apply.write.ChannelTable;
import tidemark.node.role.apply.write.StageTable;

/** A batch as SQL: one transaction. Its statements are queued until a flush or the commit. */
final class BatchScript {
  private final SchemaChangeBarriers barriers;
  private final RowWriter writer;
  private final Pipeline pipeline;

  BatchScript(RowWriter writer, SchemaChangeBarriers barriers) {
    this.barriers = barriers;
    this.writer = writer;
    pipeline = writer.pipeline();
  }

  BatchScript begin() throws SQLException {
    pipeline.discard();
    add("BEGIN");
    return this;
  }

  BatchScript advance(List<ChannelPosition> positions, long epoch, String timeout)
      throws SQLException {
    ChannelTable.advance(pipeline, positions, epoch, timeout);
    return this;
  }

  BatchScript write(Batch batch) throws SQLException {
    ByteWriter insertedKeys = new ByteWriter(0);
    for (TableWrites writes : writer.write(batch)) {
      if (!writes.inserted().isEmpty()) {
        insertedKeys.int32(writes.table().id()).varint(writes.inserted().size());
        writes
            .inserted()
            .forEach(row -> new RowKey(writes.table(), row.row()).writeTo(insertedKeys));
      }
    }
    // Rows that were written early belong to no commit yet.
    if (insertedKeys.size() > 0 && !batch.newestCommit().equals(Lsn.ZERO)) {
      add(
          "INSERT INTO tidemark_data.inserted VALUES (?, ?)",
          batch.newestCommit().bits(),
          insertedKeys.toArray());
    }
    for (LargeValue value : batch.consumed()) {
      add(FragmentTable.DELETE, value.name());
    }
    return this;
  }

  void commit() throws SQLException {
    if (pipeline.hasChecks()) {
      flush();
    }
    add("COMMIT");
    flush();
  }

  BatchScript steps(List<StagedChanges.Step> steps, Consumer<PendingChange> changeBegan)
      throws SQLException {
    List<StagedChanges.Arrive> arrivals = new ArrayList<>();
    // Several channels may carry the schema change. A transaction has room for one step of it.
    Optional<StagedChanges.MakeSchemaChange> schemaChange = Optional.empty();
    for (StagedChanges.Step step : steps) {
      if (step instanceof StagedChanges.MakeSchemaChange schemaChangeStep) {
        schemaChange = Optional.of(schemaChangeStep);
      } else if (step instanceof StagedChanges.Arrive arrive) {
        arrivals.add(arrive);
      } else {
        addStep(step);
      }
    }
    if (!arrivals.isEmpty()) {
      add(
          SchemaChangeBarriers.ARRIVE,
          arrivals.stream().mapToInt(StagedChanges.Arrive::channel).toArray(),
          arrivals.stream().mapToLong(StagedChanges.Arrive::barrier).toArray(),
          arrivals.stream().mapToInt(StagedChanges.Arrive::runLength).toArray());
    }
    if (schemaChange.isPresent()) {
      flush();
      barriers.applySchemaChange(writer.session(), schemaChange.get(), changeBegan);
    }
    return this;
  }

  void flush() throws SQLException {
    pipeline.flush();
  }

  private void addStep(StagedChanges.Step step) throws SQLException {
    if (step instanceof StoredTags.Step ofTags) {
      TagTables.make(ofTags, pipeline);
    } else if (step instanceof StagedChanges.LoseHandover lost) {
      add(
          "INSERT INTO tidemark_data.handover VALUES (?, ?, '{}')",
          lost.handover(),
          lost.commit().bits());
    } else if (step instanceof StagedChanges.HandOver hand) {
      writer.handOver(hand);
    } else {
      StageTable.add(step, pipeline);
    }
  }

  private void add(String statement, Object... values) throws SQLException {
    pipeline.add(statement, values);
  }
}
