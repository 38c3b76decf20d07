package io.stowage.model.table;

import java.util.List;

/**
 * What made a table's rows: they are exactly the result of one query over these versions of its
 * inputs. Any other change to the table's rows or definition ends its recipe.
 *
 * @param fingerprint of the bound plan, without the values of its date bounds
 * @param bounds those values, in the order of the plan's scans
 * @param inputs one for each table, in the order in which the plan first scans them
 */
public record Recipe(String fingerprint, List<Long> bounds, List<Input> inputs) {
  public Recipe {
    bounds = List.copyOf(bounds);
    inputs = List.copyOf(inputs);
  }

  /** Versions are never reused, so they also say which table it was. */
  public record Input(long layoutVersion, long dataVersion) {
    public static Input of(Table table) {
      return new Input(table.layoutVersion(), table.dataVersion());
    }
  }
}
