package io.leasefs.benchmarks.measurement;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.util.List;

/** The result of a benchmark, implemented by a record. The JSON field names are the component names in snake case. */
public interface Report {
    /** Returns the first errors of the run. It passed if there are none. */
    List<String> errors();

    String formatText();

    default String formatJson() throws IOException {
        return new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .writeValueAsString(this);
    }
}
