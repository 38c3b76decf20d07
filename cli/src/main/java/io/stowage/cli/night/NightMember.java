package io.stowage.cli.night;

import com.google.common.base.Suppliers;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.model.schema.WriteExtent;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementExtents;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** A step that a run may send: one of its own files, or one that the record has of its series. */
final class NightMember {
  /** For the steps of a night, and again for those of left-out files that follow one of them. */
  private static final int PLACE_BITS = 22;

  /** The orders of two steps are at least this far apart, which leaves room for others' writes. */
  static final int STRIDE = 4;

  final StepId id;

  /** Rises with the night's place in its series, and then with the step's place in the night. */
  final long order;

  final NightStep.StepPlan plan;
  final Optional<NightStep> recorded;

  /** Empty for a step that the present files do not have. */
  final Optional<FileJob> own;

  /** Set by the planner if it reads a former view, of which neither files nor record tell. */
  boolean mayReadAnything;

  private final Supplier<Optional<ScriptJob>> job;

  /** A job of the present files, with its statements that may change each name. */
  record FileJob(
      JobDependencyGraph.JobWithDependencies node,
      Map<String, List<SqlStatement>> changes,
      boolean readsSystemTables) {}

  NightMember(
      StepId id,
      long order,
      NightStep.StepPlan plan,
      Optional<NightStep> recorded,
      Optional<FileJob> own,
      Supplier<Optional<ScriptJob>> job) {
    this.id = id;
    this.order = order;
    this.plan = plan;
    this.recorded = recorded;
    this.own = own;
    this.job = Suppliers.memoize(job::get);
  }

  static long orderOf(long rank, int position) {
    return ((rank << PLACE_BITS) + position + 1) << PLACE_BITS;
  }

  ScriptJob job() {
    return job.get().orElseThrow();
  }

  /** The record keeps no very long text. */
  boolean hasJob() {
    return job.get().isPresent();
  }

  String title() {
    return plan.title();
  }

  Optional<NightStep.StepResult> result() {
    return recorded.flatMap(NightStep::result);
  }

  boolean isDone() {
    return result().isPresent();
  }

  /** Zero if it is not done. */
  long doneAt() {
    return result().map(NightStep.StepResult::doneAt).orElse(0L);
  }

  /** Whether the user has let its last success use a name as it was then. */
  boolean ranAsIs(String name) {
    return result().filter(it -> it.inputs().asIs().contains(name)).isPresent();
  }

  Set<String> mayWrite() {
    Set<String> names = new TreeSet<>(own.map(it -> it.changes.keySet()).orElse(Set.of()));
    result()
        .ifPresent(
            it ->
                it.writes().stream()
                    .filter(name -> !NameWrite.isOutside(name))
                    .forEach(names::add));
    return names;
  }

  /** All objects of the cluster that it may use. */
  Set<String> names() {
    Set<String> names = mayWrite();
    names.addAll(plan.names());
    result()
        .ifPresent(
            it ->
                it.reads()
                    .keySet()
                    .forEach(name -> names.add(JobReceipt.describedBy(name).orElse(name))));
    return names;
  }

  /** Whether it stores what they say of the cluster's objects. */
  boolean readsSystemTables() {
    return own.filter(it -> it.readsSystemTables).isPresent();
  }

  /** Whether it is a COPY that loads only the files which its ledger lacks. */
  boolean hasLedger() {
    return job().statements().getFirst() instanceof SqlStatement.CopyFromFiles copy
        && copy.ledger().isPresent();
  }

  boolean refreshes(String name) {
    return !changesOf(name).isEmpty()
        && changesOf(name).stream().allMatch(StatementEffect::refreshes);
  }

  /** Whether it creates or refreshes a materialized view of this name. */
  boolean materializes(String name) {
    return changesOf(name).stream()
        .anyMatch(
            it ->
                it instanceof SqlStatement.CreateTableAs create
                    && create.materializing().isPresent());
  }

  /** Whether the files have its query for a view of this name, materialized or not. */
  boolean definesView(String name) {
    return (materializes(name) && !refreshes(name))
        || changesOf(name).stream().anyMatch(SqlStatement.CreateView.class::isInstance);
  }

  boolean usesRowsOf(String name) {
    return readsSystemTables()
        || mayReadAnything
        || plan.queried().contains(name)
        || result().filter(it -> it.reads().containsKey(name)).isPresent();
  }

  /** Whether it may read a name that the files and the cluster's present views do not lead to. */
  boolean readsUnseen(String name) {
    return usesRowsOf(name)
        && !readsSystemTables()
        && !plan.names().contains(name)
        && !mayWrite().contains(name);
  }

  /** What the present files have it do to a name. */
  List<SqlStatement> changesOf(String name) {
    return own.map(it -> it.changes.getOrDefault(name, List.of())).orElse(List.of());
  }

  /** Whether the files have it do only such things to a name. */
  boolean onlyDoes(String name, WriteExtent... extents) {
    return changesOf(name).stream().map(StatementExtents::of).allMatch(List.of(extents)::contains);
  }

  boolean onlyRemoves(String name) {
    return !changesOf(name).isEmpty() && changesOf(name).stream().allMatch(StatementEffect::drops);
  }

  /**
   * The key that its file gives it. A key has one outcome, so it serves only until this night has
   * had a job under it.
   */
  Optional<String> ownKey() {
    boolean isSpent =
        isDone()
            || recorded
                .map(NightStep::progress)
                .filter(it -> it.job() != 0 && !it.inDoubt())
                .isPresent();
    return job().key().filter(_ -> !isSpent);
  }

  /** Whether it begins by replacing all rows of a table, which may exist. */
  boolean overwrites(String name) {
    return !plan.queried().contains(name)
        && changesOf(name).stream()
            .limit(1)
            .anyMatch(
                first ->
                    StatementExtents.of(first) == WriteExtent.ALL_ROWS
                        || (StatementEffect.of(first) == StatementEffect.REPLACES
                            && !(first instanceof SqlStatement.CreateView)));
  }
}
