package tidemark.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A PostgreSQL database, named as libpq would: a URI, with the {@code PG*} variables for what it
 * leaves out. The driver reads {@code .pgpass} by itself.
 *
 * @param keywords libpq's connection keywords and their values
 */
public record DatabaseUri(Map<String, String> keywords) implements SourceUri {
  private static final Pattern FORM =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^/]*))?@)?"
              + "(?<host>\\[[^]]*]|[^:/?]*)(?::(?<port>[^/?]*))?"
              + "(?:/(?<dbname>[^?]*))?(?:\\?(?<query>.*))?");

  /** The keywords that are understood, each with the variable that stands in for it. */
  private static final Map<String, String> VARIABLES =
      Map.ofEntries(
          Map.entry("host", "PGHOST"),
          Map.entry("port", "PGPORT"),
          Map.entry("dbname", "PGDATABASE"),
          Map.entry("user", "PGUSER"),
          Map.entry("password", "PGPASSWORD"),
          Map.entry("sslmode", "PGSSLMODE"),
          Map.entry("sslrootcert", "PGSSLROOTCERT"),
          Map.entry("sslcert", "PGSSLCERT"),
          Map.entry("sslkey", "PGSSLKEY"),
          Map.entry("channel_binding", "PGCHANNELBINDING"),
          Map.entry("options", "PGOPTIONS"),
          Map.entry("connect_timeout", "PGCONNECT_TIMEOUT"),
          Map.entry("application_name", "PGAPPNAME"));

  private static final List<String> SSL_MODES =
      List.of("disable", "allow", "prefer", "require", "verify-ca", "verify-full");

  public static DatabaseUri parse(String text) {
    Matcher uri = FORM.matcher(text);
    if (!uri.matches()) {
      throw new IllegalArgumentException(
          "It does not have the form postgresql://user@host:5432/database.");
    }
    if (uri.group("user") == null
        && uri.group("port") != null
        && Objects.toString(uri.group("dbname"), "").contains("@")) {
      // Read as it stands, the password would be shown as a port and a database's name.
      throw new IllegalArgumentException(
          "Write a / in a password as %2F, or an @ in a name as %40.");
    }
    Map<String, String> keywords = new HashMap<>();
    VARIABLES.forEach((keyword, variable) -> put(keywords, keyword, System.getenv(variable)));
    for (String keyword : List.of("user", "password", "host", "port", "dbname")) {
      put(keywords, keyword, decode(uri.group(keyword)));
    }
    for (String pair : Objects.toString(uri.group("query"), "").split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length == 2 && VARIABLES.containsKey(parts[0])) {
        put(keywords, parts[0], decode(parts[1]));
      } else if (!pair.isEmpty()) {
        throw new IllegalArgumentException(
            "A parameter is not one of " + new TreeSet<>(VARIABLES.keySet()) + " with a value.");
      }
    }
    keywords.putIfAbsent("host", "localhost");
    keywords.putIfAbsent("port", "5432");
    keywords.putIfAbsent("user", System.getProperty("user.name"));
    keywords.putIfAbsent("dbname", keywords.get("user"));
    if (!keywords.get("port").matches("[1-9]\\d{0,4}")
        || Integer.parseInt(keywords.get("port")) > 65535) {
      throw new IllegalArgumentException("Its port is not a number from 1 to 65535.");
    }
    if (!SSL_MODES.contains(keywords.getOrDefault("sslmode", "prefer"))) {
      throw new IllegalArgumentException("Its sslmode is not one of " + SSL_MODES + ".");
    }
    if (keywords.get("host").startsWith("/")) {
      throw new IllegalArgumentException("Unix sockets are not supported; name a host.");
    }
    return new DatabaseUri(Map.copyOf(keywords));
  }

  private static void put(Map<String, String> keywords, String keyword, String value) {
    if (value != null && !value.isEmpty()) {
      keywords.put(keyword, value);
    }
  }

  private static String decode(String part) {
    try {
      return part == null ? "" : URLDecoder.decode(part.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("A % is not followed by two hex digits; write it as %25.");
    }
  }

  public String user() {
    return keywords.get("user");
  }

  public String database() {
    return keywords.get("dbname");
  }

  public String address() {
    return keywords.get("host") + ":" + keywords.get("port");
  }

  /** Whether both name one database in the same words, whoever connects and however. */
  public boolean isSameDatabase(DatabaseUri other) {
    return address().equals(other.address()) && database().equals(other.database());
  }

  @Override
  public String toString() {
    return "postgresql://" + user() + "@" + address() + "/" + database();
  }
}
