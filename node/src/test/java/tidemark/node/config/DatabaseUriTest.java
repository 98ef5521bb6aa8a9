package tidemark.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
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
        "host=db password=secret", "jdbc:postgresql://db/x?password=secret",
            "postgresql://u:secret@db:65536/x",
        "postgresql://u:secret/x@db/x", "postgresql://u:secret%@db/x",
            "postgresql://db/x?pasword=secret",
        "postgresql://u:secret@%2Frun%2Fpostgresql/x", "postgresql://u:secret@a:1,b:x/x",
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
  void aSourceMayBeAGenerator() {
    assertThat(SourceUri.parse("generator://box:7000"))
        .isEqualTo(new SourceUri.Generator("box", 7000));
  }
}
