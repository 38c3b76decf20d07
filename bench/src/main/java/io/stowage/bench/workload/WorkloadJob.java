package io.stowage.bench.workload;

import java.util.List;
import java.util.Set;

/**
 * A query whose result is published as a table.
 *
 * @param name the table it writes
 * @param template what it is an instance of
 * @param group the heading it is reported under
 * @param layout the layout clauses declared for its output, or empty
 * @param ordered whether the query puts its rows in a total order, which the table must keep
 * @param inputs the earlier jobs whose tables it reads
 */
public record WorkloadJob(
    String name,
    String template,
    String group,
    String layout,
    String query,
    boolean ordered,
    List<String> inputs) {
  public WorkloadJob {
    inputs = List.copyOf(inputs);
  }

  /**
   * This job with only those inputs that are in {@code unfinished}, for when the others exist
   * already.
   */
  public WorkloadJob waitingOnlyFor(Set<String> unfinished) {
    List<String> awaited = inputs.stream().filter(unfinished::contains).toList();
    return new WorkloadJob(name, template, group, layout, query, ordered, awaited);
  }

  public WorkloadJob named(String other) {
    return new WorkloadJob(other, template, group, layout, query, ordered, inputs);
  }

  public WorkloadJob withQuery(String other) {
    return new WorkloadJob(name, template, group, layout, other, ordered, inputs);
  }
}
