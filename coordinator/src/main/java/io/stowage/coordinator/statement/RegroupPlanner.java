package io.stowage.coordinator.statement;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.GroupCopysetChooser;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Plans ALTER TABLE ... REGROUP, the one step by which groups widen, move and merge: a table gets
 * the slices of another {@link ColocationGroup}, as a new layout version.
 *
 * <p>Files that lie within the new slices are kept, and repair brings them to their new workers
 * while jobs read them where they are. The others are written again. If those are many, the
 * system's statement is only one step of a {@link SliceCutter}, and the system sends it again.
 */
record RegroupPlanner(
    Catalog catalog,
    PlanningSnapshot snapshot,
    OptimizerSettings settings,
    SqlStatement.Regroup statement) {
  PlannedStatement planStatement() {
    Table table = snapshot.tables().get(statement.table());
    TablePartitioning.Partitioned old = partitioningOf(table.name());
    snapshot.requireTwoMachines(table.name());
    TablePartitioning.Partitioned next =
        statement
            .partner()
            .map(partner -> beside(partner, old))
            .orElseGet(() -> resized(old, table.layoutVersion()));
    if (next.equals(old)) {
      return PlannedStatement.withKnownResult(Optional.empty(), AttemptResult.NOTHING);
    }
    var cutter = new SliceCutter(old, next);
    Optional<PlannedStatement> step =
        snapshot.user().equals(UserIdentity.SYSTEM)
            ? cutter.plan(catalog, snapshot, table.name())
            : Optional.empty();
    if (step.isPresent()) {
      return step.get();
    }
    var assumption =
        new TableVersionAssumption(table.name(), table.layoutVersion(), OptionalLong.empty());
    return new PlannedStatement(
        new JobReadWriteSet(List.of(assumption), statement.writes()),
        context -> {
          var rewriter =
              new PartitionRewriter(snapshot.in(next.slices().group()), settings, table, context);
          return AttemptResult.of(
              BackgroundRewriter.rewrite(catalog, rewriter, next, cutter::misfits));
        });
  }

  private TablePartitioning.Partitioned beside(String partner, TablePartitioning.Partitioned old) {
    Scheme slices = partitioningOf(partner).slices();
    return old.in(
        slices.group().withId(idOf(slices.group(), partner)), placement().widthOf(slices));
  }

  /**
   * The other tables of a group follow a declared width, and may be other users'. So only the
   * system and {@code admin} widen a group. Otherwise the table leaves it for a new one.
   */
  private TablePartitioning.Partitioned resized(TablePartitioning.Partitioned old, long version) {
    ColocationGroup group = old.slices().group();
    int before = placement().widthOf(old.slices());
    int width =
        Math.min(
            statement.slices().orElse(group.width(placement().slices())),
            snapshot.cluster().widths().widest());
    if (!snapshot.cluster().widths().spansCluster(width) && Integer.bitCount(width) != 1) {
      throw new StowageException(
          SqlState.INVALID_TABLE_DEFINITION,
          "table \"%s\" cannot have %d slices; give a power of two, or at least the cluster's %d"
              .formatted(statement.table(), width, placement().slices()));
    }
    boolean isSystem = snapshot.user().equals(UserIdentity.SYSTEM);
    ColocationGroup next =
        isSystem || (snapshot.user().equals(UserIdentity.ADMIN) && width > before)
            ? GroupCopysetChooser.resized(
                snapshot.topology(), group.withId(idOf(group, statement.table())), width)
            : GroupCopysetChooser.create(
                snapshot.topology(), KeyHash.combine(group.id(), version) | 1, width);
    boolean isDeclared = !isSystem && (statement.slices().isPresent() || group.declared());
    return old.in(isDeclared ? next.asDeclared() : next, width);
  }

  /** On a cluster of many groups, a table that names none counts as in that of its family. */
  private long idOf(ColocationGroup group, String table) {
    return group.equals(ColocationGroup.CLUSTER) && snapshot.cluster().widths().isDivided()
        ? catalog.call(new CatalogQuery.FindGroupFamily(table, Optional.empty())).id()
        : group.id();
  }

  private TablePartitioning.Partitioned partitioningOf(String table) {
    if (snapshot.tables().get(table).layout().partitioning()
            instanceof TablePartitioning.Partitioned partitioned
        && IcebergBucketHash.of(partitioned.scheme().routing()).isEmpty()) {
      return partitioned;
    }
    throw new StowageException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "table \"%s\" is in no group, because it is not partitioned by HASH or RANGE"
            .formatted(table));
  }

  private ClusterPlacement placement() {
    return snapshot.topology().placement();
  }
}
