package io.stowage.catalog.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Member 0 excludes member 2, and member 1 is the witness. */
class ExclusionProtocolTest {
  private static final RaftLogPosition LOG = new RaftLogPosition(1, 7);
  private static final long DAY = 86_400_000;

  private long now = DAY;
  private final ExclusionProtocol member = protocolOf(0);
  private final ExclusionProtocol witness = protocolOf(1);

  @Test
  void aSilentMemberIsLetBackWithoutTheWitnessOnceTheLeaseHasRunOut() {
    exclude(member, false);
    assertThat(excludesWithoutWitnessAfter(member, 20_000)).isTrue();
    assertThat(excludesWithoutWitnessAfter(member, 1_000)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "15000, 0, 0, 0, true",
    "15000, 100000, 0, 0, true",
    "20000, 0, 0, 0, false",
    "60000, 0, 55000, 0, false",
    "60000, 100000, 55000, 0, false",
    "60000, 0, 0, 55000, false"
  })
  void aLeaseHelpsOnlyAnIncarnationThatBeginsInTimeByBothMeasures(
      long down, long loading, long wallSetBack, long witnessSuspended, boolean rejoins) {
    exclude(member, false);
    now += down + loading;
    assertThat(rejoins(loading, wallSetBack, witnessSuspended)).isEqualTo(rejoins);
  }

  @Test
  void aRenewalThatIsHeldUpDoesNotProlongTheLease() {
    exclude(member, false);
    Map<Integer, ExclusionLease> late = member.announce(List.of(2), false, true);
    now += 60_000;
    deliver(member, late);
    assertThat(rejoins(0, 60_000, 0)).isFalse();
  }

  @Test
  void theExclusionOfAStoppedMemberLasts() {
    exclude(member, true);
    assertThat(excludesWithoutWitnessAfter(member, DAY)).isTrue();
    assertThat(rejoins(0, 0, 0)).isTrue();
  }

  @Test
  void ofFiveStoppedMembersAreLetBackWithoutTheWitnessesOnceTheLeaseHasRunOut() {
    var ofFive =
        new ExclusionProtocol(0, 5, () -> 1, () -> LOG, () -> new IncarnationTime(now, now));
    Map<Integer, ExclusionLease> sent = ofFive.announce(List.of(3, 4), true, true);
    assertThat(sent).containsOnlyKeys(1, 2);
    sent.forEach((receiver, lease) -> ofFive.accepted(lease.exclusion(), receiver, now));

    now += 20_000;
    ofFive.announce(List.of(1, 2), true, true);
    assertThat(List.of(3, 4)).allMatch(ofFive::excludes);
    now += 1_000;
    ofFive.announce(List.of(1, 2), true, true);
    assertThat(List.of(3, 4)).noneMatch(ofFive::excludes);
    assertThat(sent.values()).noneMatch(lease -> lease.exclusion().lasting());
  }

  @Test
  void anOrderlyStopMakesALeaseLastUntilTheNextIncarnationRenewsIt() {
    exclude(member, false);
    deliver(member, member.announceStop());
    // A step that was under way must not take that back.
    exclude(member, false);
    now += DAY;
    assertThat(rejoins(0, 0, 0)).isTrue();

    ExclusionProtocol next = protocolOf(0);
    next.inherit(witness.witnessed().stream().map(ExclusionLease::exclusion).findAny());
    assertThat(excludesWithoutWitnessAfter(next, DAY)).isTrue();
    exclude(next, false);
    assertThat(excludesWithoutWitnessAfter(next, DAY)).isFalse();
  }

  private ExclusionProtocol protocolOf(int self) {
    return new ExclusionProtocol(self, 3, () -> 1, () -> LOG, () -> new IncarnationTime(now, now));
  }

  private void exclude(ExclusionProtocol sender, boolean stopped) {
    deliver(sender, sender.announce(List.of(2), stopped, true));
    deliver(sender, sender.announce(List.of(2), stopped, true));
  }

  private void deliver(ExclusionProtocol sender, Map<Integer, ExclusionLease> messages) {
    messages.forEach(
        (receiver, lease) ->
            sender.accepted(
                lease.exclusion(), receiver, witness.witness(lease, true).orElseThrow()));
  }

  private boolean excludesWithoutWitnessAfter(ExclusionProtocol holder, long millis) {
    now += millis;
    holder.announce(List.of(1), true, true);
    return holder.excludes(2);
  }

  private boolean rejoins(long uptime, long wallSetBack, long witnessSuspended) {
    var rejoin =
        new RejoinProtocol(0, 3, 1, false, () -> new IncarnationTime(uptime, now - wallSetBack));
    rejoin.receive(
        new RejoinResponse(
            rejoin.request(), 0, 1, RejoinResponse.DiskState.UNPROVEN, 0, LOG, List.of(), uptime));
    rejoin.receive(
        new RejoinResponse(
            rejoin.request(),
            1,
            1,
            RejoinResponse.DiskState.CAUGHT_UP,
            0,
            LOG,
            witness.witnessed(),
            now - witnessSuspended));
    return rejoin.closeRound(false);
  }
}
