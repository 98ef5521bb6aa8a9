-- All of QuickVersions, and under the id 4 the digest of small-catalogs.sql in the same snapshot.
{quick_versions} UNION ALL {quick_traces} UNION ALL SELECT 4, {small_catalogs}
