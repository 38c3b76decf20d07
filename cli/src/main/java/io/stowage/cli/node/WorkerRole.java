package io.stowage.cli.node;

import io.stowage.protocol.remote.Seeds;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Secrets;
import io.stowage.protocol.rpc.Transport;
import io.stowage.worker.node.WorkerConfig;
import io.stowage.worker.node.WorkerNode;
import java.time.Duration;
import java.util.List;

/** Runs a worker. It first asks the catalog for the coordinators' addresses. */
record WorkerRole(WorkerNode worker) implements Service {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final int TRIES_BEFORE_TELLING = 25;

  static Service start(NodeSpec node, Secrets secrets) throws InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(WorkerRole::uncaught);
    return new WorkerRole(
        WorkerNode.start(
            new WorkerConfig(
                node.name(),
                node.listen(),
                node.advertise(),
                awaitCoordinators(node, secrets),
                node.seeds(),
                node.machine(),
                node.rack(),
                node.cores(),
                new Budget(node.memory()).operators().bytes(),
                node.data(),
                secrets)));
  }

  @Override
  public boolean isUp() {
    return worker.isUp();
  }

  @Override
  public void close() {
    worker.close();
  }

  /**
   * An error in a task or a call is caught there, and fails only that task or call. An Error that
   * ends a thread would leave a worker that looks alive but does not fully work, so the process
   * exits.
   */
  private static void uncaught(Thread thread, Throwable failure) {
    try {
      System.getLogger(WorkerRole.class.getName())
          .log(System.Logger.Level.ERROR, "thread " + thread.getName() + " has ended", failure);
    } finally {
      if (failure instanceof Error) {
        Runtime.getRuntime().halt(1);
      }
    }
  }

  /** Waits for as long as it takes: nodes may be started in any order. */
  private static List<Address> awaitCoordinators(NodeSpec node, Secrets secrets)
      throws InterruptedException {
    try (Transport transport = new Transport(secrets)) {
      Seeds seeds = new Seeds(transport, node.seeds());
      for (int tries = 1; ; tries++) {
        List<Address> coordinators = seeds.coordinators();
        if (!coordinators.isEmpty()) {
          return coordinators;
        }
        if (tries == TRIES_BEFORE_TELLING) {
          System.getLogger(WorkerRole.class.getName())
              .log(
                  System.Logger.Level.INFO,
                  "waiting for the catalog at %s to name a coordinator".formatted(node.seeds()));
        }
        Thread.sleep(PAUSE);
      }
    }
  }
}
