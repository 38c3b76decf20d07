package io.stowage.bench.faults.check;

import static io.stowage.bench.faults.check.CheckedGuarantee.BYTE_BOUND;
import static io.stowage.bench.faults.check.CheckedGuarantee.HONEST_ERRORS;
import static io.stowage.bench.faults.check.CheckedGuarantee.NOTHING_LOST;
import static io.stowage.bench.faults.check.CheckedGuarantee.NOTHING_UNCONFIRMED;
import static io.stowage.bench.faults.check.CheckedGuarantee.NO_FALLBACK;
import static io.stowage.bench.faults.check.CheckedGuarantee.NO_GARBAGE;
import static io.stowage.bench.faults.check.CheckedGuarantee.ONE_OUTCOME;
import static io.stowage.bench.faults.check.CheckedGuarantee.QUICK_PLANNING;
import static io.stowage.bench.faults.check.CheckedGuarantee.RIGHT_ANSWERS;
import static io.stowage.bench.faults.check.CheckedGuarantee.SOUND_RUN;
import static io.stowage.bench.faults.check.CheckedGuarantee.TWO_MACHINES;
import static io.stowage.bench.faults.check.CheckedGuarantee.WHOLE_AND_ONCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.FaultHistoryEvent.AllowedFailures;
import io.stowage.bench.faults.history.RecordedReply;
import io.stowage.bench.faults.history.TaggedWriteSummary;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.faults.history.WriteEffect;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks that each violation of a promise is found and named, and that a similar valid history
 * passes.
 */
final class HistoryCheckerTest {
  private static final WriteEffect PAIR =
      new WriteEffect.Create("SELECT * FROM (VALUES (1), (2)) t(n) ORDER BY n", true);
  private static final WriteEffect TOTAL =
      new WriteEffect.Create("SELECT sum(n) AS total FROM pair", false);
  private static final TaggedWriteSummary ONE = new TaggedWriteSummary(1, 10, 55);
  private static final TaggedWriteSummary TWO = new TaggedWriteSummary(2, 20, 210);
  private static final WriteEffect ADD_ONE = new WriteEffect.Append(ONE);
  private static final TimeSpan THROUGHOUT = new TimeSpan(0, 1000);

  @TempDir Path folder;
  private int stories;

  @Test
  void answersAreComparedWithTheReferencesOwnResults() throws Exception {
    assertThat(pair().exported("pair", "1\n2\n").broken()).isEmpty();
    assertThat(pair().exported("pair", "2\n1\n").broken()).containsExactly(RIGHT_ANSWERS);
    assertThat(pair().exported("pair", "1\n").broken()).containsExactly(RIGHT_ANSWERS);
    assertThat(pair().confirmed("b", "total", TOTAL).exported("total", "3\n").broken()).isEmpty();
    assertThat(pair().confirmed("b", "total", TOTAL).exported("total", "3\n3\n").broken())
        .containsExactly(RIGHT_ANSWERS);
  }

  @Test
  void aConfirmedTableStaysUntilItIsDropped() throws Exception {
    assertThat(pair().unread("pair", "42P01").broken()).containsExactly(NOTHING_LOST);
    assertThat(pair().unread("pair", "58P01").broken()).containsExactly(NOTHING_LOST);
    assertThat(pair().unread("pair", "58P01").exported("pair", "1\n2\n").broken()).isEmpty();
    assertThat(dropped().unread("pair", "42P01").broken()).isEmpty();
    assertThat(dropped().exported("pair", "1\n2\n").broken()).containsExactly(NOTHING_LOST);
  }

  @Test
  void aFailedJobPublishesNothing() throws Exception {
    assertThat(story().failed("a", "pair", PAIR).unread("pair", "42P01").broken()).isEmpty();
    assertThat(story().failed("a", "pair", PAIR).exported("pair", "1\n2\n").broken())
        .containsExactly(NOTHING_UNCONFIRMED);
    assertThat(story().failed("a", "t", ADD_ONE).tallied("t", ONE).broken())
        .containsExactly(NOTHING_UNCONFIRMED);
  }

  @Test
  void anAppendedBatchIsVisibleCompletelyAndOnce() throws Exception {
    assertThat(appended().tallied("t", ONE).broken()).isEmpty();
    assertThat(appended().tallied("t").broken()).containsExactly(NOTHING_LOST);
    assertThat(appended().tallied("t", new TaggedWriteSummary(1, 9, 45)).broken())
        .containsExactly(WHOLE_AND_ONCE);
    assertThat(appended().tallied("t", new TaggedWriteSummary(1, 20, 110)).broken())
        .containsExactly(WHOLE_AND_ONCE);
    assertThat(appended().tallied("t", ONE, ONE).broken()).containsExactly(WHOLE_AND_ONCE);
    assertThat(appended().tallied("t", ONE, TWO).broken()).containsExactly(WHOLE_AND_ONCE);
  }

  @Test
  void aWriteInFlightMayAppearButNotVanish() throws Exception {
    assertThat(
            story()
                .confirmed(THROUGHOUT, "a", "t", ADD_ONE)
                .tallied("t")
                .tallied("t", ONE)
                .broken())
        .isEmpty();
    assertThat(
            story()
                .confirmed(THROUGHOUT, "a", "t", ADD_ONE)
                .tallied("t", ONE)
                .tallied("t")
                .broken())
        .containsExactly(NOTHING_LOST);
    assertThat(story().tallied("t", ONE).confirmed("a", "t", ADD_ONE).broken())
        .containsExactly(NOTHING_UNCONFIRMED);
  }

  @Test
  void aReaderSeesOneVersionAndNotAnOldOne() throws Exception {
    assertThat(replacedTwice().tallied("t", TWO).broken()).isEmpty();
    assertThat(replacedTwice().tallied("t", ONE).broken()).containsExactly(NOTHING_LOST);
    assertThat(replacedTwice().tallied("t").broken()).containsExactly(NOTHING_LOST);
    assertThat(replacedTwice().tallied("t", ONE, TWO).broken()).containsExactly(WHOLE_AND_ONCE);
  }

  @Test
  void ofTwoRacingReplacementsEitherMayWin() throws Exception {
    for (TaggedWriteSummary winner : List.of(ONE, TWO)) {
      TestHistoryBuilder builder = story();
      TimeSpan together = builder.next();
      builder.confirmed(together, "a", "t", new WriteEffect.Replace(ONE));
      builder.confirmed(together, "b", "t", new WriteEffect.Replace(TWO));
      assertThat(builder.tallied("t", winner).broken()).isEmpty();
    }
  }

  @Test
  void aKeyHasOneOutcome() throws Exception {
    assertThat(told("08006", "40003", "00000", "00000").row("a", "done", 0, 0).broken()).isEmpty();
    assertThat(told("53000", "00000").row("a", "refused", 0, 0).row("a", "done", 0, 0).broken())
        .isEmpty();
    assertThat(told("00000", "42P07").row("a", "done", 0, 0).broken()).containsExactly(ONE_OUTCOME);
    assertThat(told("08006", "00000").row("a", "done", 0, 0).row("a", "done", 0, 0).broken())
        .containsExactly(ONE_OUTCOME);
    assertThat(told("08006", "53000").row("a", "done", 0, 0).broken()).containsExactly(ONE_OUTCOME);
    assertThat(told("00000").broken()).containsExactly(ONE_OUTCOME);
    assertThat(told("57P01").broken()).containsExactly(ONE_OUTCOME);
  }

  @Test
  void aRepeatMustHaveTheFirstRowCounts() throws Exception {
    TestHistoryBuilder history = told("00000").row("a", "done", 0, 0);
    history.add(
        new FaultHistoryEvent.Write(
            THROUGHOUT, "c0", "a", "", "t", new WriteEffect.Drop(), RecordedReply.of(List.of(0L))));
    assertThat(history.broken()).containsExactly(ONE_OUTCOME);
  }

  @Test
  void eachAbsentWorkerExcusesOneCopy() throws Exception {
    assertThat(appended().copies("a", 2).broken()).isEmpty();
    assertThat(appended().copies("a", 1).broken()).containsExactly(TWO_MACHINES);
    assertThat(appended().copies("a", 1, "w1").broken()).isEmpty();
    assertThat(appended().fault(THROUGHOUT, "w1").copies("a", 1).broken()).isEmpty();
    assertThat(appended().fault(THROUGHOUT, "w1").copies("a", 0, "w1").broken())
        .containsExactly(TWO_MACHINES);
    assertThat(appended().fault(THROUGHOUT).copies("a", 1).broken()).containsExactly(TWO_MACHINES);
    assertThat(appended().fault(new TimeSpan(0, 1), "w1").copies("a", 1).broken())
        .containsExactly(TWO_MACHINES);
  }

  @Test
  void shuffledBytesAreComparedWithARealNaiveRun() throws Exception {
    assertThat(twins(100, 100, 100).broken()).isEmpty();
    assertThat(twins(101, 101, 100).broken()).containsExactly(BYTE_BOUND);
    assertThat(twins(50, 101, 100).broken()).containsExactly(BYTE_BOUND);
    assertThat(twins(60, 50, 100).broken()).containsExactly(BYTE_BOUND);
  }

  @Test
  void aFailureNeedsACause() throws Exception {
    assertThat(story(AllowedFailures.DURING_FAULTS).failed("a", "t", ADD_ONE).broken())
        .containsExactly(HONEST_ERRORS);
    assertThat(
            story(AllowedFailures.DURING_FAULTS)
                .fault(THROUGHOUT)
                .failed("a", "t", ADD_ONE)
                .broken())
        .isEmpty();
    assertThat(story(AllowedFailures.NONE).fault(THROUGHOUT).failed("a", "t", ADD_ONE).broken())
        .containsExactly(HONEST_ERRORS);
    assertThat(story(AllowedFailures.REFUSALS).failed("a", "t", ADD_ONE).broken())
        .containsExactly(HONEST_ERRORS);
    assertThat(
            story(AllowedFailures.REFUSALS).send(THROUGHOUT, "a", "t", ADD_ONE, "53000").broken())
        .isEmpty();
    assertThat(told("XX000").broken()).containsExactly(HONEST_ERRORS);
  }

  @Test
  void onlyMaintenanceThatRacesADropMayFindItsTableMissing() throws Exception {
    assertThat(maintained(true, "42P01")).isEmpty();
    assertThat(maintained(false, "42P01")).containsExactly(HONEST_ERRORS);
    assertThat(maintained(true, "58030")).containsExactly(HONEST_ERRORS);
  }

  private Set<CheckedGuarantee> maintained(boolean racesDrop, String state) throws Exception {
    return story(AllowedFailures.DURING_FAULTS)
        .send(THROUGHOUT, "a", "t", new WriteEffect.Maintain(racesDrop), state)
        .broken();
  }

  @Test
  void anInternalErrorCountsEvenIfTheNaivePlanHidIt() throws Exception {
    assertThat(story().add(new FaultHistoryEvent.Fallback(1, "a rejected plan")).broken())
        .containsExactly(NO_FALLBACK);
  }

  @Test
  void aSlowOrLossyNetworkIsNoCauseForAFailure() throws Exception {
    for (String kind : List.of("slow_link", "packet_loss")) {
      FaultHistoryEvent.Fault fault =
          new FaultHistoryEvent.Fault(THROUGHOUT, kind, "all", List.of(), "packets dropped");
      assertThat(story(AllowedFailures.DURING_FAULTS).add(fault).failed("a", "t", ADD_ONE).broken())
          .containsExactly(HONEST_ERRORS);
    }
  }

  @Test
  void planningAndDiskHaveLimits() throws Exception {
    assertThat(
            story()
                .add(new FaultHistoryEvent.JobRow(1, "", "done", "c0", 3000, 0, 0, 0, 0))
                .broken())
        .containsExactly(QUICK_PLANNING);
    assertThat(story().add(new FaultHistoryEvent.DiskUse(300, 300)).broken()).isEmpty();
    assertThat(story().add(new FaultHistoryEvent.DiskUse(301, 300)).broken())
        .containsExactly(NO_GARBAGE);
  }

  @Test
  void onlyAWholePauseOfItsOwnCoordinatorIsTakenOffAJobsPlanningTime() throws Exception {
    TimeSpan during = new TimeSpan(0, 5000);
    assertThat(plannedDespite(5000, during, "c0")).isEmpty();
    assertThat(plannedDespite(7999, during, "c0")).isEmpty();
    assertThat(plannedDespite(8000, during, "c0")).containsExactly(QUICK_PLANNING);
    assertThat(plannedDespite(4999, during, "c0")).containsExactly(QUICK_PLANNING);
    assertThat(plannedDespite(5000, during, "c1")).containsExactly(QUICK_PLANNING);
    assertThat(plannedDespite(5000, new TimeSpan(100, 5000), "c0")).containsExactly(QUICK_PLANNING);
  }

  @Test
  void aRunWithoutAnEndOrWithAnIneffectiveFaultDoesNotPass() throws Exception {
    assertThat(story().brokenWithoutAnEnd()).containsExactly(SOUND_RUN);
    assertThat(
            story()
                .add(new FaultHistoryEvent.Fault(THROUGHOUT, "kill", "w1", List.of(), ""))
                .broken())
        .containsExactly(SOUND_RUN);
    assertThat(story().add(new FaultHistoryEvent.Mishap(1, "w1 died")).broken())
        .containsExactly(SOUND_RUN);
    WriteEffect split = new WriteEffect.Rearrange();
    assertThat(
            story()
                .confirmed("a", "t", split)
                .copies("a", 2)
                .confirmed("b", "t", split)
                .copies("b", 2)
                .broken())
        .containsExactly(SOUND_RUN);
  }

  private TestHistoryBuilder story() throws IOException {
    return story(AllowedFailures.ALWAYS);
  }

  private TestHistoryBuilder story(AllowedFailures allowedFailures) throws IOException {
    return new TestHistoryBuilder(folder.resolve("story" + stories++), allowedFailures);
  }

  private TestHistoryBuilder pair() throws IOException {
    return story().confirmed("a", "pair", PAIR);
  }

  private TestHistoryBuilder dropped() throws IOException {
    return pair().confirmed("b", "pair", new WriteEffect.Drop());
  }

  private TestHistoryBuilder appended() throws IOException {
    return story().confirmed("a", "t", ADD_ONE);
  }

  private TestHistoryBuilder replacedTwice() throws IOException {
    return story()
        .confirmed("a", "t", new WriteEffect.Replace(ONE))
        .confirmed("b", "t", new WriteEffect.Replace(TWO));
  }

  private TestHistoryBuilder told(String... sqlStates) throws IOException {
    TestHistoryBuilder builder = story();
    for (String sqlState : sqlStates) {
      builder.send(builder.next(), "a", "t", ADD_ONE, sqlState);
    }
    return builder;
  }

  private Set<CheckedGuarantee> plannedDespite(long planningMs, TimeSpan pause, String node)
      throws Exception {
    return told("00000")
        .add(new FaultHistoryEvent.JobRow(1, "a", "done", "c0", planningMs, 0, 0, 0, 0))
        .add(new FaultHistoryEvent.Pause(pause, node))
        .broken();
  }

  private TestHistoryBuilder twins(long shuffled, long claimedBound, long naiveShuffled)
      throws IOException {
    return told("00000")
        .row("a", "done", shuffled, claimedBound)
        .send(THROUGHOUT, "b", "twin", new WriteEffect.NaiveTwin("a"), "00000")
        .row("b", "done", naiveShuffled, naiveShuffled);
  }
}
