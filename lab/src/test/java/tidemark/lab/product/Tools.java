package tidemark.lab.product;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Programs that Maven cannot bring. {@code .ci/run} installs them. */
final class Tools {
  private Tools() {}

  /** Without any of these names on the path, the test is skipped; in CI it fails. */
  static Path require(String... names) {
    Optional<Path> found =
        Stream.of(names)
            .flatMap(
                name ->
                    Stream.of(System.getenv("PATH").split(File.pathSeparator))
                        .map(folder -> Path.of(folder, name)))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(found.isPresent() || System.getenv("CI") != null, names[0] + " is not installed");
    assertThat(found).as(names[0]).isPresent();
    return found.orElseThrow();
  }
}
