package io.stowage.gateway.server;

import static io.stowage.gateway.server.RawProtocolClient.message;
import static io.stowage.gateway.server.RawProtocolClient.opening;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgType;
import java.io.IOException;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The protocol byte by byte, as drivers do not speak it. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class PostgresWireProtocolTest {
  private static final short NONE = 0;
  private static final short ONE = 1;

  @AutoClose
  private final GatewayWithFakeBackend server =
      new GatewayWithFakeBackend(ConnectionLimits.DEFAULT);

  @AutoClose private final RawProtocolClient client = RawProtocolClient.loggedIn(server.port());

  PostgresWireProtocolTest() throws IOException {}

  @Test
  void declinesEncryptionAndNewerVersionsAndGoesOn() throws IOException {
    try (RawProtocolClient modern = new RawProtocolClient(server.port())) {
      for (int request : List.of(80877104, 80877103)) {
        modern.send(opening(request));
        assertThat(modern.readByte()).isEqualTo('N');
      }
      modern.send(
          opening(RawProtocolClient.VERSION_3 + 2, "user", "admin", "_pq_.novelty", "on", ""));
      assertThat(modern.next()).isEqualTo("v");
      modern.logIn();
    }
  }

  @Test
  void aSimpleQueryRunsItsStatementsUntilOneFails() throws IOException {
    client.send(
        message('Q', "BEGIN; SELECT n FROM shifting; SELECT n FROM missing; DROP TABLE t"),
        message('Q', "COMMIT"),
        message('Q', " ;"));
    assertThat(List.of(client.answers(), client.answers(), client.answers()))
        .containsExactly("C T D C E:42P01 Z:E", "C Z:I", "I Z:I");
    assertThat(server.published).isEmpty();
  }

  @Test
  void afterAnErrorNothingRunsUntilSync() throws IOException {
    client.send(
        message('P', "", "DROP TABLE t", NONE),
        message('B', "", "unknown", NONE, NONE, NONE),
        bind(),
        execute(0),
        message('Q', "DROP TABLE u"),
        message('S'));
    assertThat(client.answers()).isEqualTo("1 E:26000 Z:I");
    client.send(bind(), message('D', 'P', ""), execute(0), execute(0), message('S'));
    assertThat(client.answers()).isEqualTo("2 n C E:34000 Z:I");
    assertThat(server.published).containsExactly("t[]");
  }

  @Test
  void deallocateFreesTheNamesOfPreparedStatements() throws IOException {
    byte[] prepareA = message('P', "a", "SELECT n FROM shifting", NONE);
    byte[] prepareB = message('P', "b", "SELECT n FROM shifting", NONE);
    client.send(prepareA, prepareB, message('Q', "DEALLOCATE a; DEALLOCATE PREPARE a"));
    assertThat(client.answers()).isEqualTo("1 1 C E:26000 Z:I");
    client.send(prepareA, prepareB, message('S'));
    assertThat(client.answers()).isEqualTo("1 E:42P05 Z:I");
    client.send(
        message('P', "", "DEALLOCATE ALL", NONE),
        bind(),
        execute(0),
        prepareA,
        prepareB,
        message('S'));
    assertThat(client.answers()).isEqualTo("1 2 C 1 1 Z:I");
  }

  @Test
  void aPortalOutsideATransactionEndsAtSync() throws IOException {
    client.send(
        message('P', "", "SELECT n FROM endless", NONE),
        bind(),
        execute(2),
        execute(1),
        message('S'),
        execute(1),
        message('S'));
    assertThat(List.of(client.answers(), client.answers()))
        .containsExactly("1 2 D D s D s Z:I", "E:34000 Z:I");
    assertThat(server.released.availablePermits()).isPositive();
  }

  @Test
  void aClientThatVanishesHasItsJobCancelled() throws Exception {
    client.send(message('Q', "SELECT n FROM slow"));
    server.started.acquire();
    client.close();
    server.cancelled.acquire();
  }

  @Test
  void aClientThatVanishesInACopyPublishesNothing() throws Exception {
    client.send(message('Q', "COPY t FROM STDIN"), message('d', "1\n".getBytes(UTF_8)));
    assertThat(client.next()).isEqualTo("G");
    client.close();
    server.released.acquire();
    assertThat(server.published).isEmpty();
  }

  @Test
  void aWrongKeyCancelsNothing() throws Exception {
    client.send(message('Q', "SELECT n FROM slow"));
    server.started.acquire();
    try (RawProtocolClient stranger = new RawProtocolClient(server.port())) {
      stranger.send(opening(80877102, 1, 1));
      assertThat(stranger.answers()).isEqualTo("closed");
    }
    assertThat(server.cancelled.tryAcquire(200, TimeUnit.MILLISECONDS)).isFalse();
  }

  @Test
  void aClientThatDoesNotReadStopsFurtherPagesFromBeingFetched() throws Exception {
    client.send(message('Q', "SELECT n FROM endless"));
    assertThat(client.next()).isEqualTo("T");
    long before;
    do {
      before = server.pagesFetched.get();
      Thread.sleep(300);
    } while (server.pagesFetched.get() > before);
    assertThat(before).as("pages of 15 kB, in the sockets' buffers").isLessThan(4000);
    client.close();
    server.released.acquire();
  }

  @Test
  void aTimeoutFreesTheResultOrTheCopyOfAClientThatHasStalled() throws Exception {
    for (String sql : List.of("SELECT n FROM endless", "COPY t FROM STDIN")) {
      try (GatewayWithFakeBackend own = new GatewayWithFakeBackend(ConnectionLimits.DEFAULT);
          RawProtocolClient stalled = RawProtocolClient.loggedIn(own.port())) {
        stalled.send(message('Q', "SET statement_timeout = '1s'; " + sql));
        own.released.acquire();
      }
    }
  }

  @Test
  void garbageAndOversizedMessagesCloseOnlyTheirConnection() throws IOException {
    for (byte[] bytes :
        List.of(
            "GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8),
            opening(2 << 16),
            opening(RawProtocolClient.VERSION_3, ""))) {
      try (RawProtocolClient stranger = new RawProtocolClient(server.port())) {
        stranger.send(bytes);
        assertThat(stranger.answers()).isEqualTo("E:08P01 closed");
      }
    }
    for (byte[] bytes :
        List.of(new byte[] {'Q', 127, -1, -1, -1}, new byte[] {'Q', 0, 0, 0, 3}, message('?'))) {
      try (RawProtocolClient user = RawProtocolClient.loggedIn(server.port())) {
        user.send(bytes);
        assertThat(user.answers()).isEqualTo("E:08P01 closed");
      }
    }
    assertServes();
  }

  @Test
  void aQueryInPlaceOfAPasswordDoesNotRun() throws IOException {
    try (RawProtocolClient stranger = new RawProtocolClient(server.port())) {
      stranger.send(
          opening(RawProtocolClient.VERSION_3, "user", "admin", ""), message('Q', "DROP TABLE t"));
      assertThat(stranger.answers()).endsWith("closed");
    }
    assertThat(server.published).isEmpty();
  }

  @Test
  void idleUnauthenticatedConnectionsAreEvictedAndTimeOut() throws IOException {
    try (GatewayWithFakeBackend crowded =
            new GatewayWithFakeBackend(new ConnectionLimits(1, 2, Duration.ofSeconds(3), 0));
        RawProtocolClient oldest = new RawProtocolClient(crowded.port());
        RawProtocolClient newer = new RawProtocolClient(crowded.port());
        RawProtocolClient user = RawProtocolClient.loggedIn(crowded.port())) {
      assertThat(List.of(oldest.answers(), newer.answers())).containsOnly("closed");
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
      user.send(message('Q', ""));
      assertThat(user.answers()).isEqualTo("I Z:I");
    }
  }

  /** Damage inside well-framed messages, so that one connection reaches the code behind each. */
  @Test
  void damagedMessagesGetErrorsThatBlameTheClient() throws IOException {
    Random random = new Random(1);
    Set<String> errors = new TreeSet<>();
    List<PgType> types = PgType.all().toList();
    for (int round = 0; round < 5000; round++) {
      PgType type = types.get(random.nextInt(types.size()));
      byte[] value = new byte[type.size() > 0 ? type.size() : 2 * random.nextInt(8)];
      for (int i = 0; i < value.length; i++) {
        value[i] = (byte) (random.nextBoolean() ? random.nextInt(3) : random.nextInt());
      }
      List<byte[]> script =
          List.of(
              message('P', "", "SELECT $1 FROM echo", ONE, type.oid()),
              message('D', 'S', ""),
              message(
                  'B', "", "", ONE, (short) random.nextInt(2), ONE, value.length, value, ONE, ONE),
              message('D', 'P', ""),
              execute(1),
              message('C', 'P', ""));
      byte[] victim = script.get(random.nextInt(script.size()));
      victim[random.nextInt(5, victim.length)] ^= (byte) random.nextInt(256);
      client.send(script.toArray(byte[][]::new));
      client.send(message('S'));
      String answers = client.answers();
      assertThat(answers).as("round %d", round).endsWith("Z:I").doesNotContain("E:XX");
      Pattern.compile("E:\\w+")
          .matcher(answers)
          .results()
          .forEach(error -> errors.add(error.group()));
    }
    assertThat(errors).contains("E:08P01", "E:22021", "E:22P03", "E:26000", "E:34000", "E:42601");
  }

  @Test
  void damagedStreamsEndTheirConnectionsAndNothingElse() throws IOException {
    Random random = new Random(2);
    for (int round = 0; round < 400; round++) {
      boolean loggedIn = round % 4 == 0;
      List<byte[]> script =
          loggedIn
              ? List.of(
                  message('Q', "COPY t FROM STDIN"),
                  message('d', "1\n"),
                  message('c'),
                  message('S'))
              : List.of(
                  opening(RawProtocolClient.VERSION_3, "user", "admin", ""),
                  message('p', "SCRAM-SHA-256", 9, "n,,n=,r=x".getBytes(UTF_8)),
                  message('p', "c=biws,r=x,p=AAAA"));
      byte[] victim = script.get(random.nextInt(script.size()));
      victim[random.nextInt(victim.length)] = (byte) random.nextInt();
      try (RawProtocolClient mad =
          loggedIn
              ? RawProtocolClient.loggedIn(server.port())
              : new RawProtocolClient(server.port())) {
        mad.send(script.toArray(byte[][]::new));
        assertThat(mad.finish()).doesNotContain("E:XX").doesNotContain("K");
      } catch (SocketException _) {
        // It was hung up on before it had finished.
      }
    }
    assertServes();
  }

  @Test
  void aResultWhoseColumnsHaveOtherNamesIsRefused() throws IOException {
    client.send(
        message('P', "", "SELECT * FROM shifting", NONE), message('D', 'S', ""), message('S'));
    assertThat(client.answers()).isEqualTo("1 t T Z:I");
    server.shiftingName = "other";
    client.send(bind(), execute(0), message('S'));
    assertThat(client.answers()).isEqualTo("2 E:0A000 Z:I");
  }

  @Test
  void aBinaryParameterIsReadAsTheTypeThatWasDescribed() throws IOException {
    client.send(
        message('P', "", "INSERT INTO shifting VALUES ($1)", NONE),
        message('D', 'S', ""),
        message('S'));
    assertThat(client.answers()).isEqualTo("1 t n Z:I");
    server.shifting = DataType.DOUBLE;
    short one = 1;
    client.send(
        message('B', "", "", one, one, one, Long.BYTES, 0, 5, NONE), execute(0), message('S'));
    assertThat(client.answers()).isEqualTo("2 C Z:I");
    assertThat(server.published).containsExactly("shifting" + List.of(new Value.Text("5")));
  }

  /** Only a job by itself is run again after a conflict, and goes on without its client. */
  @Test
  void aSingleWriteIsAJobByItselfThoughItsPortalIsClosedOrFlushedBeforeTheSync()
      throws IOException {
    server.refusesWorkspaces = true;
    client.send(message('P', "", "INSERT INTO t VALUES (1)", NONE), message('S'));
    assertThat(client.answers()).isEqualTo("1 Z:I");
    client.send(bind(), execute(0), message('H'), message('C', 'P', ""), message('S'));
    assertThat(client.answers()).isEqualTo("2 C 3 Z:I");
    client.send(bind(), execute(0), message('H'), bind(), execute(0), message('S'));
    assertThat(client.answers()).isEqualTo("2 E:53000 Z:I");
  }

  @Test
  void aPortalHasTheRowsOfTheMomentOfItsBind() throws IOException {
    client.send(message('Q', "BEGIN"));
    client.answers();
    client.send(
        message('P', "", "SELECT * FROM shifting", NONE),
        message('D', 'S', ""),
        bind(),
        message('S'));
    assertThat(client.answers()).isEqualTo("1 t T 2 Z:T");
    server.shifting = DataType.DOUBLE;
    client.send(execute(0), message('S'));
    assertThat(client.answers()).isEqualTo("D C Z:T");
  }

  @Test
  void aRollbackClosesTheCursorsThatItUndoes() throws IOException {
    String declare = "DECLARE %s CURSOR WITH HOLD FOR TABLE shifting; ";
    client.send(message('Q', declare.formatted("a")));
    client.answers();
    client.send(message('Q', "BEGIN; " + declare.formatted("b") + "ROLLBACK; FETCH a; FETCH b"));
    assertThat(client.answers()).isEqualTo("C C C T D C E:34000 Z:I");
    client.send(
        message(
            'Q',
            "BEGIN; "
                + declare.formatted("b")
                + "SAVEPOINT p; "
                + declare.formatted("c")
                + "ROLLBACK TO p; FETCH b; FETCH c"));
    assertThat(client.answers()).isEqualTo("C C C C C T D C E:34000 Z:E");
  }

  @Test
  void aFailedTransactionRunsNoPortalAndPreparesNothing() throws IOException {
    client.send(
        message('Q', "BEGIN; DECLARE c CURSOR FOR TABLE shifting; SAVEPOINT p; TABLE missing"));
    client.answers();
    client.send(message('E', "c", 0), message('S'));
    assertThat(client.answers()).isEqualTo("E:25P02 Z:E");
    client.send(message('P', "", "TABLE shifting", NONE), message('S'));
    assertThat(client.answers()).isEqualTo("E:25P02 Z:E");
    client.send(message('Q', "EXECUTE unknown"));
    assertThat(client.answers()).isEqualTo("E:25P02 Z:E");
    client.send(message('Q', "ROLLBACK TO p; FETCH c"));
    assertThat(client.answers()).isEqualTo("C T D C Z:T");
  }

  @ParameterizedTest
  @CsvSource({"ROLLBACK TO p, 34000", "SET search_path = other, 55000"})
  void aBoundWriteDoesNotRunAfterItsMeaningHasEnded(String between, String state)
      throws IOException {
    client.send(message('Q', "BEGIN; SAVEPOINT p"));
    client.answers();
    client.send(
        message('P', "", "DROP TABLE t", NONE),
        message('B', "w", "", NONE, NONE, NONE),
        message('Q', between));
    assertThat(client.answers()).isEqualTo("1 2 C Z:T");
    client.send(message('E', "w", 0), message('S'));
    assertThat(client.answers()).isEqualTo("E:" + state + " Z:E");
    assertThat(server.published).isEmpty();
  }

  @Test
  void aCursorLastsForTheMessageThatDeclaresIt() throws IOException {
    server.refusesWorkspaces = true;
    client.send(
        message('Q', "DECLARE c CURSOR FOR TABLE shifting; FETCH c"), message('Q', "FETCH c"));
    assertThat(List.of(client.answers(), client.answers()))
        .containsExactly("C T D C Z:I", "E:34000 Z:I");
  }

  @Test
  void aTransactionThatIsIdleForTooLongIsEnded() throws IOException {
    client.send(message('Q', "SET idle_in_transaction_session_timeout = 10; BEGIN"));
    assertThat(client.answers()).isEqualTo("C C Z:T");
    assertThat(client.answers()).isEqualTo("E:25P03 closed");
  }

  private void assertServes() throws IOException {
    client.send(message('Q', "SELECT n FROM shifting"));
    assertThat(client.answers()).isEqualTo("T D C Z:I");
  }

  private static byte[] bind() throws IOException {
    return message('B', "", "", NONE, NONE, NONE);
  }

  private static byte[] execute(int rows) throws IOException {
    return message('E', "", rows);
  }
}
