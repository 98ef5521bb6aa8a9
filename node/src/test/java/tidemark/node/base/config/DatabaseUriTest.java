package tidemark.node.base.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseUriTest {
  @Test
  void decodesEachPartAndNeverShowsThePassword() {
    DatabaseUri uri =
        DatabaseUri.parse("postgres://a%40b:p+%2F:@x@[::1]:6000/my%20db?sslmode=require");
    assertThat(uri.keywords())
        .containsEntry("password", "p+/:@x")
        .containsEntry("sslmode", "require");
    assertThat(uri).hasToString("postgresql://a@b@[::1]:6000/my db");
  }

  @Test
  void parametersBeatTheOtherParts() {
    assertThat(DatabaseUri.parse("postgresql://a@b:1/c?user=d&host=e&port=2&dbname=f&password=g"))
        .hasToString("postgresql://d@e:2/f");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "host=db password='secret",
        "host=db password=my secret",
        "host=db password=my secret=x",
        "u:secret@db/x",
        "jdbc:postgresql://db/x?password=secret",
        "postgresql://u:secret@db:65536/x",
        "postgresql://u:secret/x@db/x",
        "postgresql://u:secret%@db/x",
        "postgresql://db/x?pasword=secret",
        "postgresql://u:secret@db/x?sslcrl=revoked.crl",
        "postgresql://u:secret@db/x?service=missing",
        "postgresql://u:secret@%2Frun%2Fpostgresql,b/x",
        "postgresql://u:secret@a:1,b:x/x",
        "generator://secret"
      })
  void aRefusalDoesNotRepeatTheText(String text) {
    assertThatThrownBy(() -> SourceUri.parse(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("secret");
  }

  @Test
  void onlyASourceMayListSeveralHosts() {
    String several = "postgresql://u@a:1,[::1],c:3/x?target_session_attrs=read-write";
    assertThat(SourceUri.parse(several)).hasToString("postgresql://u@a:1,[::1]:5432,c:3/x");
    assertThat(SourceUri.parse("postgresql://u@/x?host=a,b&port=7"))
        .hasToString("postgresql://u@a:7,b:7/x");
    assertThatThrownBy(() -> DatabaseUri.parse(several)).hasMessageContaining("several hosts");
  }

  @Test
  void readsPairsWithQuotesAndEscapesOrJustAName() {
    DatabaseUri uri =
        DatabaseUri.parse(
            " host = ::1 user='' port=7 dbname=a\\ b password='it\\'s \\\\' ",
            Map.of("PGUSER", "u"));

    assertThat(uri).hasToString("postgresql://u@[::1]:7/a b");
    assertThat(uri.keywords()).containsEntry("password", "it's \\");
    assertThat(DatabaseUri.parse("ledger", Map.of("PGUSER", "u", "PGHOST", "/run/pg")))
        .hasToString("postgresql://u@%2Frun%2Fpg:5432/ledger");
  }

  @Test
  void theTextBeatsTheServiceWhichBeatsTheVariables(@TempDir Path home) throws IOException {
    Files.writeString(
        home.resolve(".pg_service.conf"),
        "[other]\nuser=no\n[bank]\n# The ledger\nhost=service\nport=2\n\n[later]\ndbname=no\n");
    Map<String, String> environment =
        Map.of(
            "HOME", home.toString(),
            "PGSERVICE", "bank",
            "PGHOST", "variable",
            "PGPORT", "3",
            "PGUSER", "variable");

    assertThat(DatabaseUri.parse("port=1", environment))
        .hasToString("postgresql://variable@service:1/variable");
  }

  @Test
  void aSourceMayBeAGenerator() {
    assertThat(SourceUri.parse("generator://box:7000"))
        .isEqualTo(new SourceUri.Generator("box", 7000));
  }
}
