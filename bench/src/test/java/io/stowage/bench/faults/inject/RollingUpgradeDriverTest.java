package io.stowage.bench.faults.inject;

import static io.stowage.bench.faults.inject.RollingUpgradeDriver.showsRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The refusals are those that a member of 9b87dbd5 logged in a cluster at version 5. */
class RollingUpgradeDriverTest {
  private static final String STOPPED =
      "stowage node: this catalog member has stopped, and has left its folder as it is: ";

  @Test
  void anOldMemberStopsAtTheVersionInItsLogOrAtItsSnapshot() {
    assertThat(showsRefusal(STOPPED + "the cluster is at version 5; start it with a newer release"))
        .isTrue();
    assertThat(
            showsRefusal(
                STOPPED
                    + "cannot load the catalog in raft: io.stowage.model.error.StowageException: a ImagePart has fields that this release does not know"))
        .isTrue();
  }

  @Test
  void otherFailuresAreNoRefusal() {
    assertThat(showsRefusal("a ImagePart has fields that this release does not know")).isFalse();
    assertThat(
            showsRefusal(STOPPED + "cannot load the catalog in raft: a ImagePart cannot be parsed"))
        .isFalse();
  }
}
