package io.stowage.cli.night;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** All that each job of a night shares with others. Jobs are numbered in the order given. */
final class NightAccess {
  final List<ScriptJob> jobs;
  final ScriptObjectUse objects;
  final ExternalFileOrder files;

  /** For each Iceberg table, the others that it may be. */
  final SetMultimap<String, String> aliases;

  final List<Set<String>> read = new ArrayList<>();
  final List<Set<String>> changed = new ArrayList<>();
  final ListMultimap<String, Integer> users =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();

  /**
   * For a job that removes, renames or edits something, the earlier jobs of its file, back to the
   * last that does. A file that loads first and removes afterwards relies on them.
   */
  final ListMultimap<Integer, Integer> guards =
      MultimapBuilder.hashKeys().arrayListValues().build();

  private final Set<Integer> systemReaders = new HashSet<>();
  private final Set<Integer> barriers = new HashSet<>();
  private final SetMultimap<String, String> filesByGrant = HashMultimap.create();
  private final SetMultimap<String, String> filesBySchema = HashMultimap.create();
  private final Map<List<String>, Boolean> isRepeated = new HashMap<>();
  private final Map<Integer, Set<String>> queried = new HashMap<>();

  NightAccess(List<ScriptJob> jobs, ClusterNames cluster, IcebergIdentities icebergTables) {
    this.jobs = jobs;
    objects = new ScriptObjectUse(jobs, cluster, icebergTables);
    aliases = icebergTables.possibleAliases();
    files =
        new ExternalFileOrder(
            jobs,
            job -> objects.viewTextsOf(jobs.get(job), objects.readBy(job), objects.changedBy(job)));
    for (int job = 0; job < jobs.size(); job++) {
      note(job);
    }
    noteGuards();
  }

  private void note(int job) {
    List<SqlStatement> statements = jobs.get(job).statements();
    read.add(objects.readBy(job));
    changed.add(objects.changedBy(job));
    changed.get(job).stream()
        .filter(name -> !ObjectNames.isSchema(name))
        .forEach(name -> filesBySchema.put(ObjectNames.schemaOf(name), fileOf(job)));
    // A SET within a transaction holds for the rest of its file only if the transaction commits.
    String settings = "the settings of " + fileOf(job);
    if (users.containsKey(settings)) {
      read.get(job).add(settings);
    }
    if (statements.stream().anyMatch(JobFileParser::changesSession)) {
      changed.get(job).add(settings);
    }
    Sets.union(read.get(job), changed.get(job)).forEach(object -> users.put(object, job));
    if (read.get(job).stream().anyMatch(ScriptObjectUse::mayBeSystemTable)
        || statements.stream().anyMatch(ScriptJob::queriesCatalogs)) {
      systemReaders.add(job);
    }
    if (!objects.isFullyKnown(job, _ -> false)) {
      barriers.add(job);
      statements.stream()
          .filter(NightAccess::isGrant)
          .forEach(grant -> filesByGrant.put(wordsOf(grant), fileOf(job)));
    }
  }

  private void noteGuards() {
    Set<Integer> guarded = new HashSet<>();
    Set<String> changedLater = new HashSet<>();
    for (int job = jobs.size() - 1; job >= 0; job--) {
      if (job + 1 < jobs.size() && !fileOf(job).equals(fileOf(job + 1))) {
        changedLater.clear();
      }
      for (SqlStatement statement : objects.firstReadingsOf(job)) {
        if (takesAway(statement, job, changedLater)) {
          guarded.add(job);
        }
      }
      for (String object : changed.get(job)) {
        if (changesOf(job, object).stream().anyMatch(it -> !it.isUnseen())) {
          changedLater.add(object);
        }
      }
    }
    for (int job : guarded) {
      for (int other = job - 1; other >= 0 && fileOf(other).equals(fileOf(job)); other--) {
        guards.put(job, other);
        if (guarded.contains(other)) {
          break;
        }
      }
    }
  }

  /** A query that replaces an object by itself, and all at once, leaves no reader without it. */
  private boolean takesAway(SqlStatement statement, int job, Set<String> changedLater) {
    List<String> targets =
        objects.changes(statement).stream().filter(it -> !ObjectNames.isTemporary(it)).toList();
    return switch (StatementEffect.of(statement)) {
      case EDITS, REMOVES -> !targets.isEmpty();
      case REPLACES ->
          targets.stream()
              .anyMatch(
                  target ->
                      ObjectChange.of(statement, target) != ObjectChange.MAKES
                          || changedLater.contains(target)
                          || RowlessForms.createsEmpty(statement)
                          || (read.get(job).contains(target) && queries(job, target)));
      case CREATES, MAY_CREATE, KEEPS ->
          statement instanceof SqlStatement.ChangeSchema(String _, SchemaCommand command)
              && command instanceof SchemaCommand.PurgeDropped;
    };
  }

  List<Integer> all() {
    return IntStream.range(0, jobs.size()).boxed().toList();
  }

  String fileOf(int job) {
    return jobs.get(job).file();
  }

  boolean readsSystemTables(int job) {
    return systemReaders.contains(job);
  }

  /** Whether its effect is not fully known, so that no other job passes it. */
  boolean isBarrier(int job) {
    return barriers.contains(job);
  }

  /** A barrier that only grants may be passed, if the rights come out the same. */
  boolean stopsOtherFiles(int job) {
    return isBarrier(job) && !objects.isFullyKnown(job, this::grantsInAnyOrder);
  }

  /** A grant on all tables of a schema does only if every file that writes there repeats it. */
  private boolean grantsInAnyOrder(SqlStatement statement) {
    return isGrant(statement)
        && (!StatementEffect.hasWord(statement, "in")
            || statement.changes().stream()
                .allMatch(
                    schema ->
                        isRepeated.computeIfAbsent(
                            List.of(wordsOf(statement), ObjectNames.schemaOf(schema)),
                            key ->
                                filesByGrant
                                    .get(key.getFirst())
                                    .containsAll(filesBySchema.get(key.getLast())))));
  }

  private static boolean isGrant(SqlStatement statement) {
    return statement instanceof SqlStatement.Administer administer
        && switch (administer.decree()) {
          case AccessCommand.GrantPrivileges _ -> true;
          case AccessCommand.ChangeMemberships change -> !change.revoke();
          case AccessCommand.ChangeLocationGrants change -> !change.revoke();
          default -> false;
        };
  }

  private static String wordsOf(SqlStatement statement) {
    return JobFileParser.wordsOf(List.of(statement));
  }

  boolean queries(int job, String object) {
    return queried.computeIfAbsent(job, objects::queriedBy).contains(object);
  }

  Set<ObjectChange> changesOf(int job, String object) {
    return objects.changesOf(job, object).stream()
        .map(statement -> ObjectChange.of(statement, object))
        .collect(Collectors.toSet());
  }

  /** Whether the last word counts, as with a REVOKE, a comment or a layout. */
  boolean overridesOthers(int job, String object) {
    return objects.changesOf(job, object).stream()
        .anyMatch(it -> ObjectChange.of(it, object) == ObjectChange.DESCRIBES && !isGrant(it));
  }
}
