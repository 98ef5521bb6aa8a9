package tidemark.node.embedded.bookkeeper;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import tidemark.node.base.config.ConfigException;

/**
 * The cookie files by which BookKeeper recognises a bookie's directory. At the first start it
 * writes them, and then stores a duplicate in ZooKeeper. It refuses to start if the files do not
 * match that duplicate, or the directory.
 */
public final class BookieCookies {
  /** A file of settings, which is written at each start. */
  public static final String OPTIONS = "ledgers.ini";

  private static final String NAME = "VERSION";
  private static final Pattern FOLDER =
      Pattern.compile("journalDir: \"((?:[^\\\\]|\\\\[^a-z])*)/journal\"");

  /** A cookie is in protobuf's text format, which escapes quotes and all bytes beyond ASCII. */
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:([0-7]{3})|([\"'\\\\]))");

  private BookieCookies() {}

  /**
   * Clears what a first start left if it was cut short. Only for a bookie that is not registered.
   */
  public static void removeIfUnused(Path folder) throws IOException {
    if (isUnused(folder)) {
      FileUtils.cleanDirectory(folder.toFile());
    }
  }

  public static boolean isUnused(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile)
          .allMatch(file -> file.endsWith(NAME) || file.endsWith(OPTIONS));
    }
  }

  /**
   * Syncs the cookies. BookKeeper does not, so a power loss could leave a bookie that it does not
   * recognise.
   */
  public static void sync(Path folder) throws IOException {
    for (String part : List.of("journal", "ledgers")) {
      Path cookie = folder.resolve(part).resolve("current").resolve(NAME);
      for (Path path = cookie; path.startsWith(folder.getParent()); path = path.getParent()) {
        try (FileChannel channel = FileChannel.open(path)) {
          channel.force(true);
        }
      }
    }
  }

  public static void checkNotMoved(Path folder) throws IOException {
    Path cookie = folder.resolve("journal").resolve("current").resolve(NAME);
    Matcher made = FOLDER.matcher(Files.exists(cookie) ? Files.readString(cookie) : "");
    if (made.find() && !unescaped(made.group(1)).equals(folder.toString())) {
      throw new ConfigException(
          "the data directory has been moved",
          "The bookie's storage was created in %s, and is now in %s."
              .formatted(unescaped(made.group(1)), folder),
          "Move it back. The data directory of \"tidemark run\" may instead be removed, and is then rebuilt.");
    }
  }

  private static String unescaped(String text) {
    String bytes =
        ESCAPE
            .matcher(text)
            .replaceAll(
                escape ->
                    Matcher.quoteReplacement(
                        escape.group(1) == null
                            ? escape.group(2)
                            : Character.toString(Integer.parseInt(escape.group(1), 8))));
    return new String(bytes.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
  }
}
