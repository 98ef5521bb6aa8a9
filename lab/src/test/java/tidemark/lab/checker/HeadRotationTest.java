package tidemark.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.CheckReport.Kind;
import tidemark.lab.checker.CheckReport.Violation;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;
import tidemark.lab.rig.Wait;

class HeadRotationTest {
  @Test
  void aReaderLeavesAHeadThatRefusesOrHangsAndNoticesThatTheNextIsBehind() {
    Findings findings = new Findings();
    try (Site site = Site.start(new Site.Layout(0, 0, 3, false), Site::smallServer);
        SqlClient reader = new SqlClient(site.uri(), findings)) {
      pretend(site.heads().get(0).database(), "RAISE 'no' USING ERRCODE = '40001'");
      pretend(site.heads().get(1).database(), "RETURN '0/20'");
      pretend(site.heads().get(2).database(), "RETURN '0/10'");

      awaitAnswer(reader, "0/20");
      assertThat(findings.report().violations()).isZero();
      site.heads().get(1).postgres().pause();
      awaitAnswer(reader, "0/10");

      assertThat(findings.report().details())
          .extracting(Violation::kind)
          .containsExactly(Kind.WENT_BACKWARD);
    }
  }

  @Test
  void aHeadMayDenyATableOnlyUntilItHasAnswered() {
    Findings findings = new Findings();
    try (Site site = Site.start(new Site.Layout(0, 0, 2, false), Site::smallServer);
        SqlClient first = SqlClient.pinnedTo(site.heads().get(0).database().uri(), findings);
        SqlClient onEmpty = SqlClient.pinnedTo(site.heads().get(1).database().uri(), findings);
        SqlClient late = SqlClient.pinnedTo(site.heads().get(0).database().uri(), findings)) {
      pretend(site.heads().get(0).database(), "RETURN '0/20'");
      awaitAnswer(first, "0/20");

      onEmpty.read(List.of("TABLE absent"), false);
      assertThat(findings.report().violations()).isZero();
      assertThat(
              Wait.until(
                  Duration.ofMinutes(2),
                  () ->
                      late.read(List.of("TABLE absent"), false).isEmpty()
                          && findings.report().violations() > 0))
          .isTrue();
    }
  }

  private static void awaitAnswer(SqlClient reader, String lsn) {
    Optional<Lsn> wanted = Optional.of(Lsn.parse(lsn));
    assertThat(
            Wait.until(
                Duration.ofMinutes(2),
                () -> reader.read(List.of(), false).map(SqlClient.Answer::lsn).equals(wanted)))
        .isTrue();
  }

  private static void pretend(Database head, String body) {
    head.execute(
        "CREATE SCHEMA tidemark",
        "CREATE FUNCTION tidemark.consistent_lsn() RETURNS pg_lsn LANGUAGE plpgsql AS $$ BEGIN %s; END $$"
            .formatted(body));
  }
}
