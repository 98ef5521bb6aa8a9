package tidemark.lab.workload;

/** The numbers from one to another, both included. */
public record NumberRange(double min, double max) {}
