package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.table.WorkerId;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that are lost while a client reads a query's rows. */
class LostResultTest extends InMemoryClusterTestBase {
  private static final String COPY = "COPY t TO STDOUT";

  @ParameterizedTest
  @ValueSource(strings = {"w0", "w1", "w2", "w3"})
  void theRestIsComputedAgainWhetherOrNotItsFirstRowsWereSent(String victim) {
    requireAllRowsDespite(() -> cluster.killAndDeclareDead(new WorkerId(victim)));
  }

  @Test
  void workersThatHaveRestartedComputeTheRest() {
    requireAllRowsDespite(() -> cluster.engine().workers().forEach(cluster::restart));
  }

  private void requireAllRowsDespite(Runnable fault) {
    client.run(
        "CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT i AS k, repeat(md5(i::text), 8) AS v FROM generate_series(1, 60000) g(i)");
    String whole = client.run(COPY);
    ResultRowStream rows = ((StatementReply.CopyOut) client.reply(COPY)).rows();
    ByteArrayOutputStream read = new ByteArrayOutputStream();
    rows.next().orElseThrow().forEach(read::write);

    fault.run();
    read.writeBytes(SessionTestClient.copied(rows));

    assertThat(read.toString(StandardCharsets.UTF_8).equals(whole)).isTrue();
  }

  @Test
  void theMedianThatASplitLooksForIsComputedAgainToo() {
    makeT("PARTITIONED BY RANGE (k) BOUNDS (500)");
    cluster.killsNextHolderOfRows.set(true);

    client.run("ALTER TABLE t SPLIT PARTITION 0");

    assertThat(cluster.killsNextHolderOfRows).isFalse();
    assertThat(client.run("SELECT count(*), sum(k) FROM t")).isEqualTo("1000|500500");
  }
}
