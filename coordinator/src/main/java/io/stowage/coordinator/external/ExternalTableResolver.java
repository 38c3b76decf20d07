package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.iceberg.IcebergAppendTarget;
import io.stowage.iceberg.IcebergTableName;
import io.stowage.iceberg.PinnedTables;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.limit.ListingLimit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Opens the external tables that one attempt names, with the rights of its user or of a view's
 * owner, and keeps them so that all its scans of one see the same files. For one thread.
 */
public final class ExternalTableResolver {
  private static final int MOST_NOTICES = 100;

  private final Supplier<List<UsableLocation>> locations;
  private final Function<String, List<UsableLocation>> locationsOfView;
  private final Map<String, ExternalTable> opened = new HashMap<>();
  private final Map<String, IcebergAppendTarget> appendTargets = new HashMap<>();
  private final PinnedTables pinned = new PinnedTables();
  private final Map<Location, PostgresSnapshot> snapshots = new HashMap<>();

  /** By endpoint, since two stores may each have a bucket of one name. */
  private final Map<Optional<String>, PinnedFiles> listings = new HashMap<>();

  private List<Scan> scans = List.of();
  private Optional<NightListing> listing = Optional.empty();
  private Supplier<Set<String>> hiddenFiles = Set::of;
  private Optional<List<StoredObject>> onlyFiles = Optional.empty();
  private boolean trustsClaims = true;
  private boolean limitsTime = true;

  /** The locations are asked for only if a statement needs one. */
  public ExternalTableResolver(
      Catalog catalog, UserIdentity user, Map<String, UserIdentity> viewOwners) {
    Map<UserIdentity, List<UsableLocation>> byOwner = new HashMap<>();
    this.locationsOfView =
        view ->
            byOwner.computeIfAbsent(
                Objects.requireNonNull(viewOwners.get(view)),
                owner -> catalog.call(new CatalogQuery.ListLocations(owner)));
    this.locations = Suppliers.memoize(() -> catalog.call(new CatalogQuery.ListLocations(user)));
  }

  /** Makes all tables that are opened from now on claim nothing about their files. */
  public void distrustClaims() {
    trustsClaims = false;
  }

  /** Lets all tables that are opened from now on take any time to list and open their files. */
  public void allowSlowPlanning() {
    limitsTime = false;
  }

  /** False once an earlier attempt has met {@link SqlState#FALSE_FILE_CLAIM}. */
  public boolean trustsClaims() {
    return trustsClaims;
  }

  /** Empty unless the name is an {@link ExternalTableName}. */
  public Optional<Table> find(String name) {
    try {
      return listOrOpen(name);
    } catch (StowageException e) {
      throw ExternalTableName.parse(name).filter(this::isClosed).isPresent()
          ? ClosedFileErrors.withoutValues(e)
          : e;
    }
  }

  private Optional<Table> listOrOpen(String name) {
    return ExternalTableName.parse(name)
        .map(
            call ->
                listing.isPresent() && !ExternalTableName.takesNames(call.function())
                    ? listing.get().list(name, locationOf(call), urlsOf(call), clockFor(call))
                    : opened.computeIfAbsent(name, _ -> open(call)).table());
  }

  /** Has every call that is opened from now on read just these files, which its URL has had. */
  public void readOnly(List<StoredObject> files) {
    onlyFiles = Optional.of(files);
    limitsTime = false;
  }

  /** The files that a call would read now, however long they take to list. There may be none. */
  public List<StoredObject> listFiles(ExternalTableName call) {
    return ExternalFileLister.listIfAny(
        locationOf(call), urlsOf(call).getFirst(), PinnedFiles.watched(), ListingLimit.UNTIMED);
  }

  /** Has files only listed from now on, so a statement can be bound but not planned. */
  public void listOnly(NightListing into) {
    listing = Optional.of(into);
  }

  /**
   * The table that binding finds under the name of the Iceberg table that a statement appends to.
   */
  public Optional<Table> findTarget(String name, SqlStatement statement) {
    SqlStatement explained =
        statement instanceof SqlStatement.Explain explain ? explain.statement() : statement;
    if (explained instanceof SqlStatement.WriteToIceberg append
        && !append.creates()
        && append.table().toString().equals(name)) {
      List<Field> fields = appendTarget(append).fields();
      return Optional.of(
          Table.external(
              name,
              fields,
              ExternalTable.unclaimedLayout(0),
              TableStatistics.empty(fields.size())));
    }
    return Optional.empty();
  }

  public IcebergAppendTarget appendTarget(SqlStatement.WriteToIceberg append) {
    boolean listsColumns =
        append.write() instanceof SqlStatement.Insert insert && !insert.columns().isEmpty();
    IcebergTableName name = icebergTable(append.table(), Privilege.INSERT);
    return appendTargets.computeIfAbsent(
        append.table().toString(),
        _ -> CancellableIo.call(() -> IcebergAppendTarget.open(name, listsColumns)));
  }

  /** Throws unless the table's location grants the privilege. */
  public IcebergTableName icebergTable(IcebergTableReference table, Privilege privilege) {
    return new IcebergTableName(
        locationNamed(table.location(), table.toString(), privilege), table.path());
  }

  private Location locationNamed(String name, String table, Privilege privilege) {
    UsableLocation usable =
        locations.get().stream()
            .filter(each -> each.location().name().equals(name))
            .findAny()
            .orElseThrow(
                () ->
                    new StowageException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "%s is out of reach, since \"%s\" is neither this database nor a location that you were granted"
                            .formatted(table, name)));
    if (!usable.allows(privilege)) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for %s; ask a superuser to GRANT %s ON LOCATION"
              .formatted(table, privilege));
    }
    return usable.location();
  }

  /** Must be called between binding a query and optimizing it. */
  public void prepareFor(LogicalQuery query) {
    if (opened.isEmpty()) {
      return;
    }
    scans =
        query
            .nodes()
            .map(LogicalPlan::operator)
            .filter(Scan.class::isInstance)
            .map(Scan.class::cast)
            .filter(scan -> opened.containsKey(scan.table()))
            .toList();
    try {
      opened.forEach(
          (name, table) ->
              table.prepareFor(scans.stream().filter(scan -> scan.table().equals(name)).toList()));
    } catch (StowageException e) {
      throw closedFileErrors().screen(e);
    }
  }

  private String fingerprint() {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (Scan scan : scans) {
      ExternalTable table = Objects.requireNonNull(opened.get(scan.table()));
      if (table instanceof IcebergExternalTable) {
        // Its columns can change while its files stay the same.
        hasher.putString(table.table().fields().toString(), UTF_8);
      }
      table
          .files(scan)
          .forEach(file -> hasher.putString(file.object() + " " + file.deletes(), UTF_8));
    }
    return scans.isEmpty() ? "" : ExternalTable.FINGERPRINT + hasher.hash() + "\n";
  }

  /** Has all folders and globs that are opened from now on pass over some URLs. */
  public void hide(Supplier<Set<String>> urls) {
    hiddenFiles = Suppliers.memoize(urls::get);
  }

  /** The lines of EXPLAIN that say what was decided about the files. */
  public String notes() {
    return Stream.concat(
                listings.values().stream().flatMap(PinnedFiles::notes),
                new TreeMap<>(opened).values().stream().flatMap(table -> table.notes().stream()))
            .map(note -> ExternalTable.NOTE + note.replaceAll("\\R", " ") + "\n")
            .collect(Collectors.joining())
        + fingerprint();
  }

  /** What the client should hear about how the files are read. */
  public List<String> notices() {
    return new TreeMap<>(opened)
        .entrySet().stream()
            .filter(
                table -> ExternalTableName.parse(table.getKey()).stream().noneMatch(this::isClosed))
            .flatMap(table -> table.getValue().notices().stream())
            .distinct()
            .limit(MOST_NOTICES)
            .toList();
  }

  /** For the files that have been opened so far. */
  public ClosedFileErrors closedFileErrors() {
    return new ClosedFileErrors(
        opened.keySet().stream()
            .flatMap(name -> ExternalTableName.parse(name).stream())
            .filter(this::isClosed)
            .map(call -> locationOf(call).url())
            .toList());
  }

  /** Whether the user may read a call's files only through its view. */
  private boolean isClosed(ExternalTableName call) {
    return call.view().isPresent() && !mayRead(call);
  }

  /** The tables that have been opened, by name. */
  public Map<String, ExternalTable> opened() {
    return Map.copyOf(opened);
  }

  /** The URLs of the opened files as they were written, and the locations of Iceberg tables. */
  public List<String> sources() {
    return sources(List::getFirst);
  }

  /** Likewise, with the whole names of Iceberg tables. */
  public List<String> openedNames() {
    return sources(parts -> String.join(".", parts));
  }

  private List<String> sources(Function<List<String>, String> ofIcebergTable) {
    return opened.keySet().stream()
        .flatMap(name -> ExternalTableName.parse(name).stream())
        .flatMap(
            call ->
                ExternalTableName.takesNames(call.function())
                    ? Stream.of(ofIcebergTable.apply(call.urls()))
                    : call.urls().stream().map(ExternalUrls::literal))
        .distinct()
        .sorted()
        .toList();
  }

  /** The innermost location that has a canonical URL under it, and grants the privilege. */
  public Location location(String url, Privilege privilege) {
    return location(locations.get(), url, privilege);
  }

  /** Whether the user could make a view's call herself. */
  public boolean mayRead(ExternalTableName call) {
    return urlsOf(call).stream()
        .allMatch(url -> locationAmong(locations.get(), url, Privilege.SELECT).isPresent());
  }

  private static Location location(List<UsableLocation> usable, String url, Privilege privilege) {
    return locationAmong(usable, url, privilege)
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied for %s; ask a superuser to CREATE LOCATION for it, and to GRANT %s ON LOCATION"
                        .formatted(url, privilege)));
  }

  static Optional<Location> locationAmong(
      List<UsableLocation> locations, String url, Privilege privilege) {
    return locations.stream()
        .filter(usable -> usable.allows(privilege))
        .map(UsableLocation::location)
        .filter(location -> location.contains(url))
        .max(Comparator.comparingInt(location -> location.url().length()));
  }

  private LongSupplier clockFor(ExternalTableName call) {
    return ExternalReadOptions.allowsSlowPlanning(call) || !limitsTime || !trustsClaims
        ? ListingLimit.UNTIMED
        : System::nanoTime;
  }

  private static List<String> urlsOf(ExternalTableName call) {
    return call.urls().stream().map(ExternalUrls::literal).toList();
  }

  private Location locationOf(ExternalTableName call) {
    List<String> urls = urlsOf(call);
    List<UsableLocation> usable = call.view().map(locationsOfView).orElseGet(locations);
    Location location = location(usable, urls.getFirst(), Privilege.SELECT);
    for (String url : urls) {
      if (!location(usable, url, Privilege.SELECT).equals(location)) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "%s is not under %s, as the first URL is; combine two calls with UNION ALL"
                .formatted(url, location));
      }
    }
    return location;
  }

  private ExternalTable open(ExternalTableName call) {
    LongSupplier nanos = clockFor(call);
    if (ExternalTableName.takesNames(call.function()) && call.urls().size() != 2) {
      throw new StowageException(
          SqlState.UNDEFINED_FUNCTION,
          "%1$s takes the names of a location and a table, as in %1$s('lake', 'sales.orders')"
              .formatted(call.function()));
    }
    if (call.function().equals(ExternalTableName.READ_POSTGRES)) {
      Location database =
          locationNamed(call.urls().getFirst(), call.urls().getLast(), Privilege.SELECT);
      return CancellableIo.call(
          () ->
              new PostgresExternalTable(
                  call, snapshots.computeIfAbsent(database, PostgresSnapshot::new)));
    }
    if (call.function().equals(ExternalTableName.READ_ICEBERG)) {
      var table = new IcebergTableReference(call.urls().getFirst(), call.urls().getLast());
      IcebergTableName name = icebergTable(table, Privilege.SELECT);
      return CancellableIo.call(
          () -> new IcebergExternalTable(call, name, pinned, trustsClaims, nanos));
    }
    List<String> urls = urlsOf(call);
    Location location = locationOf(call);
    PinnedFiles files =
        listings.computeIfAbsent(
            location.option(Location.ENDPOINT), _ -> new PinnedFiles(hiddenFiles.get(), true));
    return CancellableIo.call(
        () ->
            pruned(call, location, urls, files, nanos)
                .orElseGet(
                    () ->
                        ListedFilesTable.open(
                            call,
                            () ->
                                onlyFiles.orElseGet(
                                    () -> ExternalFileLister.list(location, urls, files, nanos)),
                            location,
                            List.of(location.url()),
                            trustsClaims ? CsvTrust.SAMPLE_AND_CUTS : CsvTrust.SAMPLE,
                            nanos)));
  }

  private static Optional<ExternalTable> pruned(
      ExternalTableName call,
      Location location,
      List<String> urls,
      PinnedFiles pinned,
      LongSupplier nanos) {
    ExternalReadOptions options = ExternalReadOptions.of(call);
    if (urls.size() > 1
        || call.filenameColumn().isPresent()
        || options.csv().filter(csv -> csv.maxBadLines() > 0 || csv.returnsBadLines()).isPresent()
        || nanos.equals(ListingLimit.UNTIMED)
        || !options.hivePartitioning()) {
      return Optional.empty();
    }
    String url = urls.getFirst();
    ObjectStore store = ObjectStore.of(location);
    try {
      return store
          .browser()
          .filter(_ -> !ExternalUrls.nameOf(url).matches(".*[.](parquet|csv|gz|zst)|.*[*?].*"))
          .flatMap(browser -> PartitionFolderSurvey.of(browser, url, nanos))
          .filter(_ -> store.findFile(url).isEmpty())
          .map(
              survey ->
                  new PrunedFolderTable(
                      call,
                      location,
                      survey,
                      folders ->
                          ExternalFileLister.listWithin(location, url, folders, pinned, nanos),
                      nanos));
    } catch (StowageException e) {
      // Another file may have a declared column, and one file can be read without the right to
      // list.
      if (e.state() != SqlState.UNDEFINED_COLUMN && e.state() != SqlState.INSUFFICIENT_PRIVILEGE) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
