package io.stowage.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryAdmissionControllerTest {
  private long nanos;
  private final MemoryAdmissionController memoryAdmission =
      new MemoryAdmissionController(new AdmissionCapacity(10, 1000), () -> nanos);

  private static JobDemand everywhere(long bytes) {
    return new JobDemand(bytes, 1, 0, 0);
  }

  private MemoryAdmissionController.MemoryClaim claim(String user, long bytes) {
    return memoryAdmission.claim(user, everywhere(bytes));
  }

  private static List<Boolean> granted(MemoryAdmissionController.MemoryClaim... claims) {
    return Stream.of(claims).map(MemoryAdmissionController.MemoryClaim::isGranted).toList();
  }

  @Test
  void anEndlessJobThatClaimsEverythingDelaysOtherUsersOnlyForAWhile() {
    var _ = claim("ann", Long.MAX_VALUE);
    MemoryAdmissionController.MemoryClaim own = claim("ann", 500);
    MemoryAdmissionController.MemoryClaim bob = claim("bob", Long.MAX_VALUE);
    MemoryAdmissionController.MemoryClaim eve = claim("eve", 500);
    assertThat(granted(own, bob, eve)).containsExactly(false, false, false);
    nanos += 5_000_000_000L;
    memoryAdmission.resize(new AdmissionCapacity(10, 1000));
    assertThat(granted(own, bob, eve)).containsExactly(false, true, false);
    nanos += 1000_000_000_000L;
    memoryAdmission.resize(new AdmissionCapacity(10, 1000));
    assertThat(granted(own, bob, eve)).containsExactly(false, true, true);
  }

  @Test
  void heavyJobsRunTogetherAsFarAsTheyFit() {
    MemoryAdmissionController.MemoryClaim first = claim("ann", 500);
    MemoryAdmissionController.MemoryClaim second = claim("ann", 500);
    MemoryAdmissionController.MemoryClaim third = claim("ann", 101);
    assertThat(granted(first, second, third)).containsExactly(true, true, false);
    first.close();
    assertThat(third.isGranted()).isTrue();
  }

  @Test
  void aJobTooLargeForAllIsNotOvertakenByOneThatItCouldNotRunBeside() {
    MemoryAdmissionController.MemoryClaim before = claim("ann", 300);
    MemoryAdmissionController.MemoryClaim giant = claim("ann", Long.MAX_VALUE);
    MemoryAdmissionController.MemoryClaim after = claim("ann", 300);
    assertThat(granted(before, giant, after)).containsExactly(true, false, false);
    before.close();
    assertThat(granted(giant, after)).containsExactly(true, false);
    giant.close();
    assertThat(after.isGranted()).isTrue();
  }

  @Test
  void oneUsersWaitingJobDoesNotKeepAnotherUserFromFreeMemory() {
    var endless = claim("ann", 600);
    var second = claim("ann", 600);
    assertThat(granted(endless, second, claim("bob", 300))).containsExactly(true, false, true);
  }

  @Test
  void aUserIsOvertakenOnlyWhileRunningAHeavyJob() {
    var first = claim("ann", 600);
    var giant = claim("ann", Long.MAX_VALUE);
    var overtaking = claim("bob", 300);
    first.close();
    var late = claim("cat", 300);
    assertThat(granted(giant, overtaking, late)).containsExactly(false, true, false);
    overtaking.close();
    assertThat(granted(giant, late)).containsExactly(true, false);
  }

  @Test
  void aJobThatFitsPassesLargerOnesAndOneOnFewWorkersClaimsOnlyThose() {
    var running = claim("ann", Long.MAX_VALUE);
    var next = claim("ann", Long.MAX_VALUE);
    var small = claim("ann", 120);
    var narrow = memoryAdmission.claim("ann", new JobDemand(Long.MAX_VALUE, 0.16, 0, 0));
    var another = claim("ann", 120);
    assertThat(granted(running, next, small, narrow, another))
        .containsExactly(true, false, true, true, false);
    running.close();
    assertThat(granted(next, another)).containsExactly(true, false);
  }

  @Test
  void aJobStartsOnceThoseThatCameBeforeItHaveEndedWhateverCameLater() {
    Random random = new Random(1);
    List<MemoryAdmissionController.MemoryClaim> open = new ArrayList<>();
    for (int step = 0; step < 100_000; step++) {
      if (open.size() < random.nextInt(12)) {
        open.add(claim("ann", random.nextInt(101, 1 << random.nextInt(7, 11))));
      } else if (!open.isEmpty()) {
        open.remove(random.nextInt(open.size())).close();
      }
      assertThat(open.isEmpty() || open.getFirst().isGranted()).as("step %d", step).isTrue();
    }
  }

  @Test
  void lightJobsNeitherWaitForAHeavyOneNorKeepItOut() {
    MemoryAdmissionController.MemoryClaim before = claim("ann", 100);
    MemoryAdmissionController.MemoryClaim giant = claim("ann", 5000);
    assertThat(granted(before, giant, claim("ann", 200), claim("ann", 100)))
        .containsExactly(true, true, false, true);
  }

  @Test
  void aJobThatGivesUpItsWaitLetsTheNextOneIn() {
    claim("ann", 600);
    MemoryAdmissionController.MemoryClaim impatient = claim("ann", 600);
    MemoryAdmissionController.MemoryClaim next = claim("ann", 400);
    impatient.close();
    assertThat(granted(impatient, next)).containsExactly(false, true);
  }

  @Test
  void memoryClaimedWithoutWaitingCountsAndCapacityFollowsTheCluster() {
    claim("ann", 600);
    MemoryAdmissionController.MemoryClaim seized =
        memoryAdmission.claimWithoutWaiting("ann", everywhere(600));
    MemoryAdmissionController.MemoryClaim next = claim("ann", 300);
    assertThat(granted(seized, next)).containsExactly(true, false);
    memoryAdmission.resize(new AdmissionCapacity(10, 1500));
    assertThat(next.isGranted()).isTrue();
  }
}
