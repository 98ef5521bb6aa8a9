package tidemark.node.base.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What people type by mistake is refused with its cause, and never shows a password. */
class MistypedConfigTest {
  private static final String DATABASES =
      "source = \"host=a dbname=ledger\"\nreplica = \"host=b dbname=ledger\"\n";

  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "${SOURCE_URL}",
        "$SOURCE_URL",
        "db1.example.com",
        "host=h;port=1;password=hunter2",
        "host=h dbname=d;password=hunter2",
        "user=u,password=hunter2",
        "postgresql://u:p@hunter2/x@host/db",
        "postgresql://u@h/db&password=hunter2",
        "postgresql://u@h/db password=hunter2",
        "host=h user= password=hunter2",
        "dbname=postgresql://u:hunter2@h/db",
        "host=u:hunter2@h"
      })
  void aConnectionStringThatIsNotWhatItSeemsIsRefused(String text) {
    assertThatThrownBy(() -> DatabaseUri.parse(text, Map.of()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void aCommentInAnotherEncodingDoesNotHideThePasswords() throws IOException {
    Path file = Files.writeString(folder.resolve("pgpass"), "# für\n*:*:*:*:hunter2\n", ISO_8859_1);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));

    assertThat(PasswordFile.find(file, List.of("h", "1", "d", "u"))).contains("hunter2");
  }

  @Test
  void aRefusedKeywordMayHaveItsDefault() {
    assertThat(
            DatabaseUri.parse(
                "host=h sslcertmode=allow ssl_min_protocol_version=TLSv1.2", Map.of()))
        .isEqualTo(DatabaseUri.parse("host=h", Map.of()));
    assertThatThrownBy(() -> DatabaseUri.parse("host=h sslcertmode=require", Map.of()))
        .hasMessageContaining("sslcertmode");
  }

  @Test
  void anEmptyIncludeIsRefused() {
    assertThatThrownBy(() -> read(DATABASES + "include = []"))
        .hasMessageContaining("names no table");
  }

  @Test
  void aByteOrderMarkIsSkippedAndAnotherEncodingNamed() throws IOException {
    assertThat(read("\uFEFF" + DATABASES)).isEqualTo(read(DATABASES));
    for (Charset other : List.of(UTF_16, ISO_8859_1)) {
      Path file = Files.writeString(folder.resolve("other.toml"), "# für\n" + DATABASES, other);
      assertThatThrownBy(() -> ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE))
          .hasMessageContaining("not in UTF-8");
    }
  }

  @Test
  void theLineThatARefusalPrintsIsReadBackAsItWasMeant() throws IOException {
    Accepted accepted = new Accepted(List.of("locale", "type:\"it's\".\"a\\b é\""));

    assertThat(read(accepted + "\n" + DATABASES).accepted()).isEqualTo(accepted);
    assertThatThrownBy(() -> read(DATABASES + "accept = [\"xml\"]")).hasMessageContaining("line 3");
  }

  private Config read(String text) throws IOException {
    Path file = Files.writeString(folder.resolve("tidemark.toml"), text);
    return ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
  }
}
