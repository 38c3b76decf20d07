package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.codec.CatalogRequestCodec;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.OvergrownTable;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRead;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.catalog.schema.CatalogMemoryLimit;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What one user can make the catalog hold, send and compute. */
class CatalogMemoryLimitTest {
  private static final int MB = 1 << 20;
  private static final String OK = "ok";
  private static final String NO_ROOM = "53400";
  private static final Layout LOOSE = new Layout(new TablePartitioning.Unpartitioned(1), List.of());

  private CatalogState state = new CatalogState();
  private long capacity = 80 * MB;
  private SessionScope scope = SessionScope.NONE;

  private final Catalog catalog =
      new Catalog() {
        @Override
        public <R> R call(CatalogRequest<R> request) {
          return switch (request) {
            case CatalogCommand<R> command ->
                state.apply(command, CatalogTime.exactly(1), capacity);
            case CatalogRead<R> query -> state.read(query);
          };
        }
      };

  private final CatalogTestDriver s = new CatalogTestDriver(catalog, 3);

  @BeforeEach
  void createUsers() {
    var toAll =
        new AccessCommand.Privileges(
            List.of(Privilege.CREATE),
            List.of(Privilege.PUBLIC_SCHEMA, Privilege.DATABASE),
            List.of("public"));
    catalog.call(
        new JobCatalogCommand.RunAccessCommand(
            submission("admin"), new AccessCommand.GrantPrivileges(toAll)));
    List.of("ann", "mal").forEach(this::createUser);
  }

  @Test
  void oneDefinitionIsLimited() {
    assertThat(createWide("mal", "t", 9 * MB)).isEqualTo("54000");
    assertThat(createWide("mal", "t", 1)).isEqualTo(OK);
    assertThat(comment("mal", "t", Optional.of("x".repeat(9 * MB)))).isEqualTo("54000");
  }

  @Test
  void aUsersRetentionsKeepOnlySoManyRecords() {
    capacity = 20 * MB;
    var retain = new SchemaCommand.SetRetention("t", OptionalLong.of(1L << 40), false);
    IntFunction<String> rename =
        i ->
            run(
                "mal",
                new SchemaCommand.RenameObject(
                    ObjectKind.TABLE, i == 0 ? "t" : "t" + i, "t" + (i + 1), false));
    assertThat(createWide("mal", "t", MB)).isEqualTo(OK);
    assertThat(run("mal", retain)).isEqualTo(OK);
    int kept = untilRefused(100, rename);
    assertThat(kept).isBetween(35, 41);
    assertThat(
            change(
                "mal", "t" + kept, _ -> new TableChange.Replace(CatalogTestDriver.unpartitioned())))
        .isEqualTo(NO_ROOM);

    assertThat(createWide("ann", "t", MB)).isEqualTo(OK);
    assertThat(run("ann", retain)).isEqualTo(OK);
    assertThat(change("mal", "t" + kept, _ -> new TableChange.Drop())).isEqualTo(OK);
    assertThat(run("mal", new SchemaCommand.UndropTable("t" + kept))).isEqualTo(OK);
  }

  @Test
  void aUserLeavesRoomForOthersAndCanAlwaysDrop() {
    assertThat(untilRefused(100, i -> createWide("mal", "t" + i, MB / 2))).isBetween(65, 70);
    assertThat(comment("mal", "t0", Optional.of("x".repeat(MB)))).isEqualTo(NO_ROOM);
    assertThat(run("mal", view("v", MB))).isEqualTo(NO_ROOM);
    assertThat(createWide("ann", "a", MB)).isEqualTo(OK);

    // A member that starts from a snapshot counts the same.
    state = new CatalogState(state.image());
    assertThat(createWide("mal", "more", MB / 2)).isEqualTo(NO_ROOM);
    assertThat(untilRefused(100, i -> createWide("admin", "u" + i, MB / 2))).isBetween(5, 12);

    begin();
    assertThat(change("mal", "t0", _ -> new TableChange.Drop())).isEqualTo(OK);
    assertThat(run("mal", new SchemaCommand.CommitTransaction())).isEqualTo(OK);
    scope = SessionScope.NONE;
    assertThat(createWide("ann", "b", MB / 2)).isEqualTo(OK);
    capacity = MB;
    assertThat(change("mal", "t1", _ -> new TableChange.Drop())).isEqualTo(OK);
  }

  @Test
  void theBoundsThatATablesFilesReferToCount() {
    Scheme slices = Scheme.hash(List.of(DataType.BIGINT), 7);
    IntFunction<String> createTiny =
        i -> {
          Scheme scheme = Scheme.hash(List.of(DataType.BIGINT), 1_048_573 - 7 * i);
          var routed = new TablePartitioning.Partitioned(scheme, List.of(0), slices);
          return createFilled(
              "mal", "t" + i, new Layout(routed, List.of()), List.of(scheme.interval(0)));
        };
    assertThat(untilRefused(12, createTiny)).isEqualTo(8);
  }

  @Test
  void theCopiesOfTransactionsCount() {
    createWide("mal", "t", 5 * MB);
    IntFunction<String> rename =
        _ -> {
          begin();
          return run("mal", new SchemaCommand.RenameObject(ObjectKind.TABLE, "t", "u", false));
        };
    assertThat(untilRefused(20, rename)).isEqualTo(5);
  }

  @Test
  void oneUsersOpenTransactionsLeaveOthersRoom() {
    var _ = untilRefused(100, i -> createWide("mal", "t" + i, MB / 2));
    createWide("ann", "a", 1);
    IntFunction<String> keepOpen =
        _ -> {
          begin();
          var plan = new JobReadWriteSet(List.of(), Optional.of("t0"));
          try {
            var reply =
                (SubmitReply.Recorded)
                    catalog.call(
                        new JobCatalogCommand.Submit(submission("mal"), Optional.of(plan)));
            return reply.job().ended() ? NO_ROOM : OK;
          } catch (StowageException e) {
            return e.state().code();
          }
        };
    assertThat(untilRefused(40, keepOpen)).isPositive();

    begin();
    assertThat(change("ann", "a", _ -> new TableChange.Drop())).isEqualTo(OK);
    assertThat(createWide("ann", "b", MB / 2)).isEqualTo(OK);
  }

  @Test
  void aFullCatalogLetsOneTransactionTruncateAllTables() {
    int tables = untilRefused(100, i -> createWide("mal", "t" + i, 2 * MB));
    begin();
    assertThat(untilRefused(tables, i -> change("mal", "t" + i, _ -> new TableChange.Truncate())))
        .isEqualTo(tables);
    SessionScope open = scope;

    scope = SessionScope.NONE;
    assertThat(createWide("ann", "a", MB)).isEqualTo(OK);
    assertThat(new CatalogState(state.image()).usedBytes()).isEqualTo(state.usedBytes());

    scope = open;
    assertThat(run("mal", new SchemaCommand.CommitTransaction())).isEqualTo(OK);
  }

  @Test
  void aTableThatStopsSharingItsColumnsWithACopyNeedsRoomForThem() {
    int tables = untilRefused(100, i -> createWide("admin", "t" + i, 2 * MB));
    begin();
    var _ = untilRefused(tables, i -> change("admin", "t" + i, _ -> new TableChange.Truncate()));
    scope = SessionScope.NONE;
    var other =
        TableChange.TableContents.empty(
            List.of(new Field("y".repeat(2 * MB), DataType.BIGINT)), LOOSE);

    assertThat(change("admin", "t0", _ -> new TableChange.Replace(other))).isEqualTo(NO_ROOM);
    assertThat(run("admin", new SchemaCommand.RenameObject(ObjectKind.TABLE, "t0", "u0", false)))
        .isEqualTo(NO_ROOM);
    assertThat(state.usedBytes()).isLessThan(capacity);
  }

  @Test
  void alteringNothingBetweenTruncatesDoesNotGrowAFullCatalog() {
    createWide("admin", "t", MB);
    capacity = state.usedBytes();
    Field only = s.table("t").fields().getFirst();
    Field same = only.withIdentity(Optional.of(only.identityAt(0)));
    Field more = new Field("more", only.type()).withIdentity(Optional.of(only.identityAt(1)));
    Function<List<Field>, String> alter =
        fields ->
            change(
                "admin",
                "t",
                _ -> new TableChange.AlterFields(s.table("t").layoutVersion(), fields, false));

    for (int round = 0; round < 20; round++) {
      assertThat(change("admin", "t", _ -> new TableChange.Truncate())).isEqualTo(OK);
      assertThat(alter.apply(List.of(same))).isEqualTo(OK);
      assertThat(alter.apply(List.of(same, more))).isEqualTo(NO_ROOM);
    }

    assertThat(state.usedBytes()).isEqualTo(capacity);
  }

  @Test
  void theListOfOvergrownTablesRepeatsNoBounds() {
    Scheme original = ranges(DataType.BIGINT, 2, 0, Value.Whole::new);
    List<RoutingPoint> more = ranges(DataType.BIGINT, 1000, 1, Value.Whole::new).bounds();
    createFilled("mal", "grown", CatalogTestDriver.partitioned(original.grownAt(more)), List.of());
    createFilled("mal", "t", CatalogTestDriver.partitioned(original), List.of());
    Table t = s.table("t");
    change(
        "mal",
        "t",
        job ->
            new TableChange.Append(
                t.layoutVersion(),
                t.layout(),
                List.of(),
                t.statistics().fields(),
                List.of(CatalogTestDriver.file(job, 0, original.interval(0), w(0), w(1)))));

    assertThat(catalog.call(new CatalogQuery.FindOvergrownTables(Optional.empty())))
        .containsExactly(new OvergrownTable("t", List.of()));
    assertThat(catalog.call(new CatalogQuery.FindOvergrownTables(Optional.of("t"))))
        .singleElement()
        .satisfies(table -> assertThat(table.boundsToAdopt()).containsAll(more));
  }

  @Test
  void anAnswerThatIsTooLargeToSendIsRefusedWithoutBeingEncoded() {
    capacity = 1000L * MB;
    List<RequiredPrivilege> needs = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      createWide("mal", "t" + i, 7 * MB);
      needs.add(new RequiredPrivilege("t" + i, RequiredPrivilege.Right.NONE));
    }
    var query = new CatalogQuery.ReadTables(UserIdentity.ADMIN, needs);
    var reply = catalog.call(query);
    // The codec's first use in a JVM allocates about as much as the limit below.
    var nothing = new CatalogQuery.ReadTables(UserIdentity.ADMIN, List.of());
    var _ = CatalogRequestCodec.encodeReply(nothing, catalog.call(nothing));
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    assertThatThrownBy(() -> CatalogRequestCodec.encodeReply(query, reply))
        .hasMessageContaining("too large to send");
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(64L * MB);
  }

  @Test
  void entriesOfEarlierVersionsHaveNoLimit() {
    capacity = CatalogMemoryLimit.NONE;
    assertThat(createWide("mal", "t", 9 * MB)).isEqualTo(OK);
  }

  /** A hundredth of 30,000 tables that each have bounds of their own, in a member of 4 GB. */
  @Test
  void oneUserCanOwnTheLargestCatalog() {
    capacity = CatalogMemoryLimit.capacityOf(3496L * MB) / 100;
    for (int table = 0; table < 300; table++) {
      Scheme scheme = ranges(DataType.BIGINT, 600, table, Value.Whole::new);
      List<RoutingInterval> all = IntStream.range(0, 600).mapToObj(scheme::interval).toList();
      assertThat(createFilled("ann", "t" + table, CatalogTestDriver.partitioned(scheme), all))
          .isEqualTo(OK);
    }
  }

  @Test
  void aUserLeavesOthersRoomForGrantsAndViews() {
    capacity = 1000L * MB;
    List<String> grantees = IntStream.range(0, 1000).mapToObj(i -> "user" + i).toList();
    grantees.forEach(this::createUser);
    IntStream.range(0, 101).forEach(i -> createWide("mal", "t" + i, 1));
    createWide("ann", "a", 1);
    assertThat(untilRefused(101, i -> grant("mal", "t" + i, grantees))).isEqualTo(87);
    assertThat(grant("ann", "a", grantees)).isEqualTo(OK);

    assertThat(untilRefused(130, i -> run("mal", view("v" + i, MB)))).isEqualTo(111);
    assertThat(run("ann", view("mine", MB))).isEqualTo(OK);
  }

  @Test
  void grantsOnLongNamesNeitherSwellASnapshotNorOutgrowAMessage() throws IOException {
    List<String> grantees = IntStream.range(0, 1000).mapToObj(i -> "user" + i).toList();
    grantees.forEach(this::createUser);
    for (int i = 0; i < 25; i++) {
      String table = "\u20ac".repeat(1000) + i;
      createWide("mal", table, 1);
      assertThat(grant("mal", table, grantees)).isEqualTo(OK);
    }
    List<TableGrant> all = catalog.call(new CatalogQuery.ListGrants());
    var snapshot = new ByteArrayOutputStream();
    state.image().writeTo(snapshot);
    assertThat((long) snapshot.size()).isLessThan(state.usedBytes());

    state =
        new CatalogState(CatalogImage.readFrom(new ByteArrayInputStream(snapshot.toByteArray())));
    assertFitsInAMessage(new CatalogQuery.ListGrantsAfter(Optional.empty()));
    assertThat(catalog.allGrants().toList()).hasSize(25_000 + 4).isEqualTo(all);
  }

  @Test
  void listsEndAtANumberOfBytes() {
    capacity = 1000L * MB;
    IntStream.range(0, 10).forEach(i -> createWide("mal", "t" + i, 7 * MB));
    assertFitsInAMessage(new CatalogQuery.ListTables("", CatalogQuery.MAX_PAGE));
    assertThat(catalog.allTables()).hasSize(10);

    Layout last = LOOSE;
    for (int i = 0; i < 30; i++) {
      Scheme scheme = ranges(DataType.TEXT, 3, i + 10, n -> new Value.Text(n + "x".repeat(MB)));
      last = CatalogTestDriver.partitioned(scheme);
      assertThat(createFilled("mal", "r" + i, last, List.of(scheme.interval(1)))).isEqualTo(OK);
    }
    assertFitsInAMessage(new CatalogQuery.FindLayoutsWithSameRouting(last, Optional.empty()));
    assertFitsInAMessage(new CatalogQuery.FindRepairs(1000));
  }

  @Test
  void aFullCatalogLetsALayoutBeEmptied() {
    createWide("admin", "t", MB);
    Layout larger = CatalogTestDriver.partitioned(ranges(DataType.BIGINT, 8, 0, Value.Whole::new));
    OptionalLong replaced = OptionalLong.empty();
    for (Layout layout : List.of(LOOSE, larger)) {
      var contents = TableChange.TableContents.empty(CatalogTestDriver.FIELDS, layout);
      var build =
          new TableChange.BuildLayout(
              "second", replaced, List.of(0), List.of(), false, contents, Optional.empty());
      assertThat(s.commit(s.start("t", "t"), build)).isInstanceOf(CommitReply.Published.class);
      replaced = OptionalLong.of(catalog.allSecondLayouts().iterator().next().layout().version());
      capacity = state.usedBytes();
    }
  }

  @Test
  void secondLayoutsAreListedInPages() {
    capacity = 1000L * MB;
    var contents = TableChange.TableContents.empty(CatalogTestDriver.FIELDS, LOOSE);
    for (int i = 0; i < 12; i++) {
      createWide("admin", "t" + i, 3 * MB);
      var build =
          new TableChange.BuildLayout(
              "second",
              OptionalLong.empty(),
              List.of(0),
              List.of(),
              false,
              contents,
              Optional.empty());
      assertThat(s.commit(s.start("t" + i, "t" + i), build))
          .isInstanceOf(CommitReply.Published.class);
    }
    assertFitsInAMessage(new CatalogQuery.ListSecondLayoutsAfter(""));
    assertThat(catalog.allSecondLayouts()).hasSize(12);
  }

  /** Allocation stands in for time, since it does not depend on the machine's load. */
  @Test
  void aTransactionRenamesAndDropsASchemaInLinearTime() {
    run("ann", new SchemaCommand.CreateSchema("a.", false, Optional.empty()));
    IntStream.range(0, 2000).forEach(i -> createWide("ann", "a.t" + i, 1));
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    begin();
    assertThat(run("ann", new SchemaCommand.RenameObject(ObjectKind.SCHEMA, "a.", "b.", false)))
        .isEqualTo(OK);
    assertThat(
            run(
                "ann",
                new SchemaCommand.DropObjects(ObjectKind.SCHEMA, List.of("b."), false, true)))
        .isEqualTo(OK);
    assertThat(run("ann", new SchemaCommand.CommitTransaction())).isEqualTo(OK);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(500L * MB);
    assertThat(catalog.allTables()).isEmpty();
  }

  private <T> void assertFitsInAMessage(CatalogQuery<List<T>> query) {
    assertThat(catalog.call(query)).isNotEmpty();
    assertThat(CatalogRequestCodec.encodeReply(query, catalog.call(query)).length)
        .isLessThan(32 * MB);
  }

  private void assertFitsInAMessage(CatalogQuery.FindRepairs query) {
    assertThat(catalog.call(query).repairs()).isNotEmpty();
    assertThat(CatalogRequestCodec.encodeReply(query, catalog.call(query)).length)
        .isLessThan(32 * MB);
  }

  private static int untilRefused(int most, IntFunction<String> attempt) {
    for (int i = 0; i < most; i++) {
      String outcome = attempt.apply(i);
      if (!outcome.equals(OK)) {
        assertThat(outcome).isEqualTo(NO_ROOM);
        return i;
      }
    }
    return most;
  }

  private static Scheme ranges(DataType type, int partitions, int first, IntFunction<Value> bound) {
    return Scheme.of(
        new Routing.Range(List.of(type), List.of(SortDirection.ASC)),
        IntStream.range(first, first + partitions - 1)
            .mapToObj(bound)
            .map(RoutingPoint::of)
            .toList());
  }

  private static SchemaCommand view(String name, int characters) {
    return new SchemaCommand.CreateView(
        new View(name, "x".repeat(characters), "UTC", CatalogTestDriver.FIELDS, List.of(), 0),
        false);
  }

  private void begin() {
    scope =
        new SessionScope(
            0,
            catalog.call(
                new WorkspaceCommand.OpenWorkspace(UUID.randomUUID().toString(), s.coordinator)));
  }

  private void createUser(String name) {
    catalog.call(
        new JobCatalogCommand.RunAccessCommand(
            submission("admin"),
            new AccessCommand.CreateUser(name, Optional.empty(), false, List.of())));
  }

  private String grant(String user, String table, List<String> grantees) {
    var privileges =
        new AccessCommand.Privileges(List.of(Privilege.SELECT), List.of(table), grantees);
    return outcome(
        new JobCatalogCommand.RunAccessCommand(
            submission(user), new AccessCommand.GrantPrivileges(privileges)));
  }

  private String comment(String user, String table, Optional<String> text) {
    return run(user, new SchemaCommand.SetComment(ObjectKind.TABLE, table, Optional.empty(), text));
  }

  private String run(String user, SchemaCommand command) {
    return outcome(new JobCatalogCommand.RunSchemaCommand(submission(user), command));
  }

  private String outcome(JobCatalogCommand<SubmitReply> command) {
    var recorded = (SubmitReply.Recorded) catalog.call(command);
    return recorded.job().failure().map(JobFailure::state).map(code -> code.code()).orElse(OK);
  }

  private String createWide(String user, String table, int nameCharacters) {
    List<Field> fields = List.of(new Field("x".repeat(nameCharacters), DataType.BIGINT));
    return change(
        user, table, _ -> new TableChange.Create(TableChange.TableContents.empty(fields, LOOSE)));
  }

  private String createFilled(
      String user, String table, Layout layout, List<RoutingInterval> intervals) {
    return change(
        user,
        table,
        job -> {
          List<DataFile> files =
              IntStream.range(0, intervals.size())
                  .mapToObj(i -> CatalogTestDriver.file(job, i, intervals.get(i), w(0), w(1)))
                  .toList();
          return new TableChange.Create(CatalogTestDriver.contents(layout, files));
        });
  }

  private String change(
      String user, String table, Function<CatalogTestDriver.RunningJob, TableChange> change) {
    var plan = new JobReadWriteSet(List.of(), Optional.of(table));
    var recorded =
        (SubmitReply.Recorded)
            catalog.call(new JobCatalogCommand.Submit(submission(user), Optional.of(plan)));
    var begun = (BeginReply.Begun) recorded.beginReply().orElseThrow();
    var job = new CatalogTestDriver.RunningJob(recorded.job().id(), begun.attempt(), begun);
    try {
      assertThat(s.commit(job, change.apply(job))).isInstanceOf(CommitReply.Published.class);
      return OK;
    } catch (StowageException e) {
      s.cancel(job.job());
      return e.state().code();
    }
  }

  private JobSubmission submission(String user) {
    return new JobSubmission(
        UUID.randomUUID().toString(),
        s.coordinator,
        Optional.empty(),
        SubmissionFingerprint.NONE,
        user,
        catalog.call(new CatalogQuery.ReadUser(user)).orElseThrow().since(),
        "a statement",
        List.of(),
        false,
        Map.of(),
        Optional.empty(),
        Optional.of(scope).filter(own -> !own.equals(SessionScope.NONE)));
  }
}
