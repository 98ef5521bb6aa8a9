package tidemark.node.io.replica.follow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdaptedSqlTest {
  private static final String HEAD = "CREATE OR REPLACE FUNCTION s.f()\nAS $function$";

  @Test
  void literalsCommentsAndOtherSchemasStayAsTheyAre() {
    String printed =
        HEAD
            + "SELECT E'\\' pg_has_role(', $a$ exception when $a$, s.pg_has_role(1),"
            + " \"exception when\" /* /* */ pg_has_role( */ -- exception when\n$function$";
    assertThat(AdaptedSql.of(printed)).isEqualTo(new AdaptedSql(printed, ""));
  }

  @Test
  void noCommentHidesAHandlerOrACall() {
    AdaptedSql adapted =
        AdaptedSql.of(
            HEAD
                + "BEGIN -- it's\nRETURN PG_CATALOG . \"pg_has_role\"/**/('a', 'usage');"
                + " Exception /* ' */ when others then end$function$");
    assertThat(adapted.sql())
        .contains("RETURN tidemark.pg_has_role/**/('a'", "THEN RAISE; /* ' */ when others");
  }

  @Test
  void dynamicSqlThatWouldNeedAChangeIsAnObstacle() {
    assertThat(AdaptedSql.of(HEAD + "EXECUTE 'SELECT pg_has_role($1, $2)'$function$").obstacle())
        .contains("dynamic SQL");
  }
}
