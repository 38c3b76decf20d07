package io.stowage.coordinator.statement;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.request.CatalogQuery.FindLayoutsWithSameRouting;
import io.stowage.coordinator.adaptive.AdaptiveThresholds;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.sql.bind.CreateTableBinder;
import io.stowage.sql.bind.TableDefinition;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Checks the table that a statement writes, and builds the change that Commit applies to it. */
record TableChangeBuilder(Catalog catalog, PlanningSnapshot snapshot) {
  /** Whether IF EXISTS or IF NOT EXISTS leaves the statement nothing to do. */
  boolean isNeedless(SqlStatement statement) {
    TableLookup tables = snapshot.tables();
    boolean exists =
        statement.writes().flatMap(tables::find).isPresent()
            || statement.writes().flatMap(tables::findView).isPresent();
    return exists
        ? ifExists(statement).equals(Optional.of(SqlStatement.IfExists.SKIP))
        : statement instanceof SqlStatement.DropTable drop && drop.ifExists();
  }

  /** Throws if the statement would write to a view, or create a table in its place. */
  static void rejectView(SqlStatement statement, TableLookup tables) {
    SqlStatement subject =
        statement instanceof SqlStatement.Explain explain ? explain.statement() : statement;
    Optional<String> view = subject.writes().filter(name -> tables.findView(name).isPresent());
    if (view.isPresent()
        && !(subject instanceof SqlStatement.CreateTableAs create && create.isRefresh())) {
      throw ifExists(subject).equals(Optional.of(SqlStatement.IfExists.FAIL))
          ? new StowageException(
              SqlState.DUPLICATE_TABLE, ObjectKind.VIEW.describe(view.get()) + " already exists")
          : ObjectKind.VIEW.isNot(ObjectKind.TABLE, view.get());
    }
  }

  /** Fails early where Commit would refuse to create the table. */
  void check(SqlStatement statement) {
    Optional<Table> taken = statement.writes().flatMap(snapshot.tables()::find);
    if (taken.isPresent()
        && ifExists(statement)
            .filter(choice -> choice != SqlStatement.IfExists.REPLACE)
            .isPresent()) {
      throw new StowageException(
          SqlState.DUPLICATE_TABLE,
          "table \"%s\" already exists; drop it, or use CREATE OR REPLACE"
              .formatted(taken.get().name()));
    }
  }

  TableChange createEmpty(SqlStatement.CreateTable create) {
    check(create);
    CreateTableBinder binder = new CreateTableBinder(snapshot.binder(), create);
    TableDefinition definition = binder.definition();
    Layout declared = binder.layout(definition);
    return create(
        create.ifExists(),
        TableChange.TableContents.empty(
                definition.fields(), declared.withPartitioning(placed(declared.partitioning())))
            .withConstraints(definition.constraints())
            .withUnordered(true),
        false);
  }

  TableChange drop(SqlStatement.DropTable drop) {
    snapshot.requireStored(drop.table());
    return new TableChange.Drop(drop.cascade());
  }

  /**
   * The query, with a newly declared range layout placed on the same slices as the tables that it
   * aligns with.
   */
  LogicalQuery placed(SqlStatement.Planned statement, LogicalQuery query) {
    boolean declares =
        statement instanceof SqlStatement.CreateTableAs
            || (statement instanceof SqlStatement.SetLayout alter
                && alter.layout().partitioning().isPresent());
    if (declares
        && query.root().operator() instanceof LogicalWrite write
        && write.partitioning().isPresent()) {
      return new LogicalQuery(
          query.shared(),
          new LogicalPlan(
              write.withPartitioning(placed(write.partitioning().get())), query.root().inputs()));
    }
    return query;
  }

  /**
   * The change to publish after a run. An INSERT of no rows has none, and so does not choose range
   * bounds.
   */
  Optional<TableChange> change(
      SqlStatement.Planned statement,
      LogicalQuery query,
      ExecutedPlan executed,
      AttemptContext attemptContext,
      UnaryOperator<TableChange.TableContents> origin) {
    if (!(executed.output() instanceof ExecutedPlanOutput.Files(TableChange.TableContents files))) {
      return Optional.empty();
    }
    var write = (LogicalWrite) query.root().operator();
    TableChange.TableContents written = openIfEmpty(files, write);
    return switch (statement) {
      case SqlStatement.CreateTableAs create ->
          Optional.of(
              create(create, origin.apply(written.withUnordered(!write.globallyOrdered()))));
      case SqlStatement.Insert insert ->
          written.files().isEmpty()
              ? Optional.empty()
              : Optional.of(append(snapshot.tables().get(insert.table()), written));
      case SqlStatement.SetLayout alter -> {
        Table read = attemptContext.input(alter.table()).table();
        yield Optional.of(
            new TableChange.Rewrite(
                read.layoutVersion(),
                read.dataVersion(),
                written.layout(),
                List.of(),
                written.files()));
      }
      case SqlStatement.Select _,
          SqlStatement.CopyOut _,
          SqlStatement.CopyToLocation _,
          SqlStatement.ChangeRows _,
          SqlStatement.WriteToIceberg _ ->
          Optional.empty();
    };
  }

  /**
   * The same partitioning, with the slices of existing tables if its range bounds nest with theirs.
   */
  TablePartitioning placed(TablePartitioning partitioning) {

    if (partitioning instanceof TablePartitioning.Partitioned own
        && own.scheme().routing() instanceof Routing.Range
        && !own.scheme().bounds().isEmpty()) {
      List<TablePartitioning.Partitioned> others =
          readableLayoutsLike(new Layout(own, List.of())).stream()
              .map(layout -> (TablePartitioning.Partitioned) layout.partitioning())
              .map(other -> other.in(own.slices().group(), snapshot.cluster().slices()))
              .toList();
      return new TablePartitioning.Partitioned(
          own.scheme(),
          own.keys(),
          RangeSliceChooser.choose(own.scheme(), others, snapshot.cluster().slices()));
    }
    return partitioning;
  }

  /** Bounds are values of rows, so they come only from tables that the user may read. */
  private List<Layout> readableLayoutsLike(Layout layout) {
    Optional<UserIdentity> reader =
        Optional.of(snapshot.user()).filter(user -> !user.equals(UserIdentity.ADMIN));
    return catalog.call(new FindLayoutsWithSameRouting(layout, reader));
  }

  static Optional<SqlStatement.IfExists> ifExists(SqlStatement statement) {
    if (statement instanceof SqlStatement.CreateTableFrom filled) {
      return ifExists(filled.definition());
    }
    if (statement instanceof SqlStatement.CreateTable create) {
      return Optional.of(create.ifExists());
    }
    return statement instanceof SqlStatement.CreateTableAs create
        ? Optional.of(create.ifExists())
        : Optional.empty();
  }

  private TableChange create(SqlStatement.CreateTableAs create, TableChange.TableContents rows) {
    return create(
        create.ifExists(),
        rows.withConstraints(snapshot.binder().keptConstraints(create, rows.fields())),
        !create.isRefresh() && !create.excludesConstraints());
  }

  private TableChange create(
      SqlStatement.IfExists ifExists,
      TableChange.TableContents contents,
      boolean keepsConstraints) {
    return ifExists == SqlStatement.IfExists.REPLACE
        ? new TableChange.Replace(
            contents, snapshot.claimed().map(ClaimedTarget::claimant), keepsConstraints)
        : new TableChange.Create(contents);
  }

  /** The new files may be sorted further than the table is, and the table does not take that on. */
  private static TableChange append(Table table, TableChange.TableContents written) {
    return append(table, written, table.statistics().rows());
  }

  /** Likewise, for a change that leaves only so many of the table's rows. */
  static TableChange.Append append(Table table, TableChange.TableContents written, long keptRows) {
    double keptShare = (double) keptRows / Math.max(1, table.statistics().rows());
    long bytes =
        Math.round(keptShare * (double) table.statistics().bytes())
            + written.statistics().stream().mapToLong(FieldStatistics::bytes).sum();

    if (table.layout().partitioning() instanceof TablePartitioning.Replicated
        && bytes > AdaptiveThresholds.REPLICATED_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "table \"%s\" would outgrow the %,d bytes that may be replicated; partition it first"
              .formatted(table.name(), AdaptiveThresholds.REPLICATED_BYTES));
    }
    return new TableChange.Append(
        table.layoutVersion(),
        new Layout(
            written.layout().partitioning(),
            table.layout().order(),
            written.layout().subpartitioning()),
        written.uniqueKeys(),
        written.statistics(),
        written.files());
  }

  /**
   * Without rows, a declared partitioning stays as it was declared, even if its bounds are still
   * open.
   */
  static TableChange.TableContents openIfEmpty(
      TableChange.TableContents written, LogicalWrite write) {
    if (!written.files().isEmpty() || write.partitioning().isEmpty()) {
      return written;
    }
    return TableChange.TableContents.empty(
        written.fields(), written.layout().withPartitioning(write.partitioning().get()));
  }
}
