package io.stowage.cli.command;

import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.cli.maintenance.CopiesElsewhere;
import io.stowage.cli.maintenance.WorkerCordons;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerCordonApi;
import io.stowage.protocol.remote.WorkerCordonRpc;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stowage cordon} and {@code stowage uncordon}, which take a worker or a rack. */
public abstract class CordonWorkersCommand extends CliSubcommand {
  @Mixin CatalogBackupRestoreCommand.CatalogAddressOptions members;

  @Parameters(paramLabel = "WORKER", arity = "0..1", description = "Its name, as in system.nodes.")
  Optional<String> worker = Optional.empty();

  @Option(names = "--rack", paramLabel = "RACK", description = "All its workers, instead of one.")
  Optional<String> rack = Optional.empty();

  @Command(
      name = "cordon",
      description = {
        "Gives a worker no new tasks, and returns when no job needs it and its files can be read elsewhere.",
        "The cordon goes on if this command is interrupted, and ends when the worker restarts."
      })
  public static final class Cordon extends CordonWorkersCommand {
    @Override
    void run(WorkerCordons cordons, CopiesElsewhere copies) {
      cordons.set(true);
      do {
        cordons.await(needed -> out().printf("Waiting for the jobs on %s.%n", needed));
      } while (copies.await(
          () ->
              out().println("Waiting for repair, since no other running worker has some files.")));
      cordons.workers().keySet().forEach(id -> out().printf("%s may be stopped.%n", id));
    }
  }

  @Command(name = "uncordon", description = "Lets a cordoned worker take tasks again.")
  public static final class Uncordon extends CordonWorkersCommand {
    @Override
    void run(WorkerCordons cordons, CopiesElsewhere copies) {
      cordons.set(false);
      cordons.workers().keySet().forEach(id -> out().printf("%s takes tasks again.%n", id));
    }
  }

  abstract void run(WorkerCordons cordons, CopiesElsewhere copies);

  @Override
  public Integer call() throws IOException {
    if (worker.isPresent() == rack.isPresent()) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, "name either one worker, or a rack with --rack");
    }
    try (RpcTransport transport = new RpcTransport(ClusterSecrets.read(members.secrets()))) {
      Map<WorkerId, WorkerCordonApi> running = new TreeMap<>();
      var catalog = new RemoteCatalog(transport, members.seeds());
      for (RegisteredWorker each : named(catalog.topology())) {
        if (each.state() == WorkerState.DEAD) {
          out().printf("%s is down.%n", each.id());
        } else {
          running.put(each.id(), new WorkerCordonRpc(transport, each.id(), each.spec().address()));
        }
      }
      run(
          new WorkerCordons(running),
          new CopiesElsewhere(
              catalog, List.copyOf(running.keySet()), other -> answers(transport, other)));
    }
    return OK;
  }

  private static boolean answers(RpcTransport transport, RegisteredWorker worker) {
    try {
      var _ = new WorkerCordonRpc(transport, worker.id(), worker.spec().address()).progress();
      return true;
    } catch (StowageException _) {
      return false;
    }
  }

  private List<RegisteredWorker> named(ClusterTopology topology) {
    List<RegisteredWorker> found =
        topology.workers().values().stream()
            .filter(
                each ->
                    worker.equals(Optional.of(each.id().name()))
                        || rack.equals(Optional.of(each.spec().rack())))
            .toList();
    if (found.isEmpty()) {
      throw new StowageException(
          SqlState.UNDEFINED_OBJECT,
          worker
              .map("no worker is named \"%s\"; see system.nodes"::formatted)
              .orElseGet(() -> "no worker is in the rack \"%s\"".formatted(rack.orElseThrow())));
    }
    return found;
  }
}
