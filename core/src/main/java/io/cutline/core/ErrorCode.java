package io.cutline.core;

import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;

/** Why a request failed, in the words of each protocol: a SQLSTATE, an HTTP status and a REST error type. */
public enum ErrorCode {
    // Documents and indices.
    @Tag(0)
    BAD_REQUEST("22023", 400, "illegal_argument_exception"),
    @Tag(1)
    BAD_DOCUMENT("22P02", 400, "mapper_parsing_exception"),
    @Tag(90)
    UNMAPPED_FIELD("22P02", 400, "strict_dynamic_mapping_exception"),
    @Tag(91)
    ALIAS_NOT_FOUND("42P01", 404, "aliases_not_found_exception"),
    @Tag(92)
    TEMPLATE_NOT_FOUND("42704", 404, "index_template_missing_exception"),
    @Tag(2)
    BAD_INDEX_NAME("42602", 400, "invalid_index_name_exception"),
    @Tag(3)
    INDEX_EXISTS("42P07", 400, "resource_already_exists_exception"),
    @Tag(4)
    QUERY_NOT_FOUND("42704", 404, "resource_not_found_exception"),
    @Tag(5)
    INDEX_NOT_FOUND("42P01", 404, "index_not_found_exception"),
    @Tag(6)
    DOCUMENT_MISSING("P0002", 404, "document_missing_exception"),
    @Tag(7)
    VERSION_CONFLICT("40001", 409, "version_conflict_engine_exception"),
    @Tag(8)
    TOO_LARGE("54000", 413, "content_too_long_exception"),
    @Tag(9)
    TOO_MANY_TERMS("54000", 400, "too_many_terms_exception"),

    // Snapshots.
    @Tag(140)
    REPOSITORY_NOT_FOUND("42704", 404, "repository_missing_exception"),
    @Tag(141)
    SNAPSHOT_NOT_FOUND("42704", 404, "snapshot_missing_exception"),
    @Tag(142)
    BAD_SNAPSHOT_NAME("42602", 400, "invalid_snapshot_name_exception"),
    @Tag(143)
    SNAPSHOT_IN_USE("55006", 503, "concurrent_snapshot_execution_exception"),
    @Tag(144)
    REPOSITORY_FAILED("58030", 500, "repository_exception"),
    @Tag(145)
    RESTORE_FAILED("58030", 500, "snapshot_restore_exception"),
    @Tag(146)
    SNAPSHOT_FAILED("58030", 500, "snapshot_exception"),

    // What a client sent cannot be read.
    @Tag(10)
    MALFORMED_JSON("22P02", 400, "parse_exception"),
    @Tag(11)
    METHOD_NOT_ALLOWED("08P01", 405, "method_not_allowed_exception"),
    @Tag(12)
    PROTOCOL_VIOLATION("08P01", 400, "protocol_violation"),
    @Tag(13)
    INVALID_ENCODING("22021", 400, "character_not_in_repertoire"),
    @Tag(14)
    INVALID_BINARY("22P03", 400, "invalid_binary_representation"),
    @Tag(15)
    UNKNOWN_PORTAL("34000", 400, "invalid_cursor_name"),
    @Tag(16)
    DUPLICATE_PORTAL("42P03", 400, "duplicate_cursor"),

    // Limits. Nothing was applied.
    @Tag(17)
    OVERLOADED("53000", 429, "rejected_execution_exception"),
    @Tag(18)
    DISK_FULL("53100", 429, "cluster_block_exception"),
    @Tag(19)
    OUT_OF_MEMORY("53200", 429, "circuit_breaking_exception"),

    // The cluster. For a write, the outcome is unknown.
    @Tag(20)
    UNAVAILABLE("58000", 503, "unavailable_shards_exception"),
    @Tag(21)
    CUT_UNAVAILABLE("58000", 503, "cut_unavailable_exception"),
    @Tag(22)
    INTERNAL("XX000", 500, "internal_exception"),

    // Statements.
    @Tag(23)
    SYNTAX_ERROR("42601", 400, "syntax_error"),
    @Tag(24)
    UNSUPPORTED("0A000", 400, "feature_not_supported"),
    @Tag(25)
    TOO_COMPLEX("54001", 400, "statement_too_complex"),
    @Tag(26)
    UNDEFINED_COLUMN("42703", 400, "undefined_column"),
    @Tag(27)
    AMBIGUOUS_COLUMN("42702", 400, "ambiguous_column"),
    @Tag(28)
    DUPLICATE_COLUMN("42701", 400, "duplicate_column"),
    @Tag(29)
    DUPLICATE_ALIAS("42712", 400, "duplicate_alias"),
    @Tag(30)
    INVALID_COLUMN_REFERENCE("42P10", 400, "invalid_column_reference"),
    @Tag(31)
    GROUPING_ERROR("42803", 400, "grouping_error"),
    @Tag(32)
    WRONG_OBJECT_TYPE("42809", 400, "wrong_object_type"),
    @Tag(33)
    UNDEFINED_PARAMETER("42P02", 400, "undefined_parameter"),
    @Tag(34)
    UNDEFINED_SETTING("42704", 400, "undefined_object"),
    @Tag(35)
    FIXED_SETTING("55P02", 400, "cant_change_runtime_param"),
    @Tag(36)
    UNDEFINED_STATEMENT("26000", 400, "invalid_sql_statement_name"),
    @Tag(37)
    DUPLICATE_STATEMENT("42P05", 400, "duplicate_prepared_statement"),
    @Tag(38)
    ACTIVE_TRANSACTION("25001", 400, "active_sql_transaction"),
    @Tag(39)
    IN_FAILED_TRANSACTION("25P02", 400, "in_failed_sql_transaction"),
    @Tag(40)
    CUT_DOES_NOT_COVER("40001", 409, "serialization_failure"),
    /** Not 408, on which a browser silently sends the request again. */
    @Tag(41)
    CANCELLED("57014", 400, "query_canceled"),

    // Values.
    @Tag(42)
    UNDEFINED_FUNCTION("42883", 400, "undefined_function"),
    @Tag(43)
    AMBIGUOUS_FUNCTION("42725", 400, "ambiguous_function"),
    @Tag(44)
    DATATYPE_MISMATCH("42804", 400, "datatype_mismatch"),
    @Tag(45)
    CANNOT_CAST("42846", 400, "cannot_coerce"),
    @Tag(46)
    INDETERMINATE_TYPE("42P18", 400, "indeterminate_datatype"),
    @Tag(47)
    INVALID_TEXT("22P02", 400, "invalid_text_representation"),
    @Tag(48)
    INVALID_DATETIME("22007", 400, "invalid_datetime_format"),
    @Tag(49)
    DATETIME_OVERFLOW("22008", 400, "datetime_field_overflow"),
    @Tag(50)
    INVALID_TIME_ZONE("22009", 400, "invalid_time_zone_displacement_value"),
    @Tag(51)
    INTERVAL_OVERFLOW("22015", 400, "interval_field_overflow"),
    @Tag(52)
    INVALID_ESCAPE("22025", 400, "invalid_escape_sequence"),
    @Tag(53)
    INVALID_LOGARITHM("2201E", 400, "invalid_argument_for_logarithm"),
    @Tag(54)
    INVALID_POWER("2201F", 400, "invalid_argument_for_power_function"),
    @Tag(55)
    INVALID_SUBSTRING("22011", 400, "substring_error"),
    @Tag(56)
    DIVISION_BY_ZERO("22012", 400, "division_by_zero"),
    @Tag(57)
    NEGATIVE_LIMIT("2201W", 400, "invalid_row_count_in_limit_clause"),
    @Tag(58)
    NEGATIVE_OFFSET("2201X", 400, "invalid_row_count_in_result_offset_clause"),
    @Tag(59)
    OUT_OF_RANGE("22003", 400, "numeric_value_out_of_range"),
    @Tag(60)
    TOO_MANY_ROWS("21000", 400, "cardinality_violation"),

    @Tag(100)
    WINDOWING_ERROR("42P20", 400, "windowing_error"),
    @Tag(101)
    INVALID_RECURSION("42P19", 400, "invalid_recursion"),
    @Tag(102)
    NULL_NOT_ALLOWED("22004", 400, "null_value_not_allowed"),
    @Tag(103)
    INVALID_FRAME_SIZE("22013", 400, "invalid_preceding_or_following_size"),
    @Tag(104)
    INVALID_NTILE("22014", 400, "invalid_argument_for_ntile_function"),
    @Tag(105)
    INVALID_NTH_VALUE("22016", 400, "invalid_argument_for_nth_value_function"),
    @Tag(106)
    INVALID_BUCKETS("2201G", 400, "invalid_argument_for_width_bucket_function"),
    @Tag(107)
    TOO_MANY_ARGUMENTS("54023", 400, "too_many_arguments"),
    @Tag(108)
    UNDEFINED_WINDOW("42704", 400, "undefined_object"),

    // Saved views.
    @Tag(170)
    INVALID_TABLE_DEFINITION("42P16", 400, "invalid_table_definition"),
    @Tag(171)
    INVALID_OBJECT_DEFINITION("42P17", 400, "invalid_object_definition"),
    @Tag(172)
    DEPENDENT_OBJECTS("2BP01", 400, "dependent_objects_still_exist"),
    @Tag(173)
    READ_ONLY_TRANSACTION("25006", 400, "read_only_sql_transaction"),

    // Access.
    @Tag(61)
    UNAUTHENTICATED("28P01", 401, "security_exception"),
    @Tag(62)
    ENCRYPTION_REQUIRED("28000", 400, "security_exception"),
    @Tag(63)
    FORBIDDEN("42501", 403, "security_exception"),
    @Tag(120)
    ROLE_NOT_FOUND("42704", 404, "resource_not_found_exception"),
    @Tag(121)
    ROLE_EXISTS("42710", 400, "resource_already_exists_exception"),
    @Tag(122)
    OVER_ROLE_LIMIT("53400", 429, "rejected_execution_exception"),

    // Named cuts.
    @Tag(160)
    CUT_NOT_FOUND("42704", 404, "resource_not_found_exception"),
    @Tag(161)
    CUT_EXISTS("42710", 400, "resource_already_exists_exception"),
    @Tag(162)
    INDEX_IN_CUT("55006", 409, "resource_in_use_exception"),

    // Reshapes.
    /** The index is sealed. Nothing was applied, and the index that holds its name next will take the request. */
    @Since(9)
    @Tag(180)
    SEALED("55006", 429, "cluster_block_exception"),

    // Transactions.
    @Tag(80)
    NO_TRANSACTION("25P01", 400, "no_active_sql_transaction"),
    @Tag(81)
    UNKNOWN_SAVEPOINT("3B001", 400, "invalid_savepoint_specification");

    private final String sqlState;
    private final int httpStatus;
    private final String restType;

    ErrorCode(String sqlState, int httpStatus, String restType) {
        this.sqlState = sqlState;
        this.httpStatus = httpStatus;
        this.restType = restType;
    }

    public String sqlState() {
        return sqlState;
    }

    /** Whether some value was at fault, as in a division by zero, and not the statement or the cluster. */
    public boolean isAboutValues() {
        return sqlState.startsWith("21") || sqlState.startsWith("22");
    }

    /** Also what an expression raises for a value that is too large or not supported, or for the name of no object. */
    public boolean mayComeOfAValue() {
        return isAboutValues()
                || this == UNSUPPORTED
                || this == TOO_LARGE
                || this == INDEX_NOT_FOUND
                || this == UNDEFINED_SETTING;
    }

    public int httpStatus() {
        return httpStatus;
    }

    public String restType() {
        return restType;
    }

    /** An exception with this code, whose message is {@code parts} joined. */
    public CutlineException error(Object... parts) {
        StringBuilder message = new StringBuilder();
        for (Object part : parts) {
            message.append(part);
        }
        return new CutlineException(this, message.toString());
    }
}
