package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.command.promote.convert.DefinitionChoice.Certainty;

/** One server's steps, while they are being planned. */
public final class ConversionSteps {
  /**
   * A step.
   *
   * @param clear if not empty, the step cannot run in a transaction, and this SQL cleans up after a
   *     partial run
   * @param essential whether the promotion stops if it fails, or else reports it as left out
   */
  private record Step(
      int number,
      ConversionPhase phase,
      String subject,
      String sql,
      String clear,
      boolean essential,
      String failure) {}

  private final List<Step> steps = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private final Certainty certainty;

  public ConversionSteps(Certainty certainty) {
    this.certainty = certainty;
  }

  /** Whether the rows are known to obey the checks and NOT NULL constraints of the definitions. */
  boolean constraintsAreProven() {
    return certainty == Certainty.EXACT;
  }

  public void add(ConversionPhase phase, String subject, String sql) {
    steps.add(new Step(steps.size(), phase, subject, sql, "", false, null));
  }

  public void require(ConversionPhase phase, String subject, String sql) {
    steps.add(new Step(steps.size(), phase, subject, sql, "", true, null));
  }

  void addConcurrent(ConversionPhase phase, String subject, String sql, String clear) {
    steps.add(new Step(steps.size(), phase, subject, sql, clear, false, null));
  }

  void leaveOut(String subject, String reason) {
    steps.add(new Step(steps.size(), ConversionPhase.NEVER, subject, "", "", false, reason));
  }

  public void note(String sentence) {
    notes.add(sentence);
  }

  public void store(Session session) throws SQLException {
    session.call(
        """
        INSERT INTO tidemark.promotion_step (number, phase, subject, sql, clear, essential, failure)
        SELECT number, phase, subject, sql, clear, essential, failure FROM json_populate_recordset(NULL::tidemark.promotion_step, ?::json)
        """,
        Json.write(steps));
    session.call(
        "UPDATE tidemark.promotion SET notes = ?, trusted = ?, definitions_proven = ?",
        Json.write(notes),
        certainty != Certainty.UNKNOWN,
        constraintsAreProven());
  }
}
