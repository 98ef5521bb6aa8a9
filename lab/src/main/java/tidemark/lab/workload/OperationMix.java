package tidemark.lab.workload;

/** The shares of inserts, updates and deletes. They add up to one. */
public record OperationMix(double insert, double update, double delete) {}
