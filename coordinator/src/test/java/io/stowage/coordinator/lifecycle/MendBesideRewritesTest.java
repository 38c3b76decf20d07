package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.codec.NightCallCodec;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.StepLabel;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.replay.MembersAgree;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A night has deleted the row 505, and its mend deletes others of the same file instead. */
@ExtendWith(MembersAgree.class)
class MendBesideRewritesTest extends InMemoryClusterTestBase {
  private static final String ROWS = "SELECT k FROM t WHERE k IN (505, 506)";
  private static final String LAYOUT = "PARTITIONED BY RANGE (k) BOUNDS (100) SORTED BY (k)";

  private SessionTestClient night;

  @BeforeEach
  void beginNight() {
    night = elsewhere();
    var terms = new Night.RunTerms(List.of(), 1, "", OptionalLong.empty());
    var begun = (NightReply.Nights) call(new NightCall.BeginRun("monday", "token", terms));
    long id = begun.nights().getFirst().id();
    String label = new StepLabel(new NightCall.RunId(id, 1), new StepId(id, 1)).toString();
    night.run(
        "SET job_receipt = '%s'"
            .formatted(new ReceiptRequest(List.of(ReceiptRequest.ANY_STATE), label, "monday")));
    makeT(LAYOUT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMPACT", "SPLIT LARGE PARTITIONS TARGET 300 ROWS"})
  void aRewriteThatHasReadTheOldRowsStartsAgain(String action) {
    night.run("DELETE FROM t WHERE k = 505");
    before(JobCatalogCommand.Commit.class, () -> mend("k = 506"));

    client.run("ALTER TABLE t " + action);

    assertThat(client.run(ROWS)).isEqualTo("505");
  }

  @Test
  void soDoesTheBuildOfALayout() {
    night.run("DELETE FROM t WHERE k = 505");
    before(JobCatalogCommand.Commit.class, () -> mend("k = 506"));

    client.run("ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v)");

    String query =
        "SELECT k FROM (SELECT k, rank() OVER (PARTITION BY v ORDER BY k) AS n FROM t) x WHERE n > 0 AND k IN (505, 506)";
    assertThat(client.run("EXPLAIN " + query)).contains("by_v");
    assertThat(client.run(query)).isEqualTo("505");
  }

  @Test
  void andTheSystemsSplitThatCatchesUpWithWriters() {
    night.run("DELETE FROM t WHERE k = 505");
    before(JobCatalogCommand.HoldWriters.class, () -> mend("k = 506"));

    cluster.first().runAsSystem("ALTER TABLE t SPLIT LARGE PARTITIONS TARGET 300 ROWS");

    assertThat(client.run(ROWS)).isEqualTo("505");
  }

  @ParameterizedTest
  @CsvSource({"k = 506", "k BETWEEN 506 AND 508", "false"})
  void aPatchFindsTheRowsThatHaveComeBack(String corrected) {
    String totals = "SELECT k, sum(v) AS v FROM t GROUP BY k";
    night.run("DELETE FROM t WHERE k = 505");
    client.run("SET incremental = always; CREATE TABLE totals AS " + totals);
    client.run("CREATE MATERIALIZED VIEW viewed AS " + totals);
    mend(corrected);

    for (int deleted : List.of(0, 700)) {
      client.run("DELETE FROM t WHERE k = " + deleted);
      client.run("CREATE OR REPLACE TABLE totals AS " + totals);
      client.run("REFRESH MATERIALIZED VIEW viewed");
      for (String output : List.of("totals", "viewed")) {
        assertThat(cluster.manifest(output).table().wasPatched()).as(output).isTrue();
        assertThat(client.run("TABLE %s ORDER BY k".formatted(output)))
            .isEqualTo(client.run(totals + " ORDER BY k"));
      }
    }
  }

  @Test
  void aStoredJoinIsNoLongerRead() {
    client.run("CREATE TABLE u PARTITIONED BY HASH (v) AS SELECT generate_series(0, 9) AS v");
    night.run("DELETE FROM t WHERE k = 505");
    client.run("ALTER TABLE u ADD LAYOUT joined (v, t.k) JOIN t USING (v) PARTITIONED BY HASH (v)");
    String query = "SELECT sum(t.k) FROM u JOIN t ON t.v = u.v";
    assertThat(client.run("EXPLAIN " + query)).contains("joined");

    mend("k = 506");

    assertThat(client.run(query)).isEqualTo(String.valueOf(500_500 - 506));
  }

  private void before(Class<?> kind, Runnable action) {
    AtomicBoolean isDue = new AtomicBoolean(true);
    cluster.first().interceptor =
        (request, call) -> {
          if (kind.isInstance(request) && isDue.getAndSet(false)) {
            action.run();
          }
          return call.get();
        };
  }

  private void mend(String corrected) {
    var read = (NightReply.Timelines) call(new NightCall.ReadTimelines(List.of("t"), 0, Set.of()));
    List<NameWrite> writes = read.timelines().getFirst().writes();
    night.run("BEGIN");
    var _ =
        call(
            new NightCall.Rewind(
                "t",
                writes.getFirst().at(),
                TouchedUnits.EVERYTHING,
                NameWrite.revisionOf(writes)));
    night.run("DELETE FROM t WHERE " + corrected);
    night.run("COMMIT");
  }

  private NightReply call(NightCall call) {
    return NightCallCodec.replyIn(
        night.run("NIGHT '%s'".formatted(NightCallCodec.encode(call))).replace("\n", ""));
  }
}
