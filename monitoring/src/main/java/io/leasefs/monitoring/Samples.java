package io.leasefs.monitoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;

/** The values of one scrape. Each scrape has its own registry, so a former leader exports no outdated cluster metric. */
public final class Samples {
    private static final String NAME_PREFIX = "leasefs_";

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    Samples() {}

    /** {@code labels} alternates between names and values. */
    void addGauge(String name, String description, Number value, String... labels) {
        Gauge.builder(NAME_PREFIX + name, () -> value)
                .description(description)
                .tags(labels)
                .register(registry);
    }

    /** The exported name ends in {@code _total}. */
    void addCounter(String name, String description, Number value, String... labels) {
        Counter.builder(NAME_PREFIX + name)
                .description(description)
                .tags(labels)
                .register(registry)
                .increment(value.doubleValue());
    }

    String formatText() {
        return registry.scrape();
    }
}
