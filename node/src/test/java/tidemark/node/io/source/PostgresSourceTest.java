package tidemark.node.io.source;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Scope;

class PostgresSourceTest {
  @Test
  void onlyALaterAttemptLogsInToRemoveEarlierOnes() throws SQLException {
    DatabaseUri nobody = DatabaseUri.parse("postgresql://127.0.0.1:1/db");
    Source source = Source.of(ConfigFile.defaults(nobody, nobody));
    try (Scope scope = new Scope()) {
      source.removeEarlierAttempts(scope, "id", new Source.Slot("system", "tidemark_id_1"));
      assertThatThrownBy(
              () ->
                  source.removeEarlierAttempts(
                      scope, "id", new Source.Slot("system", "tidemark_id_2")))
          .isInstanceOf(SQLException.class);
    }
  }
}
