package tidemark.lab.bank;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.Read;
import tidemark.lab.checker.ReadOracle;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.workload.ReadKind;

/** With the load stopped, the source itself is a right replica, and can be damaged at will. */
class BankTest {
  private static final BankLoad LOAD = BankLoad.of(7, 200, BankLoad.Keys.SKEWED, 500);
  private static Postgres server;

  private record Answered(Read read, List<String> answers) {
    Optional<String> verdictAt(Lsn lsn) {
      return read.verifier().verdict(lsn, answers).orTimeout(1, TimeUnit.MINUTES).join();
    }
  }

  @BeforeAll
  static void startServer() {
    server = Postgres.start();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  void answersAreRightAtTheirOwnLsnAndAtNoOther() {
    Database source = server.createDatabase("history");
    try (Bank bank = Bank.open(source, LOAD)) {
      Lsn early = bank.buildBacklog(450);
      List<Answered> earlyReads = everyKind(source, bank.oracle(), early);
      List<Answered> earlyTables = ask(source, bank.oracle().everything());
      source.execute("CREATE TABLE elsewhere ()");
      Lsn between = Lsn.parse(source.value("SELECT pg_current_wal_flush_lsn()"));
      assertThat(earlyTables).allMatch(each -> each.verdictAt(between).isEmpty());
      Lsn late = bank.buildBacklog(450);

      assertThat(everyKind(source, bank.oracle(), late)).allMatch(r -> r.verdictAt(late).isEmpty());
      assertThat(earlyReads).allMatch(each -> each.verdictAt(early).isEmpty());
      assertThat(earlyTables).allMatch(each -> each.verdictAt(late).isPresent());
      Lsn oneByteShort = new Lsn(early.bits() - 1);
      assertThat(earlyTables.get(0).verdictAt(oneByteShort)).isPresent();
    }
  }

  @Test
  void aPostingWithoutItsHoldIsFoundWithOrWithoutAnLsn() {
    Database source = server.createDatabase("torn");
    try (Bank bank = Bank.open(source, LOAD)) {
      Lsn end = bank.buildBacklog(100);
      assertThat(everyKind(source, bank.truthWithoutLsn(), end))
          .allMatch(each -> each.verdictAt(end).isEmpty());

      source.execute("DELETE FROM holds WHERE transfer_id > 80");

      for (ReadOracle oracle : List.of(bank.oracle(), bank.truthWithoutLsn())) {
        for (ReadKind kind : List.of(ReadKind.CROSS_TABLE, ReadKind.WHOLE_TABLE)) {
          assertThat(ask(source, reads(oracle, kind, end)))
              .anyMatch(each -> each.verdictAt(end).isPresent());
        }
      }
    }
  }

  @Test
  void everyOfferedTransferCommitsOnceThroughACrashOfTheSource() {
    Database source = server.createDatabase("crash");
    try (Bank bank = Bank.open(source, LOAD)) {
      AtomicLong announced = new AtomicLong();
      bank.onCommit((lsn, scheduled) -> announced.incrementAndGet());
      bank.startLoad();
      await().atMost(Duration.ofMinutes(1)).until(() -> announced.get() > 200);
      server.restart();
      Lsn end = bank.stopLoad();

      long offered = bank.counts().offered();
      assertThat(bank.counts().committed()).isEqualTo(offered);
      assertThat(announced).hasValue(offered);
      assertThat(LedgerTotals.parse(source.value(LedgerTotals.QUERY)).postings())
          .isEqualTo(2 * offered);
      assertThat(ask(source, bank.oracle().everything())).allMatch(r -> r.verdictAt(end).isEmpty());
    }
  }

  private static List<Answered> everyKind(Database source, ReadOracle oracle, Lsn near) {
    List<Read> reads = new ArrayList<>();
    for (ReadKind kind : ReadKind.values()) {
      reads.addAll(reads(oracle, kind, near));
    }
    return ask(source, reads);
  }

  private static List<Read> reads(ReadOracle oracle, ReadKind kind, Lsn near) {
    Random random = new Random(1);
    List<Read> reads = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      reads.add(oracle.choose(kind, near, random));
    }
    return reads;
  }

  private static List<Answered> ask(Database source, List<Read> reads) {
    return reads.stream()
        .map(read -> new Answered(read, read.queries().stream().map(source::value).toList()))
        .toList();
  }
}
