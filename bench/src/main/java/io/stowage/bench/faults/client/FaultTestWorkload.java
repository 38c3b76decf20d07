package io.stowage.bench.faults.client;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.WriteEffect;
import io.stowage.bench.freight.FreightWorkload;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The load of a fault test: clients that each run on their own thread, from when they are started
 * until this is closed.
 */
public final class FaultTestWorkload implements AutoCloseable {
  private static final int FIRST_VERSION_WITH_HISTORY = 6;

  /**
   * The pause between the steps of a client of the contended tables. Its jobs are so small that it
   * would otherwise flood the cluster.
   */
  private static final Duration PAUSE_BETWEEN_STEPS = Duration.ofMillis(300);

  private final RecordingClientFactory clients;
  private final FreightWorkload freight;
  private final Random seeds;
  private final ContendedTablesWorkload shared = new ContendedTablesWorkload();
  private final ConcurrentMergeWorkload merges = new ConcurrentMergeWorkload(shared);
  private final TransactionClientSteps transactions = new TransactionClientSteps(shared);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private boolean contended;
  private volatile boolean stopped;

  public FaultTestWorkload(RecordingClientFactory clients, FreightWorkload freight, long seed) {
    this.clients = clients;
    this.freight = freight;
    seeds = new Random(seed);
  }

  /**
   * Creates the freight tables. It refuses a cluster that has tables already, since those would
   * disturb the checks and must not be dropped.
   */
  public void load() throws IOException, InterruptedException {
    try (ReadBackClient analyst = analyst()) {
      if (!analyst.client().lookUp("SELECT name FROM system.tables").values().isEmpty()) {
        throw new IOException("the cluster has tables already; drop them, or start a new one");
      }
      load(freight.tables(), analyst);
    }
  }

  /** Starts clients that each run their own freight night. */
  public void startNight(int analysts, boolean naiveTwins) {
    for (int i = 0; i < analysts; i++) {
      start(new FreightJobClientStep(freight, "night" + i + "_", naiveTwins), Duration.ZERO);
    }
  }

  /** Starts clients that write, read and rearrange the same few tables. */
  public void startContention() throws IOException, InterruptedException {
    try (ReadBackClient analyst = analyst()) {
      load(ContendedTablesWorkload.fixed(), analyst);
      if (!shared.open(analyst) || !merges.open(analyst)) {
        throw new IOException("the shared tables could not be made");
      }
    }
    // Kept files would hide a missing pin, and would never be deleted during a fault.
    try (var probe = new ClusterStateProbe(clients)) {
      if (probe.clusterVersion() >= FIRST_VERSION_WITH_HISTORY) {
        probe.endHistory();
      }
    }
    contended = true;
    List.<FaultTestClientStep>of(
            shared::append,
            shared::append,
            shared::append,
            shared::replace,
            shared::replace,
            shared::tally,
            shared::join,
            shared::rearrange,
            merges::merge,
            merges::merge,
            merges::merge,
            merges::disturb,
            transactions::swap,
            transactions::transfer,
            transactions::transfer,
            transactions::tally,
            new SecondLayoutDdlClientStep(shared::latestJoinOutput))
        .forEach(routine -> start(routine, PAUSE_BETWEEN_STEPS));
  }

  /** Runs one job and waits for it. Its table is checked at the end. */
  public FaultHistoryEvent.Write create(String table, String layout, String query)
      throws IOException, InterruptedException {
    try (RecordingClient client = clients.open()) {
      return client.submit(
          table,
          new WriteEffect.Create(query, false),
          "CREATE TABLE %s %s AS\n%s".formatted(table, layout, query));
    }
  }

  /** False once a client has given up. */
  public boolean isRunning() {
    return !stopped;
  }

  /** Lets each client finish its step, and then reads every table that should still be there. */
  public void finish() throws IOException, InterruptedException {
    close();
    try (ReadBackClient analyst = analyst()) {
      if (contended) {
        shared.tally(analyst);
        merges.tally(analyst);
        transactions.tally(analyst);
      }
      for (String table : new TreeSet<>(clients.tables())) {
        analyst.client().export(table);
      }
    }
  }

  @Override
  public void close() {
    stopped = true;
    threads.close();
  }

  private static void load(List<WorkloadTable> tables, ReadBackClient analyst)
      throws IOException, InterruptedException {
    for (WorkloadTable table : tables) {
      if (!(table instanceof WorkloadTable.Computed(String name, String layout, String query))
          || analyst.create(name, layout, query, false).isEmpty()) {
        throw new IOException("the table " + table.name() + " could not be made");
      }
    }
  }

  private ReadBackClient analyst() {
    return new ReadBackClient(clients.open(), new Random(seeds.nextLong()));
  }

  private void start(FaultTestClientStep routine, Duration breather) {
    ReadBackClient analyst = analyst();
    threads.execute(
        () -> {
          try (analyst) {
            while (!stopped) {
              routine.step(analyst);
              Thread.sleep(breather);
            }
          } catch (IOException | InterruptedException | RuntimeException e) {
            stopped = true;
            clients.recorder().recordProblem("a client gave up: " + e);
          }
        });
  }
}
