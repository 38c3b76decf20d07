/** The databases that answer the SQL fuzzer's queries. */
@NullMarked
package io.stowage.acceptance.sqlfuzz.database;

import org.jspecify.annotations.NullMarked;
