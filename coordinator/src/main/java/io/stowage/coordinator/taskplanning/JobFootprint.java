package io.stowage.coordinator.taskplanning;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.GroupMirrors;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ClusterLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The workers that one attempt computes on. Their number follows its work, and never the size of
 * the cluster: it meets a further worker only if no quick one that it has met holds the data, or if
 * those would take more than a brief time.
 *
 * <p>Choices are remembered, so that the outputs of one partition stay on one worker from stage to
 * stage, and can be joined there.
 */
public final class JobFootprint {
  /** Slices get new leaders once a stage has this many times the work that the job should have. */
  private static final double SURPRISE = 4;

  /** A job of more than so many brief times is widely spread, and has large outputs in place. */
  private static final double MOST_BRIEF_TIMES_TO_MOVE = 32;

  /** How much quicker a worker must be to be preferred to one that the job has met. */
  private static final double COST_OF_GROUP_MEMBER = 2;

  private static final double COST_OF_STRANGER = 3;
  private static final double MOST_LUCK = 1.5;

  /** A worker that is so many times slower than another passes on the tasks that need no files. */
  private static final double CROWDED = 2;

  /** It has so many helpers, always the same ones, so that their connections stay in use. */
  private static final int HELPERS = 4;

  /** A stage on more than one worker in so many has no idle ones to turn to. */
  private static final int WORKERS_FOR_EACH_RELIEVED = 4;

  private record Spread(int tasks, int workers) {}

  private final DataLocations data;
  private final ClusterLoad load;
  private final SplittableRandom random;
  private final Set<WorkerId> used = new LinkedHashSet<>();
  private final Map<List<Integer>, List<Copyset>> leadersByPoints = new HashMap<>();
  private final Map<Spread, List<WorkerId>> receivers = new HashMap<>();
  private final Map<Long, Integer> mirrors = new HashMap<>();
  private final Multiset<String> machines = HashMultiset.create();
  private ClusterPlacement placement = ClusterPlacement.NONE;
  private double jobWork = 1;
  private double brief;
  private long tasks;

  /** Until it is told what to {@link #expect}, it spreads all work as far as it can. */
  public JobFootprint(DataLocations data, ClusterLoad load, long attempt) {
    this.data = data;
    this.load = load;
    this.random = new SplittableRandom(attempt);
  }

  /**
   * Says how much work the job has, in the unit of {@link WorkEstimate}, and how long a core may
   * compute before anybody notices.
   */
  public void expect(double work, Duration briefWork) {
    jobWork = Math.max(1, work);
    brief = (double) briefWork.toNanos();
  }

  /** Corrects the job's estimate by a stage whose inputs have been measured. */
  void learn(double stageWork) {
    if (stageWork > SURPRISE * Math.max(jobWork, brief)
        && jobWork < MOST_BRIEF_TIMES_TO_MOVE * brief) {
      leadersByPoints.clear();
      jobWork = stageWork;
    }
  }

  /** Counts the tasks of a stage that will run. The more a job has had, the less it is split. */
  public void addTasks(int count) {
    tasks += count;
  }

  long tasks() {
    return tasks;
  }

  ColocationGroup group() {
    return data.group();
  }

  void markUsed(WorkerId worker) {
    used.add(worker);
  }

  /** Whether a job should wait for this worker while another could do its work. */
  boolean isQuick(WorkerId worker) {
    return data.takesTasks(worker) && !load.isLagging(worker);
  }

  /**
   * The shift of the {@linkplain GroupMirrors mirror} of a group on which the job runs and writes.
   */
  int mirrorOf(ColocationGroup group) {
    if (data.mirrorAffinity().isEmpty() || data.topology().mirrorsOf(group).isEmpty()) {
      return mirrors.computeIfAbsent(group.id(), _ -> GroupMirrors.HOME);
    }
    return mirrors.computeIfAbsent(
        group.id(),
        id ->
            new MirrorChooser(data, worker -> paceOf(worker).slowness(), random)
                .choose(
                    group,
                    data.manifests().stream()
                        .flatMap(JobFootprint::parts)
                        .filter(
                            part ->
                                part.table()
                                    .layout()
                                    .slices()
                                    .filter(
                                        slices ->
                                            slices.group().id() == id
                                                && data.topology().placement().appliesTo(slices))
                                    .isPresent())
                        .toList(),
                    data.mirrorAffinity().getAsLong()));
  }

  /** The copysets of a group, on the job's mirror. */
  List<Copyset> homesOf(ColocationGroup group) {
    return data.topology().placement().homesOf(group.shiftedBy(mirrorOf(group)));
  }

  /** The copysets of a group, each starting with the member that should run its tasks. */
  List<Copyset> leadersOf(ColocationGroup group) {
    if (!placement.equals(data.topology().placement())) {
      leadersByPoints.clear();
    }
    placement = data.topology().placement();
    return leadersByPoints.computeIfAbsent(group.points(), _ -> chooseLeaders(group));
  }

  /** Neighbouring homes have one leader if no table of the job has a slice for each. */
  private List<Copyset> chooseLeaders(ColocationGroup group) {
    List<Copyset> homes = holdersOfInputs(group);
    int width =
        Stream.concat(
                Stream.of(group, data.group())
                    .filter(group::liesWith)
                    .map(it -> it.width(placement.slices())),
                data.manifests().stream()
                    .flatMap(JobFootprint::parts)
                    .flatMap(part -> slicesIn(group, part).stream())
                    .map(slices -> slices.isEvenHash() ? placement.widthOf(slices) : homes.size()))
            .reduce(1, Math::max);
    int stride = width < homes.size() && homes.size() % width == 0 ? homes.size() / width : 1;
    int count = homes.size() / stride;
    // A busy group's files are in every holder's cache, and its queues change faster than they are
    // heard.
    int turn =
        brief == 0 || data.topology().mirrorsOf(group).isEmpty()
            ? 0
            : random.nextInt(Copyset.COPIES);
    List<WorkerId> leaders =
        among(
            IntStream.range(0, count)
                .mapToObj(
                    i ->
                        new HolderBalancer.Share(
                            inTurn(homes.get(i * stride), turn), jobWork / count))
                .toList());
    return IntStream.range(0, homes.size())
        .mapToObj(
            i ->
                homes.get(i).members().contains(leaders.get(i / stride))
                    ? homes.get(i).ledBy(leaders.get(i / stride))
                    : homes.get(i))
        .toList();
  }

  private static List<WorkerId> inTurn(Copyset home, int turn) {
    return home.ledBy(home.members().get(turn % home.members().size())).members();
  }

  /** The worker for each of some tasks that can only run where their data is. */
  List<WorkerId> onHolders(List<HolderBalancer.Share> tasks) {
    if (!tasks.isEmpty()) {
      meetLeaders();
    }
    return among(tasks);
  }

  private List<WorkerId> among(List<HolderBalancer.Share> shares) {
    Set<WorkerId> met = new LinkedHashSet<>(used);
    leadersByPoints.values().forEach(homes -> homes.forEach(home -> met.add(home.first())));
    return HolderBalancer.assign(
        shares.stream()
            .map(share -> new HolderBalancer.Share(quickest(share.holders()), share.work()))
            .toList(),
        this::paceOf,
        met,
        brief,
        random);
  }

  /** Those of some holders that are quick, or else the next best. Never empty. */
  List<WorkerId> quickest(List<WorkerId> holders) {
    List<WorkerId> quick = holders.stream().filter(this::isQuick).toList();
    List<WorkerId> willing =
        quick.isEmpty() ? holders.stream().filter(data::takesTasks).toList() : quick;
    return willing.isEmpty() ? holders.subList(0, 1) : willing;
  }

  /** A job's first stages are often small, and should run where its large tables will be read. */
  private void meetLeaders() {
    if (data.manifests().stream().anyMatch(it -> slicesIn(data.group(), it).isPresent())) {
      leadersOf(data.group());
    }
  }

  /**
   * As {@link #anywhere}, but with the same answer for the same question while those workers are
   * quick.
   */
  List<WorkerId> receiversFor(int tasks, double work) {
    Spread spread = new Spread(tasks, workersFor(tasks, work));
    List<WorkerId> before = receivers.get(spread);
    if (before == null || before.isEmpty() || !before.stream().allMatch(this::takesNewWork)) {
      before = anywhere(tasks, work);
      receivers.put(spread, before);
    }
    return before;
  }

  /**
   * The worker for each of some tasks that could run on any, or nothing if no worker is quick.
   * Neighbouring tasks share a worker.
   */
  List<WorkerId> anywhere(int tasks, double work) {
    List<WorkerId> workers = nearestWorkers(workersFor(tasks, work));
    if (workers.isEmpty()) {
      return List.of();
    }
    double[] rates =
        workers.stream().map(this::paceOf).mapToDouble(it -> it.cores() / it.slowness()).toArray();
    int[] counts = new int[workers.size()];
    PriorityQueue<Integer> soonest =
        new PriorityQueue<>(
            Comparator.comparingDouble((Integer i) -> (counts[i] + 1) / rates[i])
                .thenComparing(Comparator.naturalOrder()));
    IntStream.range(0, counts.length).forEach(soonest::add);
    for (int task = 0; task < tasks; task++) {
      int next = soonest.remove();
      counts[next]++;
      soonest.add(next);
    }
    return IntStream.range(0, counts.length)
        .boxed()
        .flatMap(i -> Collections.nCopies(counts[i], workers.get(i)).stream())
        .toList();
  }

  /**
   * Finds a helper for each of a narrow stage's workers that other jobs crowd. A helper has no part
   * in the job's slices, so its files need one more copy, and it is taken only while links are
   * free.
   */
  public Map<WorkerId, WorkerId> helpersFor(Collection<WorkerId> workers) {
    Map<WorkerId, WorkerId> helpers = new HashMap<>();
    List<WorkerId> crowded =
        workers.stream()
            .filter(it -> paceOf(it).slowness() >= CROWDED && !load.networkMayDelay(it))
            .toList();
    List<RegisteredWorker> up = crowded.isEmpty() ? List.of() : data.topology().up();
    if (workers.size() * WORKERS_FOR_EACH_RELIEVED > up.size()) {
      return helpers;
    }
    Set<String> taken = new HashSet<>();
    workers.forEach(worker -> taken.add(paceOf(worker).machine()));
    for (WorkerId worker : crowded) {
      new SplittableRandom(worker.name().hashCode())
          .ints(HELPERS, 0, up.size())
          .mapToObj(i -> up.get(i).id())
          .filter(it -> takesNewWork(it) && !load.networkMayDelay(it))
          .filter(it -> !taken.contains(paceOf(it).machine()))
          .min(Comparator.comparingDouble(it -> paceOf(it).slowness()))
          .filter(it -> CROWDED * paceOf(it).slowness() <= paceOf(worker).slowness())
          .ifPresent(
              helper -> {
                taken.add(paceOf(helper).machine());
                helpers.put(worker, helper);
              });
    }
    return helpers;
  }

  boolean hasBusyLink() {
    return used.stream().anyMatch(load::networkMayDelay);
  }

  /**
   * Chooses so many relays from a group of receivers. Relay i is drawn from every count-th member,
   * starting at the i-th, so that each worker serves the same senders in job after job.
   */
  List<WorkerId> relaysAmong(List<WorkerId> receivers, int count) {
    List<WorkerId> members = receivers.stream().distinct().toList();
    int first = count * random.nextInt(Math.max(1, members.size() / count));
    List<WorkerId> quick = quickest(members);
    return IntStream.range(first, first + count)
        .mapToObj(
            i -> {
              WorkerId usual = members.get(i % members.size());
              return isQuick(usual) ? usual : quick.get(random.nextInt(quick.size()));
            })
        .toList();
  }

  /** Such tasks download their rows, so cores do not count: one link limits them all. */
  private int workersFor(int tasks, double work) {
    return brief == 0 || hasBusyLink()
        ? tasks
        : Math.clamp((long) Math.ceil(work / brief), 1, tasks);
  }

  /** The members of the job's group come before strangers, since they have connections already. */
  private List<WorkerId> nearestWorkers(int count) {
    meetLeaders();
    Map<WorkerId, Double> costs = new LinkedHashMap<>();
    used.forEach(worker -> costs.put(worker, 1.0));
    leadersByPoints
        .values()
        .forEach(homes -> homes.forEach(home -> costs.putIfAbsent(home.first(), MOST_LUCK)));
    if (!data.group().spansCluster() && !data.topology().placement().homes().isEmpty()) {
      homesOf(data.group()).stream()
          .flatMap(home -> home.members().stream())
          .forEach(worker -> costs.putIfAbsent(worker, COST_OF_GROUP_MEMBER));
    }
    List<RegisteredWorker> up = data.topology().up();
    int start = random.nextInt(Math.max(1, up.size()));
    IntStream.range(0, up.size())
        .mapToObj(i -> up.get((start + i) % up.size()).id())
        .filter(this::isQuick)
        .limit(2L * count * Math.ceilDiv(up.size(), Math.max(1, machines().elementSet().size())))
        .forEach(worker -> costs.putIfAbsent(worker, COST_OF_STRANGER));
    costs.keySet().removeIf(worker -> !takesNewWork(worker));
    costs.replaceAll(
        (worker, cost) -> cost * paceOf(worker).slowness() * random.nextDouble(1, MOST_LUCK));
    // Workers of one machine share its link, and often its cores.
    Multiset<String> taken = HashMultiset.create();
    for (WorkerId worker : cheapestFirst(costs)) {
      double place = 1 + taken.add(paceOf(worker).machine(), 1);
      costs.merge(worker, place, (cost, times) -> cost * times);
    }
    return cheapestFirst(costs).stream().limit(count).toList();
  }

  private static List<WorkerId> cheapestFirst(Map<WorkerId, Double> costs) {
    return costs.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A draining worker runs tasks only for the sake of data that it has. */
  private boolean takesNewWork(WorkerId worker) {
    return isQuick(worker)
        && data.topology().worker(worker).filter(it -> it.state() == WorkerState.UP).isPresent();
  }

  private WorkerPace paceOf(WorkerId worker) {
    Optional<WorkerSpec> spec = data.topology().worker(worker).map(RegisteredWorker::spec);
    String machine = spec.map(WorkerSpec::machine).orElse("");
    return new WorkerPace(
        machine,
        Math.max(1, machines().count(machine)),
        spec.map(WorkerSpec::cores).orElse(1),
        load.speed(worker),
        load.queueNow(worker),
        load.networkMayDelay(worker));
  }

  /** Each machine, once for each of its workers, as the attempt first saw them. */
  private Multiset<String> machines() {
    if (machines.isEmpty()) {
      data.topology().up().forEach(worker -> machines.add(worker.spec().machine()));
    }
    return machines;
  }

  /**
   * A group's copysets, each reduced to the members that have the attempt's input files. A new
   * member may need hours to receive them. Tasks that ran there meanwhile would produce rows on one
   * worker and have to join them with files on another.
   */
  private List<Copyset> holdersOfInputs(ColocationGroup group) {
    List<Copyset> homes = new ArrayList<>(homesOf(group));
    for (TableManifest part : data.manifests().stream().flatMap(JobFootprint::parts).toList()) {
      Optional<Scheme> slices = slicesIn(group, part);
      if (slices.isEmpty() || homes.isEmpty()) {
        continue;
      }
      for (DataFile file : part.files()) {
        int home =
            placement.indexOfSlice(
                slices.get(), file.interval().from().map(slices.get()::partitionOf).orElse(0));
        List<WorkerId> holders =
            homes.get(home).members().stream().filter(member -> data.holds(member, file)).toList();
        if (!holders.isEmpty()) {
          homes.set(home, new Copyset(holders));
        }
      }
    }
    return homes;
  }

  /** A table's slices, if they lie on the copysets of this group. */
  private Optional<Scheme> slicesIn(ColocationGroup group, TableManifest table) {
    return table
        .table()
        .layout()
        .slices()
        .filter(
            slices ->
                slices.group().liesWith(group) && data.topology().placement().appliesTo(slices));
  }

  private static Stream<TableManifest> parts(TableManifest table) {
    return Stream.concat(
        Stream.of(table),
        table.table().secondLayouts().stream()
            .map(SecondLayout::name)
            .filter(table.layouts()::containsKey)
            .map(name -> table.part(new TablePart.InLayout(name))));
  }
}
