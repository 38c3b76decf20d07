package io.stowage.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GateTest {
  private long nanos;

  private Gate gate(int capacity, int maxQueued) {
    return new Gate(capacity, maxQueued, () -> nanos);
  }

  @Test
  void usersTakeTurnsHoweverManyJobsEachHas() {
    Gate gate = gate(1, 10);
    Map<Gate.Place, String> places = new HashMap<>();
    Stream.of("a1", "a2", "a3", "a4", "b1", "b2", "c1")
        .forEach(job -> places.put(gate.enter(job.substring(0, 1)), job));
    List<String> order = new ArrayList<>();
    while (!places.isEmpty()) {
      List<Gate.Place> running = places.keySet().stream().filter(Gate.Place::mayRun).toList();
      assertThat(running).hasSize(1);
      order.add(places.remove(running.getFirst()));
      running.getFirst().close();
    }
    assertThat(order).containsExactly("a1", "a2", "b1", "c1", "a3", "b2", "a4");
  }

  @Test
  void aUserWhoAlsoQueuesElsewhereGetsEveryOtherTurn() {
    Gate gate = gate(0, 100);
    Map<Gate.Place, String> places = new HashMap<>();
    for (int i = 0; i < 9; i++) {
      Stream.of("a", "b").forEach(user -> places.put(gate.enter(user), user));
    }
    gate.resize(1, new Demand(Map.of("here", Map.of("a", 9, "b", 9), "there", Map.of("a", 9))));
    StringBuilder order = new StringBuilder();
    while (order.length() < 9) {
      Gate.Place running =
          places.keySet().stream().filter(Gate.Place::mayRun).findAny().orElseThrow();
      order.append(places.remove(running));
      running.close();
    }
    assertThat(order).hasToString("abbabbabb");
  }

  @Test
  void theUserWithFewestRunningGoesNext() {
    Gate gate = gate(2, 10);
    List<Gate.Place> flood = Stream.generate(() -> gate.enter("a")).limit(3).toList();
    Gate.Place single = gate.enter("b");
    flood.getFirst().close();
    assertThat(List.of(single.mayRun(), flood.getLast().mayRun())).containsExactly(true, false);
  }

  @Test
  void aFullQueueRefusesTheFloodAndNotItsVictims() {
    Gate gate = gate(1, 3);
    List<Gate.Place> flood = Stream.generate(() -> gate.enter("a")).limit(4).toList();
    assertThatThrownBy(() -> gate.enter("a")).hasMessageContaining("3 of them a's");
    gate.enter("b");
    assertThatThrownBy(flood.getLast()::await).hasMessageContaining("the queue is full");
    assertThatThrownBy(() -> gate.enter("b")).hasMessageContaining("1 of them b's");
  }

  @Test
  void aRefusalSaysWhenToRetry() {
    Gate gate = gate(1, 0);
    for (int i = 0; i < 100; i++) {
      Gate.Place place = gate.enter("a");
      nanos += Duration.ofSeconds(20).toNanos();
      place.close();
    }
    gate.enter("a");
    assertThatThrownBy(() -> gate.enter("b")).hasMessageEndingWith("retry in about 20 s");
  }

  @Test
  void crowdingIsMeasuredInTimeAndOnlyAUsersOwnJobsPutATicketFarBack() {
    Gate gate = gate(1, 100);
    Gate.Place first = gate.enter("a");
    nanos += Duration.ofSeconds(6).toNanos();
    first.close();
    List<Gate.Place> places = Stream.generate(() -> gate.enter("a")).limit(2).toList();
    assertThat(List.of(gate.isCrowded(), places.getLast().isFarBack())).containsOnly(false);
    gate.enter("a");
    assertThat(gate.enter("a").isFarBack()).isTrue();
    assertThat(gate.isCrowded()).isTrue();
    assertThat(gate.enter("b").isFarBack()).isFalse();
  }

  @Test
  void capacityFollowsTheClusterAndAClosedTicketFreesItsPosition() {
    Gate gate = gate(1, 1);
    gate.enter("a");
    gate.enter("a").close();
    Gate.Place waiting = gate.enter("a");
    assertThat(waiting.mayRun()).isFalse();
    gate.resize(2, Demand.NONE);
    assertThat(waiting.mayRun()).isTrue();
  }
}
