package tidemark.node.base.config;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * libpq's connection keywords, and where it looks for those that a connection string leaves out: in
 * the service's entry, then in the {@code PG*} variables, then in the user's home.
 */
final class LibpqKeywords {
  /** Not a libpq keyword. It records that no host was named, so a local socket is tried first. */
  static final String ANY_SOCKET = "any_socket";

  /**
   * Not a libpq keyword. It names the directory of the default TLS files, which are used when none
   * is named. They are kept apart from explicitly named files so that their paths are not passed on
   * to a head.
   */
  static final String SSL_FOLDER = "ssl_folder";

  private static final Set<String> SUPPORTED =
      words(
          "host hostaddr port dbname user password passfile service options connect_timeout"
              + " target_session_attrs sslmode sslrootcert sslcert sslkey sslpassword sslnegotiation"
              + " channel_binding require_auth gssencmode krbsrvname");

  /** Keywords that are accepted but ignored, because Tidemark makes its own choice for each. */
  private static final Set<String> IGNORED =
      words(
          "application_name fallback_application_name client_encoding keepalives keepalives_idle"
              + " keepalives_interval keepalives_count tcp_user_timeout sslcompression sslsni"
              + " load_balance_hosts");

  /** Each asks for a check that the driver cannot make, so to ignore it would be unsafe. */
  private static final Set<String> REFUSED =
      words("sslcrl sslcrldir sslcertmode requirepeer ssl_min_protocol_version");

  /** With these values they ask for nothing that the driver does not do. */
  private static final Map<String, String> HARMLESS =
      Map.of("sslcertmode", "allow", "ssl_min_protocol_version", "TLSv1.2");

  private static final Map<String, String> ODD_VARIABLES =
      Map.of("dbname", "PGDATABASE", "connect_timeout", "PGCONNECT_TIMEOUT");

  private final Map<String, String> environment;
  private final Path home;

  LibpqKeywords(Map<String, String> environment) {
    this.environment = environment;
    home = Path.of(variable("HOME").orElse(System.getProperty("user.home")));
  }

  Map<String, String> complete(Map<String, String> given) {
    Map<String, String> keywords = new HashMap<>(given);
    Optional.ofNullable(given.get("service"))
        .or(() -> variable("PGSERVICE"))
        .ifPresent(name -> ServiceFile.entry(name, serviceFiles()).forEach(keywords::putIfAbsent));
    keywords.keySet().removeAll(IGNORED);
    for (Set<String> known : List.of(SUPPORTED, REFUSED)) {
      for (String keyword : known) {
        variable(variableOf(keyword)).ifPresent(value -> keywords.putIfAbsent(keyword, value));
      }
    }
    HARMLESS.forEach(keywords::remove);
    keywords.keySet().forEach(LibpqKeywords::checkKnown);
    addFiles(keywords);
    addHost(keywords);
    keywords.putIfAbsent("port", "5432");
    keywords.putIfAbsent("user", System.getProperty("user.name"));
    keywords.putIfAbsent("dbname", keywords.get("user"));
    return Map.copyOf(keywords);
  }

  private static void checkKnown(String keyword) {
    if (REFUSED.contains(keyword)) {
      throw new IllegalArgumentException(
          "Tidemark does not support %s, or %s.".formatted(keyword, variableOf(keyword)));
    } else if (!SUPPORTED.contains(keyword)) {
      // Do not name the keyword: it may be the second word of a password.
      throw new IllegalArgumentException(
          "A keyword is not one of " + new TreeSet<>(SUPPORTED) + ".");
    }
  }

  /** Makes the paths absolute, since other commands use them later, from other directories. */
  private void addFiles(Map<String, String> keywords) {
    if ("system".equals(keywords.get("sslrootcert"))) {
      keywords.putIfAbsent("sslmode", "verify-full");
    }
    keywords.put(SSL_FOLDER, home.resolve(".postgresql").toString());
    keywords.putIfAbsent("passfile", home.resolve(".pgpass").toString());
    for (String keyword : List.of("passfile", "sslrootcert", "sslcert", "sslkey")) {
      keywords.computeIfPresent(
          keyword,
          (unused, file) ->
              file.equals("system") ? file : Path.of(file).toAbsolutePath().toString());
    }
  }

  private static void addHost(Map<String, String> keywords) {
    String address = keywords.remove("hostaddr");
    if (address != null) {
      if (keywords.containsKey("host") && "verify-full".equals(keywords.get("sslmode"))) {
        throw new IllegalArgumentException("With verify-full, give host or hostaddr, not both.");
      }
      keywords.put("host", address);
    } else if (!keywords.containsKey("host")) {
      keywords.put("host", "localhost");
      keywords.put(ANY_SOCKET, "on");
    }
  }

  private List<Path> serviceFiles() {
    return List.of(
        variable("PGSERVICEFILE").map(Path::of).orElse(home.resolve(".pg_service.conf")),
        Path.of(variable("PGSYSCONFDIR").orElse("/etc/postgresql-common"), "pg_service.conf"));
  }

  private Optional<String> variable(String name) {
    return Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
  }

  private static String variableOf(String keyword) {
    return ODD_VARIABLES.getOrDefault(
        keyword, "PG" + keyword.replace("_", "").toUpperCase(Locale.ROOT));
  }

  private static Set<String> words(String text) {
    return Set.of(text.split(" "));
  }
}
