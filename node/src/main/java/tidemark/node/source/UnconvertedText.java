package tidemark.node.source;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import tidemark.core.source.SourceEncoding;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;

/**
 * Sessions that decode the WAL get text in the source's own encoding, and capture converts it with
 * a table that the source supplies. So a value without a UTF-8 form cannot end the stream.
 */
final class UnconvertedText {
  /** Without it the driver closes a connection whose client encoding changes. */
  static final Map<String, String> DRIVER_SETTINGS = Map.of("allowEncodingChanges", "true");

  private UnconvertedText() {}

  /** For a session that was opened with {@link #DRIVER_SETTINGS}. */
  static void request(Session session) throws SQLException {
    if (!encodingName(session).equals("UTF8")) {
      session.execute("SET client_encoding = SQL_ASCII");
    }
  }

  static SourceEncoding encodingOf(Session session) throws SQLException {
    return switch (encodingName(session)) {
      case "UTF8" -> SourceEncoding.UTF8;
      case "SQL_ASCII" -> new SourceEncoding.SqlAscii();
      default -> new SourceEncoding.Mapped(characters(session));
    };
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
