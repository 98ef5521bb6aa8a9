package tidemark.node.command.promote.convert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class QueryReachTest {
  @Test
  void aWordInACommentOrLiteralRunsNothing() {
    assertThat(
            List.of(
                "RETURN 1; -- it's cheap to execute\n",
                "/* do not execute\n ts_stat() */ RETURN $1+1;",
                "RAISE 'can''t execute';"))
        .noneMatch(body -> runsAString("plpgsql", body));
  }

  @Test
  void noQuoteOrCommentHidesAStatementAfterIt() {
    assertThat(
            List.of(
                "-- it's so\n EXECUTE 'q';",
                "PERFORM '--'; EXECUTE q;",
                "PERFORM \"it's\"; EXECUTE 'q';",
                "PERFORM E'\\''; EXECUTE 'q';",
                "PERFORM $$'$$; EXECUTE 'q';",
                "/* /* */ it's so */ EXECUTE 'q';",
                "DO 'BEGIN EXECUTE q; END';",
                "PERFORM ts_stat('q');"))
        .allMatch(body -> runsAString("plpgsql", body));
    assertThat(runsAString("plpython3u", "# it's so\nplpy.execute('q')")).isTrue();
    assertThat(runsAString("plpython3u", "plpy.cursor('q')")).isTrue();
    assertThat(runsAString("plperl", "spi_exec_query('q');")).isTrue();
  }

  private static boolean runsAString(String language, String body) {
    return QueryReach.runsAString(
        "CREATE FUNCTION f()\n LANGUAGE " + language + "\nAS $function$" + body + "$function$\n");
  }
}
