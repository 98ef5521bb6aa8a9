package tidemark.node.role.apply.tables;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.postgresql.core.ParameterList;
import org.postgresql.util.ByteStreamWriter;
import tidemark.core.apply.Batch;
import tidemark.core.apply.StagedChanges;
import tidemark.core.apply.TableWrites;
import tidemark.core.tables.BatchPlanner;
import tidemark.core.tables.Job;
import tidemark.core.tables.wire.JobEncoder;
import tidemark.core.tables.wire.TargetTable;
import tidemark.node.base.postgres.Pipeline;

/** A job with its rows in the extension's format. As a parameter, it is those rows. */
record EncodedJob(Job job, List<JobEncoder> rows) implements Pipeline.Parameter {
  /** Encodes the shares side by side. {@code targets} says where each table's rows go. */
  static EncodedJob of(Job job, IntFunction<TargetTable> targets, BatchPlanner.Spread spread) {
    List<JobEncoder> rows = new ArrayList<>();
    List<Runnable> tasks = new ArrayList<>();
    for (Job.Share share : job.shares()) {
      JobEncoder encoder = new JobEncoder();
      rows.add(encoder);
      tasks.add(() -> encode(share.changes(), targets, encoder));
    }
    spread.runAll(tasks);
    return new EncodedJob(job, rows);
  }

  private static void encode(Batch changes, IntFunction<TargetTable> targets, JobEncoder encoder) {
    for (TableWrites writes : changes.writes()) {
      encoder.into(targets.apply(writes.table().id()));
      writes.deleted().forEach(version -> encoder.delete(version.row()));
      writes.updated().forEach(version -> encoder.update(version.row()));
      writes.inserted().forEach(version -> encoder.insert(version.row()));
    }
    for (StagedChanges.Step step : changes.steps()) {
      if (step instanceof StagedChanges.Move move) {
        encoder.into(targets.apply(move.table()));
        encoder.move(move.oldKey(), move.row());
      }
    }
  }

  int size() {
    return rows.stream().mapToInt(JobEncoder::size).sum();
  }

  @Override
  public void bind(ParameterList list, int index) throws SQLException {
    list.setBytea(
        index,
        ByteStreamWriter.of(
            rows.stream()
                .map(each -> ByteBuffer.wrap(each.array(), 0, each.size()))
                .toArray(ByteBuffer[]::new)));
  }
}
