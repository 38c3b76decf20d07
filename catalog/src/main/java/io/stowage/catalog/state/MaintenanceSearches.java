package io.stowage.catalog.state;

import com.google.common.collect.Maps;
import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.FragmentedTable;
import io.stowage.catalog.reply.GroupFamily;
import io.stowage.catalog.reply.MisplacedTable;
import io.stowage.catalog.reply.OvergrownTable;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.table.FragmentedTableFinder;
import io.stowage.catalog.table.GroupFamilyFinder;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.catalog.table.MisplacedTableFinder;
import io.stowage.catalog.table.OvergrownTableFinder;
import io.stowage.catalog.table.RepairObstacles;
import io.stowage.catalog.table.ReplacementCopies;
import io.stowage.catalog.table.ReplicaSurvey;
import io.stowage.catalog.table.SurveyedFiles;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.catalog.table.UnmetGoalFinder;
import io.stowage.model.table.WorkerId;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the work of repair, compaction and regrouping. Each search picks out immutable values under
 * the state's lock, and returns what goes through them without it.
 */
final class MaintenanceSearches {
  private static final int MAX_REPAIRS = 10_000;

  /** A member that has stopped leading would otherwise keep the tables of that time for ever. */
  private SoftReference<@Nullable ReplicaSurvey> replicaSurvey = new SoftReference<>(null);

  private @Nullable FragmentedTableFinder fragmentedTableFinder;
  private final CatalogSequence sequence;
  private final NodeRegistry nodes;
  private final ObjectDirectory directory;
  private final TableMetadataStore tables;
  private final AccessControl accessControl;
  private final ReplicaTracker replicas;
  private final Object stateLock;
  private final OvergrownTableFinder overgrownTables = new OvergrownTableFinder();
  private final LoadsInProgress loads = new LoadsInProgress();
  private final GroupSites sites = new GroupSites();

  MaintenanceSearches(CatalogStores stores, ReplicaTracker replicas, Object stateLock) {
    sequence = stores.sequence();
    nodes = stores.nodes();
    directory = stores.directory();
    tables = stores.tables();
    accessControl = stores.accessControl();
    this.replicas = replicas;
    this.stateLock = stateLock;
  }

  Supplier<ReplicaRepairList> repairs(CatalogQuery.FindRepairs query) {
    synchronized (stateLock) {
      int limit = Math.clamp(query.limit(), 0, MAX_REPAIRS);
      ClusterTopology topology = nodes.topology();
      ReplicaSurvey survey = survey(topology);
      var files = new SurveyedFiles(tables, topology, stateLock);
      var obstacles =
          new RepairObstacles(
              replicas.barred(), Set.copyOf(query.failedRoutes()), Set.copyOf(query.unreadable()));
      long asOf = sequence.last();
      return () ->
          new ReplicaRepairList(
              asOf,
              MetadataSize.firstPage(
                  survey.find(topology, files, limit, obstacles).stream(),
                  repair -> MetadataSize.of(repair.table()) + MetadataSize.of(repair.file())));
    }
  }

  Supplier<Map<WorkerId, Long>> surplusBytes() {
    synchronized (stateLock) {
      ClusterTopology topology = nodes.topology();
      ReplicaSurvey survey = survey(topology);
      var files = new SurveyedFiles(tables, topology, stateLock);
      return () -> survey.surplusBytes(topology, files);
    }
  }

  private ReplicaSurvey survey(ClusterTopology topology) {
    ReplicaSurvey survey =
        Objects.requireNonNullElseGet(replicaSurvey.get(), () -> new ReplicaSurvey(topology));
    replicaSurvey = new SoftReference<>(survey);
    return survey;
  }

  Supplier<List<FragmentedTable>> fragmentedTables(int limit) {
    synchronized (stateLock) {
      if (fragmentedTableFinder == null
          || fragmentedTableFinder.topologyVersion() != nodes.version()) {
        fragmentedTableFinder = new FragmentedTableFinder(nodes.topology());
      }
      FragmentedTableFinder current = fragmentedTableFinder;
      List<TableVersionSet> versionSets = List.copyOf(tables.versionSets().values());
      return () -> current.find(versionSets, limit);
    }
  }

  /** What a transaction has deleted stays in other tables' joins until it is published. */
  Supplier<List<FragmentedTable>> unmetGoals(String key) {
    TableVersionSet table = tables.versionsOf(key);
    List<TableVersionSet> published = List.copyOf(tables.versionSets().values());
    return StorageKeys.isPrivate(key)
        ? () -> UnmetGoalFinder.inTableAlone(table)
        : () -> UnmetGoalFinder.of(table, published);
  }

  Supplier<List<OvergrownTable>> overgrownTables(Optional<String> only) {
    synchronized (stateLock) {
      Predicate<String> isDue = only.isPresent() ? _ -> true : canBeRewritten();
      Supplier<List<OvergrownTable>> found =
          overgrownTables.find(
              tables.versionSets().values(),
              name ->
                  List.of(
                      accessControl.ownerOf(directory.keyOf(name)),
                      accessControl.bounds().keeperOfBounds(directory.keyOf(name))),
              nodes.topology().placement().slices(),
              only);
      return () -> found.get().stream().filter(table -> isDue.test(table.table())).toList();
    }
  }

  Supplier<GroupFamily> groupFamily(CatalogQuery.FindGroupFamily query, AttemptRegistry attempts) {
    ClusterTopology topology = nodes.topology();
    var finder =
        new GroupFamilyFinder(List.copyOf(tables.versionSets().values()), topology, this::ownerOf);
    List<JobAttempt> running = List.copyOf(attempts.liveAttempts().values());
    boolean isMakingTable = query.creator().isPresent() || query.loading().isPresent();
    return () ->
        loads.addTo(
            sites.addTo(finder.find(query), isMakingTable, topology, finder::groups),
            query,
            topology,
            running);
  }

  Supplier<List<MisplacedTable>> misplacedTables(CatalogQuery.FindMisplacedTables query) {
    List<TableVersionSet> published =
        List.copyOf(
            Maps.filterKeys(tables.versionSets(), key -> !StorageKeys.isPrivate(key)).values());
    ClusterTopology topology = nodes.topology();
    Predicate<String> canBeRewritten = canBeRewritten();
    return () ->
        new MisplacedTableFinder(published, topology, this::ownerOf, query)
            .find().stream()
                .filter(
                    step -> step.secondLayout().isPresent() || canBeRewritten.test(step.table()))
                .toList();
  }

  /**
   * Tests, without the lock, whether enough machines are up to give a table's rows the copies that
   * they have. The system's rewrite would otherwise do all its work, and fail at its commit.
   */
  private Predicate<String> canBeRewritten() {
    var copies = new ReplacementCopies(nodes.topology());
    if (copies.possible() == Copyset.COPIES) {
      return _ -> true;
    }
    Map<String, TableVersionSet> byName = new HashMap<>();
    for (TableVersionSet versions : tables.versionSets().values()) {
      versions.current().ifPresent(current -> byName.put(current.table().name(), versions));
    }
    return name -> copies.canReplaceAllFilesOf(Objects.requireNonNull(byName.get(name)));
  }

  private String ownerOf(String name) {
    synchronized (stateLock) {
      return accessControl.ownerOf(directory.keyOf(name));
    }
  }
}
