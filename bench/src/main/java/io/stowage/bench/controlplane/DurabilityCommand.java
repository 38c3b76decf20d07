package io.stowage.bench.controlplane;

import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.CopysetScatterPolicy;
import io.stowage.catalog.placement.FormerPlacement;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * {@code ./stowage bench durability}: applies the {@link DurabilityModel} to the real placement
 * code.
 */
@Command(
    name = "durability",
    description =
        "Calculates repair times and chances of loss from the real placement code. It starts no cluster.",
    showDefaultValues = true)
public final class DurabilityCommand implements Runnable {
  private static final double LINK_SHARE = 0.7;
  private static final double DEAD_AT_ONCE = 0.01;
  private static final int MACHINES_PER_RACK = 15;
  private static final int RING_WAIT_SECONDS = 20;
  private static final int LONGEST_WAIT_SECONDS = 300;

  @Spec CommandSpec command;

  @Option(names = "--machines", paramLabel = "N", description = "In racks of 15.")
  int machines = 150;

  @Option(
      names = "--workers-per-machine",
      paramLabel = "N",
      description = "Each has one core and one disk.")
  int workersPerMachine = 4;

  @Option(
      names = "--machine-gb",
      paramLabel = "N",
      description = "The copies that a machine holds.")
  int gigabytes = 1400;

  @Option(
      names = "--link-mbit",
      paramLabel = "N",
      description = "Repair is taken to use 70%% of it.")
  int megabits = 100;

  @Override
  public void run() {
    if (machines < 8 || workersPerMachine < 1 || gigabytes < 1 || megabits < 1) {
      throw new ParameterException(
          command.commandLine(), "It needs at least 8 machines, and positive sizes.");
    }
    command
        .commandLine()
        .getOut()
        .println(
            "placement  history         copysets  pairs  machine's repair, minutes  loss in a year: 3 copies, 2   1 in 100 at once: 3 copies, 2");
    compare("ring", ClusterPlacement::over, ClusterPlacement::adjustedTo, RING_WAIT_SECONDS, false);
    compare(
        "scattered",
        workers -> CopysetScatterPolicy.of(workers).first(),
        (before, workers) -> CopysetScatterPolicy.of(workers).adjust(before),
        LONGEST_WAIT_SECONDS,
        true);
  }

  private void compare(
      String name,
      Function<List<WorkerSpec>, ClusterPlacement> first,
      BiFunction<ClusterPlacement, List<WorkerSpec>, ClusterPlacement> adjustment,
      int waitSeconds,
      boolean hasHeirs) {
    BiFunction<List<WorkerSpec>, ClusterPlacement, DurabilityModel> model =
        (workers, placement) ->
            new DurabilityModel(
                workers,
                placement,
                adjustment,
                gigabytes * 1e9,
                megabits * 1e6 / Byte.SIZE * LINK_SHARE,
                waitSeconds);
    List<WorkerSpec> all = workers(0, machines);
    ClusterPlacement placement = first.apply(all);
    print(name, "new", model.apply(all, placement));
    int replaced = machines / 10;
    for (int dead = 1; dead <= replaced; dead++) {
      var former =
          new FormerPlacement(
              workers(dead - 1, dead).stream().map(WorkerSpec::id).toList(), placement);
      placement = adjustment.apply(placement, workers(dead, machines + dead - 1));
      List<WorkerSpec> next = workers(dead, machines + dead);
      placement =
          adjustment.apply(
              hasHeirs
                  ? CopysetScatterPolicy.of(next).withHeirs(placement, List.of(former))
                  : placement,
              next);
    }
    print(name, "a tenth replaced", model.apply(workers(replaced, machines + replaced), placement));
    print(
        name,
        "doubled",
        model.apply(all, adjustment.apply(first.apply(workers(0, machines / 2)), all)));
  }

  private void print(String name, String history, DurabilityModel model) {
    DurabilityModel.Outcome ofMachines = model.ofFailures(WorkerSpec::machine);
    DurabilityModel.Outcome ofDisks = model.ofFailures(worker -> worker.id().name());
    command
        .commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "%-10s %-17s %6d %6d  mean %6.0f, worst %6.0f %20.1e %8.2e %17.3f%% %6.1f%%%n",
            name,
            history,
            model.distinctSets(Copyset.COPIES),
            model.distinctSets(Copyset.SAFE_COPIES),
            ofMachines.repairSeconds().getAverage() / 60,
            ofMachines.repairSeconds().getMax() / 60,
            ofMachines.lossOfThree() + ofDisks.lossOfThree(),
            ofMachines.lossOfTwo() + ofDisks.lossOfTwo(),
            100 * model.lossAtOnce(DEAD_AT_ONCE, Copyset.COPIES),
            100 * model.lossAtOnce(DEAD_AT_ONCE, Copyset.SAFE_COPIES));
  }

  /** The names are hashed, so that machines do not fail in the order of the ring. */
  private List<WorkerSpec> workers(int firstMachine, int endMachine) {
    List<WorkerSpec> workers = new ArrayList<>();
    for (int machine = firstMachine; machine < endMachine; machine++) {
      String name = "m" + Long.toHexString(KeyHash.combine(KeyHash.SEED, machine));
      String rack = "r" + machine % Math.ceilDiv(machines, MACHINES_PER_RACK);
      for (int i = 0; i < workersPerMachine; i++) {
        workers.add(
            new WorkerSpec(
                new WorkerId(name + "-" + i), NodeAddress.loopback(0), name, rack, 1, 1));
      }
    }
    return workers;
  }
}
