package io.stowage.cli.night;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;

/**
 * What the command has a job's receipt keep for it. All but {@code firstRun} are digests.
 *
 * @param file the real path of the job's file
 * @param context the settings that give its words their meaning
 * @param inputs its external files
 * @param key tells the statements of its transaction from those of others
 * @param firstRun the first run that left its graph, or empty
 * @param subpartitions as {@link ScriptJob#subpartitionDigests}; none are kept if they are too many
 * @param attributes as {@link AttributeRule#digestsOf}; only the first are kept
 * @param withdrawnExports those of corrected or removed COPYs that the user has let the job read
 */
record SendingLabel(
    String file,
    String context,
    String inputs,
    String key,
    String firstRun,
    List<String> subpartitions,
    List<String> attributes,
    String withdrawnExports) {
  static final SendingLabel NONE = new SendingLabel("", "", "", "", "", List.of(), List.of(), "");
  private static final int MOST_SUBPARTITIONS = 200;
  private static final int MOST_ATTRIBUTES = 20;
  private static final String ATTRIBUTE = "=";
  private static final String EXPORTS = "^";

  static SendingLabel parse(String text) {
    List<String> parts = Splitter.on('/').splitToList(text);
    return parts.size() >= 5
        ? new SendingLabel(
            parts.get(0),
            parts.get(1),
            parts.get(2),
            parts.get(3),
            parts.get(4),
            parts.stream()
                .skip(5)
                .filter(it -> !it.startsWith(ATTRIBUTE) && !it.startsWith(EXPORTS))
                .toList(),
            parts.stream()
                .skip(5)
                .filter(it -> it.startsWith(ATTRIBUTE))
                .map(it -> it.substring(1))
                .toList(),
            parts.getLast().startsWith(EXPORTS) ? parts.getLast().substring(1) : "")
        : NONE;
  }

  @Override
  public String toString() {
    List<String> parts = new ArrayList<>(List.of(file, context, inputs, key, firstRun));
    if (subpartitions.size() <= MOST_SUBPARTITIONS) {
      parts.addAll(subpartitions);
    }
    attributes.stream().limit(MOST_ATTRIBUTES).forEach(it -> parts.add(ATTRIBUTE + it));
    if (!withdrawnExports.isEmpty()) {
      parts.add(EXPORTS + withdrawnExports);
    }
    return String.join("/", parts);
  }
}
