package tidemark.node.io.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No statement for a replica gets around {@link SafeDrop}. */
class SafeDropTest {
  @Test
  void nothingElseSaysCascade() throws IOException {
    List<String> found = new ArrayList<>();
    try (Stream<Path> files = Files.walk(Path.of("src/main"))) {
      for (Path file : files.filter(SafeDropTest::mayRunOnReplica).toList()) {
        Files.readAllLines(file).stream()
            .filter(line -> line.contains("CASCADE") && !line.contains("CREATE EXTENSION"))
            .map(
                line ->
                    (line.matches(".*['\"]REVOKE .*") ? "a REVOKE in " : "") + file.getFileName())
            .distinct()
            .forEach(found::add);
      }
    }
    assertThat(found)
        .containsExactlyInAnyOrder(
            "SafeDrop.java",
            "safe-drop.sql",
            "a REVOKE in revoke-grants.sql",
            "a REVOKE in access-lists.sql",
            "Seal.java", // It only prints that statement, for an operator.
            "a REVOKE in PrivilegeText.java",
            "a REVOKE in in-place.sql",
            "a REVOKE in parts.sql",
            "a REVOKE in privileges.sql",
            "a REVOKE in reset-privileges.sql",
            "a REVOKE in seal-creation.sql",
            "a REVOKE in strip.sql");
  }

  private static boolean mayRunOnReplica(Path file) {
    return file.toString().matches(".*\\.(java|sql)")
        && !file.toString().contains("io/source/objects");
  }
}
