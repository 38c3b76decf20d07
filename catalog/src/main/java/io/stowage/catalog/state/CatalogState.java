package io.stowage.catalog.state;

import io.stowage.catalog.access.Need;
import io.stowage.catalog.access.Rights;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.reply.LiveAttempts;
import io.stowage.catalog.reply.PartitionSummary;
import io.stowage.catalog.reply.Repairs;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.catalog.reply.TablesRead;
import io.stowage.catalog.request.Command;
import io.stowage.catalog.request.CopyCommand;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.catalog.request.Query;
import io.stowage.catalog.table.Lineage;
import io.stowage.catalog.table.RepairSurvey;
import io.stowage.catalog.table.Summaries;
import io.stowage.catalog.table.TableStore;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.Principal;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Spread;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.origin.Origin;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as a deterministic state machine. It reads no clock and does no I/O.
 *
 * <p>Commands take turns under one lock. A query holds it only to pick out immutable values, and
 * does any long work on them afterwards.
 */
public final class CatalogState {
  private static final int MAX_REPAIRS = 10_000;
  private static final int MANIFESTS_PER_PAGE = 16;
  private static final int FILES_PER_PAGE = 10_000;

  private final Counter counter;
  private final Roster roster;
  private final TableStore tables;
  private final Rights rights;
  private final JobBook book;
  private final JobRules jobs;
  private final CopyRules copies;
  private final Losses losses;

  private volatile Charter charter;
  private @Nullable RepairSurvey survey;

  public CatalogState() {
    this(CatalogImage.EMPTY);
  }

  public CatalogState(CatalogImage image) {
    counter = new Counter(image.head.counter());

    charter = image.head.charter();
    roster = new Roster(image.head.roster(), counter);
    losses = new Losses(image.head.losses(), counter);
    tables = new TableStore(image.lineages, losses::add);
    rights =
        new Rights(
            image.head.users(),
            image.head.owners(),
            image.head.grants(),
            name -> tables.table(name).isPresent());
    book = new JobBook(image.head.lastJob(), image.unfinished, image.history);
    jobs = new JobRules(counter, roster, tables, book, losses, rights);
    copies = new CopyRules(image.head.copies(), counter, roster, tables, jobs.liveAttempts());
  }

  public synchronized CatalogImage image() {
    var head =
        new CatalogImage.Head(
            charter,
            counter.last(),
            book.lastId(),
            roster.image(),
            copies.image(),
            losses.image(),
            rights.users(),
            rights.owners(),
            rights.grants());
    return new CatalogImage(
        head,
        List.copyOf(book.unfinished()),
        book.historyImage(),
        new TreeMap<>(tables.lineages()));
  }

  /**
   * Applies a command, or rejects it with a {@link StowageException}.
   *
   * @param now the time at which it was accepted, which may be before that of the last command
   */
  @SuppressWarnings("unchecked") // Each case answers with the type that its command declares.
  public synchronized <R> R apply(Command<R> command, CatalogTime now) {
    charter.requireRightful();

    Object reply =
        switch ((Command<?>) command) {
          case JobCommand<?> job -> jobs.apply(job, now);
          case NodeCommand<?> node -> applyToNodes(node, now.millis());
          case CopyCommand copy -> copies.apply(copy);
        };
    return (R) reply;
  }

  @SuppressWarnings("unchecked") // Each case answers with the type that its query declares.
  public <R> R read(Query<R> query) {
    charter.requireRightful();
    return (R) prepare(query).get();
  }

  /** Empty until a node has registered. It never falls, and reading it takes no lock. */
  public OptionalInt clusterVersion() {
    int version = roster.clusterVersion();
    return version == Roster.UNFOUNDED ? OptionalInt.empty() : OptionalInt.of(version);
  }

  /**
   * Whether this catalog has that origin. Once true it stays true, so a follower can answer it too.
   */
  public boolean stemsFrom(Origin origin) {
    return charter.origin().equals(Optional.of(origin));
  }

  private Object applyToNodes(NodeCommand<?> command, long now) {
    return switch (command) {
      case NodeCommand.Present(Origin remembered) -> {
        charter = charter.shown(remembered);
        yield charter.require(remembered);
      }
      case NodeCommand.RegisterWorker register -> roster.register(register, now);
      case NodeCommand.ReportInventory inventory -> admit(inventory, now);
      case NodeCommand.DeclareWorkerDead dead -> roster.declareDead(dead, now);
      case NodeCommand.Drain drain -> roster.drain(drain, now);
      case NodeCommand.Rebalance rebalance -> roster.rebalance(rebalance, now);
      case NodeCommand.RegisterCoordinator register -> {
        charter = charter.founded(new Origin(now, register.token()));
        yield roster.register(register);
      }
      case NodeCommand.DeclareCoordinatorDead(CoordinatorId id) -> roster.declareDead(id);
      case NodeCommand.RaiseClusterVersion(int version) -> roster.raiseClusterVersion(version);
    };
  }

  private Worker admit(NodeCommand.ReportInventory inventory, long now) {
    Worker worker = roster.worker(inventory.worker());
    if (worker.incarnation() != inventory.incarnation() || worker.state() != WorkerState.JOINING) {
      return worker;
    }
    copies.correct(worker.id(), inventory.files());
    return roster.admit(worker, now);
  }

  private synchronized Supplier<?> prepare(Query<?> query) {
    return switch (query) {
      case Query.ReadTables(Principal user, List<Need> needs) -> ready(tablesFor(user, needs));
      case Query.ReadManifest(String name) -> manifest(name);
      case Query.ListManifests(String after) -> manifests(after);
      case Query.ListTables(String after, int limit) -> summaries(after, limit);
      case Query.ListPartitions(String name) -> partitions(name);
      case Query.FindAlike(Layout layout) -> alike(layout);
      case Query.ReadJob(long id) -> book.find(id);
      case Query.FindEnded(List<Long> ids) -> book.endedAmong(ids);
      case Query.ListJobs page -> book.page(page);
      case Query.ReadTopology(long known) ->
          ready(known == roster.version() ? Optional.empty() : Optional.of(roster.topology()));
      case Query.CountJobs() -> ready(jobs.demand());
      case Query.ReadUser(String name) -> ready(rights.find(name));
      case Query.ListUsers() -> ready(rights.users());
      case Query.ListGrants() -> ready(rights.grants());
      case Query.ReadSight(Principal user) -> ready(rights.sight(user));
      case Query.ReadOrigin() -> ready(charter.origin());
      case Query.CountHoldings() -> ready(tables.holdings());
      case Query.FindRepairs(int limit) -> repairs(Math.clamp(limit, 0, MAX_REPAIRS));
      case Query.FindGarbage(WorkerId worker, long since, List<FileId> files) ->
          ready(copies.garbage(worker, files, losses.since(since)));
      case Query.ListLiveAttempts() ->
          ready(new LiveAttempts(counter.last(), new TreeSet<>(jobs.liveAttempts().keySet())));
    };
  }

  private TablesRead tablesFor(Principal user, List<Need> needs) {
    rights.require(user, needs);
    return new TablesRead(
        needs.stream()
            .map(Need::table)
            .distinct()
            .flatMap(name -> tables.table(name).stream())
            .toList(),
        roster.version());
  }

  private Supplier<Optional<Manifest>> manifest(String name) {
    Lineage lineage = tables.lineage(name);
    return () -> lineage.current().map(lineage::manifest);
  }

  private Supplier<List<Manifest>> manifests(String after) {
    List<Lineage> candidates = tablesAfter(after, MANIFESTS_PER_PAGE);
    return () -> {
      List<Manifest> page = new ArrayList<>();
      for (int files = 0; page.size() < candidates.size() && files < FILES_PER_PAGE; ) {
        Lineage next = candidates.get(page.size());
        page.add(next.manifest(next.current().orElseThrow()));
        files += page.getLast().files().size();
      }
      return page;
    };
  }

  private List<Lineage> tablesAfter(String after, int limit) {
    return tables.lineages().tailMap(after, false).values().stream()
        .filter(lineage -> lineage.current().isPresent())
        .limit(limit)
        .toList();
  }

  private Supplier<List<TableSummary>> summaries(String after, int limit) {
    List<Lineage> page = tablesAfter(after, Math.clamp(limit, 0, Query.MAX_PAGE));
    Topology topology = roster.topology();
    List<String> owners =
        page.stream()
            .map(lineage -> rights.ownerOf(lineage.current().orElseThrow().table().name()))
            .toList();
    return () ->
        IntStream.range(0, page.size())
            .mapToObj(i -> Summaries.table(page.get(i), owners.get(i), topology))
            .toList();
  }

  private Supplier<List<PartitionSummary>> partitions(String name) {
    Supplier<Optional<Manifest>> manifest = manifest(name);
    Topology topology = roster.topology();
    return () ->
        manifest.get().map(found -> Summaries.partitions(found, topology)).orElse(List.of());
  }

  private Supplier<List<Layout>> alike(Layout layout) {
    List<Table> alike =
        tables.lineages().keySet().stream()
            .flatMap(name -> tables.table(name).stream())
            .filter(
                table ->
                    table.layout().spread() instanceof Spread.Partitioned other
                        && layout.spread() instanceof Spread.Partitioned own
                        && own.scheme().routing().equals(other.scheme().routing()))
            .toList();
    return () ->
        alike.stream()
            .sorted(Comparator.comparingLong(Table::layoutVersion))
            .map(Table::layout)
            .distinct()
            .limit(Query.MAX_PAGE)
            .toList();
  }

  private Supplier<Repairs> repairs(int limit) {
    if (survey == null || survey.topologyVersion() != roster.version()) {
      survey = new RepairSurvey(roster.topology());
    }
    RepairSurvey current = survey;
    List<Lineage> lineages = List.copyOf(tables.lineages().values());
    BiPredicate<WorkerId, FileId> barred = copies.barred();
    long asOf = counter.last();
    return () -> new Repairs(asOf, current.find(lineages, limit, barred));
  }

  private static Supplier<Object> ready(Object reply) {
    return () -> reply;
  }
}
