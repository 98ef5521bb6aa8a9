package tidemark.lab.bench;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyDual;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.lab.driver.DrivenSource;
import tidemark.lab.rig.Database;
import tidemark.node.io.source.PacedSockets;

/** The ceiling of a replicator with one decoder: the source decodes, and nobody uses the result. */
final class DecodingCeiling {
  private static final String START =
      "START_REPLICATION SLOT nothing LOGICAL 0/0 (proto_version '1', publication_names 'nothing')";

  private static final String PEEK =
      "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('nothing', '%s', NULL,"
          + " 'proto_version', '1', 'publication_names', 'nothing')";

  private final Database source;

  /** What the source commits from now on will be decoded. */
  DecodingCeiling(DrivenSource load) {
    source = load.database();
    source.execute(
        "CREATE PUBLICATION nothing FOR TABLE " + load.publications(1).get(0),
        "SELECT pg_create_logical_replication_slot('nothing', 'pgoutput')");
  }

  BenchReport.Decode measure(Lsn end, long rows) {
    long began = System.nanoTime();
    source.execute(PEEK.formatted(end));
    long peeked = System.nanoTime();
    stream(end);
    long streamed = System.nanoTime();
    source.execute(
        "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE slot_name = 'nothing'",
        "SELECT pg_drop_replication_slot('nothing')");
    return new BenchReport.Decode(
        Math.rint(1e9 * (double) rows / (double) (streamed - peeked)),
        Math.rint(1e9 * (double) rows / (double) (peeked - began)));
  }

  private void stream(Lsn end) {
    try (Connection connection = source.connectToWalsender()) {
      CopyDual copy = connection.unwrap(PGConnection.class).getCopyAPI().copyDual(START);
      long lsn = 0;
      while (lsn < end.bits()) {
        byte[] message = copy.readFromCopy();
        PacedSockets.arrived(message, 0);
        lsn = ByteBuffer.wrap(message).getLong(1);
      }
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw new ProblemException("cannot decode the backlog", e.toString(), "");
    }
  }
}
