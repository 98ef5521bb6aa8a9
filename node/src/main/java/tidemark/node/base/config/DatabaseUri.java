package tidemark.node.base.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A PostgreSQL database, named as for psql.
 *
 * @param keywords libpq's connection keywords and their values, with all defaults filled in
 */
public record DatabaseUri(Map<String, String> keywords) implements SourceUri {
  private static final List<String> SSL_MODES =
      List.of("disable", "allow", "prefer", "require", "verify-ca", "verify-full");

  private static final Set<String> OWN_FILES = Set.of("passfile", LibpqKeywords.SSL_FOLDER);

  /** Where the usual builds of PostgreSQL put their sockets. */
  private static final List<String> SOCKET_FOLDERS =
      List.of("/var/run/postgresql", "/run/postgresql", "/tmp");

  /** Throws {@link IllegalArgumentException} with the reason, which does not repeat the text. */
  public static DatabaseUri parse(String text) {
    return parse(text, System.getenv());
  }

  public static DatabaseUri parse(String text, Map<String, String> environment) {
    DatabaseUri uri = parseWithHosts(text, environment);
    if (uri.hasSeveralHosts()) {
      throw new IllegalArgumentException("Only the source's URI may list several hosts.");
    }
    return uri;
  }

  /** The text may list several hosts, of which the primary is used. */
  static DatabaseUri parseWithHosts(String text, Map<String, String> environment) {
    DatabaseUri parsed =
        new DatabaseUri(new LibpqKeywords(environment).complete(ConnectionString.parse(text)));
    parsed.checkServers();
    parsed.checkChoices();
    return parsed;
  }

  private void checkServers() {
    if (!ports().stream()
        .allMatch(port -> port.matches("[1-9]\\d{0,4}") && Integer.parseInt(port) <= 65535)) {
      throw new IllegalArgumentException("The port is not a number from 1 to 65535.");
    }
    if (ports().size() != 1 && ports().size() != hosts().size()) {
      throw new IllegalArgumentException("The URI needs one port, or one for each host.");
    }
    if (hasSeveralHosts() && hosts().stream().anyMatch(host -> host.startsWith("/"))) {
      throw new IllegalArgumentException("A Unix socket cannot be one of several hosts.");
    }
  }

  private void checkChoices() {
    String sslMode = keywords.getOrDefault("sslmode", "prefer");
    if (!SSL_MODES.contains(sslMode)) {
      throw new IllegalArgumentException("The sslmode is not one of " + SSL_MODES + ".");
    }
    if ("system".equals(keywords.get("sslrootcert")) && !sslMode.equals("verify-full")) {
      throw new IllegalArgumentException("sslrootcert=system needs sslmode=verify-full.");
    }
    if (!keywords.getOrDefault("target_session_attrs", "any").matches("any|primary|read-write")) {
      throw new IllegalArgumentException("The target_session_attrs must allow a primary.");
    }
    if (!keywords.getOrDefault("connect_timeout", "0").matches("\\d{1,6}")) {
      throw new IllegalArgumentException("The connect_timeout is not a number of seconds.");
    }
  }

  private List<String> hosts() {
    return each("host", "localhost");
  }

  private List<String> ports() {
    return each("port", "5432");
  }

  private String port(int ofHost) {
    return ports().get(ofHost % ports().size());
  }

  private List<String> each(String keyword, String ifEmpty) {
    return Stream.of(keywords.get(keyword).split(",", -1))
        .map(value -> value.isEmpty() ? ifEmpty : value)
        .toList();
  }

  public String user() {
    return keywords.get("user");
  }

  public String database() {
    return keywords.get("dbname");
  }

  /** The keywords, with the password that the password file has now if none was given. */
  public Map<String, String> keywordsWithPassword() {
    Map<String, String> all = new HashMap<>(keywords);
    for (int i = 0; i < hosts().size() && all.containsKey("passfile"); i++) {
      String host = SOCKET_FOLDERS.contains(hosts().get(i)) ? "localhost" : hosts().get(i);
      PasswordFile.find(Path.of(all.get("passfile")), List.of(host, port(i), database(), user()))
          .ifPresent(password -> all.putIfAbsent("password", password));
    }
    return all;
  }

  /**
   * With the password that one of the others has for the same database and user. One from {@code
   * PGPASSWORD} does not count: it may be meant for another of the operator's connections.
   */
  DatabaseUri withPasswordFrom(List<DatabaseUri> others, List<DatabaseUri> overridden) {
    Map<String, String> all = new HashMap<>(keywords);
    others.stream()
        .filter(other -> isSameDatabase(other) && user().equals(other.user()))
        .filter(other -> overridden.stream().noneMatch(other::isSameLogin))
        .map(other -> other.keywords.get("password"))
        .filter(password -> password != null && !password.equals(System.getenv("PGPASSWORD")))
        .forEach(password -> all.put("password", password));
    return new DatabaseUri(Map.copyOf(all));
  }

  /** Without its passwords, and without the files of this user's home that may hold some. */
  DatabaseUri withoutSecrets() {
    Map<String, String> all = new HashMap<>(keywords);
    all.keySet().removeAll(Set.of("password", "sslpassword"));
    all.keySet().removeAll(OWN_FILES);
    return new DatabaseUri(Map.copyOf(all));
  }

  /**
   * The first of the others that names this database, or else this one with their password file.
   */
  DatabaseUri withLoginFrom(List<DatabaseUri> others) {
    Map<String, String> all = new HashMap<>(others.get(0).keywords);
    all.keySet().retainAll(OWN_FILES);
    all.putAll(keywords);
    return others.stream()
        .filter(this::isSameDatabase)
        .findFirst()
        .orElseGet(() -> new DatabaseUri(Map.copyOf(all)));
  }

  private boolean isSameLogin(DatabaseUri other) {
    return isSameDatabase(other)
        && user().equals(other.user())
        && Objects.equals(keywords.get("password"), other.keywords.get("password"));
  }

  /** The file that the keyword names, or else the usual one in the user's home if that exists. */
  public Optional<Path> sslFile(String keyword, String usualName) {
    return Optional.ofNullable(keywords.get(keyword))
        .map(Path::of)
        .or(
            () ->
                Optional.ofNullable(keywords.get(LibpqKeywords.SSL_FOLDER))
                    .map(folder -> Path.of(folder, usualName))
                    .filter(Files::exists));
  }

  /**
   * The Unix socket to use: the one named or, if no host was named, a standard one that exists now.
   */
  public Optional<Path> socket() {
    String name = ".s.PGSQL." + port(0);
    if (keywords.get("host").startsWith("/")) {
      return Optional.of(Path.of(keywords.get("host"), name));
    }
    return SOCKET_FOLDERS.stream()
        .filter(folder -> keywords.containsKey(LibpqKeywords.ANY_SOCKET))
        .map(folder -> Path.of(folder, name))
        .filter(Files::exists)
        .findFirst();
  }

  /** As in a URI: {@code host:port}, or several of those with commas between them. */
  public String address() {
    return IntStream.range(0, hosts().size())
        .mapToObj(i -> asInUri(hosts().get(i)) + ":" + port(i))
        .collect(Collectors.joining(","));
  }

  private static String asInUri(String host) {
    return host.contains(":") ? "[" + host + "]" : host.replace("/", "%2F");
  }

  public boolean hasSeveralHosts() {
    return keywords.get("host").contains(",");
  }

  /** The same database on each of the hosts. */
  public List<DatabaseUri> eachHost() {
    List<DatabaseUri> each = new ArrayList<>();
    for (int i = 0; i < hosts().size(); i++) {
      Map<String, String> one = keywordsWithPassword();
      one.put("host", hosts().get(i));
      one.put("port", port(i));
      each.add(new DatabaseUri(Map.copyOf(one)));
    }
    return each;
  }

  /** The address and the database's name, as the file spells them. */
  public String location() {
    return address() + "/" + database();
  }

  /** Whether both have the same address text and database name, whatever the user and options. */
  public boolean isSameDatabase(DatabaseUri other) {
    return address().equals(other.address()) && database().equals(other.database());
  }

  @Override
  public String toString() {
    return "postgresql://" + user() + "@" + address() + "/" + database();
  }
}
