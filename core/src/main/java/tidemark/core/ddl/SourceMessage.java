package tidemark.core.ddl;

/** What Tidemark's functions on the source have to say to capture, by way of the log. */
public sealed interface SourceMessage
    permits SchemaChange, SourceMessage.Piece, SourceMessage.Obstacle {

  /** Turns notices into text and back. The format is the caller's. */
  interface Codec {
    SourceMessage read(String text);

    String write(SourceMessage message);
  }

  /**
   * Gives some rows of a table that is being copied again a commit to travel with. The rows are not
   * in the log: only the capture attempt that chose the token has them.
   */
  record Piece(int table, long token, long number) implements SourceMessage {}

  /** Something that no copying would mend. */
  record Obstacle(String detail) implements SourceMessage {}
}
