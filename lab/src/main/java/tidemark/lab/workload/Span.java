package tidemark.lab.workload;

/** The numbers from one to another, both included. */
public record Span(double min, double max) {}
