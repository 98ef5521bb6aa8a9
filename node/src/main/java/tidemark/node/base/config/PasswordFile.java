package tidemark.node.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;
import tidemark.node.RateLimitedLog;

/**
 * libpq's {@code .pgpass}. It is read for each connection, so a password can change at any time.
 */
final class PasswordFile {
  private static final RateLimitedLog IGNORED =
      new RateLimitedLog(LoggerFactory.getLogger(PasswordFile.class));
  private static final String FIELD = "((?:[^:\\\\]++|\\\\.)*+)";
  private static final Pattern LINE = Pattern.compile("(?!#)" + (FIELD + ":").repeat(4) + FIELD);

  private PasswordFile() {}

  /** {@code wanted} is the host, the port, the database and the user. */
  static Optional<String> find(Path file, List<String> wanted) {
    for (String text : lines(file)) {
      Matcher line = LINE.matcher(text);
      if (line.lookingAt()
          && IntStream.range(0, wanted.size())
              .allMatch(i -> fits(line.group(i + 1), wanted.get(i)))) {
        return Optional.of(unescaped(line.group(5)));
      }
    }
    return Optional.empty();
  }

  private static boolean fits(String field, String value) {
    return field.equals("*") || unescaped(field).equals(value);
  }

  private static String unescaped(String field) {
    return field.replaceAll("\\\\(.)", "$1");
  }

  private static List<String> lines(Path file) {
    try {
      if (!Files.isRegularFile(file)) {
        return List.of();
      } else if (Files.getPosixFilePermissions(file).stream()
          .allMatch(permission -> permission.name().startsWith("OWNER"))) {
        // As in libpq, a byte that is not UTF-8 spoils only its own line.
        return new String(Files.readAllBytes(file), UTF_8).lines().toList();
      }
      IGNORED.warn("%s is ignored, since others may read it; run: chmod 600 %1$s".formatted(file));
    } catch (IOException e) {
      IGNORED.warn("cannot read the password file: " + e);
    }
    return List.of();
  }
}
