package tidemark.it.extension;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.IntFunction;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Tuple;
import tidemark.core.tables.wire.JobEncoder;

/** Rows for jobs. */
final class Rows {
  /** Stands for an unchanged TOAST value. */
  static final Object UNCHANGED = new Object();

  private Rows() {}

  /**
   * Each value is null, {@link #UNCHANGED}, the bytes of a text, or anything that prints as one.
   */
  static Tuple row(Object... values) {
    ByteWriter out = new ByteWriter(64).int16(values.length);
    for (Object value : values) {
      if (value == null || value == UNCHANGED) {
        out.int8(value == null ? 'n' : 'u');
      } else {
        byte[] text = value instanceof byte[] bytes ? bytes : value.toString().getBytes(UTF_8);
        out.int8('t').int32(text.length).bytes(text, 0, text.length);
      }
    }
    return Tuple.at(out.toArray(), 0);
  }

  /** Adds the rows with the numbers from 1 to {@code count}. */
  static JobEncoder inserts(JobEncoder job, int count, IntFunction<Tuple> rows) {
    for (int i = 1; i <= count; i++) {
      job.insert(rows.apply(i));
    }
    return job;
  }

  static JobEncoder updates(JobEncoder job, int count, IntFunction<Tuple> rows) {
    for (int i = 1; i <= count; i++) {
      job.update(rows.apply(i));
    }
    return job;
  }

  static JobEncoder deletes(JobEncoder job, int count, IntFunction<Tuple> rows) {
    for (int i = 1; i <= count; i++) {
      job.delete(rows.apply(i));
    }
    return job;
  }
}
