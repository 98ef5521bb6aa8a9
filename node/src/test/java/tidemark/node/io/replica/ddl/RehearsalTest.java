package tidemark.node.io.replica.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void itGetsAsFarAsTheStatementsOfAMigrationAndOfARoll() throws SQLException {
    StringBuilder statements = new StringBuilder();

    new Rehearsal(statements::append).run(2);

    assertThat(statements)
        .contains(
            "ADD \"n\" integer DEFAULT",
            "CREATE OR REPLACE VIEW \"public\".\"second\"",
            "INSERT INTO tidemark_data.retiring");
  }
}
