package io.stowage.coordinator.advice;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.access.SystemTableVisibility;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.layouts.LayoutDemandMerger;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.workload.LayoutDemand;
import io.stowage.coordinator.workload.RecurrenceStatistics;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.View;
import io.stowage.optimizer.Optimizer;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.advice.LayoutProposal;
import io.stowage.optimizer.advice.SecondLayoutCandidate;
import io.stowage.optimizer.advice.SecondLayoutCandidateFinder;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.statement.SqlStatement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Ranks changes of layout by what they would save on the recorded jobs, net of their own cost and
 * of the jobs that they would hurt.
 *
 * <p>Each exchange in the jobs' present plans suggests a second layout, or the same keys as the
 * table's own layout. For each suggestion, the jobs that read the table are planned again as if it
 * had been made. The best one is kept, and the others are judged again on top of it.
 *
 * <p>The optimizer's estimates only give proportions. If a job is estimated to shuffle 10 MB now
 * and 4 MB after a change, and its 50 recorded runs shuffled 20 MB on average, the predicted saving
 * is 50 times 12 MB.
 */
public final class LayoutAdvisor {
  /** About one night at the target rate. */
  private static final int MOST_RECORDED_JOBS = 10_000;

  private static final int MOST_JOBS_PLANNED = 200;
  private static final int MOST_DESIGNS = 24;

  /** A plan may shift this little between two searches without the change being the cause. */
  private static final double NEGLIGIBLE_SHARE = 0.01;

  private final Catalog catalog;
  private final ClusterShape cluster;
  private final Map<String, Table> tables = new HashMap<>();
  private final Multiset<String> readers = HashMultiset.create();
  private final List<PlannedJob> jobs = new ArrayList<>();
  private final List<JobRecord> unplanned;

  /**
   * A recurring job with the plan of its typical run, under the changes that have been kept so far.
   *
   * @param scale the measured bytes of an average run for each estimated byte of that plan
   */
  private record PlannedJob(
      RecurringJob job, JobRecord run, LogicalQuery query, JobPlan plan, double scale) {
    PlannedJob with(JobPlan other) {
      return new PlannedJob(job, run, query, other, scale);
    }
  }

  /** A change, what it would bring, and the jobs as they would be planned after it. */
  private record Trial(CandidateLayoutChange change, LayoutAdvice advice, List<PlannedJob> jobs) {}

  /** The tables must include the jobs' inputs, unless those have been dropped. */
  LayoutAdvisor(
      Catalog catalog, List<JobRecord> recorded, List<Table> existing, ClusterShape cluster) {
    this.catalog = catalog;
    this.cluster = cluster;
    existing.forEach(table -> tables.put(table.name(), table));
    recorded.forEach(job -> readers.addAll(RecurringJob.inputsOf(job)));
    RecurringJob.group(recorded).stream()
        .sorted(Comparator.comparingLong(RecurringJob::naiveBytes).reversed())
        .flatMap(job -> job.typicalRun(tables.keySet()).flatMap(run -> plan(job, run)).stream())
        .limit(MOST_JOBS_PLANNED)
        .forEach(jobs::add);
    Set<Long> represented =
        jobs.stream()
            .flatMap(job -> job.job().runs().stream())
            .map(JobRecord::id)
            .collect(Collectors.toSet());
    unplanned = recorded.stream().filter(job -> !represented.contains(job.id())).toList();
  }

  /** Advice from the latest jobs that a user may see, over the tables that the user may read. */
  public static List<LayoutAdvice> advise(
      Catalog catalog, SystemTableVisibility visibility, ClusterShape cluster) {
    List<JobRecord> recorded =
        catalog
            .jobs(
                new CatalogQuery.ListJobs(
                    JobFilter.inStates(JobState.DONE), true, true, CatalogQuery.MAX_PAGE))
            .limit(MOST_RECORDED_JOBS)
            .filter(job -> visibility.includes(job) && visibility.seesFiguresOf(job))
            .filter(LayoutAdvisor::reusesLayouts)
            .toList();
    List<String> names =
        recorded.stream()
            .flatMap(
                job -> Stream.concat(RecurringJob.inputsOf(job).stream(), job.target().stream()))
            .distinct()
            .filter(visibility::seesBoundsOf)
            .toList();
    List<Table> existing = catalog.eachTable(names).toList();
    return new LayoutAdvisor(catalog, recorded, existing, cluster).rank();
  }

  private static boolean reusesLayouts(JobRecord job) {
    return job.state() == JobState.DONE
        && !job.inputs().isEmpty()
        && job.inputs().stream().noneMatch(input -> PastTableName.isOne(input.table()))
        && !job.submission().principal().equals(UserIdentity.SYSTEM)
        && "aware".equals(job.submission().settings().get(JobSubmissionCodec.PLANNER));
  }

  /**
   * A greedy search. Keeping one change rarely makes another better, so only the one that was best
   * so far is judged again, and is kept if it is still the best.
   */
  List<LayoutAdvice> rank() {
    PriorityQueue<Trial> open =
        new PriorityQueue<>(Comparator.comparingLong(trial -> -trial.advice().netBytes()));
    suggestions().map(this::tryOut).forEach(open::add);
    List<LayoutAdvice> ranked = new ArrayList<>();
    while (!open.isEmpty() && open.element().advice().netBytes() > 0) {
      Trial trial = tryOut(open.remove().change());
      long next = open.isEmpty() ? 0 : open.element().advice().netBytes();
      if (trial.advice().netBytes() > 0 && trial.advice().netBytes() >= next) {
        Trial chosen = withoutExtraDisk(trial).orElse(trial);
        ranked.add(chosen.advice());
        keep(chosen);
      } else {
        open.add(trial);
      }
    }
    return ranked;
  }

  /**
   * Rewriting a table sends more than building a second layout, but the result needs neither disk
   * nor refreshing. So it is preferred where it saves as much, hurts no job, and still pays.
   */
  private Optional<Trial> withoutExtraDisk(Trial trial) {
    return asOwnLayout(trial.change().layout())
        .map(this::tryOut)
        .filter(
            own ->
                own.advice().netBytes() > 0
                    && own.advice().jobsHurt() == 0
                    && own.advice().savedBytes()
                        >= (1 - NEGLIGIBLE_SHARE) * trial.advice().savedBytes());
  }

  /** Another layout would lose a table's order. */
  private Optional<CandidateLayoutChange> asOwnLayout(LayoutProposal layout) {
    return layout.join().isEmpty() && !table(layout.table()).hasOrder()
        ? Optional.of(new CandidateLayoutChange.SetOwnLayout(layout))
        : Optional.empty();
  }

  private Stream<CandidateLayoutChange> suggestions() {
    List<LayoutDemand> demands = new ArrayList<>();
    for (PlannedJob job : jobs) {
      for (SecondLayoutCandidate candidate :
          SecondLayoutCandidateFinder.of(job.plan(), Optional.of(job.query()), lookup(tables))) {
        long runs = runsHelpedBy(candidate.proposal(), job);
        double bytes =
            runs * job.scale() * candidate.share() * estimatedBytes(candidate.exchange());
        demands.add(
            new LayoutDemand(
                candidate.proposal(),
                0,
                new RecurrenceStatistics(runs, Math.round(bytes), 0, 0, 0)));
      }
    }
    return LayoutDemandMerger.designAll(demands.stream(), lookup(tables), cluster.slices())
        // A range layout cannot be tried out, since its bounds come from a sample of the rows.
        .filter(design -> !design.layout().byRange())
        .sorted(Comparator.comparingLong(design -> -design.exchanges().bytes()))
        .limit(MOST_DESIGNS)
        .flatMap(
            design ->
                Stream.concat(
                    Stream.of(new CandidateLayoutChange.AddSecondLayout(design.layout())),
                    asOwnLayout(design.layout()).stream()));
  }

  /** A stored join would have helped only the runs since either of its tables last changed. */
  private long runsHelpedBy(LayoutProposal layout, PlannedJob job) {
    return layout.join().isEmpty()
        ? job.job().runsThatReadThisVersion(table(layout.table()))
        : job.job().runsThatReadTheseRows(layout.tables().map(this::table).toList());
  }

  private Trial tryOut(CandidateLayoutChange change) {
    Table table = table(change.layout().table());
    Table changed = change.applyTo(lookup(tables), cluster);
    TableLookup after =
        name -> name.equals(table.name()) ? Optional.of(changed) : lookup(tables).find(name);
    List<PlannedJob> replanned = new ArrayList<>();
    long saved = 0;
    long added = 0;
    long helped = 0;
    long hurt = 0;
    for (PlannedJob job : jobs) {
      if (!RecurringJob.inputsOf(job.run()).contains(table.name())) {
        replanned.add(job);
        continue;
      }
      JobPlan plan = optimize(job.query(), after);
      replanned.add(job.with(plan));

      double before = estimatedBytes(job.plan());
      double gain = before - estimatedBytes(plan) - costToLaterReaders(job, plan);
      if (gain > NEGLIGIBLE_SHARE * before) {
        long runs = runsHelpedBy(change.layout(), job);
        saved += Math.round(runs * gain * job.scale());
        helped += runs;
      } else if (-gain > NEGLIGIBLE_SHARE * before) {
        long runs = job.job().runsThatRead(table.name());
        // Nothing has been measured about exchanges that do not exist yet.
        added += Math.round(runs * -gain);
        hurt += runs;
      }
    }
    if (change instanceof CandidateLayoutChange.SetOwnLayout) {
      for (JobRecord job : unplanned) {
        long atRisk = bytesAtRisk(job, table);
        added += atRisk;
        hurt += Long.signum(atRisk);
      }
    }
    Table source = change.layout().source(lookup(tables));
    String statement =
        "ALTER TABLE "
            + SqlIdentifiers.quoteTable(table.name())
            + " "
            + change.action(lookup(tables));
    return new Trial(
        change,
        new LayoutAdvice(
            table.name(),
            statement,
            saved,
            added,
            change.costBytes(source),
            change.storedBytes(source),
            helped,
            hurt),
        replanned);
  }

  /** A job that cannot be planned again may owe all that it saved to the table's own layout. */
  private static long bytesAtRisk(JobRecord job, Table table) {
    boolean mayRelyOnIt =
        RecurringJob.inputsOf(job).contains(table.name())
            && !(table.layout().partitioning() instanceof TablePartitioning.Unpartitioned);
    long saved = job.metrics().naiveBytes() - job.metrics().counters().shuffledBytes();
    return mayRelyOnIt ? Math.clamp(saved, 0, table.statistics().bytes()) : 0;
  }

  private void keep(Trial trial) {
    tables.put(trial.advice().table(), trial.change().applyTo(lookup(tables), cluster));
    jobs.clear();
    jobs.addAll(trial.jobs());
  }

  /**
   * An output inherits its partitioning from the plan. If it loses the keys that it had, this
   * assumes the worst: that each of its readers has to repartition all of it.
   */
  private double costToLaterReaders(PlannedJob job, JobPlan plan) {
    List<Integer> keys = outputKeys(job.plan());
    return keys.isEmpty() || keys.equals(outputKeys(plan))
        ? 0
        : (double) job.run().target().map(readers::count).orElse(0)
            * plan.root().input().estimate().bytes();
  }

  private static List<Integer> outputKeys(JobPlan plan) {
    return plan.root().operator() instanceof TableWrite write
            && write.layout().partitioning() instanceof TablePartitioning.Partitioned partitioning
        ? partitioning.keys()
        : List.of();
  }

  /** Empty if the run is not a query, or no longer fits its tables. */
  private Optional<PlannedJob> plan(RecurringJob job, JobRecord run) {
    try {
      if (run.submission().abridged()) {
        return Optional.empty();
      }
      StatementRequest request = JobSubmissionCodec.requestOf(run.submission());
      if (!(request.statement() instanceof SqlStatement.Planned statement)
          || statement instanceof SqlStatement.SetLayout
          || statement instanceof SqlStatement.ChangeRows) {
        return Optional.empty();
      }
      var binder =
          new StatementBinder(
              lookup(tables).withViews(viewsOf(request)),
              cluster,
              Instant.ofEpochMilli(run.submittedAt()),
              run.submission().user());
      LogicalQuery query = request.jobSettings().timeZone().apply(() -> binder.bind(statement));
      JobPlan plan = optimize(query, lookup(tables));
      double estimated = estimatedBytes(plan);
      double measured =
          job.meanShuffledBytes(lookup(tables), secondLayoutsReadBy(plan)).orElse(estimated);
      return Optional.of(
          new PlannedJob(job, run, query, plan, estimated > 0 ? measured / estimated : 1));
    } catch (StowageException _) {

      RowSizeAndCancellationGuard.checkCancelled();
      return Optional.empty();
    }
  }

  /** The views and functions that a job reads, as its own user may see them now. */
  private List<View> viewsOf(StatementRequest request) {
    return catalog
        .call(
            new CatalogQuery.ReadTables(
                request.jobSettings().user(),
                request.statement().reads().stream()
                    .map(name -> new RequiredPrivilege(name, RequiredPrivilege.Right.SELECT))
                    .toList()))
        .views();
  }

  private JobPlan optimize(LogicalQuery query, TableLookup lookup) {
    return new Optimizer(lookup, cluster, OptimizerSettings.DEFAULT).plan(query).plan();
  }

  private static Set<String> secondLayoutsReadBy(JobPlan plan) {
    return plan.nodes()
        .flatMap(
            node ->
                node.operator() instanceof TableScan table
                    ? Stream.of(table.scan())
                    : Stream.empty())
        .map(
            scan ->
                scan.part() instanceof TablePart.InLayout(String name)
                    ? SecondLayout.storedName(scan.table(), name)
                    : scan.table())
        .filter(SecondLayout::isStoredName)
        .collect(Collectors.toSet());
  }

  private double estimatedBytes(JobPlan plan) {
    return plan.nodes().mapToDouble(this::estimatedBytes).sum();
  }

  private double estimatedBytes(PhysicalPlan node) {
    if (!(node.operator() instanceof Exchange(ExchangeKind kind))) {
      return 0;
    }
    double receivers = kind instanceof ExchangeKind.Broadcast ? cluster.workers() : 1;
    return receivers * node.input().estimate().bytes();
  }

  private Table table(String name) {
    return lookup(tables).get(name);
  }

  private static TableLookup lookup(Map<String, Table> tables) {
    return name -> Optional.ofNullable(tables.get(name));
  }
}
