package io.stowage.coordinator.workload;

import io.stowage.catalog.job.LayoutUsage;
import io.stowage.model.plan.LogicalWrite.ReaderKeys;
import io.stowage.model.table.Field;
import io.stowage.optimizer.advice.LayoutProposal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;

/**
 * Sums up finished jobs by what they wanted from layouts. It does no I/O, and is bounded by
 * forgetting what has been unused for longest. Safe for many threads.
 */
public final class WorkloadLayoutProfile {
  private static final int MOST_ENTRIES = 20_000;

  /** Each set of keys adds alternatives to the search for a write's plan. */
  private static final int MOST_READER_KEYS = 4;

  private record DemandKey(LayoutProposal layout, long layoutVersion) {}

  private record LayoutKey(String table, String name) {}

  private final SequencedMap<DemandKey, RecurrenceStatistics> demands = new LinkedHashMap<>();
  private final SequencedMap<LayoutKey, SecondLayoutCostBenefit> accounts = new LinkedHashMap<>();
  private final SequencedMap<Integer, Map<List<Integer>, Long>> readerKeys = new LinkedHashMap<>();
  private final SequencedMap<LayoutUsage.GroupCrossing, Long> crossings = new LinkedHashMap<>();
  private long jobs;
  private long shuffledBytes;
  private long netSavedBytes;

  /** Adds a user's job. */
  public synchronized void addJob(long shuffled, LayoutUsage usage) {
    jobs++;
    shuffledBytes += shuffled;
    usage.exchanges().forEach(this::addExchange);
    for (LayoutUsage.GroupCrossing crossing : usage.crossings()) {
      LayoutUsage.GroupCrossing key = crossing.withBytes(0);
      putNewest(crossings, key, crossings.getOrDefault(key, 0L) + crossing.bytes());
    }
    for (LayoutUsage.LayoutRead read : usage.reads()) {
      netSavedBytes += read.savedBytes();
      update(read.table(), read.layout(), account -> account.read(jobs, read));
    }
  }

  public synchronized void addBuild(String table, String layout, long shuffled) {
    netSavedBytes -= SecondLayoutCostBenefit.TRANSFERS_PER_BUILD * shuffled;
    update(table, layout, account -> account.built(jobs, shuffled));
  }

  public synchronized void addRefresh(String table, String layout, long shuffled) {
    netSavedBytes -= SecondLayoutCostBenefit.TRANSFERS_PER_BUILD * shuffled;
    update(table, layout, account -> account.refreshed(jobs));
  }

  /**
   * How many jobs of users it has seen. This is the clock of every {@link RecurrenceStatistics}.
   */
  public synchronized long jobs() {
    return jobs;
  }

  /** What those jobs shuffled in all. */
  public synchronized long shuffledBytes() {
    return shuffledBytes;
  }

  /** What all second layouts have saved, less what building and refreshing them has cost. */
  public synchronized long netSavedBytes() {
    return netSavedBytes;
  }

  /** The demands that do not seem to have stopped. */
  public synchronized List<LayoutDemand> currentDemands() {
    return demands.entrySet().stream()
        .filter(entry -> !entry.getValue().hasStopped(jobs))
        .map(
            entry ->
                new LayoutDemand(
                    entry.getKey().layout(), entry.getKey().layoutVersion(), entry.getValue()))
        .toList();
  }

  /** What has moved between groups, summed for each of the latest pairs of tables. */
  public synchronized List<LayoutUsage.GroupCrossing> crossings(int pairs) {
    return crossings.reversed().entrySet().stream()
        .limit(pairs)
        .map(sum -> sum.getKey().withBytes(sum.getValue()))
        .toList();
  }

  public synchronized SecondLayoutCostBenefit account(String table, String layout) {
    return accounts.getOrDefault(new LayoutKey(table, layout), SecondLayoutCostBenefit.EMPTY);
  }

  /**
   * The keys on which jobs have repartitioned tables with exactly these field names, and the bytes
   * that they moved for each, the most first. Those tables may have been dropped since.
   */
  public synchronized List<ReaderKeys> readerKeys(List<Field> fields) {
    return readerKeys.getOrDefault(hashOfNames(fields), Map.of()).entrySet().stream()
        .map(keys -> new ReaderKeys(keys.getKey(), keys.getValue()))
        // Other names may have the same hash.
        .filter(keys -> keys.fields().stream().allMatch(field -> field < fields.size()))
        .sorted(Comparator.comparingLong(ReaderKeys::bytes).reversed())
        .limit(MOST_READER_KEYS)
        .toList();
  }

  /** This is stored in the job history, and Java specifies how both lists and strings hash. */
  static int hashOfNames(List<Field> fields) {
    return fields.stream().map(Field::name).toList().hashCode();
  }

  private void addExchange(LayoutUsage.ScanExchange exchange) {
    DemandKey key =
        new DemandKey(
            new LayoutProposal(
                exchange.table(),
                exchange.fields(),
                exchange.keys(),
                exchange.order(),
                exchange.byRange(),
                exchange.join()),
            exchange.layoutVersion());
    RecurrenceStatistics before = demands.getOrDefault(key, RecurrenceStatistics.startingAt(jobs));
    putNewest(demands, key, before.plus(jobs, exchange.bytes()));
    if (!exchange.byRange() && exchange.join().isEmpty()) {
      addReaderKeys(exchange);
    }
  }

  private void addReaderKeys(LayoutUsage.ScanExchange exchange) {
    Map<List<Integer>, Long> keys =
        readerKeys.getOrDefault(exchange.fieldNamesHash(), new HashMap<>());
    keys.merge(exchange.keys(), exchange.bytes(), Long::sum);
    putNewest(readerKeys, exchange.fieldNamesHash(), keys);
  }

  private void update(String table, String layout, UnaryOperator<SecondLayoutCostBenefit> change) {
    putNewest(accounts, new LayoutKey(table, layout), change.apply(account(table, layout)));
  }

  private static <K, V> void putNewest(SequencedMap<K, V> map, K key, V value) {
    map.putLast(key, value);
    if (map.size() > MOST_ENTRIES) {
      map.pollFirstEntry();
    }
  }
}
