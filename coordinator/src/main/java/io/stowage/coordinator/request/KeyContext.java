package io.stowage.coordinator.request;

import com.google.common.collect.Iterables;
import io.stowage.catalog.job.NameMeaning;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.model.schema.ObjectNames;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a job key stands for besides the text and data of a statement, or of a whole transaction.
 *
 * @param digest the {@code context} of a {@link SubmissionFingerprint}
 * @param arguments what stands for the values of the arguments of an EXECUTE, or for the writes of
 *     a transaction with such words in place of values
 * @param searched the schemas on its search paths
 * @param meanings of its unqualified names, where that is not public
 * @param made the objects that it creates or renames others to, and the schemas that it changes
 * @param parameterTypes as in {@link SubmissionFingerprint}
 * @param searchPaths likewise
 * @param viewReadsPath likewise
 */
public record KeyContext(
    String digest,
    Optional<String> arguments,
    Set<String> searched,
    Set<NameMeaning> meanings,
    Set<String> made,
    Map<String, String> parameterTypes,
    DeclaredTypes declared,
    int searchPaths,
    boolean viewReadsPath) {
  /** The catalog keeps a day of keys in memory, so this is all that one gets for names or types. */
  private static final int MOST_CHARS = 1000;

  /** That of a transaction with these writes. */
  public static KeyContext of(
      String digest,
      String arguments,
      DeclaredTypes declared,
      int searchPaths,
      Set<KeyContext> writes) {
    var all =
        new KeyContext(
            digest,
            Optional.of(arguments),
            new HashSet<>(),
            new HashSet<>(),
            new HashSet<>(),
            new TreeMap<>(),
            declared,
            searchPaths,
            writes.stream().anyMatch(KeyContext::viewReadsPath));
    for (KeyContext write : writes) {
      all.searched.addAll(write.searched);
      all.meanings.addAll(write.meanings);
      all.made.addAll(write.made);
      all.parameterTypes.putAll(write.parameterTypes);
    }
    return all;
  }

  /**
   * Leaves out the names whose meaning the job itself changes, as {@code CREATE TABLE t AS TABLE t}
   * may. Which these are follows from the text, so a repeat leaves out the same.
   */
  List<NameMeaning> namesToKeep() {
    Set<String> madeOnPath = made.stream().filter(this::isOnPath).collect(Collectors.toSet());
    Set<String> hidden =
        madeOnPath.stream().map(ObjectNames::localName).collect(Collectors.toSet());
    boolean changesPath = Iterables.any(madeOnPath, ObjectNames::isSchema);
    List<NameMeaning> kept =
        meanings.stream()
            .filter(
                meaning ->
                    ObjectNames.isTemporary(meaning.object())
                        ? !made.contains(meaning.object())
                        : !changesPath
                            && (meaning.use() == NameMeaning.Use.CREATE
                                || !hidden.contains(meaning.name())))
            .sorted(Comparator.comparing(NameMeaning::toString))
            .toList();
    return kept.stream().mapToLong(meaning -> meaning.object().length()).sum() <= MOST_CHARS
        ? kept
        : List.of(
            new NameMeaning(
                0, JobSubmissionCodec.digestOf(kept.toString()), NameMeaning.Use.TOO_MANY, ""));
  }

  Map<String, String> typesToKeep() {
    return parameterTypes.toString().length() <= MOST_CHARS ? parameterTypes : Map.of();
  }

  private boolean isOnPath(String object) {
    return ObjectNames.isTemporary(object) || searched.contains(ObjectNames.schemaOf(object));
  }
}
