package io.stowage.catalog.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejoinTest {
  private static final Map<Character, Report.Memory> MEMORIES =
      Map.of('S', Report.Memory.SOUND, 'U', Report.Memory.UNPROVEN, 'B', Report.Memory.BLANK);
  private static final Position WRITTEN = new Position(Epochs.fence(1) + 1, 7);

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
    Rejoin rejoin = new Rejoin(0, members.length(), 1, false);
    for (int member = 0; member < members.length(); member++) {
      Report.Memory memory = MEMORIES.get(members.charAt(member));
      if (memory != null) {
        rejoin.hear(new Report(rejoin.question(), member, 1, memory, 1, WRITTEN));
      }
    }
    assertThat(rejoin.closeRound(patient)).isEqualTo(expected);
  }

  @Test
  void foundingNeedsEveryMemberAndLogsThatWereNeverWritten() {
    BiPredicate<Integer, Position> founds =
        (answering, lastLog) -> {
          Rejoin rejoin = new Rejoin(0, 3, 1, true);
          IntStream.range(0, answering)
              .forEach(
                  member ->
                      rejoin.hear(
                          new Report(
                              rejoin.question(),
                              member,
                              1,
                              Report.Memory.BLANK,
                              0,
                              member == 2 ? lastLog : Position.EMPTY)));
          return rejoin.closeRound(false);
        };
    assertThat(founds.test(3, Position.EMPTY)).isTrue();
    assertThat(founds.test(2, Position.EMPTY)).isFalse();
    assertThat(founds.test(3, WRITTEN)).isFalse();
  }

  @Test
  void aMemberThatRestartsBetweenRoundsNoLongerCounts() {
    Rejoin rejoin = new Rejoin(0, 3, 1, false);
    assertThat(round(rejoin, 1, 1, Position.EMPTY)).isTrue();
    assertThat(round(rejoin, 2, 1, Position.EMPTY)).isFalse();
  }

  @Test
  void fencesAboveEveryEpochAndVotesOnlyAtTheBestLog() {
    Rejoin rejoin = new Rejoin(0, 3, 1, false);
    while (rejoin.standing() instanceof Standing.Inquiring) {
      assertThat(round(rejoin, 1, 4, WRITTEN)).isTrue();
    }
    assertThat(rejoin.standing()).isEqualTo(new Standing.Learning(Epochs.fence(5), WRITTEN, 2));
    assertThat(rejoin.standing().acceptsEntries(Epochs.fence(5) - 1)).isFalse();

    rejoin.logReaches(new Position(WRITTEN.term() - 1, 99));
    assertThat(rejoin.standing().votes()).isFalse();
    rejoin.logReaches(WRITTEN);
    assertThat(rejoin.standing().votes()).isTrue();
  }

  /** Members 0 and 1 know nothing; the arguments are what member 2 says. */
  private static boolean round(Rejoin rejoin, long life, long epoch, Position log) {
    rejoin.hear(new Report(rejoin.question(), 0, 1, Report.Memory.UNPROVEN, 0, Position.EMPTY));
    rejoin.hear(new Report(rejoin.question(), 1, 1, Report.Memory.UNPROVEN, 0, Position.EMPTY));
    rejoin.hear(new Report(rejoin.question(), 2, life, Report.Memory.UNPROVEN, epoch, log));
    return rejoin.closeRound(false);
  }
}
