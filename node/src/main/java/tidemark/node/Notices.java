package tidemark.node;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.log.CorruptException;
import tidemark.core.revision.Notice;
import tidemark.core.revision.Revision;

/** Notices as text: the name of the record, a blank, and its JSON. */
public final class Notices implements Notice.Codec {
  public static final Notices CODEC = new Notices();

  private static final Map<String, Class<? extends Notice>> KINDS =
      Stream.of(
              Revision.Ddl.class,
              Revision.Truncate.class,
              Revision.Close.class,
              Revision.NamesChanged.class,
              Revision.NamesCompared.class,
              Revision.Republished.class,
              Revision.Open.class,
              Revision.End.class,
              Notice.Piece.class,
              Notice.Obstacle.class)
          .collect(Collectors.toMap(Class::getSimpleName, kind -> kind));

  private Notices() {}

  @Override
  public Notice read(String text) {
    String[] words = text.split(" ", 2);
    if (words.length < 2 || !KINDS.containsKey(words[0])) {
      throw new CorruptException(
          "a notice from the source", "It is of no kind that this version knows.");
    }
    return Json.read(words[1], KINDS.get(words[0]));
  }

  @Override
  public String write(Notice notice) {
    return notice.getClass().getSimpleName() + " " + Json.write(notice);
  }
}
