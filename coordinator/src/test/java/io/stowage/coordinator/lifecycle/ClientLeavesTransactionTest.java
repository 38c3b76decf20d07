package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A client that times out closes its connection and sends its transaction again under the same key.
 * Wherever the first sending had got to, the second must succeed, and the rows be there once.
 */
class ClientLeavesTransactionTest extends InMemoryClusterTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (0, 0)",
        "CREATE TEMP TABLE s AS SELECT 0 AS k, 0 AS v; INSERT INTO t TABLE s; DROP TABLE s",
        "CREATE OR REPLACE TABLE n AS TABLE t; INSERT INTO n VALUES (0, 0);"
            + " ALTER TABLE t RENAME TO o; ALTER TABLE n RENAME TO t; DROP TABLE o"
      })
  void theRepeatSucceedsWheneverTheClientLeft(String writes) {
    makeT("PARTITIONED BY HASH (k)");
    SessionTestClient patient = elsewhere();
    boolean left = true;
    for (int step = 1; left; step++) {
      String transaction = "SET job_key = 'k%d'; BEGIN; %s; COMMIT".formatted(step, writes);
      left = sendAndLeaveAt(step, transaction);

      assertThat(patient.error(transaction)).as("step %d", step).startsWith("no error");
      assertThat(patient.run("SELECT count(*) - 1000 FROM t")).isEqualTo("" + step);
    }
  }

  /**
   * There is a step on each side of every call of the catalog, and after every statement. False if
   * there were fewer.
   */
  private boolean sendAndLeaveAt(int step, String transaction) {
    SessionTestClient impatient = cluster.connect();
    AtomicInteger remaining = new AtomicInteger(step);
    Runnable takeStep =
        () -> {
          if (remaining.decrementAndGet() == 0) {
            impatient.session().close();
          }
        };
    cluster.first().interceptor =
        (_, call) -> {
          takeStep.run();
          Object reply = call.get();
          takeStep.run();
          return reply;
        };
    for (String statement : transaction.split("; ", -1)) {
      if (!impatient.error(statement).startsWith("no error")) {
        break;
      }
      takeStep.run();
    }
    return remaining.getAndSet(-1) <= 0;
  }
}
