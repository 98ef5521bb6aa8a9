package tidemark.node.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Parses the three forms in which psql accepts a database: a URI, {@code key=value} pairs, or a
 * name. No error message repeats any of the text, which may hold a password.
 */
final class ConnectionString {
  private static final Pattern URI =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^/]*))?@)?"
              + "(?<servers>[^/?]*)(?:/(?<dbname>[^?]*))?(?:\\?(?<query>.*))?");
  private static final Pattern SERVER = Pattern.compile("(\\[[^]]*]|[^:]*)(?::(.*))?");
  private static final Pattern PAIR =
      Pattern.compile(
          "\\s*(\\w+)\\s*=\\s*+(?:'((?:[^'\\\\]++|\\\\.)*+)'|(?!')((?:[^\\s\\\\]++|\\\\.)*+))\\s*");

  /** A pair after a wrong separator or an empty value, or a whole URI. */
  private static final Pattern SWALLOWED =
      Pattern.compile("[;,&]\\s*\\w+\\s*=|(?i:password)\\s*=|://.*@");

  private ConnectionString() {}

  /** The keywords that the text itself gives a value. */
  static Map<String, String> parse(String text) {
    Matcher uri = URI.matcher(text);
    Map<String, String> keywords;
    if (text.isBlank()) {
      throw new IllegalArgumentException("The connection string is empty.");
    } else if (text.startsWith("$")) {
      throw new IllegalArgumentException(
          "The connection string begins with $, but Tidemark expands no variables.");
    } else if (uri.matches()) {
      keywords = ofUri(uri);
    } else if (text.matches("(?s)\\s*\\w+\\s*=.*")) {
      keywords = ofPairs(text);
    } else if (text.matches("[^:/@=.]*")) {
      keywords = new HashMap<>(Map.of("dbname", text));
    } else {
      throw new IllegalArgumentException(
          "The connection string is neither like postgresql://user@host:5432/database, nor like host=db dbname=ledger.");
    }
    keywords.values().removeIf(String::isEmpty);
    checkShownValues(keywords);
    return keywords;
  }

  /** Messages show these values, so none may have swallowed what follows it, such as a password. */
  private static void checkShownValues(Map<String, String> keywords) {
    if (Stream.of("host", "hostaddr", "port", "user", "dbname", "service")
        .anyMatch(keyword -> SWALLOWED.matcher(keywords.getOrDefault(keyword, "")).find())) {
      throw new IllegalArgumentException(
          "Separate key=value pairs by spaces, and give each key one value. In a URI, put them after a ?, and separate them by &.");
    }
    if (keywords.getOrDefault("host", "").matches("(?s)(?!/).*[;=@].*")) {
      throw new IllegalArgumentException("A host's name cannot have ;, = or @ in it.");
    }
  }

  private static Map<String, String> ofPairs(String text) {
    Map<String, String> keywords = new HashMap<>();
    Matcher pair = PAIR.matcher(text);
    for (int at = 0; at < text.length(); at = pair.end()) {
      if (!pair.region(at, text.length()).lookingAt()) {
        throw new IllegalArgumentException(
            "From character %d on, the connection string is not key=value. Put a value with spaces in single quotes."
                .formatted(at + 1));
      }
      String value = Objects.requireNonNullElse(pair.group(2), pair.group(3));
      keywords.put(pair.group(1), value.replaceAll("\\\\(.)", "$1"));
    }
    return keywords;
  }

  private static Map<String, String> ofUri(Matcher uri) {
    if ((uri.group("user") == null
            ? uri.group("servers").contains(":")
            : uri.group("password") != null)
        && Objects.toString(uri.group("dbname"), "").contains("@")) {
      // Parsed as written, the password would be displayed as a host or port, and a database name.
      throw new IllegalArgumentException(
          "Write a / in a password as %2F, or an @ in a name as %40.");
    }
    Map<String, String> keywords = new HashMap<>();
    for (String keyword : new String[] {"user", "password", "dbname"}) {
      keywords.put(keyword, decode(uri.group(keyword)));
    }
    keywords.put("host", eachServer(uri.group("servers"), 1));
    keywords.put("port", eachServer(uri.group("servers"), 2));
    for (String pair : Objects.toString(uri.group("query"), "").split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (pair.equals("ssl=true")) {
        keywords.put("sslmode", "require");
      } else if (parts.length == 2) {
        keywords.put(parts[0], decode(parts[1]));
      } else if (!pair.isEmpty()) {
        throw new IllegalArgumentException("A parameter has no value.");
      }
    }
    return keywords;
  }

  /** The hosts or the ports, with commas between them as in libpq's keywords. */
  private static String eachServer(String servers, int group) {
    return Stream.of(servers.split(",", -1))
        .map(server -> SERVER.matcher(server).results().findFirst().orElseThrow().group(group))
        .map(part -> decode(part).replaceFirst("^\\[(.*)]$", "$1"))
        .collect(Collectors.joining(","));
  }

  private static String decode(String part) {
    try {
      return part == null ? "" : URLDecoder.decode(part.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("A % is not followed by two hex digits; write it as %25.");
    }
  }
}
