package dev.mulberry.testbed.record;

import java.util.List;

/** Everything that one generator process received. */
public record GeneratorRecord(
        int generatorIndex, List<ResponseLog> responseLogs, Verification verification, Observations observations) {}
