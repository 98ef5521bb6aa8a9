package tidemark.node.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.junit.jupiter.api.Test;

/** A patch can still compile against another version, and yet no longer be called, or be wrong. */
class PatchedVersionsTest {
  private static final Path LIST = Path.of("../docs/internals/library-patches.md");

  @Test
  void theLibrariesAreTheVersionsThatThePatchesWereCheckedAgainst() {
    assertThat(Stream.of(BookieImpl.class, QuorumPeer.class).map(PatchedVersionsTest::jarOf))
        .as(
            "before you change a version here, follow the steps in docs/internals/library-patches.md")
        .containsExactly("bookkeeper-server-4.18.2.jar", "zookeeper-3.9.5.jar");
  }

  @Test
  void everyClassInThisPackageIsOnTheListOfPatches() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("src/main/java/tidemark/node/embedded"))) {
      List<String> classes =
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.matches("[A-Z].*\\.java"))
              .map(name -> "`" + name.replace(".java", "`"))
              .toList();
      assertThat(classes).isNotEmpty().allMatch(Files.readString(LIST)::contains);
    }
  }

  private static String jarOf(Class<?> type) {
    String location = type.getProtectionDomain().getCodeSource().getLocation().getPath();
    return location.substring(location.lastIndexOf('/') + 1);
  }
}
