package tidemark.core.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.Fixtures.at;

import org.junit.jupiter.api.Test;

class PublisherTest {
  private final Publisher publisher = new Publisher(2);

  @Test
  void publishingIsDueOnlyWhenTheSlowestChannelHasMoved() {
    publisher.hint(0, at(300));
    assertThat(publisher.isDue()).isFalse();
    assertThat(publisher.laggard()).isEqualTo(1);

    publisher.hint(1, at(200));
    assertThat(publisher.isDue()).isTrue();

    publisher.published(at(200));
    assertThat(publisher.isDue()).isFalse();
  }

  @Test
  void aServerAnswersOnlyOnceItHasReachedTheFirstGateSeenSinceConnecting() {
    publisher.published(at(100));
    assertThat(publisher.mayServe()).isFalse();

    publisher.mustReach(at(200));
    publisher.mustReach(at(900));
    assertThat(publisher.mayServe()).isFalse();

    publisher.published(at(200));
    assertThat(publisher.mayServe()).isTrue();
  }
}
