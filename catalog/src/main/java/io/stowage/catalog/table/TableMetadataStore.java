package io.stowage.catalog.table;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.placement.Copyset;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Stores the tables and the pins on their versions. A file is <em>live</em> while a current, pinned
 * or kept version includes it.
 *
 * <p>A table is found by its {@linkplain StorageKeys key}.
 */
public final class TableMetadataStore {
  /** Commands from before this cluster version were refused as if every file were in the heap. */
  private static final int PAGING_VERSION = 6;

  private static final int MOST_HINTED_WORKERS = 100;
  private static final int UNPACKED_SHARE_OF_CAPACITY = 8;

  private final NavigableMap<String, TableVersionSet> versionSets = new TreeMap<>();
  private final NavigableMap<String, TableVersionSet> privateVersionSets = new TreeMap<>();
  private final LiveFileIndex liveFiles = new LiveFileIndex(this::versionsOf);
  private final Multiset<Long> pins = HashMultiset.create();

  /**
   * A cache of the tables' sizes. It is filled on demand, since only some tables count against a
   * limit.
   */
  private final Map<String, Long> sizes = new HashMap<>();

  private final UnaryOperator<String> nameOf;
  private final BiConsumer<Long, Set<WorkerId>> onLoss;
  private final IntSupplier clusterVersion;
  private final PagedSortedMap historyPages;
  private final KeptVersionStore keptVersions;
  private final SharedFieldCounter sharedFields = new SharedFieldCounter();
  private long heapBytes;
  private long pageableBytes;

  /**
   * {@code onLoss} is told the attempt that wrote any files that stop being live, and its {@link
   * #fewHoldersOf}.
   */
  public TableMetadataStore(
      Map<String, TableVersionSet> stored,
      HistoryImage history,
      UnaryOperator<String> nameOf,
      BiConsumer<Long, Set<WorkerId>> onLoss,
      IntSupplier clusterVersion) {
    this.nameOf = nameOf;
    this.onLoss = onLoss;
    this.clusterVersion = clusterVersion;
    stored.forEach(this::store);
    historyPages = history.pages().copy();
    liveFiles.load(historyPages, history);
    keptVersions = new KeptVersionStore(historyPages, liveFiles, this::changeFiles);
  }

  /** Where all parts of the tables' history are stored. */
  public PagedSortedMap historyPages() {
    return historyPages;
  }

  public HistoryImage historyImage() {
    return new HistoryImage(
        historyPages.copy(), liveFiles.kept().notPacked(), liveFiles.holdings().image());
  }

  /**
   * Follows each command, and moves a few of the kept files out of the heap.
   *
   * @param capacity as in {@code CatalogMemoryLimit}, or 0 for no limit
   */
  public void packKeptFiles(long capacity) {
    KeptFileStore kept = liveFiles.kept();
    if (clusterVersion.getAsInt() < SoftwareRelease.SHORT_COMMANDS_VERSION) {
      // An eviction of an old log goes by the index of the pages, which is not exact.
      while (!kept.notPacked().isEmpty()) {
        kept.packSome(0);
      }
    }
    kept.packSome(capacity == 0 ? Long.MAX_VALUE : capacity / UNPACKED_SHARE_OF_CAPACITY);
  }

  int clusterVersion() {
    return clusterVersion.getAsInt();
  }

  public NextVersionBuilder nextVersions() {
    return new NextVersionBuilder(this, nameOf, clusterVersion);
  }

  public ReplicaDirectory replicas() {
    return new ReplicaDirectory(this, liveFiles);
  }

  public DerivedDataKeeper derivedData() {
    return new DerivedDataKeeper(this, clusterVersion);
  }

  public KeptVersionStore keptVersions() {
    return keptVersions;
  }

  LiveFileIndex liveFiles() {
    return liveFiles;
  }

  /** A view of the published tables, by key. */
  public NavigableMap<String, TableVersionSet> versionSets() {
    return Collections.unmodifiableNavigableMap(versionSets);
  }

  /** A view of the temporary tables and of transactions' copies, by key. */
  public NavigableMap<String, TableVersionSet> privateVersionSets() {
    return Collections.unmodifiableNavigableMap(privateVersionSets);
  }

  /** The heap that all tables take. */
  public long heapBytes() {
    return heapBytes
        - (clusterVersion.getAsInt() < PAGING_VERSION ? 0 : pageableBytes)
        - (sharesFields() ? sharedFields.savedBytes() : 0);
  }

  /** The part of a table's size that it shares with a copy, until either is altered or renamed. */
  public long sharedHeapBytesOf(String key) {
    return table(key)
        .filter(_ -> sharesFields())
        .map(table -> sharedFields.savedBy(key, table))
        .orElse(0L);
  }

  private boolean sharesFields() {
    return clusterVersion.getAsInt() >= SoftwareRelease.SHARED_FIELDS_VERSION;
  }

  /** The heap that a table takes, if it shares nothing with others. */
  public long heapBytesOf(TableVersionSet table) {
    return table.heapBytes()
        - (clusterVersion.getAsInt() < PAGING_VERSION ? 0 : table.pageableBytes());
  }

  public TableVersionSet versionsOf(String name) {
    return setsFor(name).getOrDefault(name, TableVersionSet.EMPTY);
  }

  private Map<String, TableVersionSet> setsFor(String key) {
    return StorageKeys.isPrivate(key) ? privateVersionSets : versionSets;
  }

  public Optional<Table> table(String name) {
    return versionsOf(name).current().map(TableVersion::table);
  }

  public Optional<TableManifest> manifest(String name) {
    return versionsOf(name).current().map(versionsOf(name)::manifest);
  }

  /**
   * The size of one replica of a table's files, and of the second layouts that its users have
   * added. It is 0 if there is no such table.
   */
  public long bytes(String name) {
    return table(name).isEmpty() ? 0 : sizes.computeIfAbsent(name, this::countBytes);
  }

  private long countBytes(String name) {
    TableVersionSet versionSet = versionsOf(name);
    TableVersion version = versionSet.current().orElseThrow();
    Stream<StoredFileSet> layouts =
        version.table().secondLayouts().stream()
            .filter(layout -> !layout.automatic())
            .map(layout -> version.filesOf(layout).files());
    return Stream.concat(Stream.of(version.files(), version.deletionVectors().files()), layouts)
        .mapToLong(versionSet::bytes)
        .sum();
  }

  /** A table's own files and deletion vectors, as far as attempts after this number wrote them. */
  public Stream<DataFile> filesWrittenAfter(String key, long number) {
    TableVersionSet versionSet = versionsOf(key);
    return versionSet.current().stream()
        .flatMap(version -> Stream.of(version.files(), version.deletionVectors().files()))
        .flatMap(files -> versionSet.files(files.after(number)));
  }

  /** Returns the version of a table that an attempt has pinned, with all its second layouts. */
  public TableManifest pinnedManifest(String name, long attempt) {
    return versionsOf(name).manifest(versionsOf(name).pinnedBy(attempt));
  }

  /**
   * The same as Begin describes it, under the name that it had then, and with only the second
   * layouts whose names are {@code wanted}.
   */
  public ManifestPager.Opening openPinned(
      String key, String name, long attempt, Predicate<String> wanted, ManifestPager pager) {
    return pager.open(key, versionsOf(key), versionsOf(key).pinnedBy(attempt).named(name), wanted);
  }

  /** Keeps the version that was current when the attempt began, with its second layouts. */
  public void pin(String name, long attempt) {
    pins.add(versionsOf(name).pinnedBy(attempt).number());
  }

  /**
   * Stores a version from the history under {@link StorageKeys#ofPast}, for an attempt that is
   * about to pin it. It stays there, whatever becomes of the history, until the last such attempt
   * ends.
   */
  public void offerForPinning(TableVersion past) {
    long dataVersion = past.table().dataVersion();
    String key = StorageKeys.ofPast(dataVersion);
    if (versionsOf(key).versions().isEmpty()) {
      // Pins go by number, and the table may still have a version with the positive one.
      TableVersion version = past.copiedAs(past.table().name(), -dataVersion);
      store(
          key,
          new TableVersionSet(Optional.empty(), List.of(version), Map.of(), TableGoals.NONE)
              .with(liveFiles.groupsOf(version))
              .trimmed());
    }
  }

  /** Keeps the files of a table's current version live until the result is run. */
  public Runnable pinCurrent(String key) {
    long number = versionsOf(key).current().orElseThrow().number();
    pins.add(number);
    return () -> {
      pins.remove(number);
      store(key, versionsOf(key).pruned(this::isPinned));
    };
  }

  public void unpin(String name, long attempt) {
    pins.remove(versionsOf(name).pinnedBy(attempt).number());
    store(name, versionsOf(name).pruned(this::isPinned));
  }

  /** The numbers of the current versions of all published tables. */
  public List<Long> currentVersions() {
    return versionSets.values().stream()
        .flatMap(set -> set.current().stream())
        .map(TableVersion::number)
        .toList();
  }

  /** Keeps these versions of published tables, with their second layouts. */
  public void pinVersions(List<Long> numbers) {
    pins.addAll(numbers);
  }

  public void unpinVersions(List<Long> numbers) {
    numbers.forEach(pins::remove);
    for (String name : List.copyOf(versionSets.keySet())) {
      if (!versionsOf(name).retired().isEmpty()) {
        store(name, versionsOf(name).pruned(this::isPinned));
      }
    }
  }

  /**
   * Makes a new version current. Each of its files is either live, or was written by the attempt
   * that is being committed.
   *
   * @param number a number from the catalog's sequence that nothing else has
   */
  public void publish(String key, TableManifest manifest, long number) {
    publish(key, nextVersions().withPublished(key, manifest, number));
  }

  /**
   * Stores what {@link NextVersionBuilder#withChange} has returned, although the table may have
   * been pinned since.
   */
  public void publishChange(String key, TableVersionSet next) {
    TableVersionSet old = versionsOf(key);
    publish(
        key,
        old.current().filter(this::isPinned).isEmpty()
            ? next
            : new TableVersionSet(next.current(), old.versions(), next.groups(), next.goals())
                .with(old.groups().values()));
  }

  /** Stores what has just been made of the table. */
  public void publish(String key, TableVersionSet next) {
    sizes.remove(key);
    store(key, next);
  }

  /** Like {@link #copy}, with any rows appended, whose files are live already. */
  public void copyAndAppend(
      String from, String to, Optional<TableChange.Append> rows, long number) {
    publish(to, nextVersions().withCopy(from, to, rows, number));
  }

  /**
   * Makes the current version of one table the current version of another too. No file is copied,
   * and the versions that plans rely on stay the same.
   */
  public void copy(String from, String to, long number) {
    copyAndAppend(from, to, Optional.empty(), number);
  }

  /** Adds the goals of a table that a transaction's copy has just replaced. */
  public void inheritGoals(String key, TableGoals replaced) {
    store(key, versionsOf(key).with(versionsOf(key).goals().replacing(replaced)));
  }

  /** Has an erasure go on in a table that has got back files which it had not yet reached. */
  public void resumeErasure(String key, long through) {
    store(key, versionsOf(key).with(versionsOf(key).goals().erasingThrough(through)));
  }

  /** Gives the tables of an older release their goals. */
  public void assumeGoals() {
    for (String key : List.copyOf(versionSets.keySet())) {
      table(key).ifPresent(table -> store(key, versionsOf(key).with(TableGoals.assumedFor(table))));
    }
  }

  /** The tables whose current version has second layouts, in the order of their names. */
  public List<TableVersionSet> withSecondLayouts() {
    return keysWithSecondLayouts(versionSets).stream().map(this::versionsOf).toList();
  }

  List<String> keysWithSecondLayouts(Map<String, TableVersionSet> among) {
    return among.entrySet().stream()
        .filter(each -> each.getValue().current().filter(it -> !it.layouts().isEmpty()).isPresent())
        .map(Map.Entry::getKey)
        .sorted(Comparator.comparing(nameOf))
        .toList();
  }

  /** Has a table's current version carry the name that the table has now. */
  public void relabel(String key) {
    store(key, versionsOf(key).named(nameOf.apply(key)));
  }

  /** Moves all versions of a table to a key that has none. */
  public void changeKey(String from, String to) {
    sizes.remove(from);
    store(to, versionsOf(from));
    store(from, TableVersionSet.EMPTY);
  }

  public void drop(String name) {
    sizes.remove(name);
    store(name, versionsOf(name).succeededBy(Optional.empty()).pruned(this::isPinned));
  }

  boolean isPinned(TableVersion version) {
    return pins.contains(version.number());
  }

  /**
   * Stores a table whose versions and files are as they were. The caller counts the new holders.
   */
  void storeHolders(String key, TableVersionSet next) {
    setsFor(key).put(key, next);
  }

  private void store(String key, TableVersionSet next) {
    if (next.equals(versionsOf(key))) {
      return;
    }
    Map<Long, AttemptFileGroup> old = versionsOf(key).groups();
    Map<Long, Optional<AttemptFileGroup>> changed = new HashMap<>();
    for (long attempt : Sets.union(old.keySet(), next.groups().keySet())) {
      if (!Objects.equals(old.get(attempt), next.groups().get(attempt))) {
        changed.put(attempt, liveFiles.group(attempt));
      }
    }
    sharedFields.replace(key, table(key), next.current().map(TableVersion::table));
    heapBytes += next.heapBytes() - versionsOf(key).heapBytes();
    pageableBytes += next.pageableBytes() - versionsOf(key).pageableBytes();
    setsFor(key).compute(key, (_, _) -> next.versions().isEmpty() ? null : next);
    changed.forEach(
        (attempt, before) -> {
          boolean shared = liveFiles.keysOf(attempt).size() > 1 || liveFiles.kept().has(attempt);
          liveFiles.setHas(key, attempt, next.groups().containsKey(attempt));
          noteChange(attempt, before, old.containsKey(attempt), shared);
        });
  }

  /** Runs a change by which some of an attempt's kept files may die. */
  private void changeFiles(long attempt, Runnable change) {
    Optional<AttemptFileGroup> before = liveFiles.group(attempt);
    change.run();
    noteChange(attempt, before, true, true);
  }

  private void noteChange(
      long attempt, Optional<AttemptFileGroup> before, boolean mayLose, boolean shared) {
    Optional<AttemptFileGroup> after = liveFiles.group(attempt);
    liveFiles.holdings().recount(before, after);
    if (mayLose
        && !(shared
            && after
                .filter(
                    left ->
                        left.holderLists()
                            .changedSince(before.orElseThrow().holderLists())
                            .isEmpty())
                .isPresent())) {
      onLoss.accept(attempt, fewHoldersOf(before.orElseThrow()));
    }
  }

  /**
   * The workers that have a group's files. Empty if they are many, or if a copy may be on its way
   * to another.
   */
  private static Set<WorkerId> fewHoldersOf(AttemptFileGroup group) {
    Set<WorkerId> workers = new LinkedHashSet<>();
    for (List<WorkerId> holders : group.holderLists()) {
      workers.addAll(holders);
      if (holders.size() < Copyset.COPIES
          || Math.max(group.size(), workers.size()) > MOST_HINTED_WORKERS) {
        return Set.of();
      }
    }
    return ImmutableSet.copyOf(workers);
  }

  /** The published tables and the private ones, by key. */
  public Map<String, TableVersionSet> allVersionSets() {
    Map<String, TableVersionSet> all = new TreeMap<>(versionSets);
    all.putAll(privateVersionSets);
    return all;
  }
}
