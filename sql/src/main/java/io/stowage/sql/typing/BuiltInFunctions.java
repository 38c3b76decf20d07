package io.stowage.sql.typing;

import io.stowage.model.external.ExternalTableName;
import io.stowage.sql.lexer.SqlToken;
import java.util.Set;

/** The names that a call never looks up among the functions of users. */
public final class BuiltInFunctions {
  private static final Set<String> WITHOUT_SIGNATURE =
      SqlToken.words(
          "row_number rank dense_rank percent_rank cume_dist ntile lag lead first_value last_value"
              + " nth_value grouping random gen_random_uuid uuid_generate_v4 uuidv4 now version"
              + " transaction_timestamp statement_timestamp current_schemas current_database"
              + " current_setting set_config format_type obj_description col_description to_regclass");

  private BuiltInFunctions() {}

  public static boolean exists(String name) {
    return ScalarFunctionResolver.exists(name)
        || AggregateFunctionResolver.exists(name)
        || RowFunctionResolver.exists(name)
        || WITHOUT_SIGNATURE.contains(name)
        || ExternalTableName.FUNCTIONS.contains(name)
        || (name.startsWith("pg_") && !name.contains("."));
  }
}
