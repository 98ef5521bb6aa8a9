package tidemark.node.io.definitions;

import java.sql.SQLException;
import java.util.List;
import tidemark.node.base.postgres.Session;

/**
 * Parses the source's definitions for one server of the replica. It keeps the last ones, which a
 * promotion needs several times while writes are stopped.
 */
public final class DefinitionParser {
  private final Session server;
  private String body = "";
  private Definitions parsed = new Definitions(List.of());

  public DefinitionParser(Session server) {
    this.server = server;
  }

  public Definitions parse(String definitions) throws SQLException {
    if (!definitions.equals(body)) {
      parsed = Definitions.parse(ReservedWords.of(List.of(server)).quoteIn(definitions));
      body = definitions;
    }
    return parsed;
  }
}
