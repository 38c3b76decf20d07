package io.stowage.catalog.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejoinProtocolTest {
  private static final Map<Character, RejoinResponse.DiskState> MEMORIES =
      Map.of(
          'S',
          RejoinResponse.DiskState.CAUGHT_UP,
          'U',
          RejoinResponse.DiskState.UNPROVEN,
          'B',
          RejoinResponse.DiskState.BLANK);
  private static final RaftLogPosition WRITTEN =
      new RaftLogPosition(RaftTermEpochs.fence(1) + 1, 7);

  /** One letter for each member, this one first: Sound, Unproven, Blank, or a dash for silence. */
  @ParameterizedTest
  @CsvSource({
    "U, false, true",
    "B, false, false",
    "USS, true, true",
    "BUU, true, true",
    "US-, false, false",
    "BBS, false, false",
    "-SS, false, false",
    "USSS-, true, true",
    "UUUU-, true, false",
    "UUUU-, false, true",
    "BUUU-, false, true",
    "BBUUU, true, true",
    "BBSS-, false, false",
    "USS--, false, false"
  })
  void continuesOnlyIfSilentMembersAndBadDisksAreAMinority(
      String members, boolean patient, boolean expected) {
    RejoinProtocol rejoin = new RejoinProtocol(0, members.length(), 1, false);
    for (int member = 0; member < members.length(); member++) {
      RejoinResponse.DiskState diskState = MEMORIES.get(members.charAt(member));
      if (diskState != null) {
        rejoin.receive(
            new RejoinResponse(rejoin.request(), member, 1, diskState, 1, WRITTEN, List.of()));
      }
    }
    assertThat(rejoin.closeRound(patient)).isEqualTo(expected);
  }

  @Test
  void foundingNeedsEveryMemberAndLogsThatWereNeverWritten() {
    BiPredicate<Integer, RaftLogPosition> founds =
        (answering, lastLog) -> {
          RejoinProtocol rejoin = new RejoinProtocol(0, 3, 1, true);
          IntStream.range(0, answering)
              .forEach(
                  member ->
                      rejoin.receive(
                          new RejoinResponse(
                              rejoin.request(),
                              member,
                              1,
                              RejoinResponse.DiskState.BLANK,
                              0,
                              member == 2 ? lastLog : RaftLogPosition.EMPTY,
                              List.of())));
          return rejoin.closeRound(false);
        };
    assertThat(founds.test(3, RaftLogPosition.EMPTY)).isTrue();
    assertThat(founds.test(2, RaftLogPosition.EMPTY)).isFalse();
    assertThat(founds.test(3, WRITTEN)).isFalse();
  }

  @Test
  void aMemberThatRestartsBetweenRoundsNoLongerCounts() {
    RejoinProtocol rejoin = new RejoinProtocol(0, 3, 1, false);
    assertThat(round(rejoin, 1, 1, RaftLogPosition.EMPTY)).isTrue();
    assertThat(round(rejoin, 2, 1, RaftLogPosition.EMPTY)).isFalse();
  }

  @Test
  void fencesAboveEveryEpochAndVotesOnlyAtTheBestLog() {
    RejoinProtocol rejoin = new RejoinProtocol(0, 3, 1, false);
    while (rejoin.status() instanceof RejoinStatus.Inquiring) {
      assertThat(round(rejoin, 1, 4, WRITTEN)).isTrue();
    }
    assertThat(rejoin.status())
        .isEqualTo(new RejoinStatus.CatchingUp(RaftTermEpochs.fence(5), WRITTEN, 2));
    assertThat(rejoin.status().acceptsEntries(RaftTermEpochs.fence(5) - 1)).isFalse();

    rejoin.logReaches(new RaftLogPosition(WRITTEN.term() - 1, 99));
    assertThat(rejoin.status().votes()).isFalse();
    rejoin.logReaches(WRITTEN);
    assertThat(rejoin.status().votes()).isTrue();
  }

  /** Members 0 and 1 know nothing; the arguments are what member 2 says. */
  private static boolean round(
      RejoinProtocol rejoin, long incarnation, long epoch, RaftLogPosition log) {
    rejoin.receive(
        new RejoinResponse(
            rejoin.request(),
            0,
            1,
            RejoinResponse.DiskState.UNPROVEN,
            0,
            RaftLogPosition.EMPTY,
            List.of()));
    rejoin.receive(
        new RejoinResponse(
            rejoin.request(),
            1,
            1,
            RejoinResponse.DiskState.UNPROVEN,
            0,
            RaftLogPosition.EMPTY,
            List.of()));
    rejoin.receive(
        new RejoinResponse(
            rejoin.request(),
            2,
            incarnation,
            RejoinResponse.DiskState.UNPROVEN,
            epoch,
            log,
            List.of()));
    return rejoin.closeRound(false);
  }
}
