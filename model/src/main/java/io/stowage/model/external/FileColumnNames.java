package io.stowage.model.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.text.Normalizer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Matches the names of columns as people spell them. {@code Weight Kg} stands for {@code
 * weight_kg}, unless a column has exactly that name, or it could stand for several.
 */
public final class FileColumnNames {
  private static final Pattern GAP = Pattern.compile("[\\h_]+");

  private final Set<String> known;
  private final Map<String, Optional<String>> byKey = new HashMap<>();

  public FileColumnNames(Collection<String> known) {
    this.known = new HashSet<>(known);
    known.forEach(name -> byKey.merge(keyOf(name), Optional.of(name), (_, _) -> Optional.empty()));
  }

  /** Replaces each name by the known one that it stands for, if any. No two become the same. */
  public List<String> respell(List<String> names) {
    Set<String> taken = new HashSet<>(names);
    return names.stream()
        .map(
            name ->
                known.contains(name)
                    ? name
                    : byKey
                        .getOrDefault(keyOf(name), Optional.empty())
                        .filter(taken::add)
                        .orElse(name))
        .toList();
  }

  /** As {@link #respell}, and refuses a file that would give nothing but NULLs. */
  public List<String> respellFile(String url, List<String> names) {
    List<String> respelled = respell(names);
    if (!known.isEmpty() && !names.isEmpty() && respelled.stream().noneMatch(known::contains)) {
      throw new StowageException(
          SqlState.DATATYPE_MISMATCH,
          "%s has the columns %.200s, and the other files have none of these, but %.200s; read it by itself, or, if these are CSV files without a header, use header => false"
              .formatted(url, names, known.stream().sorted().toList()));
    }
    return respelled;
  }

  private static String keyOf(String name) {
    String lower = Normalizer.normalize(name, Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
    return GAP.matcher(lower).replaceAll("_");
  }
}
