package tidemark.node.setup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Tuple;
import tidemark.core.routing.Router;
import tidemark.core.routing.Shard;

/** Takes rows in {@code COPY} text format, and passes each to the shards that hold its channel. */
final class RowDealer extends OutputStream {
  private static final String ESCAPES = "bfnrtv";
  private static final String ESCAPED = "\b\f\n\r\t\013";

  private final Router.Route route;
  private final Map<Shard, OutputStream> shards;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();

  RowDealer(Router.Route route, Map<Shard, OutputStream> shards) {
    this.route = route;
    this.shards = shards;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    int from = offset;
    for (int i = offset; i < offset + length; i++) {
      if (bytes[i] == '\n' && line.size() == 0 && from == 0 && i + 1 == bytes.length) {
        deal(bytes); // As the driver gives it: one row, which may be too large to copy.
        return;
      } else if (bytes[i] == '\n') {
        line.write(bytes, from, i + 1 - from);
        deal(line.toByteArray());
        line.reset();
        from = i + 1;
      }
    }
    line.write(bytes, from, offset + length - from);
  }

  private void deal(byte[] row) throws IOException {
    List<Optional<String>> values = new ArrayList<>();
    for (int from = 0, i = 0; i < row.length; i++) {
      if (row[i] == '\t' || row[i] == '\n') {
        boolean key = route.table().isKey(values.size());
        values.add(
            key ? Optional.of(unescape(new String(row, from, i - from, UTF_8))) : Optional.empty());
        from = i + 1;
      }
    }
    int channel = route.channel(Tuple.of(values));
    for (Map.Entry<Shard, OutputStream> shard : shards.entrySet()) {
      if (shard.getKey().holds(channel)) {
        shard.getValue().write(row);
      }
    }
  }

  private static String unescape(String field) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < field.length(); i++) {
      char next = field.charAt(i);
      if (next == '\\') {
        next = field.charAt(++i);
        next = ESCAPES.indexOf(next) < 0 ? next : ESCAPED.charAt(ESCAPES.indexOf(next));
      }
      text.append(next);
    }
    return text.toString();
  }
}
