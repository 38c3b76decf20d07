package io.stowage.columns.function;

import static io.stowage.columns.function.FunctionDefinition.define;
import static io.stowage.columns.function.RuntimeErrorRisk.ERROR;
import static io.stowage.columns.function.RuntimeErrorRisk.NEGLIGIBLE;
import static io.stowage.columns.function.RuntimeErrorRisk.NONE;
import static io.stowage.columns.function.RuntimeErrorRisk.OVERFLOW;
import static io.stowage.columns.function.TextKernels.returningLong;
import static io.stowage.columns.function.TextKernels.returningText;
import static io.stowage.columns.function.TextKernels.writingText;
import static io.stowage.model.type.DataType.BIGINT;
import static io.stowage.model.type.DataType.BOOLEAN;
import static io.stowage.model.type.DataType.INTEGER;
import static io.stowage.model.type.DataType.TEXT;

import io.stowage.columns.text.SimilarPattern;
import io.stowage.columns.text.SubstringFunctions;
import io.stowage.columns.text.TextTransformFunctions;
import io.stowage.columns.text.Utf8Slice;
import io.stowage.model.expr.ScalarFunction;
import java.util.List;

/** Defines the functions of text and bytes. */
final class TextFunctions {
  private TextFunctions() {}

  static List<FunctionDefinition> all() {
    return List.of(
        define(ScalarFunction.CONCAT, NEGLIGIBLE).kernel(_ -> writingText(TextKernels::concat)),
        define(ScalarFunction.LENGTH, NONE)
            .inSql(
                Signature.taking(TEXT)
                    .returning(INTEGER)
                    .alsoNamed("char_length", "character_length"))
            .kernel(_ -> returningLong((in, i) -> in.text(0, i).characters())),
        define(ScalarFunction.OCTET_LENGTH, NONE)
            .kernel(_ -> returningLong((in, i) -> in.text(0, i).octets())),
        define(ScalarFunction.LOWER, NONE)
            .inSql(Signature.taking(TEXT).returning(TEXT))
            .kernel(_ -> in -> TextTransformFunctions.lower(in.texts(0))),
        define(ScalarFunction.UPPER, NONE)
            .inSql(Signature.taking(TEXT).returning(TEXT))
            .kernel(_ -> in -> TextTransformFunctions.upper(in.texts(0))),
        define(ScalarFunction.INITCAP, NEGLIGIBLE)
            .inSql(Signature.taking(TEXT).returning(TEXT))
            .kernel(
                _ -> returningText((in, i) -> TextTransformFunctions.capitalize(in.text(0, i)))),
        define(
                ScalarFunction.SUBSTRING,
                call -> call.arguments().size() == 2 || CallRisks.endsPositive(call) ? NONE : ERROR)
            .kernel(_ -> returningText(TextKernels::substring)),
        define(ScalarFunction.LEFT, NONE)
            .inSql(Signature.taking(TEXT, BIGINT).returning(TEXT))
            .kernel(
                _ ->
                    returningText(
                        (in, i) -> SubstringFunctions.left(in.text(0, i), in.longs(1)[i]))),
        define(ScalarFunction.RIGHT, NONE)
            .inSql(Signature.taking(TEXT, BIGINT).returning(TEXT))
            .kernel(
                _ ->
                    returningText(
                        (in, i) -> SubstringFunctions.right(in.text(0, i), in.longs(1)[i]))),
        define(ScalarFunction.LTRIM, NONE)
            .inSql(Signature.taking(TEXT, TEXT).returning(TEXT).lastDefaultsTo(" "))
            .kernel(
                _ ->
                    returningText(
                        (in, i) -> SubstringFunctions.trimStart(in.text(0, i), in.text(1, i)))),
        define(ScalarFunction.RTRIM, NONE)
            .inSql(Signature.taking(TEXT, TEXT).returning(TEXT).lastDefaultsTo(" "))
            .kernel(
                _ ->
                    returningText(
                        (in, i) -> SubstringFunctions.trimEnd(in.text(0, i), in.text(1, i)))),
        define(ScalarFunction.BTRIM, NONE)
            .inSql(Signature.taking(TEXT, TEXT).returning(TEXT).lastDefaultsTo(" "))
            .kernel(_ -> returningText(TextKernels::trimBoth)),
        define(ScalarFunction.LPAD, OVERFLOW)
            .inSql(Signature.taking(TEXT, BIGINT, TEXT).returning(TEXT).lastDefaultsTo(" "))
            .kernel(_ -> writingText(TextKernels::padStart)),
        define(ScalarFunction.RPAD, OVERFLOW)
            .inSql(Signature.taking(TEXT, BIGINT, TEXT).returning(TEXT).lastDefaultsTo(" "))
            .kernel(_ -> writingText(TextKernels::padEnd)),
        define(ScalarFunction.STRPOS, NONE)
            .inSql(Signature.taking(TEXT, TEXT).returning(INTEGER).alsoNamed("position"))
            .kernel(
                _ ->
                    returningLong(
                        (in, i) -> SubstringFunctions.position(in.text(0, i), in.text(1, i)))),
        define(ScalarFunction.STARTS_WITH, NONE)
            .inSql(Signature.taking(TEXT, TEXT).returning(BOOLEAN).alsoNamed("^@"))
            .kernel(_ -> returningLong((in, i) -> in.text(0, i).startsWith(in.text(1, i)) ? 1 : 0)),
        define(ScalarFunction.REPLACE, NEGLIGIBLE)
            .inSql(Signature.taking(TEXT, TEXT, TEXT).returning(TEXT))
            .kernel(
                _ ->
                    writingText(
                        (in, i, out) ->
                            TextTransformFunctions.replace(
                                in.text(0, i), in.text(1, i), in.text(2, i), out))),
        define(ScalarFunction.TRANSLATE, NEGLIGIBLE)
            .inSql(Signature.taking(TEXT, TEXT, TEXT).returning(TEXT))
            .kernel(
                _ ->
                    writingText(
                        (in, i, out) ->
                            TextTransformFunctions.translate(
                                in.text(0, i), in.text(1, i), in.text(2, i), out))),
        define(ScalarFunction.REPEAT, OVERFLOW)
            .inSql(Signature.taking(TEXT, BIGINT).returning(TEXT))
            .kernel(
                _ ->
                    writingText(
                        (in, i, out) ->
                            TextTransformFunctions.repeat(in.text(0, i), in.longs(1)[i], out))),
        define(ScalarFunction.REVERSE, NEGLIGIBLE)
            .inSql(Signature.taking(TEXT).returning(TEXT))
            .kernel(
                _ ->
                    writingText(
                        (in, i, out) -> TextTransformFunctions.reverse(in.text(0, i), out))),
        define(ScalarFunction.SPLIT_PART, call -> CallRisks.endsPositive(call) ? NEGLIGIBLE : ERROR)
            .inSql(Signature.taking(TEXT, TEXT, BIGINT).returning(TEXT))
            .kernel(
                _ ->
                    returningText(
                        (in, i) ->
                            SubstringFunctions.splitPart(
                                in.text(0, i), in.text(1, i), in.longs(2)[i]))),
        define(ScalarFunction.ASCII, NEGLIGIBLE)
            .inSql(Signature.taking(TEXT).returning(INTEGER))
            .kernel(_ -> returningLong((in, i) -> TextTransformFunctions.ascii(in.text(0, i)))),
        define(ScalarFunction.CHR, ERROR)
            .inSql(Signature.taking(BIGINT).returning(TEXT))
            .kernel(
                _ -> returningText((in, i) -> TextTransformFunctions.character(in.longs(0)[i]))),
        define(ScalarFunction.MD5, NEGLIGIBLE)
            .inSql(Signature.taking(TEXT).returning(TEXT))
            .kernel(_ -> in -> TextTransformFunctions.md5(in.texts(0))),
        define(ScalarFunction.LIKE, CallRisks::ofLike).kernel(_ -> PatternMatchKernels.like()),
        define(ScalarFunction.SIMILAR_TO_ESCAPE, RuntimeErrorRisk.ERROR)
            .inSql(Signature.taking(TEXT, TEXT).returning(TEXT).lastDefaultsTo("\\"))
            .kernel(
                _ ->
                    TextKernels.returningText(
                        (in, row) ->
                            Utf8Slice.of(
                                SimilarPattern.toRegex(in.string(0, row), in.string(1, row))))),
        define(ScalarFunction.FORMAT_NUMBER, CallRisks::ofPattern)
            .kernel(call -> PatternMatchKernels.formatNumber(call.argument(0).type())),
        define(ScalarFunction.FORMAT_INTERVAL, CallRisks::ofPattern)
            .kernel(_ -> PatternMatchKernels.formatInterval()),
        define(ScalarFunction.REGEXP_LIKE, CallRisks::ofPattern)
            .kernel(_ -> PatternMatchKernels.regexLike()),
        define(ScalarFunction.REGEXP_REPLACE, CallRisks::ofPattern)
            .inSql(Signature.taking(TEXT, TEXT, TEXT, TEXT).returning(TEXT).lastDefaultsTo(""))
            .kernel(_ -> PatternMatchKernels.regexReplace()),
        define(ScalarFunction.REGEXP_SUBSTR, CallRisks::ofPattern)
            .kernel(_ -> PatternMatchKernels.regexGroup()),
        define(ScalarFunction.ENCODE, ERROR)
            .kernel(_ -> writingText(BinaryEncodingKernels::encode)),
        define(ScalarFunction.DECODE, ERROR)
            .kernel(_ -> writingText(BinaryEncodingKernels::decode)));
  }
}
