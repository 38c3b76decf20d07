package io.stowage.model.table;

import io.stowage.model.expr.SqlPlaceholders;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * A key or a CHECK of one version of a table. Its expressions are SQL in which {@code $n} stands
 * for the n-th of its fields, so that columns can be renamed. For example:
 *
 * <pre>
 *                                               fields      keys        condition
 *   PRIMARY KEY (depot, day)                    depot, day  $1, $2
 *   CHECK (kg &gt; 0)                              kg                      $1 &gt; 0
 *   UNIQUE INDEX (lower(mail)) WHERE NOT gone   mail, gone  lower($1)   NOT $2
 * </pre>
 *
 * @param fields the positions of the fields that it reads
 * @param condition what a CHECK requires, or the rows that an index covers
 * @param nullsEqual whether a key has NULLS NOT DISTINCT
 * @param timeZone the zone of the session that declared it, in which its literals are read and a
 *     key is computed
 * @param references what follows REFERENCES in a foreign key, as it was written, or else empty
 * @param included the positions of the fields after INCLUDE, which it does not read
 * @param form how an index was declared
 * @param formerTypes the types of its fields when it was declared, and after each change of them
 *     but the last. Its constants and implicit casts stay as they were bound for those.
 * @param inherited whether CREATE OR REPLACE has carried it over, and it has not been declared
 *     since
 */
public record TableConstraint(
    String name,
    Kind kind,
    List<Integer> fields,
    List<String> keys,
    Optional<String> condition,
    boolean nullsEqual,
    String timeZone,
    String references,
    List<Integer> included,
    IndexForm form,
    List<List<DataType>> formerTypes,
    boolean inherited) {
  /**
   * What PostgreSQL needs to build an index. It is only recorded, for tools that compare a table's
   * indexes with those that they want.
   *
   * @param keyOptions what follows each key, such as DESC, or empty if nothing follows any
   */
  public record IndexForm(String method, List<String> keyOptions) {
    public static final IndexForm DEFAULT = new IndexForm("btree", List.of());

    public IndexForm {
      keyOptions =
          keyOptions.stream().allMatch(String::isEmpty) ? List.of() : List.copyOf(keyOptions);
    }

    public String optionsOf(int key) {
      return keyOptions.isEmpty() ? "" : keyOptions.get(key);
    }
  }

  /**
   * A foreign key and an index that is not unique are only recorded. Nothing enforces them or
   * relies on them.
   */
  public enum Kind {
    PRIMARY_KEY,
    UNIQUE,
    UNIQUE_INDEX,
    CHECK,
    FOREIGN_KEY,
    INDEX;

    public boolean isKey() {
      return this == PRIMARY_KEY || this == UNIQUE || this == UNIQUE_INDEX;
    }

    public boolean isIndex() {
      return isKey() || this == INDEX;
    }

    public boolean isEnforced() {
      return isKey() || this == CHECK;
    }
  }

  public TableConstraint {
    fields = List.copyOf(fields);
    keys = List.copyOf(keys);
    included = List.copyOf(included);
    formerTypes = List.copyOf(formerTypes);
  }

  /** The field that one of its keys is, unless that key is computed. */
  public Optional<Integer> fieldOf(String key) {
    return key.matches("\\$\\d+")
        ? Optional.of(fields.get(Integer.parseInt(key.substring(1)) - 1))
        : Optional.empty();
  }

  /** Whether it is a key of just its fields, in all rows. */
  public boolean isPlainKey() {
    return kind.isKey()
        && condition.isEmpty()
        && keys.stream().allMatch(key -> fieldOf(key).isPresent());
  }

  /** One of its expressions as SQL, given the name of the field at each position. */
  public String sql(String expression, IntFunction<String> nameOfField) {
    return SqlPlaceholders.replace(expression, number -> nameOfField.apply(fields.get(number - 1)));
  }

  public TableConstraint named(String other) {
    return changed(draft -> draft.name = other);
  }

  public TableConstraint as(Kind other) {
    return changed(draft -> draft.kind = other);
  }

  /** The same, where its fields are at other positions. */
  public TableConstraint renumbered(IntUnaryOperator position) {
    return changed(
        draft -> {
          draft.fields = fields.stream().map(position::applyAsInt).toList();
          draft.included = included.stream().map(position::applyAsInt).toList();
        });
  }

  /** The same, once its table's fields, at the same positions, have other types. */
  public TableConstraint retyped(IntFunction<DataType> before, IntFunction<DataType> after) {
    List<DataType> old = fields.stream().map(before::apply).toList();
    return old.equals(fields.stream().map(after::apply).toList()) || !kind.isEnforced()
        ? this
        : with(Stream.concat(formerTypes.stream(), Stream.of(old)).distinct().toList(), inherited);
  }

  public TableConstraint asInherited(boolean isInherited) {
    return with(formerTypes, isInherited);
  }

  /** Whether the two were declared with the same words, apart from their names. */
  public boolean isWrittenAs(TableConstraint other) {
    return named("").with(List.of(), false).equals(other.named("").with(List.of(), false));
  }

  private TableConstraint with(List<List<DataType>> types, boolean isInherited) {
    return changed(
        draft -> {
          draft.formerTypes = types;
          draft.inherited = isInherited;
        });
  }

  private TableConstraint changed(Consumer<Draft> change) {
    var draft = new Draft();
    change.accept(draft);
    return draft.build();
  }

  /** A copy of the components, of which some are about to be replaced. */
  private final class Draft {
    String name = name();
    Kind kind = kind();
    List<Integer> fields = fields();
    List<String> keys = keys();
    Optional<String> condition = condition();
    boolean nullsEqual = nullsEqual();
    String timeZone = timeZone();
    String references = references();
    List<Integer> included = included();
    IndexForm form = form();
    List<List<DataType>> formerTypes = formerTypes();
    boolean inherited = inherited();

    TableConstraint build() {
      return new TableConstraint(
          name,
          kind,
          fields,
          keys,
          condition,
          nullsEqual,
          timeZone,
          references,
          included,
          form,
          formerTypes,
          inherited);
    }
  }
}
