package io.stowage.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoomTest {
  private final Room room = new Room(new Capacity(10, 1000));

  private static List<Boolean> granted(Room.Claim... claims) {
    return Stream.of(claims).map(Room.Claim::isGranted).toList();
  }

  @Test
  void heavyJobsRunTogetherAsFarAsTheyFit() {
    Room.Claim first = room.claim(500);
    Room.Claim second = room.claim(500);
    Room.Claim third = room.claim(101);
    assertThat(granted(first, second, third)).containsExactly(true, true, false);
    first.close();
    assertThat(third.isGranted()).isTrue();
  }

  @Test
  void aJobTooLargeForAllRunsWithoutOtherHeavyOnesAndIsNotOvertaken() {
    Room.Claim before = room.claim(200);
    Room.Claim giant = room.claim(Long.MAX_VALUE);
    Room.Claim after = room.claim(200);
    assertThat(granted(before, giant, after)).containsExactly(true, false, false);
    before.close();
    assertThat(granted(giant, after)).containsExactly(true, false);
    giant.close();
    assertThat(after.isGranted()).isTrue();
  }

  @Test
  void lightJobsNeitherWaitForAHeavyOneNorKeepItOut() {
    Room.Claim before = room.claim(100);
    Room.Claim giant = room.claim(5000);
    assertThat(granted(before, giant, room.claim(200), room.claim(100)))
        .containsExactly(true, true, false, true);
  }

  @Test
  void aJobThatGivesUpItsWaitLetsTheNextOneIn() {
    room.claim(600);
    Room.Claim impatient = room.claim(600);
    Room.Claim next = room.claim(400);
    impatient.close();
    assertThat(granted(impatient, next)).containsExactly(false, true);
  }

  @Test
  void memoryClaimedWithoutWaitingCountsAndCapacityFollowsTheCluster() {
    room.claim(600);
    Room.Claim seized = room.seize(600);
    Room.Claim next = room.claim(300);
    assertThat(granted(seized, next)).containsExactly(true, false);
    room.resize(new Capacity(10, 1500));
    assertThat(next.isGranted()).isTrue();
  }
}
