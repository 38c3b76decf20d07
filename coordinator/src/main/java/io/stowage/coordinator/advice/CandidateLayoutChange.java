package io.stowage.coordinator.advice;

import io.stowage.catalog.placement.Copyset;
import io.stowage.coordinator.layouts.SecondLayoutNameGenerator;
import io.stowage.coordinator.layouts.SecondLayoutSizeEstimator;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.optimizer.advice.LayoutProposal;
import java.util.ArrayList;
import java.util.List;

/** A statement that the advisor considers. */
sealed interface CandidateLayoutChange {
  LayoutProposal layout();

  /** The table as the planner would see it afterwards. */
  Table applyTo(TableLookup tables, ClusterShape cluster);

  /** What follows {@code ALTER TABLE t}. */
  String action(TableLookup tables);

  /** The network bytes of making the change, given the layout's {@link LayoutProposal#source}. */
  long costBytes(Table table);

  long storedBytes(Table table);

  /** ALTER TABLE ... ADD LAYOUT. */
  record AddSecondLayout(LayoutProposal layout) implements CandidateLayoutChange {
    @Override
    public Table applyTo(TableLookup tables, ClusterShape cluster) {
      Table table = tables.get(layout.table());
      List<SecondLayout> all = new ArrayList<>(table.secondLayouts());
      all.add(layout.asIfBuilt(tables, cluster, name(tables)));
      return table.withSecondLayouts(all);
    }

    @Override
    public String action(TableLookup tables) {
      return "ADD LAYOUT " + name(tables) + " " + layout.sql(layout.source(tables));
    }

    @Override
    public long costBytes(Table table) {
      return SecondLayoutSizeEstimator.buildCost(table, layout.fields());
    }

    @Override
    public long storedBytes(Table table) {
      return SecondLayoutSizeEstimator.storedBytes(table, layout);
    }

    private String name(TableLookup tables) {
      return SecondLayoutNameGenerator.choose(
          "by",
          layout.source(tables),
          layout,
          tables.get(layout.table()).secondLayouts().stream().map(SecondLayout::name).toList());
    }
  }

  /** ALTER TABLE ... SET, which rewrites the whole table under the keys and order of the layout. */
  record SetOwnLayout(LayoutProposal layout) implements CandidateLayoutChange {
    @Override
    public Table applyTo(TableLookup tables, ClusterShape cluster) {
      return layout.source(tables).with(layout.asIfBuilt(tables, cluster, "").layoutInTable());
    }

    @Override
    public String action(TableLookup tables) {
      Table table = layout.source(tables);
      return "SET " + layout.layoutClauses(table, table.layout().subpartitioning());
    }

    /** One exchange, and a transfer for each further replica. */
    @Override
    public long costBytes(Table table) {
      return SecondLayoutSizeEstimator.JOB_OVERHEAD_BYTES
          + Copyset.COPIES * table.statistics().bytes();
    }

    @Override
    public long storedBytes(Table table) {
      return 0;
    }
  }
}
