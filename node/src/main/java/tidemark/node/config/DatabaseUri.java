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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
              + "(?<servers>[^/?]*)(?:/(?<dbname>[^?]*))?(?:\\?(?<query>.*))?");

  private static final Pattern SERVER = Pattern.compile("(\\[[^]]*]|[^:]*)(?::(.*))?");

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
          Map.entry("target_session_attrs", "PGTARGETSESSIONATTRS"),
          Map.entry("connect_timeout", "PGCONNECT_TIMEOUT"),
          Map.entry("application_name", "PGAPPNAME"));

  private static final List<String> SSL_MODES =
      List.of("disable", "allow", "prefer", "require", "verify-ca", "verify-full");

  public static DatabaseUri parse(String text) {
    DatabaseUri uri = parseWithHosts(text);
    if (uri.hasSeveralHosts()) {
      throw new IllegalArgumentException("Only the source's may list several hosts.");
    }
    return uri;
  }

  /** It may list several hosts, of which the one that is a primary is meant. */
  static DatabaseUri parseWithHosts(String text) {
    Matcher uri = FORM.matcher(text);
    if (!uri.matches()) {
      throw new IllegalArgumentException(
          "It does not have the form postgresql://user@host:5432/database.");
    }
    if (uri.group("user") == null
        && uri.group("servers").contains(":")
        && Objects.toString(uri.group("dbname"), "").contains("@")) {
      // Read as it stands, the password would be shown as a port and a database's name.
      throw new IllegalArgumentException(
          "Write a / in a password as %2F, or an @ in a name as %40.");
    }
    Map<String, String> keywords = new HashMap<>();
    VARIABLES.forEach((keyword, variable) -> put(keywords, keyword, System.getenv(variable)));
    for (String keyword : List.of("user", "password", "dbname")) {
      put(keywords, keyword, decode(uri.group(keyword)));
    }
    put(keywords, "host", eachServer(uri.group("servers"), 1));
    put(keywords, "port", eachServer(uri.group("servers"), 2));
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
    DatabaseUri parsed = new DatabaseUri(Map.copyOf(keywords));
    parsed.check();
    return parsed;
  }

  /** The hosts or the ports, with commas between them as in libpq's keywords. */
  private static String eachServer(String servers, int group) {
    return Stream.of(servers.split(",", -1))
        .map(server -> SERVER.matcher(server).results().findFirst().orElseThrow().group(group))
        .map(DatabaseUri::decode)
        .collect(Collectors.joining(","));
  }

  private void check() {
    List<String> ports = each("port", "5432");
    List<String> hosts = each("host", "localhost");
    if (!ports.stream().allMatch(p -> p.matches("[1-9]\\d{0,4}") && Integer.parseInt(p) <= 65535)) {
      throw new IllegalArgumentException("Its port is not a number from 1 to 65535.");
    }
    if (ports.size() != 1 && ports.size() != hosts.size()) {
      throw new IllegalArgumentException("It needs one port, or one for each host.");
    }
    if (!SSL_MODES.contains(keywords.getOrDefault("sslmode", "prefer"))) {
      throw new IllegalArgumentException("Its sslmode is not one of " + SSL_MODES + ".");
    }
    if (!keywords.getOrDefault("target_session_attrs", "any").matches("any|primary|read-write")) {
      throw new IllegalArgumentException("Its target_session_attrs must admit a primary.");
    }
    if (hosts.stream().anyMatch(host -> host.startsWith("/"))) {
      throw new IllegalArgumentException("Unix sockets are not supported; name a host.");
    }
  }

  private List<String> each(String keyword, String ifEmpty) {
    return Stream.of(keywords.get(keyword).split(",", -1))
        .map(value -> value.isEmpty() ? ifEmpty : value)
        .toList();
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

  /** As in the URI: {@code host:port}, or several of those with commas between them. */
  public String address() {
    List<String> hosts = each("host", "localhost");
    List<String> ports = each("port", "5432");
    return IntStream.range(0, hosts.size())
        .mapToObj(i -> hosts.get(i) + ":" + ports.get(i % ports.size()))
        .collect(Collectors.joining(","));
  }

  public boolean hasSeveralHosts() {
    return keywords.get("host").contains(",");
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
