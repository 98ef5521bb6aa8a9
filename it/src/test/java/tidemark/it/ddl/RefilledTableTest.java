package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.SteadyWriter;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** A job empties and refills a table without a pause, and so nearly always has its lock. */
class RefilledTableTest {
  @SideBySide
  @ParameterizedTest
  @CsvSource({"1, 0.5", "3, 1.5"})
  void itIsResyncedWhileTheJobsRun(int count, String seconds) {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT)) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE work (id serial PRIMARY KEY, code serial UNIQUE)");
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        String refill = "TRUNCATE work; INSERT INTO work SELECT FROM pg_sleep(" + seconds + ")";
        List<SteadyWriter> jobs = new ArrayList<>();
        try {
          while (jobs.size() < count) {
            jobs.add(new SteadyWriter(source, Duration.ZERO, random -> refill));
          }
          jobs.forEach(job -> job.awaitWrites(1));
          source.execute("ALTER TABLE work ADD note float8 DEFAULT random()");
          String hasEnded = "resynced . rows of public.work";
          eventually(() -> assertThat(replication.run().log()).containsPattern(hasEnded));
        } finally {
          jobs.forEach(SteadyWriter::close);
        }
        replication.awaitOpen();
        replication.assertSame();
      }
    }
  }
}
