package tidemark.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A wait in Tidemark's trigger is excused only for the lock that the command would take next. */
class InterferenceCheckTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ONLY s.t IN ACCESS          | ALTER TABLE s.t SET UNLOGGED, ADD b int
          public.t IN ACCESS          | ALTER TABLE t ALTER g SET EXPRESSION AS (1)
          "S.4".t IN ACCESS           | ALTER TABLE "S.4".t ADD b int, ALTER g SET EXPRESSION AS (1)
          ONLY s.t IN ACCESS          | ALTER TABLE ONLY s.t ALTER g SET EXPRESSION AS (1)
          ONLY s.t IN SHARE UPDATE    | ALTER TABLE s.t DETACH PARTITION s.p CONCURRENTLY""")
  void theCommandsOwnLockIsExcused(String lock, String statement) {
    timeOut(lock, statement);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          s.other IN ACCESS           | ALTER TABLE s.t ALTER g SET EXPRESSION AS (1)
          s.t IN ACCESS               | ALTER TABLE s.t1 ALTER g SET EXPRESSION AS (1)
          s.t IN ACCESS               | ALTER TABLE s.t ADD b int; ALTER TABLE s.u ALTER g SET EXPRESSION AS (1)
          s.t IN ACCESS               | ALTER TABLE ONLY s.t ALTER g SET EXPRESSION AS (1)
          s.t IN ACCESS               | ALTER TABLE s.t SET UNLOGGED
          ONLY s.t IN SHARE UPDATE    | ALTER TABLE s.t DETACH PARTITION s.p""")
  void anyOtherIsAFinding(String lock, String statement) {
    assertThatThrownBy(() -> timeOut(lock, statement)).isInstanceOf(FindingException.class);
  }

  private static void timeOut(String lock, String statement) {
    String message =
        "LOCK %s EXCLUSIVE MODE /* as the command will */ in tidemark.lock_for_command"
            .formatted(lock);
    new InterferenceCheck(true).checkError(new SQLException(message, "55P03"), statement);
  }
}
