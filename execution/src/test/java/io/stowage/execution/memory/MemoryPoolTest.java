package io.stowage.execution.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private final MemoryPool pool = new MemoryPool(900_000);

  @Test
  void eachReservationLeavesSomethingForTheNext() {
    MemoryReservation first = new MemoryReservation(pool);
    MemoryReservation second = new MemoryReservation(pool);
    assertThat(first.tryGrow(600_001)).isFalse();
    assertThat(first.tryGrow(600_000)).isTrue();
    assertThat(second.tryGrow(200_001)).isFalse();
    assertThat(second.tryGrow(200_000)).isTrue();
    first.close();
    assertThat(second.tryResize(600_000)).isTrue();
    assertThat(pool.used()).isEqualTo(600_000);
    assertThat(pool.peak()).isEqualTo(800_000);
  }

  @Test
  void aFullPoolStillGrantsTheMinimum() {
    new MemoryReservation(pool).resize(2 * pool.capacity());
    MemoryReservation late = new MemoryReservation(pool);
    assertThat(late.tryGrow(pool.minimum())).isTrue();
    assertThat(late.tryGrow(1)).isFalse();
    assertThat(late.bytes()).isEqualTo(pool.minimum());
  }

  @Test
  void racingReservationsStayWithinThePoolAndTheirMinimums() {
    int tasks = 8;
    IntStream.range(0, tasks)
        .parallel()
        .forEach(
            _ -> {
              try (MemoryReservation memory = new MemoryReservation(pool)) {
                for (int i = 0; i < 100_000; i++) {
                  if (!memory.tryGrow(1_000)) {
                    memory.resize(0);
                  }
                }
              }
            });
    assertThat(pool.peak()).isLessThanOrEqualTo(pool.capacity() + tasks * pool.minimum());
    assertThat(pool.used()).isZero();
  }
}
