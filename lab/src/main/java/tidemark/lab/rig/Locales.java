package tidemark.lab.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Makes a locale with {@code localedef} alone, since a machine may have none but C. */
final class Locales {
  private static final String ASCII =
      IntStream.range(0, 128)
          .mapToObj(code -> "<U%1$04X> /x%1$02x\n".formatted(code))
          .collect(
              Collectors.joining(
                  "",
                  "<code_set_name> ANSI_X3.4-1968\n<escape_char> /\nCHARMAP\n",
                  "END CHARMAP\n"));

  private Locales() {}

  /** A process finds the locale if its {@code LOCPATH} is this folder. */
  static void compile(Path folder, String name, String definition) {
    try {
      Files.createDirectories(folder);
      Path charmap = Files.writeString(folder.resolve("charmap"), ASCII);
      Path source = Files.writeString(folder.resolve("source"), definition);
      Host.run(
          List.of(
              "localedef",
              "--force",
              "--charmap=" + charmap,
              "--inputfile=" + source,
              folder.resolve(name).toString()));
      Host.run(List.of("chmod", "-R", "a+rX", folder.toString()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
