package io.stowage.coordinator.statement;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.GroupCopysetChooser;
import io.stowage.catalog.reply.GroupFamily;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.GroupWidthPolicy;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Table;
import io.stowage.sql.statement.LayoutClauses;
import io.stowage.sql.statement.SqlStatement;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Chooses the co-location group that a job runs in and writes to. That is the group of its largest
 * partitioned table, so outputs stay with their inputs. A job without one, such as a load, takes
 * the group of its user's other tables in the schema, and widens it if the new table needs that.
 *
 * @param willRun whether the statement is more than explained, so that other loads should follow it
 */
record JobGroupChooser(Catalog catalog, PlanningSnapshot snapshot, boolean willRun) {
  /** An estimate of up to so many times the inputs' real size may widen their group. */
  private static final int MOST_TRUSTED_GROWTH = 4;

  /** The snapshot in the group that suits the statement's inputs. */
  PlanningSnapshot forInputs(SqlStatement statement) {
    List<Table> inputs = inputsOf(statement);
    Optional<Table> largest = inputs.stream().filter(JobGroupChooser::isSpread).findFirst();
    long bytes = largest.map(table -> table.statistics().bytes()).orElse(0L);
    Optional<ColocationGroup> inherited =
        groupOf(inputs).filter(group -> !widths().overwhelms(widthOf(group), (double) bytes));
    Optional<String> target =
        subjectOf(statement).writes().filter(_ -> !(statement instanceof SqlStatement.DropTable));
    if (inherited.isPresent() || !widths().isDivided() || target.isEmpty()) {
      return snapshot.in(inherited.orElse(ColocationGroup.CLUSTER));
    }
    return snapshot.in(
        largest
            .map(table -> familyOf(table.name(), Optional.empty(), 0))
            .orElseGet(() -> familyOfNew(target.get(), 0))
            .groupFor(snapshot.topology(), bytes));
  }

  /**
   * The snapshot in another group, if the one for the inputs does not suit what is written.
   * Estimates for a load are good. Those for a query are not, so its output leaves only if it seems
   * far too large.
   *
   * @param estimate gives the bytes of the output
   */
  Optional<PlanningSnapshot> forOutput(SqlStatement statement, LongSupplier estimate) {
    if (!widths().isDivided()) {
      return Optional.empty();
    }
    if (statement instanceof SqlStatement.Insert insert
        && !insert.reads().contains(insert.table())) {
      return forFirstRows(insert, estimate);
    }
    if (!(statement instanceof SqlStatement.CreateTableAs create)) {
      return Optional.empty();
    }
    if (inputsOf(create).stream().noneMatch(JobGroupChooser::isSpread)) {
      long bytes = estimate.getAsLong();
      boolean staysInGroup =
          create
              .layout()
              .partitioning()
              .filter(
                  clause ->
                      !(clause instanceof LayoutClauses.Replicated
                          || clause instanceof LayoutClauses.Unpartitioned))
              .isPresent();
      return Optional.of(
              familyOfNew(create.table(), staysInGroup ? bytes : 0)
                  .groupFor(snapshot.topology(), bytes))
          .filter(group -> !group.equals(snapshot.group()))
          .map(snapshot::in);
    }
    return create
        .layout()
        .partitioning()
        .flatMap(_ -> ifOverwhelmed(create, snapshot.group(), estimate.getAsLong()))
        .map(snapshot::in);
  }

  private Optional<PlanningSnapshot> forFirstRows(
      SqlStatement.Insert insert, LongSupplier estimate) {
    Table target = snapshot.tables().get(insert.table());
    if (target.statistics().files() > 0
        || !snapshot.views().isEmpty()
        || !(target.layout().partitioning() instanceof TablePartitioning.Partitioned old)) {
      return Optional.empty();
    }
    long bytes = estimate.getAsLong();
    return widerForLoad(insert, old.slices().group(), bytes)
        .or(() -> ifOverwhelmed(insert, old.slices().group(), bytes))
        // Choosing range bounds is a new layout version in any case.
        .filter(
            _ ->
                old.scheme().isOpen()
                    || catalog.call(new CatalogQuery.MayRegroupByAppend(insert.table())))
        .map(
            group ->
                snapshot
                    .in(group)
                    .with(
                        target.with(
                            target.layout().withPartitioning(old.in(group, widthOf(group))))));
  }

  /** A load into an empty table is given the width that a new table of its rows would have. */
  private Optional<ColocationGroup> widerForLoad(
      SqlStatement.Insert insert, ColocationGroup group, long bytes) {
    if (inputsOf(insert).stream().anyMatch(table -> table.statistics().bytes() > 0)) {
      return Optional.empty();
    }
    return Optional.of(familyOf(insert.table(), Optional.empty(), bytes))
        .filter(family -> family.id() == group.id())
        .map(family -> family.groupFor(snapshot.topology(), bytes))
        .filter(wider -> wider.id() == group.id() && widthOf(wider) > widthOf(group));
  }

  /**
   * Widening a group has its tables written again. So an output that is only thought to be far
   * larger than its inputs goes to another group, instead of widening theirs.
   */
  private Optional<ColocationGroup> ifOverwhelmed(
      SqlStatement statement, ColocationGroup group, long bytes) {
    if (!widths().overwhelms(widthOf(group), (double) bytes)) {
      return Optional.empty();
    }
    long read = inputsOf(statement).stream().mapToLong(table -> table.statistics().bytes()).sum();
    if (read == 0 || bytes <= MOST_TRUSTED_GROWTH * read) {
      return Optional.of(resized(group, bytes));
    }
    int width = widths().widthFor((double) bytes);
    return Optional.of(
        GroupCopysetChooser.create(
            snapshot.topology(), KeyHash.combine(group.id(), -width) | 1, width));
  }

  /** A table that is loaded anew stays in its group, which may have been merged with another. */
  private GroupFamily familyOfNew(String target, long bytes) {
    GroupFamily family = familyOf(target, Optional.of(snapshot.user().currentName()), bytes);
    return groupOf(snapshot.stored())
        .filter(replaced -> replaced.id() != family.id() && !replaced.spansCluster())
        .map(
            replaced ->
                new GroupFamily(
                    replaced.id(),
                    List.of(replaced),
                    snapshot.stored().stream()
                        .mapToLong(table -> table.statistics().bytes())
                        .sum()))
        .orElse(family);
  }

  private GroupFamily familyOf(String table, Optional<String> creator, long loading) {
    return catalog.call(
        new CatalogQuery.FindGroupFamily(
            table, creator, Optional.of(loading).filter(bytes -> willRun && bytes > 0)));
  }

  private ColocationGroup resized(ColocationGroup group, long bytes) {
    return GroupCopysetChooser.resized(
        snapshot.topology(), group, widths().widthFor((double) bytes));
  }

  /**
   * The stored tables that it reads or changes, the largest first, but not one that it only
   * replaces.
   */
  private List<Table> inputsOf(SqlStatement statement) {
    SqlStatement subject = subjectOf(statement);
    Optional<String> replaced =
        TableChangeBuilder.ifExists(subject)
            .flatMap(_ -> subject.writes())
            .filter(
                name ->
                    !subject.reads().contains(name)
                        || snapshot.tables().findView(name).isPresent());
    return snapshot.stored().stream()
        .filter(table -> !replaced.equals(Optional.of(table.name())))
        .sorted(
            Comparator.comparingLong((Table table) -> -table.statistics().bytes())
                .thenComparing(Table::name))
        .toList();
  }

  private static SqlStatement subjectOf(SqlStatement statement) {
    return statement instanceof SqlStatement.Explain explain ? explain.statement() : statement;
  }

  private static Optional<ColocationGroup> groupOf(List<Table> tables) {
    return tables.stream()
        .flatMap(table -> table.layout().slices().stream())
        .map(Scheme::group)
        .findFirst();
  }

  private static boolean isSpread(Table table) {
    return !(table.layout().partitioning() instanceof TablePartitioning.Replicated);
  }

  private int widthOf(ColocationGroup group) {
    return group.width(widths().clusterSlices());
  }

  private GroupWidthPolicy widths() {
    return snapshot.cluster().widths();
  }
}
