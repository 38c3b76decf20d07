package io.stowage.bench.systems;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class UnknownOutcomeRetrierTest {
  private final List<Duration> pauses = new ArrayList<>();

  @Test
  void sendsAgainAfterEveryKindOfUnknownOutcome() throws SQLException {
    assertThat(sendThrough(Stream.of("08006", "08001", "57P01", "40003"))).isEqualTo("done");
    assertThat(pauses).hasSize(4).isSorted();
  }

  @Test
  void anyOtherErrorIsTheOutcome() {
    assertThatThrownBy(() -> sendThrough(Stream.of("08006", "53000"))).hasMessage("53000");
    assertThat(pauses).hasSize(1);
  }

  @Test
  void givesUpOnAClusterThatStaysDown() {
    assertThatThrownBy(() -> sendThrough(Stream.generate(() -> "08001"))).hasMessage("08001");
    assertThat(pauses.stream().reduce(Duration.ZERO, Duration::plus))
        .isBetween(Duration.ofMinutes(2), Duration.ofMinutes(5));
  }

  private String sendThrough(Stream<String> errors) throws SQLException {
    Iterator<String> states = errors.iterator();
    return new UnknownOutcomeRetrier(pauses::add)
        .untilKnown(
            () -> {
              if (states.hasNext()) {
                String state = states.next();
                throw new SQLException(state, state);
              }
              return "done";
            });
  }
}
