package tidemark.node.io.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.VersionedFormat;

/** The bytes of each version of the messages, and of the frame in one of them, are on record. */
class FormatsTest {
  private static final Path RECORDS = Path.of("src/test/resources/formats");
  private static final HexFormat HEX = HexFormat.of();

  @Test
  void whatIsWrittenHasNotChanged() throws IOException {
    List<String> now =
        MessageFuzzTest.messages().stream()
            .map(each -> each.getClass().getSimpleName() + " " + HEX.formatHex(each.encode()))
            .toList();
    Path record = record(VersionedFormat.MESSAGE.written());
    Path draft = Files.write(Path.of("target").resolve(record.getFileName()), now);

    assertThat(draft)
        .as(
            "Once released, a format changes only as the package base.migration says. Until then, copy %s.",
            draft)
        .hasSameTextualContentAs(record);
  }

  @Test
  void everyVersionThatIsSaidToBeReadIs() throws IOException {
    for (int version : IntStream.range(0, 256).filter(VersionedFormat.MESSAGE::reads).toArray()) {
      assertThat(Files.readAllLines(record(version)))
          .isNotEmpty()
          .map(line -> line.split(" "))
          .allSatisfy(
              kindAndBytes ->
                  assertThat(
                          Message.decode(HEX.parseHex(kindAndBytes[1])).getClass().getSimpleName())
                      .isEqualTo(kindAndBytes[0]));
    }
  }

  private static Path record(int version) {
    return RECORDS.resolve("messages-" + version + ".txt");
  }
}
