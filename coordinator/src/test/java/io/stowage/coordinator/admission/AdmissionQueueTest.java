package io.stowage.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.access.PoolMembership;
import io.stowage.catalog.reply.PoolUsage;
import io.stowage.model.limit.UserLimit;
import io.stowage.model.scheduling.JobPriority;
import io.stowage.model.scheduling.JobUrgency;
import io.stowage.model.scheduling.ResourcePool;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private long nanos;

  private AdmissionQueue gate(int capacity, int maxQueued) {
    return new AdmissionQueue(capacity, maxQueued, () -> nanos);
  }

  private static PoolUsage pool(long share, long maxJobs, int placesHere, String... users) {
    return new PoolUsage(
        new PoolMembership(new ResourcePool(users[0], share, maxJobs), List.of(users)),
        0,
        0,
        IntStream.range(0, placesHere)
            .mapToObj(job -> new PoolUsage.PlaceClaim(job, "here"))
            .toList());
  }

  @Test
  void largeJobsLeaveAQuarterOfThePlacesToTheirUsersSmallOnes() {
    AdmissionQueue queue = gate(4, 100);
    List<AdmissionQueue.Ticket> large = Stream.generate(() -> queue.enter("a")).limit(6).toList();
    AdmissionQueue.Ticket small = queue.enter("a");
    assertThat(large)
        .map(AdmissionQueue.Ticket::tryRunAsLarge)
        .containsExactly(true, true, true, false, false, false);
    assertThat(small.mayRun()).isTrue();
    small.close();
    try (AdmissionQueue.Ticket others = queue.enter("b")) {
      assertThat(others.tryRunAsLarge()).isTrue();
    }
    large.getFirst().close();
    assertThat(large)
        .map(AdmissionQueue.Ticket::mayRun)
        .containsExactly(false, true, true, true, false, false);
  }

  @Test
  void placesGoToPoolsByTheirShares() {
    AdmissionQueue queue = gate(0, 100);
    queue.setPools(
        new PoolDirectory(List.of(pool(3, UserLimit.UNLIMITED, 0, "a")), "here", true, Set.of()));
    List<AdmissionQueue.Ticket> own = Stream.generate(() -> queue.enter("a")).limit(20).toList();
    IntStream.range(0, 20).forEach(user -> queue.enter("b" + user));
    queue.resize(12, ClusterJobCounts.NONE);
    assertThat(own).filteredOn(AdmissionQueue.Ticket::mayRun).hasSize(9);
  }

  @Test
  void amongCoordinatorsEachPlaceOfALimitedPoolIsGoodForOneJob() {
    AdmissionQueue queue = gate(10, 100);
    queue.setPools(new PoolDirectory(List.of(pool(1, 3, 1, "a")), "here", true, Set.of()));
    AdmissionQueue.Ticket first = queue.enter("a");
    AdmissionQueue.Ticket second = queue.enter("a");
    assertThat(first.mayRun()).isTrue();
    first.close();
    assertThat(second.mayRun()).isFalse();
    queue.setPools(new PoolDirectory(List.of(pool(1, 3, 1, "a")), "here", true, Set.of()));
    assertThat(second.mayRun()).isTrue();
  }

  @Test
  void jobsKeepTheirPoolWhenTheirUserLeavesIt() {
    AdmissionQueue queue = gate(10, 100);
    PoolUsage limited = pool(1, 1, 0, "a");
    queue.setPools(new PoolDirectory(List.of(limited), "here", false, Set.of()));
    List<AdmissionQueue.Ticket> jobs = Stream.generate(() -> queue.enter("a")).limit(3).toList();
    jobs.subList(1, 3).forEach(waiting -> waiting.keepPool("a"));
    PoolUsage left = new PoolUsage(new PoolMembership(limited.pool(), List.of()), 1, 2, List.of());
    queue.setPools(new PoolDirectory(List.of(left), "here", false, Set.of()));
    assertThat(jobs).map(AdmissionQueue.Ticket::mayRun).containsExactly(true, false, false);
    assertThat(queue.enter("a").mayRun()).isTrue();
    jobs.getFirst().close();
    assertThat(jobs).map(AdmissionQueue.Ticket::mayRun).containsExactly(false, true, false);
  }

  @Test
  void aNearDeadlinePassesOtherUsersAndPriorityOnlyOnesOwnJobs() {
    AdmissionQueue queue = gate(0, 100);
    Map<String, AdmissionQueue.Ticket> jobs = new HashMap<>();
    jobs.put("b", queue.enter("b"));
    for (JobPriority priority : List.of(JobPriority.values()).reversed()) {
      jobs.put(
          priority.setting(),
          queue.enter("a", new JobUrgency(priority, Optional.empty()), Instant.EPOCH));
    }
    for (int seconds : List.of(3600, -1, 30, 10)) {
      jobs.put(
          "in " + seconds,
          queue.enter(
              "c" + seconds,
              new JobUrgency(JobPriority.NORMAL, Optional.of(Instant.ofEpochSecond(seconds))),
              Instant.EPOCH));
    }
    queue.resize(1, ClusterJobCounts.NONE);
    for (String name :
        List.of("in 10", "in 30", "b", "high", "in 3600", "in -1", "normal", "low")) {
      try (AdmissionQueue.Ticket next = Objects.requireNonNull(jobs.get(name))) {
        assertThat(next.mayRun()).as(name).isTrue();
      }
    }
  }

  @Test
  void usersTakeTurnsHoweverManyJobsEachHas() {
    AdmissionQueue queue = gate(1, 10);
    Map<AdmissionQueue.Ticket, String> places = new HashMap<>();
    Stream.of("a1", "a2", "a3", "a4", "b1", "b2", "c1")
        .forEach(job -> places.put(queue.enter(job.substring(0, 1)), job));
    List<String> order = new ArrayList<>();
    while (!places.isEmpty()) {
      List<AdmissionQueue.Ticket> running =
          places.keySet().stream().filter(AdmissionQueue.Ticket::mayRun).toList();
      assertThat(running).hasSize(1);
      order.add(places.remove(running.getFirst()));
      running.getFirst().close();
    }
    assertThat(order).containsExactly("a1", "a2", "b1", "c1", "a3", "b2", "a4");
  }

  @Test
  void eachUserRunsOneJobHoweverManyOthersHoldTheirPlacesForEver() {
    AdmissionQueue queue = AdmissionQueue.ofJobs(2, 100, () -> nanos);
    List<AdmissionQueue.Ticket> tickets =
        Stream.of("a", "a", "a", "b", "b", "c", "d", "e", "f", "g", "h").map(queue::enter).toList();
    queue.resize(2, ClusterJobCounts.NONE);
    assertThat(queue.runningJobs()).isEqualTo(2);
    nanos += 2_000_000_000L;
    queue.resize(2, ClusterJobCounts.NONE);
    assertThat(queue.runningJobs()).isEqualTo(4);
    for (int second = 0; second < 60; second++) {
      nanos += 1_000_000_000L;
      queue.resize(2, ClusterJobCounts.NONE);
    }
    assertThat(tickets.stream().map(AdmissionQueue.Ticket::mayRun))
        .containsExactly(true, true, false, true, false, true, true, true, true, true, true);
  }

  @Test
  void theJobsBeyondTheCapacityAreBounded() {
    AdmissionQueue queue = AdmissionQueue.ofJobs(2, 1000, () -> nanos);
    for (int user = 0; user < 200; user++) {
      var _ = queue.enter("user" + user);
      nanos += 3600_000_000_000L;
      queue.resize(2, ClusterJobCounts.NONE);
    }
    assertThat(queue.runningJobs()).isEqualTo(2 + 128);
  }

  @Test
  void shortJobsStartAtOnceBesideLongOnes() {
    AdmissionQueue queue = AdmissionQueue.ofJobs(8, 100, () -> nanos);
    Stream.generate(() -> "a").limit(8).forEach(queue::enter);
    nanos += 60_000_000_000L;
    queue.resize(4, ClusterJobCounts.NONE);
    for (int job = 0; job < 100; job++) {
      try (AdmissionQueue.Ticket ticket = queue.enter("b")) {
        assertThat(ticket.mayRun()).isTrue();
      }
    }
  }

  @Test
  void aUserWhoAlsoQueuesElsewhereGetsEveryOtherTurn() {
    AdmissionQueue queue = gate(0, 100);
    Map<AdmissionQueue.Ticket, String> places = new HashMap<>();
    for (int i = 0; i < 9; i++) {
      Stream.of("a", "b").forEach(user -> places.put(queue.enter(user), user));
    }
    queue.resize(
        1, new ClusterJobCounts(Map.of("here", Map.of("a", 9, "b", 9), "there", Map.of("a", 9))));
    StringBuilder order = new StringBuilder();
    while (order.length() < 9) {
      AdmissionQueue.Ticket running =
          places.keySet().stream().filter(AdmissionQueue.Ticket::mayRun).findAny().orElseThrow();
      order.append(places.remove(running));
      running.close();
    }
    assertThat(order).hasToString("abbabbabb");
  }

  @Test
  void theUserWithFewestRunningGoesNext() {
    AdmissionQueue queue = gate(2, 10);
    List<AdmissionQueue.Ticket> flood = Stream.generate(() -> queue.enter("a")).limit(3).toList();
    AdmissionQueue.Ticket single = queue.enter("b");
    flood.getFirst().close();
    assertThat(List.of(single.mayRun(), flood.getLast().mayRun())).containsExactly(true, false);
  }

  @Test
  void aFullQueueRefusesTheFloodAndNotItsVictims() {
    AdmissionQueue queue = gate(1, 3);
    List<AdmissionQueue.Ticket> flood = Stream.generate(() -> queue.enter("a")).limit(4).toList();
    assertThatThrownBy(() -> queue.enter("a")).hasMessageContaining("3 of them a's");
    queue.enter("b");
    assertThatThrownBy(flood.getLast()::await).hasMessageContaining("the queue is full");
    assertThatThrownBy(() -> queue.enter("b")).hasMessageContaining("1 of them b's");
  }

  @Test
  void aRefusalSaysWhenToRetry() {
    AdmissionQueue queue = gate(1, 0);
    for (int i = 0; i < 100; i++) {
      AdmissionQueue.Ticket ticket = queue.enter("a");
      nanos += Duration.ofSeconds(20).toNanos();
      ticket.close();
    }
    queue.enter("a");
    assertThatThrownBy(() -> queue.enter("b")).hasMessageEndingWith("retry in about 20 s");
  }

  @Test
  void crowdingIsMeasuredInTimeAndOnlyAUsersOwnJobsPutATicketFarBack() {
    AdmissionQueue queue = gate(1, 100);
    AdmissionQueue.Ticket first = queue.enter("a");
    nanos += Duration.ofSeconds(6).toNanos();
    first.close();
    List<AdmissionQueue.Ticket> places = Stream.generate(() -> queue.enter("a")).limit(2).toList();
    assertThat(List.of(queue.isCrowded(), places.getLast().isFarBack())).containsOnly(false);
    queue.enter("a");
    assertThat(queue.enter("a").isFarBack()).isTrue();
    assertThat(queue.isCrowded()).isTrue();
    assertThat(queue.enter("b").isFarBack()).isFalse();
  }

  @Test
  void capacityFollowsTheClusterAndAClosedTicketFreesItsPosition() {
    AdmissionQueue queue = gate(1, 1);
    queue.enter("a");
    queue.enter("a").close();
    AdmissionQueue.Ticket waiting = queue.enter("a");
    assertThat(waiting.mayRun()).isFalse();
    queue.resize(2, ClusterJobCounts.NONE);
    assertThat(waiting.mayRun()).isTrue();
  }

  @Test
  void aJobThatStandsAsideLeavesItsPlaceToOthersUntilItAsksAgain() {
    AdmissionQueue queue = gate(1, 100);
    AdmissionQueue.Ticket held = queue.enter("a");
    held.stepAside();
    AdmissionQueue.Ticket other = queue.enter("a");
    assertThat(other.mayRun()).isTrue();
    held.stepBackIn();
    assertThat(held.mayRun()).isFalse();
    other.close();
    assertThat(held.mayRun()).isTrue();
  }
}
