package io.stowage.coordinator.work;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.Change;
import io.stowage.catalog.request.Query.FindAlike;
import io.stowage.coordinator.run.Limits;
import io.stowage.coordinator.run.Product;
import io.stowage.coordinator.run.Run;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Query;
import io.stowage.model.plan.Write;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.sql.statement.Statement;
import java.util.List;
import java.util.Optional;

/** Checks the table that a statement writes, and builds the change that Commit applies to it. */
record Targets(Catalog catalog, Snapshot snapshot) {
  /** Whether IF EXISTS or IF NOT EXISTS leaves the statement nothing to do. */
  boolean isNeedless(Statement statement) {
    boolean exists = statement.writes().flatMap(snapshot.tables()::find).isPresent();
    return exists
        ? ifExists(statement).equals(Optional.of(Statement.IfExists.SKIP))
        : statement instanceof Statement.DropTable drop && drop.ifExists();
  }

  /** Fails early where Commit would refuse to create the table. */
  void check(Statement statement) {
    Optional<Table> taken = statement.writes().flatMap(snapshot.tables()::find);
    if (taken.isPresent()
        && ifExists(statement).filter(choice -> choice != Statement.IfExists.REPLACE).isPresent()) {
      throw new StowageException(
          SqlState.DUPLICATE_TABLE,
          "table \"%s\" already exists; drop it, or use CREATE OR REPLACE"
              .formatted(taken.get().name()));
    }
  }

  Change createEmpty(Statement.CreateTable create) {
    check(create);
    Layout declared = snapshot.binder().layout(create.layout(), create.fields());
    return create(
        create.ifExists(),
        Change.Contents.empty(
            create.fields(), new Layout(placed(declared.spread()), declared.order())));
  }

  Change drop(Statement.DropTable drop) {
    var _ = snapshot.tables().get(drop.table());
    return new Change.Drop();
  }

  /**
   * The query, with a newly declared range layout placed on the same slices as the tables that it
   * aligns with.
   */
  Query placed(Statement.Planned statement, Query query) {
    boolean declares =
        statement instanceof Statement.CreateTableAs
            || (statement instanceof Statement.SetLayout alter
                && alter.layout().spreading().isPresent());
    if (declares && query.root().operator() instanceof Write write && write.spread().isPresent()) {
      return new Query(
          query.shared(),
          new LogicalPlan(write.withSpread(placed(write.spread().get())), query.root().inputs()));
    }
    return query;
  }

  /**
   * The change to publish after a run. An INSERT of no rows has none, and so does not choose range
   * bounds.
   */
  Optional<Change> change(Statement.Planned statement, Query query, Run run, Site site) {
    if (!(run.product() instanceof Product.Files(Change.Contents files))) {
      return Optional.empty();
    }
    Change.Contents written = openIfEmpty(files, (Write) query.root().operator());
    return switch (statement) {
      case Statement.CreateTableAs create -> Optional.of(create(create.ifExists(), written));
      case Statement.Insert insert ->
          written.files().isEmpty()
              ? Optional.empty()
              : Optional.of(append(snapshot.tables().get(insert.table()), written));
      case Statement.SetLayout alter -> {
        Table read = site.input(alter.table()).table();
        yield Optional.of(
            new Change.Rewrite(
                read.layoutVersion(),
                read.dataVersion(),
                written.layout(),
                List.of(),
                written.files()));
      }
      case Statement.Select _, Statement.CopyOut _ -> Optional.empty();
    };
  }

  private Spread placed(Spread spread) {
    if (spread instanceof Spread.Partitioned own
        && own.scheme().routing() instanceof Routing.Range
        && !own.scheme().bounds().isEmpty()) {
      List<Layout> alike = catalog.call(new FindAlike(new Layout(own, List.of())));
      List<Spread.Partitioned> others =
          alike.stream().map(layout -> (Spread.Partitioned) layout.spread()).toList();
      return new Spread.Partitioned(
          own.scheme(),
          own.keys(),
          RangeSlices.choose(own.scheme(), others, snapshot.cluster().slices()));
    }
    return spread;
  }

  static Optional<Statement.IfExists> ifExists(Statement statement) {
    if (statement instanceof Statement.CreateTableFrom filled) {
      return ifExists(filled.definition());
    }
    if (statement instanceof Statement.CreateTable create) {
      return Optional.of(create.ifExists());
    }
    return statement instanceof Statement.CreateTableAs create
        ? Optional.of(create.ifExists())
        : Optional.empty();
  }

  private static Change create(Statement.IfExists ifExists, Change.Contents contents) {
    return ifExists == Statement.IfExists.REPLACE
        ? new Change.Replace(contents)
        : new Change.Create(contents);
  }

  /** The new files may be sorted further than the table is, and the table does not take that on. */
  private static Change append(Table table, Change.Contents written) {
    long bytes =
        table.statistics().bytes()
            + written.statistics().stream().mapToLong(FieldStatistics::bytes).sum();

    if (table.layout().spread() instanceof Spread.Replicated && bytes > Limits.REPLICATED_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "table \"%s\" would outgrow the %,d bytes that may be replicated; partition it first"
              .formatted(table.name(), Limits.REPLICATED_BYTES));
    }
    return new Change.Append(
        table.layoutVersion(),
        new Layout(written.layout().spread(), table.layout().order()),
        written.uniqueKeys(),
        written.statistics(),
        written.files());
  }

  /**
   * Without rows, a declared partitioning stays as it was declared, even if its bounds are still
   * open.
   */
  private static Change.Contents openIfEmpty(Change.Contents written, Write write) {
    if (!written.files().isEmpty() || write.spread().isEmpty()) {
      return written;
    }
    return Change.Contents.empty(
        written.fields(), new Layout(write.spread().get(), written.layout().order()));
  }
}
