package io.stowage.optimizer.fact;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Join;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * What holds for all rows of a result under any plan: equalities, constants, functional
 * dependencies, a key and non-null columns. NULL counts as equal to NULL.
 *
 * <p>Facts remain after their columns are projected away. After {@code WHERE a = 5}, rows that are
 * hashed by (a, b) are clustered by b, even once a is dropped.
 */
public final class LogicalFacts {
  private static final int FEW_COLUMNS = 8;
  private static final int MOST_NEEDED_COLUMNS = 32;
  private static final int MOST_CLASSES_SEARCHED = 32;

  /** Every column that still has one value for each row, whether or not it is returned. */
  private final ColumnSet scope;

  private final List<ColumnEquivalenceClass> equivalences;
  private final List<Dependency> dependencies;

  /** One key is enough: any other determines this one. */
  private final Optional<ColumnSet> key;

  private final ColumnSet notNull;
  private final List<KeyPair> keyPairs;
  private final Map<ColumnSet, ColumnSet> closures = new HashMap<>();

  /** Filled at the first lookup among many classes. */
  private final Map<Integer, ColumnEquivalenceClass> classesByColumnId = new HashMap<>();

  /** Rows that agree in {@code from} agree in {@code to}. */
  private record Dependency(ColumnSet from, ColumnSet to) {}

  /** Two keys of an outer join. They never have different values, and {@code either} has theirs. */
  private record KeyPair(Column a, Column b, Column either) {}

  private LogicalFacts(
      ColumnSet scope,
      List<ColumnEquivalenceClass> equivalences,
      List<Dependency> dependencies,
      Optional<ColumnSet> key,
      ColumnSet notNull,
      List<KeyPair> keyPairs) {
    this.scope = scope;
    this.equivalences = equivalences;
    this.dependencies = dependencies;
    this.key = key;
    this.notNull = notNull;
    this.keyPairs = keyPairs;
  }

  /** Nothing is known about these columns. */
  public static LogicalFacts none(List<Column> columns) {
    return new LogicalFacts(
        ColumnSet.of(columns), List.of(), List.of(), Optional.empty(), ColumnSet.EMPTY, List.of());
  }

  public ColumnSet scope() {
    return scope;
  }

  /** All columns in which two rows agree if they agree in these. */
  public ColumnSet closure(ColumnSet columns) {
    return closures.computeIfAbsent(columns, this::close);
  }

  private ColumnSet close(ColumnSet columns) {
    ColumnSet known = columns;
    ColumnSet afterEquivalences;
    do {
      List<Column> equal = new ArrayList<>();
      for (ColumnEquivalenceClass equivalence : equivalences) {
        if (equivalence.constant().isPresent() || known.intersects(equivalence.set())) {
          equal.addAll(equivalence.members());
        }
      }
      known = known.with(ColumnSet.of(equal));
      afterEquivalences = known;
      for (Dependency dependency : dependencies) {
        if (known.containsAll(dependency.from())) {
          known = known.with(dependency.to());
        }
      }
      for (KeyPair pair : keyPairs) {
        if (known.contains(pair.a()) && known.contains(pair.b())) {
          known = known.with(pair.either());
        }
      }
    } while (!known.equals(afterEquivalences));
    return key.isPresent() && known.containsAll(key.get()) ? known.with(scope) : known;
  }

  public boolean determines(
      Collection<? extends ColumnOrLiteral> from, Collection<? extends ColumnOrLiteral> to) {
    return closure(ColumnSet.of(from)).containsAll(ColumnSet.of(to));
  }

  public boolean isUnique(Collection<Column> columns) {
    return key.isPresent() && closure(ColumnSet.of(columns)).containsAll(key.get());
  }

  /**
   * These columns without those that the rest determine, preferring to keep the first. Each test is
   * costly, so it stops once many columns have proved to be needed.
   */
  public List<Column> essential(List<Column> columns) {
    List<Column> kept = new ArrayList<>(new LinkedHashSet<>(columns));
    for (int first = FEW_COLUMNS; first < kept.size(); first *= 2) {
      if (determines(kept.subList(0, first), kept)) {
        kept.subList(first, kept.size()).clear();
      }
    }
    for (int i = kept.size() - 1; i >= 0 && kept.size() - i <= MOST_NEEDED_COLUMNS; i--) {
      RowSizeAndCancellationGuard.checkCancelled();
      Column tried = kept.remove(i);
      if (!determines(kept, List.of(tried))) {
        kept.add(i, tried);
      }
    }
    return List.copyOf(kept);
  }

  public boolean same(ColumnOrLiteral a, ColumnOrLiteral b) {
    return a.equals(b) || equivalenceOf(a).contains(b);
  }

  public boolean same(List<ColumnOrLiteral> a, List<ColumnOrLiteral> b) {
    return a.size() == b.size()
        && IntStream.range(0, a.size()).allMatch(i -> same(a.get(i), b.get(i)));
  }

  /** The columns that always have the operand's value. */
  public ColumnSet equivalents(ColumnOrLiteral operand) {
    return equivalenceOf(operand).set();
  }

  /** The first column among {@code candidates} that always has the operand's value. */
  public Optional<Column> equivalent(ColumnOrLiteral operand, ColumnSet candidates) {
    for (Column member : equivalenceOf(operand).members()) {
      if (candidates.contains(member)) {
        return Optional.of(member);
      }
    }
    return Optional.empty();
  }

  /** A column that always has the value of COALESCE over these, if they are keys of outer joins. */
  Optional<Column> coalesced(List<Column> columns) {
    List<Column> rest = new ArrayList<>(columns);
    // A pair comes after the pairs of the joins below it.
    for (KeyPair pair : keyPairs) {
      ColumnSet a = equivalents(pair.a());
      ColumnSet b = equivalents(pair.b());
      if (rest.stream().anyMatch(a::contains) && rest.stream().anyMatch(b::contains)) {
        rest.removeIf(column -> a.contains(column) || b.contains(column));
        rest.add(pair.either());
      }
    }
    return Optional.of(rest.getFirst())
        .filter(first -> rest.stream().allMatch(other -> same(first, other)));
  }

  public Optional<Literal> constant(ColumnOrLiteral operand) {
    return equivalenceOf(operand).constant();
  }

  public boolean isNotNull(ColumnOrLiteral operand) {
    ColumnEquivalenceClass equivalence = equivalenceOf(operand);
    return equivalence.constant().isPresent() || notNull.intersects(equivalence.set());
  }

  private ColumnEquivalenceClass equivalenceOf(ColumnOrLiteral operand) {
    if (equivalences.size() > MOST_CLASSES_SEARCHED && operand instanceof Column column) {
      if (classesByColumnId.isEmpty()) {
        for (ColumnEquivalenceClass equivalence : equivalences) {
          equivalence
              .members()
              .forEach(one -> classesByColumnId.putIfAbsent(one.id(), equivalence));
        }
      }
      ColumnEquivalenceClass found = classesByColumnId.get(column.id());
      return found != null ? found : ColumnEquivalenceClass.of(column);
    }
    for (ColumnEquivalenceClass equivalence : equivalences) {
      if (equivalence.contains(operand)) {
        return equivalence;
      }
    }
    return ColumnEquivalenceClass.of(operand);
  }

  /** The operands must be of one key type. NULL is never taken as a constant. */
  LogicalFacts withEqual(ColumnOrLiteral a, ColumnOrLiteral b) {
    if (isNullLiteral(a) || isNullLiteral(b)) {
      return this;
    }
    ColumnEquivalenceClass joined = ColumnEquivalenceClass.of(a).with(ColumnEquivalenceClass.of(b));
    return new LogicalFacts(
        scope, merge(equivalences, List.of(joined)), dependencies, key, notNull, keyPairs);
  }

  /** Each of the first columns equals the second at its position. */
  LogicalFacts withEqual(List<Column> first, List<Column> second) {
    List<ColumnEquivalenceClass> pairs =
        IntStream.range(0, first.size())
            .mapToObj(
                i ->
                    ColumnEquivalenceClass.of(first.get(i))
                        .with(ColumnEquivalenceClass.of(second.get(i))))
            .toList();
    return new LogicalFacts(
        scope, merge(equivalences, pairs), dependencies, key, notNull, keyPairs);
  }

  /** Adds the pairs of an outer join's keys, each with the column that has the value of either. */
  LogicalFacts withKeyPairs(List<Join.Key> keys, Function<Join.Key, Optional<Column>> either) {
    List<KeyPair> pairs = new ArrayList<>(keyPairs);
    for (Join.Key pair : keys) {
      either
          .apply(pair)
          .ifPresent(value -> pairs.add(new KeyPair(pair.left(), pair.right(), value)));
    }
    return new LogicalFacts(scope, equivalences, dependencies, key, notNull, pairs);
  }

  LogicalFacts withNotNull(Collection<Column> columns) {
    return new LogicalFacts(
        scope, equivalences, dependencies, key, notNull.with(ColumnSet.of(columns)), keyPairs);
  }

  LogicalFacts withColumns(Collection<Column> columns) {
    return new LogicalFacts(
        scope.with(ColumnSet.of(columns)), equivalences, dependencies, key, notNull, keyPairs);
  }

  LogicalFacts withDependency(ColumnSet from, ColumnSet to) {
    return new LogicalFacts(
        scope,
        equivalences,
        concat(dependencies, List.of(new Dependency(from, to))),
        key,
        notNull,
        keyPairs);
  }

  LogicalFacts withKey(Collection<Column> columns) {
    ColumnSet unique = ColumnSet.of(columns);
    return new LogicalFacts(
            scope, equivalences, dependenciesWithKey(), Optional.of(unique), notNull, keyPairs)
        .withDependency(key.orElse(unique), unique);
  }

  /** The facts about one row for each group of these rows. */
  LogicalFacts groupedBy(List<Column> keys) {
    ColumnSet grouping = ColumnSet.of(keys);
    return new LogicalFacts(
        closure(grouping),
        equivalences,
        dependenciesWithKey(),
        Optional.of(grouping),
        notNull,
        keyPairs);
  }

  /** The facts about pairs of one of these rows and one of the other's. */
  LogicalFacts pairedWith(LogicalFacts other) {

    return new LogicalFacts(
        scope.with(other.scope),
        merge(equivalences, other.equivalences),
        concat(dependenciesWithKey(), other.dependenciesWithKey()),
        key.flatMap(mine -> other.key.map(mine::with)),
        notNull.with(other.notNull),
        concat(keyPairs, other.keyPairs));
  }

  /**
   * The facts about each of these rows paired with its matches among the other's, or with NULLs.
   *
   * @param atMostOneMatch whether no row has more than one match
   */
  LogicalFacts extendedBy(LogicalFacts other, boolean atMostOneMatch) {
    LogicalFacts pairs = pairedWith(other.padded());
    Optional<ColumnSet> pairKey =
        atMostOneMatch ? key : key.flatMap(mine -> other.key.map(mine::with));
    return new LogicalFacts(
        pairs.scope,
        pairs.equivalences,
        pairs.dependencies,
        pairKey,
        pairs.notNull,
        pairs.keyPairs);
  }

  /**
   * What survives the addition of rows that are NULL throughout. A dependency does only if no real
   * row can look like those: the real row (NULL, 1) and the padding (NULL, NULL) break a -> b.
   */
  LogicalFacts padded() {
    List<ColumnEquivalenceClass> equalities =
        equivalences.stream().map(ColumnEquivalenceClass::withoutConstant).toList();
    List<Dependency> surviving =
        dependenciesWithKey().stream().filter(d -> d.from().intersects(notNull)).toList();
    return new LogicalFacts(
        scope, equalities, surviving, Optional.empty(), ColumnSet.EMPTY, keyPairs);
  }

  private List<Dependency> dependenciesWithKey() {
    return key.isEmpty()
        ? dependencies
        : concat(dependencies, List.of(new Dependency(key.get(), scope)));
  }

  /**
   * Each added class takes in those that it meets. An index finds them, since joins can have
   * hundreds of keys.
   */
  private static List<ColumnEquivalenceClass> merge(
      List<ColumnEquivalenceClass> equivalences, List<ColumnEquivalenceClass> added) {
    if (added.isEmpty()) {
      return equivalences;
    }
    List<ColumnEquivalenceClass> all = new ArrayList<>();
    Map<ColumnOrLiteral, Integer> positions = new HashMap<>();
    BitSet takenIn = new BitSet();
    for (ColumnEquivalenceClass next : concat(equivalences, added)) {
      ColumnEquivalenceClass grown = next;
      if (all.size() >= equivalences.size()) {
        for (ColumnOrLiteral operand : next.operands()) {
          Integer met = positions.get(operand);
          if (met != null && !takenIn.get(met)) {
            takenIn.set(met);
            grown = all.get(met).with(grown);
          }
        }
      }
      Integer position = all.size();
      grown.operands().forEach(operand -> positions.put(operand, position));
      all.add(grown);
    }
    return IntStream.range(0, all.size()).filter(i -> !takenIn.get(i)).mapToObj(all::get).toList();
  }

  private static boolean isNullLiteral(ColumnOrLiteral operand) {
    return operand instanceof Literal(Value.Null _, DataType _);
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    List<T> all = new ArrayList<>(first);
    all.addAll(second);
    return all;
  }
}
