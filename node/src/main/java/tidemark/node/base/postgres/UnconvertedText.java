package tidemark.node.base.postgres;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.IntStream;
import tidemark.core.source.SourceEncoding;

/**
 * Sessions that decode the WAL get text in the source's own encoding, and capture converts it with
 * a table that the source supplies. So a value without a UTF-8 form cannot end the stream.
 */
public final class UnconvertedText {
  /** Without it the driver closes a connection whose client encoding changes. */
  public static final Map<String, String> DRIVER_SETTINGS = Map.of("allowEncodingChanges", "true");

  private UnconvertedText() {}

  /** For a session that was opened with {@link #DRIVER_SETTINGS}. */
  public static void request(Session session) throws SQLException {
    if (!encodingName(session).equals("UTF8")) {
      session.execute("SET client_encoding = SQL_ASCII");
    }
  }

  public static SourceEncoding encodingOf(Session session) throws SQLException {
    return switch (encodingName(session)) {
      case "UTF8" -> new SourceEncoding.Utf8();
      case "SQL_ASCII" -> new SourceEncoding.SqlAscii();
      default -> new SourceEncoding.Mapped(characters(session));
    };
  }

  /** The one JSON value of a query, with a substitute for each byte that has no UTF-8 form. */
  public static String readJson(Session session, String query, Object... parameters)
      throws SQLException {
    String unconverted = "SELECT convert_to((%s)::text, 'SQL_ASCII')".formatted(query);
    byte[] bytes = session.first(unconverted, row -> row.getBytes(1), parameters).orElseThrow();
    boolean ascii = IntStream.range(0, bytes.length).allMatch(i -> bytes[i] >= 0);
    return (ascii ? new SourceEncoding.Utf8() : encodingOf(session)).decodeJson(bytes);
  }

  private static String encodingName(Session session) throws SQLException {
    return session.text("SELECT getdatabaseencoding()");
  }

  private static Map<Integer, byte[]> characters(Session session) throws SQLException {
    session.execute(Sql.load(UnconvertedText.class, "characters.sql"));
    Map<Integer, byte[]> characters = new HashMap<>();
    for (String pair :
        session.text("SELECT current_setting('tidemark.characters')").split(" ", -1)) {
      int colon = pair.indexOf(':');
      characters.put(
          HexFormat.fromHexDigits(pair, 0, colon),
          HexFormat.of().parseHex(pair.substring(colon + 1)));
    }
    return characters;
  }
}
