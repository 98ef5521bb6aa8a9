package tidemark.node.command.verify;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A function from text to 64 bits, as SQL. */
enum RowHash {
  /** The one of hash partitioning, which no release may change. It takes the bytes as they are. */
  FAST("hashtextextended(%s COLLATE \"C\", 0)"),

  PORTABLE("('x' || left(encode(sha256(convert_to(%s, 'UTF8')), 'hex'), 16))::bit(64)::int8");

  private final String template;

  RowHash(String template) {
    this.template = template;
  }

  /** PostgreSQL's hash for partitioning, which no release may change. It hashes the raw bytes. */
  static RowHash commonTo(List<ComparedDatabase> sides) throws SQLException {
    Set<String> answers = new HashSet<>();
    String trial = "SELECT current_setting('server_encoding') || " + FAST.of("'a trial of bytes'");
    for (ComparedDatabase side : sides) {
      answers.add(side.inNewSnapshot(session -> session.text(trial)));
    }
    return answers.size() == 1 ? FAST : PORTABLE;
  }

  /** Of the values' text, as their types' output functions write it. Null is not empty. */
  String ofValues(List<String> columns) {
    return of("ROW(" + String.join(", ", columns) + ")::text");
  }

  private String of(String text) {
    return template.replace("%s", text);
  }
}
