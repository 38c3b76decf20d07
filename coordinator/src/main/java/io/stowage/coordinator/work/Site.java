package io.stowage.coordinator.work;

import io.stowage.catalog.placement.Topology;
import io.stowage.coordinator.copy.Load;
import io.stowage.coordinator.copy.Spool;
import io.stowage.coordinator.dispatch.Holdings;
import io.stowage.coordinator.dispatch.Pacer;
import io.stowage.coordinator.reply.Pages;
import io.stowage.coordinator.run.JobRunner;
import io.stowage.coordinator.run.Product;
import io.stowage.coordinator.run.Run;
import io.stowage.coordinator.tiling.Unavailable;
import io.stowage.model.table.Field;
import io.stowage.model.table.Manifest;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.engine.Engine;
import io.stowage.protocol.engine.Execution;
import io.stowage.protocol.engine.RowForm;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * The context in which one attempt runs its plans: its pinned inputs, and its session with the
 * execution engine.
 */
public final class Site implements AutoCloseable {
  private final long attempt;
  private final Map<String, Manifest> inputs;
  private final Engine engine;
  private final Execution execution;
  private final Supplier<Topology> topologies;
  private final Topology topologyAtStart;
  private final Tally tally;
  private final Set<Holdings.Copy> damaged = new HashSet<>();

  public Site(
      long attempt,
      Map<String, Manifest> inputs,
      Engine engine,
      Supplier<Topology> topologies,
      Tally tally) {
    this.attempt = attempt;
    this.inputs = inputs;
    this.engine = engine;
    this.execution = engine.open(attempt);
    this.topologies = topologies;
    this.topologyAtStart = topologies.get();
    this.tally = tally;
  }

  /** A number for an attempt that writes nothing, and of which the catalog is not told. */
  public static long unlistedAttempt() {
    return ThreadLocalRandom.current().nextLong(Engine.FIRST_UNLISTED_ATTEMPT, Long.MAX_VALUE);
  }

  public long attempt() {
    return attempt;
  }

  public Execution execution() {
    return execution;
  }

  public Topology topologyAtStart() {
    return topologyAtStart;
  }

  /** The replicas that tasks found missing or damaged. */
  public Set<Holdings.Copy> damaged() {
    return Set.copyOf(damaged);
  }

  Manifest input(String table) {
    return Objects.requireNonNull(inputs.get(table), () -> "table " + table + " is not pinned");
  }

  Tally tally() {
    return tally;
  }

  Load load(Spool spool, List<Field> fields) {
    return new Load(spool, fields, attempt, execution, topologies);
  }

  /** Runs a plan over the pinned tables. */
  Run run(Plan plan) throws InterruptedException {
    return run(plan, inputs, attempt, execution, 0);
  }

  /** Runs a plan over one table that the attempt has made itself. */
  Run run(Plan plan, Manifest input, int firstTask) throws InterruptedException {
    return run(plan, Map.of(input.table().name(), input), attempt, execution, firstTask);
  }

  /**
   * Runs a small query that prepares the attempt's real work, such as finding a median, and returns
   * its rows.
   */
  List<List<Value>> ask(Plan plan, Manifest input) throws InterruptedException {
    long aside = unlistedAttempt();
    try (Execution own = engine.open(aside)) {
      var result =
          (Product.Rows) run(plan, Map.of(input.table().name(), input), aside, own, 0).product();
      List<DataType> types = result.fields().stream().map(Field::type).toList();
      return result.pieces().stream()
          .flatMap(piece -> own.read(piece, types, RowForm.VALUES))
          .flatMap(page -> Pages.decode(result.fields(), page).stream())
          .toList();
    }
  }

  private Run run(
      Plan plan, Map<String, Manifest> manifests, long number, Execution on, int firstTask)
      throws InterruptedException {
    Holdings holdings = new Holdings(manifests, topologies);
    try {
      Run run =
          JobRunner.run(
              plan.checked().plan(),
              new JobRunner.Context(
                  number, on, holdings, plan.settings(), plan.limits(), Pacer.REAL, firstTask));
      tally.ran(run.figures());
      return run;
    } catch (Unavailable e) {
      tally.wasted(holdings.shuffledBytes());
      throw e;
    } finally {
      damaged.addAll(holdings.damaged());
    }
  }

  @Override
  public void close() {
    execution.close();
  }
}
