package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The checker's own record of what holds for all rows of an operator's output: equalities,
 * functional dependencies and non-null columns. NULL counts as equal to NULL.
 *
 * <p>A column that has been projected away is treated as still present, and an aggregate's row as
 * the first row of its group, so no fact ever has to be dropped or restated. Each row also has a
 * synthetic <em>identity</em> variable that determines all its columns. A key is then any set of
 * columns that determines the identity, so keys need no rules of their own.
 *
 * <p>Facts are added to a fresh {@link #copy}, and are not changed once they describe an operator.
 */
final class VerifiedFacts {
  /** {@code keepsNull}: if all of {@code from} is NULL then so is {@code to}. */
  @SuppressWarnings("ArrayRecordComponent") // Dependencies are never compared.
  private record Dependency(BitSet from, int[] premises, BitSet to, boolean keepsNull) {
    /** In a large plan it is far quicker to walk a list of a few variables than their set. */
    Dependency(BitSet from, BitSet to, boolean keepsNull) {
      this(from, from.stream().toArray(), to, keepsNull);
    }

    boolean appliesTo(BitSet known) {
      for (int variable : premises) {
        if (!known.get(variable)) {
          return false;
        }
      }
      return true;
    }
  }

  /** Each of {@code a} and {@code b} is NULL or equals {@code whole}, which is NULL if both are. */
  private record Halves(int a, int b, int whole) {}

  private final FactVariableRegistry variables;
  private final List<Halves> halves = new ArrayList<>();
  private final List<Dependency> dependencies = new ArrayList<>();

  /** Disjoint sets of variables of one key type that are equal in every row. */
  private final List<BitSet> classes = new ArrayList<>();

  private final BitSet notNull = new BitSet();
  private final BitSet defined = new BitSet();
  private final int identity;

  /** Facts about rows of which nothing is known yet. */
  VerifiedFacts(FactVariableRegistry variables) {
    this(variables, variables.synthetic());
    notNull.set(identity);
  }

  private VerifiedFacts(FactVariableRegistry variables, int identity) {
    this.variables = variables;
    this.identity = identity;
  }

  VerifiedFacts copy() {
    VerifiedFacts copy = new VerifiedFacts(variables, identity);
    copy.addAll(this);
    return copy;
  }

  /** Facts about new rows that each combine one row of every part, as in a join. */
  static VerifiedFacts combining(VerifiedFacts... parts) {
    VerifiedFacts combined = new VerifiedFacts(parts[0].variables);
    BitSet identities = new BitSet();
    for (VerifiedFacts part : parts) {
      combined.addAll(part);
      identities.or(part.identity());
    }
    combined.addDependency(identities, combined.identity());
    combined.addDependency(combined.identity(), identities);
    return combined;
  }

  FactVariableRegistry variables() {
    return variables;
  }

  int size() {
    return dependencies.size();
  }

  BitSet identity() {
    return just(identity);
  }

  /** Introduces columns of the row. */
  void define(List<Column> columns) {
    BitSet added = variables.of(columns);
    PlanRejection.require(
        added.cardinality() == columns.size() && !added.intersects(defined),
        "it defines a column a second time");
    defined.or(added);
    addDependency(identity(), added);
  }

  void addKey(List<Column> key) {
    addDependency(variables.of(key), identity());
  }

  void addDependency(BitSet from, BitSet to) {
    dependencies.add(new Dependency(from, to, false));
  }

  void addFunction(List<Column> arguments, Column result, boolean keepsNull) {
    dependencies.add(
        new Dependency(variables.of(arguments), just(variables.of(result)), keepsNull));
  }

  /** {@code whole} has the value of whichever of two columns is not NULL, and they never differ. */
  void addHalves(Column a, Column b, Column whole) {
    halves.add(new Halves(variables.of(a), variables.of(b), variables.of(whole)));
    addFunction(List.of(a, b), whole, true);
  }

  /**
   * The columns that each of these equals unless it is NULL, and that are NULL only if they all
   * are.
   */
  List<ColumnOrLiteral> wholesOf(List<Column> columns) {
    BitSet nullWithAll = spread(variables.of(columns), true);
    columns.forEach(column -> nullWithAll.and(spread(just(variables.of(column)), false)));
    return nullWithAll.stream()
        .mapToObj(variables::operand)
        .flatMap(Optional::stream)
        .filter(Column.class::isInstance)
        .toList();
  }

  /** These variables, their equals, and the wholes of which they are both halves or else one. */
  private BitSet spread(BitSet start, boolean needsBoth) {
    BitSet reached = (BitSet) start.clone();
    for (int size = -1; size != reached.cardinality(); ) {
      size = reached.cardinality();
      classes.stream().filter(reached::intersects).forEach(reached::or);
      for (Halves pair : halves) {
        boolean a = reached.get(pair.a());
        boolean b = reached.get(pair.b());
        if (needsBoth ? a && b : a || b) {
          reached.set(pair.whole());
        }
      }
    }
    return reached;
  }

  void addNotNull(Column column) {
    notNull.set(variables.of(column));
  }

  void addEquality(ColumnOrLiteral a, ColumnOrLiteral b) {
    addClass(variables.of(List.of(a, b)));
  }

  /**
   * The closure under the dependencies: all variables in which two rows agree if they agree in the
   * given ones.
   */
  BitSet closure(BitSet given) {
    BitSet known = variables.literals();
    known.or(given);
    // Chains of dependencies run both up and down the plan, so the passes alternate in direction.
    List<Dependency> unused = dependencies;
    for (int size = -1; size != known.cardinality(); ) {
      size = known.cardinality();
      for (BitSet members : classes) {
        if (members.intersects(known)) {
          known.or(members);
        }
      }
      List<Dependency> tried = unused;
      unused = new ArrayList<>();
      for (Dependency dependency : tried.reversed()) {
        if (dependency.appliesTo(known)) {
          known.or(dependency.to());
        } else {
          unused.add(dependency);
        }
      }
    }
    return known;
  }

  boolean determine(List<? extends ColumnOrLiteral> given, List<? extends ColumnOrLiteral> others) {
    BitSet missing = variables.of(others);
    missing.andNot(variables.of(given));
    if (!missing.isEmpty()) {
      missing.andNot(closure(variables.of(given)));
    }
    return missing.isEmpty();
  }

  boolean isKey(List<Column> columns) {
    return closure(variables.of(columns)).get(identity);
  }

  boolean areEqual(ColumnOrLiteral a, ColumnOrLiteral b) {
    return a.equals(b) || classOf(variables.of(a)).get(variables.of(b));
  }

  /**
   * The constants that an operand equals. There are several only if the conditions contradict each
   * other, so that there are no rows.
   */
  Stream<Literal> constantsOf(ColumnOrLiteral operand) {
    BitSet literals = variables.literals();
    literals.and(classOf(variables.of(operand)));
    return literals.stream()
        .mapToObj(variables::operand)
        .flatMap(Optional::stream)
        .map(Literal.class::cast);
  }

  Optional<Literal> constantOf(ColumnOrLiteral operand) {
    return literalIn(classOf(variables.of(operand)));
  }

  boolean isNotNull(ColumnOrLiteral operand) {
    return isNotNull(classOf(variables.of(operand)));
  }

  /**
   * The facts that remain true when an outer join adds rows that are all NULL. A dependency may
   * then hold only if it is known whether the row is such padding, which is the variable {@code
   * padding}. Any column that had no NULLs before determines that variable.
   */
  VerifiedFacts padded(int padding) {
    VerifiedFacts padded = new VerifiedFacts(variables, identity);
    padded.defined.or(defined);
    padded.halves.addAll(halves);
    BitSet distinguishing = (BitSet) notNull.clone();
    for (BitSet members : classes) {
      BitSet columns = (BitSet) members.clone();
      columns.andNot(variables.literals());
      padded.classes.add(columns);
      if (literalIn(members).isPresent()) {
        padded.addDependency(just(padding), columns);
      }
      if (isNotNull(members)) {
        distinguishing.or(columns);
      }
    }
    distinguishing.stream()
        .forEach(variable -> padded.addDependency(just(variable), just(padding)));
    for (Dependency dependency : dependencies) {
      BitSet from = just(padding);
      from.or(dependency.from());
      padded.dependencies.add(
          dependency.keepsNull() ? dependency : new Dependency(from, dependency.to(), false));
    }
    return padded;
  }

  /** A small summary of the facts that mentions only these columns. It may lose some facts. */
  VerifiedFacts about(List<Column> columns, int mostExplained) {
    BitSet kept = variables.of(columns);
    kept.set(identity);
    VerifiedFacts summary = new VerifiedFacts(variables, identity);
    summary.defined.or(variables.of(columns));
    for (BitSet members : classes) {
      BitSet named = variables.literals();
      named.or(kept);
      named.and(members);
      if (named.intersects(kept)) {
        summary.classes.add(named);
      }
    }
    kept.stream().filter(variable -> isNotNull(classOf(variable))).forEach(summary.notNull::set);
    for (BitSet premise : premises(columns, mostExplained)) {
      BitSet implied = closure(premise);
      implied.and(kept);
      summary.addDependency(premise, implied);
    }
    return summary;
  }

  /**
   * The left-hand sides that a summary keeps: the empty set, each single column, the identity, a
   * minimal key and, if the columns are few, a determinant of each. The last needs a closure for
   * each pair of columns.
   */
  private List<BitSet> premises(List<Column> columns, int mostExplained) {
    BitSet key = variables.of(columns);
    List<BitSet> premises = new ArrayList<>(List.of(new BitSet(), identity()));
    for (int variable : key.stream().toArray()) {
      premises.add(just(variable));
      key.clear(variable);
      key.set(variable, !closure(key).get(identity));
    }
    premises.add(key);
    if (columns.size() <= mostExplained) {
      BitSet all = variables.of(columns);
      all.stream().mapToObj(one -> determinant(one, all)).distinct().forEach(premises::add);
    }
    return premises;
  }

  /**
   * A minimal set of other variables that determines a variable, preferring earlier ones. It is
   * empty if there is none.
   */
  private BitSet determinant(int variable, BitSet all) {
    BitSet others = (BitSet) all.clone();
    others.clear(variable);
    if (!closure(others).get(variable)) {
      return new BitSet();
    }
    for (int other = others.length() - 1; other >= 0; other = others.previousSetBit(other - 1)) {
      others.clear(other);
      others.set(other, !closure(others).get(variable));
    }
    return others;
  }

  /** The same facts about other variables. */
  VerifiedFacts renumbered(IntUnaryOperator numbering) {
    UnaryOperator<BitSet> each =
        set -> set.stream().map(numbering).collect(BitSet::new, BitSet::set, BitSet::or);
    VerifiedFacts renumbered = new VerifiedFacts(variables, numbering.applyAsInt(identity));
    for (Dependency dependency : dependencies) {
      renumbered.dependencies.add(
          new Dependency(
              each.apply(dependency.from()), each.apply(dependency.to()), dependency.keepsNull()));
    }
    classes.forEach(members -> renumbered.classes.add(each.apply(members)));
    for (Halves pair : halves) {
      renumbered.halves.add(
          new Halves(
              numbering.applyAsInt(pair.a()),
              numbering.applyAsInt(pair.b()),
              numbering.applyAsInt(pair.whole())));
    }
    renumbered.notNull.or(each.apply(notNull));
    renumbered.defined.or(each.apply(defined));
    return renumbered;
  }

  private void addAll(VerifiedFacts other) {
    PlanRejection.require(!defined.intersects(other.defined), "both inputs define the same column");
    dependencies.addAll(other.dependencies);
    halves.addAll(other.halves);
    if (classes.isEmpty()) {
      classes.addAll(other.classes);
    } else {
      other.classes.forEach(this::addClass);
    }
    notNull.or(other.notNull);
    defined.or(other.defined);
  }

  private void addClass(BitSet members) {
    BitSet merged = (BitSet) members.clone();
    int[] added = members.stream().toArray();
    for (Iterator<BitSet> others = classes.iterator(); others.hasNext(); ) {
      BitSet other = others.next();
      for (int member : added) {
        if (other.get(member)) {
          merged.or(other);
          others.remove();
          break;
        }
      }
    }
    classes.add(merged);
  }

  private BitSet classOf(int variable) {
    for (BitSet members : classes) {
      if (members.get(variable)) {
        return members;
      }
    }
    return just(variable);
  }

  private boolean isNotNull(BitSet members) {
    return members.intersects(notNull)
        || literalIn(members).filter(literal -> !literal.value().equals(Value.NULL)).isPresent();
  }

  private Optional<Literal> literalIn(BitSet members) {
    BitSet literals = variables.literals();
    literals.and(members);
    return literals.isEmpty()
        ? Optional.empty()
        : variables.operand(literals.nextSetBit(0)).map(Literal.class::cast);
  }

  static BitSet just(int variable) {
    BitSet set = new BitSet();
    set.set(variable);
    return set;
  }
}
