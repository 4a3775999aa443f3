package dev.stillframe.bench.report;

/**
 * How one generator fared.
 *
 * @param lateShare the share of its requests that it sent over 10 ms late
 * @param cpuCores all of its process, with the following of logs
 */
public record GeneratorReport(
        int index,
        int threads,
        boolean sharesConnections,
        double lateShare,
        double cpuCores,
        double checkSeconds,
        Hardware hardware) {}
