package io.stowage.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.engine.TaskOutcome;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Small stages over the numbers from zero up, and the means to run them on an engine. */
public final class TestStageRunner {
  public static final Column N = new Column(1, "n", DataType.BIGINT);
  public static final Column TEXT = new Column(2, "text", DataType.TEXT);
  public static final List<Column> COLUMNS = List.of(N, TEXT);
  public static final List<Field> FIELDS =
      List.of(new Field("n", DataType.BIGINT), new Field("text", DataType.TEXT));

  private final AttemptExecution execution;
  private final long attempt;
  private final List<WorkerId> workers;
  private final AtomicInteger ids = new AtomicInteger();

  /** What the tasks of a stage did, in order. */
  public record Ran(List<TaskOutput> pieces, List<TaskOutcome> outcomes) {
    public List<TaskReport> reports() {
      assertThat(outcomes).allMatch(TaskOutcome.Done.class::isInstance);
      return outcomes.stream().map(outcome -> ((TaskOutcome.Done) outcome).report()).toList();
    }

    public TaskCounters counters() {
      return reports().stream()
          .map(TaskReport::counters)
          .reduce(TaskCounters.ZERO, TaskCounters::plus);
    }

    public long bytes() {
      return reports().stream().mapToLong(report -> report.output().bytes()).sum();
    }
  }

  public TestStageRunner(ExecutionEngine engine, long attempt, List<WorkerId> workers) {
    this.execution = engine.open(attempt);
    this.attempt = attempt;
    this.workers = workers;
  }

  public AttemptExecution execution() {
    return execution;
  }

  public static Scheme hash(int partitions) {
    return Scheme.hash(List.of(DataType.BIGINT), partitions);
  }

  public static PhysicalPlan node(PhysicalOperator operator, PhysicalPlan... inputs) {
    return new PhysicalPlan(
        operator,
        List.of(inputs),
        DeliveredProperties.unordered(Distribution.SCATTERED),
        DataSize.ZERO);
  }

  public static PhysicalPlan claiming(DeliveredProperties delivered, PhysicalPlan plan) {
    return new PhysicalPlan(plan.operator(), plan.inputs(), delivered, DataSize.ZERO);
  }

  /** Each number with its MD5, which does not compress. */
  public static PhysicalPlan numbers(long count) {
    return numbers(
        count,
        digest -> FunctionCall.of(ScalarFunction.CONCAT, DataType.TEXT, digest, Literal.text("#")));
  }

  private static PhysicalPlan numbers(long count, UnaryOperator<Expr> textOfDigest) {
    Expr digest =
        FunctionCall.of(
            ScalarFunction.MD5,
            DataType.TEXT,
            FunctionCall.of(ScalarFunction.CAST, DataType.TEXT, N));
    Expr text = textOfDigest.apply(digest);
    return node(
        new Project(List.of(Project.Assignment.keep(N), new Project.Assignment(TEXT, text))),
        node(new GenerateSeries(N, 0, 1, count)));
  }

  public static PhysicalPlan exchange(ExchangeKind movement) {
    return node(new Exchange(movement), node(MaterializedScan.whole(0, COLUMNS)));
  }

  public WorkerId workerOf(int task) {
    return workers.get(task % workers.size());
  }

  public Ran generate(long count, int tasks) {
    return generate(numbers(count), tasks);
  }

  /** With eighteen characters in no fixed places, the text stays large unless zstd shrinks it. */
  public Ran generateCompressible(long count, int tasks) {
    return generate(
        numbers(
            count,
            digest ->
                FunctionCall.of(
                    ScalarFunction.REPLACE,
                    DataType.TEXT,
                    digest,
                    Literal.text("a"),
                    Literal.text("xyz"))),
        tasks);
  }

  private Ran generate(PhysicalPlan numbers, int tasks) {
    return run(
        stage(numbers, Optional.empty(), Map.of()),
        tasks,
        i -> task(workerOf(i), 0, Map.of(1, new TaskInput.Portion(i, tasks)), List.of()));
  }

  public Ran repartition(Ran input, Scheme cuts, ColumnOrLiteral key) {
    return receive(
        exchange(new ExchangeKind.Repartition(cuts, List.of(key))),
        input,
        Optional.of(cuts),
        cuts.partitions());
  }

  /** Runs a plan whose root is an exchange. */
  public Ran receive(PhysicalPlan plan, Ran input, Optional<Scheme> cuts, int tasks) {
    return run(
        stage(plan, cuts, Map.of(0, input.pieces())),
        tasks,
        i ->
            task(
                workerOf(i),
                cuts.isPresent() ? i : 0,
                Map.of(0, TaskInput.Senders.OF_STAGE),
                List.of()));
  }

  /** Writes numbers on the first worker. */
  public Ran write(long count, List<WorkerId> copies, List<WorkerId> spares) {
    return write(count, 1, copies, spares);
  }

  /** All the tasks run on the first worker. */
  public Ran write(long count, int tasks, List<WorkerId> copies, List<WorkerId> spares) {
    return write(count, tasks, new WriteDestination(RoutingInterval.ALL, 0, copies, spares));
  }

  public Ran write(long count, int tasks, WriteDestination destination) {
    PhysicalPlan plan = writing(numbers(count));
    List<WriteDestination> destinations = List.of(destination);
    return run(
        stage(plan, Optional.empty(), Map.of()),
        tasks,
        i -> task(workerOf(0), 0, Map.of(2, new TaskInput.Portion(i, tasks)), destinations));
  }

  private static PhysicalPlan writing(PhysicalPlan rows) {
    LogicalWrite write =
        new LogicalWrite("t", FIELDS, COLUMNS, Optional.empty(), List.of(), List.of());
    Layout layout = new Layout(new TablePartitioning.Unpartitioned(1), List.of());
    return node(new TableWrite(write, layout, List.of()), rows);
  }

  /** Writes the rows of some files again, on the first worker. */
  public Ran rewrite(List<DataFile> files, WriteDestination destination) {
    return run(
        scanning(TestStageRunner::writing),
        1,
        _ -> task(workerOf(0), 0, Map.of(1, new TaskInput.Files(files)), List.of(destination)));
  }

  public Ran scan(WorkerId worker, List<DataFile> files) {
    return run(
        scanning(plan -> plan),
        1,
        _ -> task(worker, 0, Map.of(0, new TaskInput.Files(files)), List.of()));
  }

  private Stage scanning(UnaryOperator<PhysicalPlan> above) {
    Scan scan = new Scan("t", COLUMNS, List.of(0, 1), Literal.TRUE);
    Stage.FieldsAndLayout shape =
        new Stage.FieldsAndLayout(
            FIELDS, new Layout(new TablePartitioning.Unpartitioned(1), List.of()));
    PhysicalPlan plan = above.apply(node(new TableScan(scan, List.of(RoutingInterval.ALL))));
    return new Stage(
        attempt, nextId(), plan, Optional.empty(), Map.of("t", shape), Map.of(), Optional.empty());
  }

  public int nextId() {
    return ids.incrementAndGet();
  }

  public Stage stage(
      PhysicalPlan plan, Optional<Scheme> cuts, Map<Integer, List<TaskOutput>> senders) {
    return new Stage(attempt, nextId(), plan, cuts, Map.of(), senders, Optional.empty());
  }

  public Task task(
      WorkerId worker,
      int partition,
      Map<Integer, TaskInput> sources,
      List<WriteDestination> destinations) {
    return new Task(nextId(), worker, partition, sources, destinations);
  }

  /** Sends each worker its tasks in one message, and waits for all. */
  public Ran run(Stage stage, int count, IntFunction<Task> maker) {
    List<Task> tasks = IntStream.range(0, count).mapToObj(maker).toList();
    Map<Task, TaskOutcome> outcomes = new HashMap<>();
    List<List<Task>> messages =
        List.copyOf(tasks.stream().collect(Collectors.groupingBy(Task::worker)).values());
    var answers = messages.stream().map(message -> execution.run(stage, message)).toList();
    for (int m = 0; m < messages.size(); m++) {
      List<TaskOutcome> answer = answers.get(m).orTimeout(60, TimeUnit.SECONDS).join();
      for (int i = 0; i < answer.size(); i++) {
        outcomes.put(messages.get(m).get(i), answer.get(i));
      }
    }
    List<TaskOutput> pieces = new ArrayList<>();
    for (Task task : tasks) {
      if (outcomes.get(task) instanceof TaskOutcome.Done(TaskReport report)) {
        RoutingInterval interval =
            stage.cuts().map(cuts -> cuts.interval(task.partition())).orElse(RoutingInterval.ALL);
        pieces.add(new TaskOutput(task.id(), task.worker(), interval, report.output()));
      }
    }
    return new Ran(
        pieces, tasks.stream().map(task -> Objects.requireNonNull(outcomes.get(task))).toList());
  }

  /** The rows of a piece of two columns, with "null" for NULL. */
  public List<List<String>> rows(TaskOutput piece) {
    List<List<String>> rows = new ArrayList<>();
    execution
        .read(piece, List.of(DataType.BIGINT, DataType.TEXT), ResultRowFormat.VALUES)
        .forEach(
            page -> {
              ByteBuffer values = ByteBuffer.wrap(page.values().toArray());
              for (int row = 0; row < page.rows(); row++) {
                rows.add(List.of(value(values), value(values)));
              }
              assertThat(values.remaining()).isZero();
            });
    return rows;
  }

  public List<Long> numbersOf(TaskOutput piece) {
    return rows(piece).stream().map(row -> Long.valueOf(row.getFirst())).toList();
  }

  public static String value(ByteBuffer values) {
    int length = values.getInt();
    byte[] bytes = new byte[Math.max(length, 0)];
    values.get(bytes);
    return length < 0 ? "null" : new String(bytes, StandardCharsets.UTF_8);
  }

  public static List<Long> range(long count) {
    return LongStream.range(0, count).boxed().toList();
  }

  /** The numbers below {@code count} that belong in a partition, ascending. */
  public static List<Long> routedTo(Scheme cuts, int partition, long count) {
    return range(count).stream()
        .filter(
            n -> cuts.partitionOf(cuts.routing().pointOf(List.of(new Value.Whole(n)))) == partition)
        .toList();
  }
}
