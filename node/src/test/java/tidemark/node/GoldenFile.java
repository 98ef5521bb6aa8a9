package tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The record of one version of a format, under {@code src/test/resources/formats}. */
public record GoldenFile(String format, int version) {
  public List<String> lines() throws IOException {
    return Files.readAllLines(Path.of("src/test/resources/formats", name()));
  }

  /** Leaves the present lines under {@code target}, to be copied if the change was meant. */
  public void assertStill(List<String> now) throws IOException {
    Path draft = Files.write(Path.of("target", name()), now);
    assertThat(Files.readAllLines(draft))
        .as(
            "A format has changed. Make sure that the older ones still open (see the package base.migration)."
                + " Then, if version %d has not been released, copy node/%s over its record.",
            version, draft)
        .containsExactlyElementsOf(lines());
  }

  private String name() {
    return format + "-" + version + ".txt";
  }
}
