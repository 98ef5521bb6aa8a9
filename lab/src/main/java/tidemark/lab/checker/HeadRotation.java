package tidemark.lab.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.node.base.config.ConfigException;

/**
 * The servers that one reader may ask, and which is next. It does not ask them which is active: a
 * head that wrongly believes so is just what the checker wants to meet.
 */
final class HeadRotation {
  private static final Pattern URI = Pattern.compile("\\w+://(?:([^@/]*)@)?([^/?]+)(.*)");
  private static final long MIN_TIMEOUT_MILLIS = Duration.ofSeconds(1).toMillis();
  private static final long MAX_TIMEOUT_MILLIS = Duration.ofMinutes(2).toMillis();

  private final List<String> addresses;
  private final String path;
  private final Properties properties = new Properties();
  private int current;
  private long timeoutMillis = MIN_TIMEOUT_MILLIS;

  /** As for libpq, commas separate the hosts. */
  HeadRotation(String uri) {
    Matcher parts = URI.matcher(uri);
    if (!parts.matches()) {
      throw new ConfigException("the replica's address is no URI", "", "");
    }
    addresses = List.of(parts.group(2).split(","));
    path = parts.group(3);
    properties.setProperty("ApplicationName", "tidemark checker");
    properties.setProperty("loginTimeout", areSeveral() ? "1" : "5");
    String[] login = Objects.requireNonNullElse(parts.group(1), "").split(":", 2);
    if (!login[0].isEmpty()) {
      properties.setProperty("user", decoded(login[0]));
      properties.setProperty("password", login.length > 1 ? decoded(login[1]) : "");
    }
  }

  private static String decoded(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }

  boolean areSeveral() {
    return addresses.size() > 1;
  }

  Connection connect() throws SQLException {
    String url = "jdbc:postgresql://" + addresses.get(current) + path;
    return DriverManager.getConnection(url, properties);
  }

  /** How long to wait for an answer. With only one server it is 0, which means no limit. */
  int timeoutMillis() {
    return areSeveral() ? (int) timeoutMillis : 0;
  }

  void answeredAfter(Duration time) {
    timeoutMillis = Math.max(MIN_TIMEOUT_MILLIS, 4 * time.toMillis());
  }

  /** A read that is merely long looks hung, so the next one gets more time. */
  void hung() {
    timeoutMillis = Math.min(MAX_TIMEOUT_MILLIS, 2 * timeoutMillis);
  }

  void moveOn() {
    current = (current + 1) % addresses.size();
  }
}
