package io.stowage.sql.calcite;

import io.stowage.model.table.Field;
import io.stowage.sql.syntax.QuerySyntax;
import io.stowage.sql.text.Token;
import java.util.List;
import java.util.Set;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.config.CalciteConnectionProperty;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.type.RelDataTypeSystem;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;

/**
 * A query as Calcite's relational operators, with names resolved and no subquery in any expression.
 *
 * @param rel its first fields are the query's columns; any others are there to be sorted by
 */
public record Analysis(RelNode rel, List<String> names, QuerySyntax syntax) {
  private static final CalciteConnectionConfig CASE_SENSITIVE =
      CalciteConnectionConfig.DEFAULT.set(CalciteConnectionProperty.CASE_SENSITIVE, "true");

  /** {@code targets} are the fields that an INSERT fills, and otherwise empty. */
  public static Analysis of(QuerySyntax syntax, Environment environment, List<Field> targets) {
    Masks masks = new Masks(syntax, environment);
    SourceMask sources = new SourceMask(masks, environment.tables());
    SqlNode masked = new QueryMask(masks, sources, Set.of()).maskFor(syntax.root(), targets);
    CalciteCatalogReader catalog =
        new CalciteCatalogReader(
            sources.schema(),
            List.of(),
            new SqlTypeFactoryImpl(RelDataTypeSystem.DEFAULT),
            CASE_SENSITIVE);
    Validator validator = new Validator(masks, catalog);
    try {
      RelRoot root =
          new Converter(validator, catalog).convertQuery(validator.validate(masked), false, true);
      List<String> names =
          root.validatedRowType.getFieldNames().stream().map(OutputNames::visible).toList();
      return new Analysis(Subqueries.toJoins(root.rel), names, syntax);
    } catch (CalciteContextException e) {
      throw Validator.explain(e, syntax);
    }
  }

  /** Where the second input of a set operation begins; if Calcite lost that, the whole query. */
  public Token placeOf(SetOp operation) {
    return syntax.tokenOnLine(
        operation.getHints().stream()
            .mapToInt(hint -> Integer.parseInt(hint.listOptions.getFirst()))
            .findFirst()
            .orElse(1));
  }
}
