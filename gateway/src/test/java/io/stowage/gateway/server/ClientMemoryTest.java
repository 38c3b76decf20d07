package io.stowage.gateway.server;

import static io.stowage.gateway.server.RawProtocolClient.message;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.gateway.wire.ClientMemoryPool;
import io.stowage.gateway.wire.PlanningCharge;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** With a pool of 8 MB, of which one user gets 4. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ClientMemoryTest {
  private static final int MB = 1 << 20;
  private static final short NONE = 0;
  private static final short ONE = 1;
  private static final String REFUSED = "E:53000 Z:I";

  @AutoClose
  private final GatewayWithFakeBackend server =
      new GatewayWithFakeBackend(new ConnectionLimits(10, 10, Duration.ofMinutes(1), 8 * MB));

  @AutoClose private final RawProtocolClient client = RawProtocolClient.loggedIn(server.port());

  ClientMemoryTest() throws IOException {}

  @Test
  void aMessageWithoutRoomFailsItsStatementAndNotItsConnection() throws IOException {
    assertThat(ask(client, message('Q', padded(5 * MB)))).isEqualTo(REFUSED);
    for (int i = 0; i < 10; i++) {
      client.send(message('Q', padded(MB)));
    }
    for (int i = 0; i < 10; i++) {
      assertThat(client.answers()).isEqualTo("T D C Z:I");
    }
  }

  @Test
  void theSessionsOfAUserShareItsHalfAndShortStatementsStillRun() throws Exception {
    byte[] large = message('P', "large", padded(MB), NONE);
    try (RawProtocolClient other = RawProtocolClient.loggedIn(server.port())) {
      assertThat(ask(other, large, message('S'))).isEqualTo("1 Z:I");
      assertThat(ask(client, large, message('S'))).isEqualTo(REFUSED);
      assertThat(ask(client, message('Q', padded(100)))).isEqualTo("T D C Z:I");
    }
    while (ask(client, large, message('S')).equals(REFUSED)) {
      Thread.sleep(10);
    }
  }

  @Test
  void parametersCountByTheirBytesAndByTheirNumber() throws IOException {
    assertThat(ask(client, message('P', "", "SELECT $60000 FROM echo", NONE), message('S')))
        .isEqualTo(REFUSED);
    client.send(message('P', "", "SELECT $1 FROM echo", NONE));
    for (String portal : new String[] {"a", "b"}) {
      client.send(message('B', portal, "", NONE, ONE, MB, "x".repeat(MB).getBytes(UTF_8), NONE));
    }
    assertThat(ask(client, message('S'))).isEqualTo("1 2 " + REFUSED);
  }

  @Test
  void theParametersOfAPrepareCount() throws IOException {
    String prepare = "PREPARE %s AS SELECT $20000 FROM echo";
    assertThat(ask(client, message('Q', prepare.formatted("a")))).isEqualTo("C Z:I");
    assertThat(ask(client, message('Q', prepare.formatted("b")))).isEqualTo(REFUSED);
  }

  @Test
  void statementsCountByTheirWordsAndTheLargestStillGetsInAlone() throws IOException {
    String list = "SELECT n FROM shifting WHERE n IN (" + "1,".repeat(12_000) + "1)";
    assertThat(ask(client, message('Q', list))).isEqualTo("T D C Z:I");
    assertThat(ask(client, message('P', "first", list, NONE), message('S'))).isEqualTo("1 Z:I");
    assertThat(ask(client, message('P', "second", list, NONE), message('S'))).isEqualTo(REFUSED);
  }

  @Test
  void aLargeStatementWaitsForAnotherToEnd() throws Exception {
    String list = " WHERE n IN (" + "1,".repeat(20_000) + "1)";

    try (RawProtocolClient other = RawProtocolClient.loggedIn(server.port())) {
      other.send(message('Q', "SELECT n FROM slow" + list));
      server.started.acquire();
      assertThat(ask(client, message('Q', "SET statement_timeout = 200"))).isEqualTo("C Z:I");
      assertThat(ask(client, message('Q', "SELECT n FROM shifting" + list)))
          .isEqualTo("E:57014 Z:I");
      assertThat(ask(client, message('Q', "RESET statement_timeout"))).isEqualTo("C Z:I");
      client.send(message('Q', "SELECT n FROM shifting" + list));
    }
    assertThat(client.answers()).isEqualTo("T D C Z:I");
  }

  @Test
  void aSmallStatementWaitsForALargeOneThatHasTakenAllOfItsUsersShare() throws Exception {
    var pool = new ClientMemoryPool(8 * MB);
    ClientMemoryPool.SessionMemory large = pool.open("ann");
    var small =
        new FutureTask<>(() -> PlanningCharge.reserveForResult(pool.open("ann"), 66_417), true);
    PlanningCharge.during(
        large,
        () -> {
          large.reserve(4 * MB);
          Thread.ofVirtual().start(small);
          assertThatThrownBy(() -> small.get(500, TimeUnit.MILLISECONDS))
              .isInstanceOf(TimeoutException.class);
          large.release(4 * MB);
          return true;
        });
    assertThat(small.get()).isTrue();
  }

  @Test
  void aSmallMessageWaitsLikewise() throws Exception {
    try (RawProtocolClient other = RawProtocolClient.loggedIn(server.port())) {
      other.send(message('Q', "SELECT n FROM slow -- " + "x".repeat(1_360_000)));
      server.started.acquire();
      client.send(message('Q', padded(200_000)));
      Thread.sleep(300);
    }
    assertThat(client.answers()).isEqualTo("T D C Z:I");
  }

  @Test
  void aTimeoutEndsTheWait() throws Exception {
    try (RawProtocolClient other = RawProtocolClient.loggedIn(server.port())) {
      other.send(message('Q', "SELECT n FROM slow -- " + "x".repeat(1_360_000)));
      server.started.acquire();
      assertThat(ask(client, message('Q', "SET statement_timeout = 200"))).isEqualTo("C Z:I");
      assertThat(ask(client, message('Q', padded(200_000)))).isEqualTo("E:57014 Z:I");
      assertThat(ask(client, message('Q', "RESET statement_timeout"))).isEqualTo("C Z:I");
    }
  }

  @Test
  void aCancelEndsTheWait() throws Exception {
    try (RawProtocolClient other = RawProtocolClient.loggedIn(server.port())) {
      other.send(message('Q', "SELECT n FROM slow -- " + "x".repeat(1_360_000)));
      server.started.acquire();
      var answer = new FutureTask<>(() -> ask(client, message('Q', padded(200_000))));
      Thread.ofVirtual().start(answer);
      while (!answer.isDone()) {
        client.cancel();
        Thread.sleep(50);
      }
      assertThat(answer.get()).isEqualTo("E:57014 Z:I");
    }
  }

  @Test
  void theMessagesAfterARefusedOneDoNotWait() throws Exception {
    try (RawProtocolClient other = RawProtocolClient.loggedIn(server.port())) {
      other.send(message('Q', "SELECT n FROM slow -- " + "x".repeat(1_360_000)));
      server.started.acquire();
      client.send(message('P', "", padded(2 * MB), NONE));
      byte[] small = message('P', "", padded(200_000), NONE);
      assertThat(ask(client, small, small, small, message('S'))).isEqualTo(REFUSED);
    }
  }

  @Test
  void savepointsAndSettingsCountUntilTheirTransactionEnds() throws IOException {
    byte[] savepoints = message('Q', ("SAVEPOINT " + "s".repeat(1000) + ";").repeat(100));
    assertThat(ask(client, message('Q', "BEGIN"))).isEqualTo("C Z:T");
    int rounds = 0;
    while (rounds < 30 && !ask(client, savepoints).contains("E:53000")) {
      rounds++;
    }
    assertThat(rounds).isBetween(10, 20);

    try (RawProtocolClient other = RawProtocolClient.loggedIn(server.port())) {
      String answer = "";
      for (int i = 0; i < 150 && !answer.equals(REFUSED); i++) {
        answer = ask(other, message('Q', "SET own.s%d = '%s'".formatted(i, "x".repeat(4000))));
      }
      assertThat(answer).isEqualTo(REFUSED);
    }
    assertThat(ask(client, message('Q', "ROLLBACK"))).isEqualTo("C Z:I");
    assertThat(ask(client, message('Q', padded(MB / 2)))).isEqualTo("T D C Z:I");
  }

  @Test
  void resultsInTheCoordinatorsMemoryCount() throws IOException {
    client.send(message('P', "", "SELECT n FROM large", NONE));
    for (int i = 0; i < 3; i++) {
      client.send(message('B', "p" + i, "", NONE, NONE, NONE), message('E', "p" + i, 1));
    }
    assertThat(ask(client, message('S'))).isEqualTo("1 " + "2 D s ".repeat(2) + "2 " + REFUSED);
  }

  @Test
  void openResultsCountUntilTheyAreClosed() throws IOException {
    for (int round = 0; round < 2; round++) {
      client.send(message('P', "", "SELECT n FROM endless", NONE));
      for (int i = 0; i < 5; i++) {
        client.send(message('B', "p" + i, "", NONE, NONE, NONE), message('E', "p" + i, 1));
      }
      assertThat(ask(client, message('S'))).isEqualTo("1 " + "2 D s ".repeat(4) + "2 " + REFUSED);
    }
  }

  @Test
  void aUserGetsAtMostHalfOfWhatIsFree() {
    ClientMemoryPool memory = new ClientMemoryPool(64 * MB);
    int share = 32;
    for (String user : new String[] {"ann", "bob", "cy"}) {
      ClientMemoryPool.SessionMemory session = memory.open(user);
      assertThat(session.tryReserve((share + 1L) * MB)).isFalse();
      assertThat(session.tryReserve((long) share * MB)).isTrue();
      share /= 2;
    }
  }

  private static String padded(int bytes) {
    return "SELECT n FROM shifting -- " + "x".repeat(bytes);
  }

  private static String ask(RawProtocolClient client, byte[]... messages) throws IOException {
    client.send(messages);
    return client.answers();
  }
}
