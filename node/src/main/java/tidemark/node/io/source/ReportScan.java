package tidemark.node.io.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Consumer;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.log.Lsn;
import tidemark.node.SourceMessageCodec;
import tidemark.node.base.postgres.CopyDataReader;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.objects.SourceObjects;

/** Reads the triggers' reports in a backlog ahead of capture, on a temporary copy of the slot. */
final class ReportScan {
  /** The source decodes no rows but those of this publication. */
  private static final String SMALLEST_PUBLICATION =
      "SELECT pubname FROM pg_publication p WHERE pubname = ANY (?::name[])"
          + " ORDER BY (SELECT count(*) FROM pg_publication_rel WHERE prpubid = p.oid) LIMIT 1";

  private ReportScan() {}

  /**
   * Passes on the signed messages of the commits between two LSNs. Those of large transactions that
   * did not commit there may be among them.
   */
  static void run(Database database, String slot, Lsn from, Lsn to, Consumer<SourceMessage> taker)
      throws IOException, SQLException {
    try (Scope scope = new Scope()) {
      Session session =
          database.open(scope, "reports").withNetworkTimeout(PostgresSource.NETWORK_TIMEOUT);
      MessageSignature signature = MessageSignature.read(database, session, slot);
      String publication =
          session
              .first(
                  SMALLEST_PUBLICATION,
                  row -> row.getString(1),
                  "{" + String.join(",", SourceObjects.publications(slot)) + "}")
              .orElse(slot);
      String copy = slot + "_decoder_" + session.backendPid();
      session.execute(SqlDecoder.SETTINGS);
      session.call("SELECT pg_copy_logical_replication_slot(?::name, ?::name, true)", slot, copy);
      session.withNetworkTimeout(Duration.ZERO); // It is silent until all has been decoded.
      session.call(SqlDecoder.ADVANCE, from.toString(), copy, from.toString());
      session.copyOut(
          Sql.template(
              ReportScan.class,
              "scan-reports.sql",
              Map.of(
                  "copy", copy,
                  "slot", slot,
                  "end", to.toString(),
                  "publication", publication,
                  "largest", Long.toString(CopyDataReader.LARGEST_ROW_BYTES / 8))),
          row -> take(new String(row, UTF_8).strip().split("\t", 2), signature, taker));
    }
  }

  /** The prefix ends with a zero byte, and the content's length follows it. */
  private static void take(
      String[] row, MessageSignature signature, Consumer<SourceMessage> taker) {
    byte[] message = HexFormat.of().parseHex(row[1]);
    int start = signature.prefixLength() + 1 + Integer.BYTES;
    if (message.length > start) {
      byte[] content = Arrays.copyOfRange(message, start, message.length);
      String prefix = new String(message, 0, signature.prefixLength(), UTF_8);
      if (signature.matches(
          prefix, signature.begin(Integer.parseUnsignedInt(row[0])).putBytes(content))) {
        String body = new String(content, UTF_8).split(" ", 2)[1];
        if (!body.startsWith("Unconverted ")) {
          taker.accept(SourceMessageCodec.CODEC.read(body));
        }
      }
    }
  }
}
