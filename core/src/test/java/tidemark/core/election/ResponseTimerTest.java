package tidemark.core.election;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResponseTimerTest {
  @Test
  void threeAnswersShowSlownessButOnlySevenShowQuickness() {
    assertThat(timeOf(900, 900)).isEmpty();
    assertThat(timeOf(900, 200, 400)).contains(new ResponseTime(200_000_000, 400_000_000));
    assertThat(timeOf(900, 1, 900)).isEmpty();
    assertThat(timeOf(1, 1, 1, 1, 1, 1)).isEmpty();
    assertThat(timeOf(1, 1, 1, 2, 900, 900, 900)).contains(new ResponseTime(1_000_000, 2_000_000));
  }

  private static Optional<ResponseTime> timeOf(long... millis) {
    ResponseTimer timer = new ResponseTimer();
    LongStream.of(millis).forEach(each -> timer.answeredIn(each * 1_000_000));
    return timer.responseTime();
  }
}
