package tidemark.core.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.Fixtures.at;

import org.junit.jupiter.api.Test;

class PublisherTest {
  private final Publisher publisher = new Publisher(2);

  @Test
  void publishingIsDueOnlyWhenTheSlowestChannelHasMoved() {
    publisher.hint(0, resolved(300));
    assertThat(publisher.isDue()).isFalse();
    assertThat(publisher.laggard()).isEqualTo(1);

    publisher.hint(1, resolved(200));
    assertThat(publisher.isDue()).isTrue();

    publisher.published(at(200));
    assertThat(publisher.isDue()).isFalse();
  }

  private static ResolvedLsn resolved(long lsn) {
    return new ResolvedLsn(at(lsn), at(lsn).lsn());
  }
}
